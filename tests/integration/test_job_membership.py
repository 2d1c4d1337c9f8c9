"""Who belongs to a job of `release exec`, in random process trees whose supervisors are killed."""

import contextlib
import json
import os
import random
import signal
import socket
import subprocess
import sys
from dataclasses import dataclass
from pathlib import Path

import pytest

from harness import ROWAN_BINARY
from release_support import STALE_MESSAGE, SmallChannel

STEP_COUNT = 40


@dataclass(eq=False)
class Job:
    release: int
    parent: "Job | None"
    supervisors: list  # Process descriptors, from the caller of `release exec` to the parent of the command.
    is_killed: bool = False

    def may_have_ended(self):
        return self.is_killed or (self.parent is not None and self.parent.may_have_ended())


@dataclass(eq=False)
class Process:
    channel: object
    pid: int
    job: Job | None

    def send(self, *request):
        print(json.dumps(request, default=str), file=self.channel, flush=True)

    def read_current(self):
        """Empty if the process has been killed."""
        with contextlib.suppress(ConnectionError):
            self.send("read")
            return self.channel.readline().strip()
        return ""

    def close(self):
        with contextlib.suppress(ConnectionError):
            self.channel.close()


def open_ancestors(pid, last_pid):
    descriptors = []
    while pid != last_pid:
        pid = int(Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()[1])
        descriptors.insert(0, os.pidfd_open(pid))
    return descriptors


@pytest.mark.parametrize("seed", range(3))
def test_member_reads_its_release_and_every_other_process_the_newest(create_cluster, fuse, seed):
    generator = random.Random(seed)
    channel = SmallChannel(create_cluster)
    channel.cluster.run("release", "publish", "assets")
    channel.cluster.run("release", "retain", "assets", 100)
    channel.publish("2")
    newest_release = 2
    root = channel.mount().path
    processes, jobs = [], []
    with socket.socket(socket.AF_UNIX) as listener, contextlib.ExitStack() as cleanup:
        listener.bind(socket_path := str(channel.cluster.root / "tree.socket"))
        listener.listen()
        listener.settimeout(60)

        def accept_process(job):
            with listener.accept()[0] as connection:
                stream = connection.makefile("rw")
            processes.append(Process(stream, int(stream.readline()), job))
            cleanup.callback(processes[-1].close)
            return processes[-1]

        def start_job(process):
            # Without a namespace, a job inside a job has the same release.
            release = process.job.release if process.job else generator.randint(1, newest_release)
            process.send("exec", f"{ROWAN_BINARY}-exec", root, "--no-namespace", "--release", str(release), "--")
            processes.remove(process)
            command = accept_process(None)
            command.job = Job(release, process.job, open_ancestors(command.pid, process.pid))
            jobs.append(command.job)
            for descriptor in command.job.supervisors:
                cleanup.callback(os.close, descriptor)

        def kill_supervisors(job):
            job.is_killed = True
            victims = generator.sample(job.supervisors, generator.randint(1, len(job.supervisors)))
            for number in (signal.SIGSTOP, signal.SIGKILL):
                for descriptor in victims:
                    with contextlib.suppress(ProcessLookupError):
                        signal.pidfd_send_signal(descriptor, number)

        program = Path(__file__).with_name("tree_process.py")
        cleanup.enter_context(subprocess.Popen([sys.executable, "-S", program, socket_path, root / "current"]))
        first_process = accept_process(None)
        for step in range(STEP_COUNT):
            process = generator.choice([each for each in processes if not (each.job and each.job.may_have_ended())])
            action = generator.choices(["fork", "daemonize", "exec", "kill", "publish"], [8, 2, 6, 4, 1])[0]
            if action == "publish":
                newest_release += 1
                channel.publish(str(newest_release))
            elif action == "kill" and process.job:
                kill_supervisors(process.job)
            elif action == "exec" and process is not first_process:
                start_job(process)
            else:
                process.send("daemonize" if action == "daemonize" else "fork")
                accept_process(process.job)
            for each in processes:
                expected = [f"releases/{each.job.release if each.job else newest_release}"]
                if each.job and each.job.may_have_ended():
                    expected += [STALE_MESSAGE, ""]
                assert each.read_current() in expected, (step, action, each)
    assert any(job.is_killed for job in jobs)
