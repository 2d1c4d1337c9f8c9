"""Paused and killed clients."""

import os
import signal
import subprocess
import time

from harness import wait_until
from workload import (MIB, TIMEOUT, WAIT_FOREVER, clear_caches, count_log_lines, find_wrong_files, generate_data,
                      restart_nodes, start_workload)


def test_clients_that_pause_until_their_sessions_expire(cluster):
    workload = start_workload(cluster)
    paused_clients, other_clients = workload.clients[:2], workload.clients[2:]
    paused_path, other_path = (clients[0].path / "texture" for clients in (paused_clients, other_clients))
    other_path.write_text("old")
    with open(paused_path, "rb", buffering=0) as file:
        # A file that has been unmodified for this long is read under a lease.
        for _ in range(12):
            assert os.pread(file.fileno(), 3, 0) == b"old"
            time.sleep(0.5)
        for client in paused_clients:
            os.kill(client.get_pid(), signal.SIGSTOP)
        try:
            other_path.write_text("new")
            # Without a child process, which would block in closing its copy of the file.
            wait_until(lambda: count_log_lines(cluster, "silent sessions") >= 2, "both sessions expire", TIMEOUT)
            workload.wait_for_progress(other_clients)
        finally:
            for client in paused_clients:
                os.kill(client.get_pid(), signal.SIGCONT)
        assert os.pread(file.fileno(), 3, 0) == b"new"
    workload.verify(allows_errors=True)
    failed_calls = [call for call in workload.recorder.list_calls() if not call.is_successful]
    # The outcome of a write that was in flight when its session expired cannot be known.
    assert all(call.kind == "write" and call.client in paused_clients for call in failed_calls)


def test_write_back_data_survives_once_it_is_synced(cluster):
    cluster.run("volume", "create", "files")
    mount = cluster.mount("files", "--write-back", *WAIT_FOREVER)
    files = {}
    for role in ("gateway", "store", "meta"):
        files[role] = content = generate_data(role, 16 * MIB)
        # In a process of its own: if this one had the file open, starting a node would wait for a flush of it.
        writer = subprocess.Popen(["dd", f"of={mount.path / role}", "bs=64K", "conv=fsync"], stdin=subprocess.PIPE)
        writer.stdin.write(content)
        restart_nodes(cluster, *cluster.list_nodes(role))
        writer.stdin.close()
        assert writer.wait(TIMEOUT) == 0
        mount.stop(signal.SIGKILL)
        clear_caches(cluster)
        mount.start()
    assert find_wrong_files(mount.path, files) == []
