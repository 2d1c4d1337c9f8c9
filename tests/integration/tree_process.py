"""A process of a random tree, which test_job_membership.py controls: `tree_process.py SOCKET CURRENT_PATH`."""

import json
import os
import signal
import socket
import sys


def serve(socket_path, current_path):
    connection = socket.socket(socket.AF_UNIX)
    connection.connect(socket_path)
    channel = connection.makefile("rw", buffering=1)
    print(os.getpid(), file=channel)
    for line in channel:
        action, *arguments = json.loads(line)
        if action == "read":
            try:
                print(os.readlink(current_path), file=channel)
            except OSError as error:
                print(error.strerror, file=channel)
        elif action == "exec":
            signal.signal(signal.SIGCHLD, signal.SIG_DFL)
            os.execv(arguments[0], [*arguments, sys.executable, "-S", *sys.argv])
        elif os.fork() == 0:
            channel.close()
            connection.close()
            if action == "daemonize" and os.fork() != 0:
                return
            os.setsid()
            return serve(socket_path, current_path)


signal.signal(signal.SIGCHLD, signal.SIG_IGN)
serve(*sys.argv[1:])
