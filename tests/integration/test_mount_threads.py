"""Answers stay right while enough callers keep several threads of a mount busy."""

import contextlib
import os
from pathlib import Path

from harness import wait_until
from mount_support import QUIET_SECONDS, start_python

LOOP_SCRIPT = """
import fcntl, os, select, sys
os.chdir(sys.argv[1])
number = 0
print(flush=True)
while not select.select([0], [], [], 0)[0]:
    {}
"""


@contextlib.contextmanager
def repeat_statement(statement, directory, process_count):
    processes = [start_python(LOOP_SCRIPT.format(statement), directory) for _ in range(process_count)]
    try:
        assert all(process.stdout.readline() == "\n" for process in processes)
        yield
    finally:
        for process in processes:
            process.stdin.close()
    assert [process.wait(60) for process in processes] == [0] * process_count


def list_device_thread_states(client):
    texts = []
    for path in Path(f"/proc/{client.get_pid()}/task").glob("*/stat"):
        with contextlib.suppress(OSError):
            texts.append(path.read_text())
    return [text.split()[2] for text in texts if "(fuse)" in text]


def test_current_is_fresh_and_never_goes_back(cluster, fuse):
    cluster.run("volume", "create", "assets")
    cluster.run("release", "publish", "assets")
    client = cluster.mount_release("assets")
    statement = "previous, number = number, int(os.readlink('current')[9:]); assert number >= previous"
    with repeat_statement(statement, client.path, 8):
        for number in range(2, 14):
            if number % 4 == 0:
                client.kill_server()
            for _ in range(2000):
                assert os.readlink(client.path / "current") == f"releases/{number - 1}"
            cluster.run("release", "publish", "assets")
    wait_until(lambda: "R" not in list_device_thread_states(client), "no thread polls")


def test_no_request_overtakes_the_close_that_ends_a_flock(shots_cluster):
    client = shots_cluster.mount("shots")
    assert list_device_thread_states(client) == []
    for name in ("lock", "texture"):
        (client.path / name).touch()
    script = "import fcntl, sys, time\ndeadline = time.time() + float(sys.argv[2])\nwhile time.time() < deadline:\n" \
             "    with open(sys.argv[1]) as file: fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)"
    with repeat_statement("os.stat('texture')", client.path, 8):
        assert start_python(script, client.path / "lock", 2 * QUIET_SECONDS).wait(120) == 0
    wait_until(lambda: "R" not in list_device_thread_states(client), "no thread polls")
    assert sorted(os.listdir(client.path)) == ["lock", "texture"]


def test_single_busy_caller_gets_its_own_replies_and_leaves_no_thread_at_idle_priority(shots_cluster):
    def list_policies():
        policies = set()
        for thread_id in os.listdir(f"/proc/{client.get_pid()}/task"):
            with contextlib.suppress(ProcessLookupError):
                policies.add(os.sched_getscheduler(int(thread_id)))
        return policies

    client = shots_cluster.mount("shots")
    for size in range(8):
        (client.path / str(size)).write_bytes(b"x" * size)
    for _ in range(2):
        client.kill_server()
        for index in range(1000):
            assert (client.path / str(index % 8)).stat().st_size == index % 8
    wait_until(lambda: list_policies() <= {os.SCHED_OTHER, os.sched_getscheduler(0)}, "the reply thread has stopped")


def test_mounts_serve_without_polling(cluster, fuse):
    cluster.run("volume", "create", "shots")
    (cluster.mount("shots", "--no-polling").path / "frame").write_text("pixels")
    cluster.run("release", "publish", "shots")
    assert (cluster.mount_release("shots", "--no-polling").path / "current/shots/frame").read_text() == "pixels"
