"""Locks and the marks of unfinished files, while gateways, leaders and hosts fail."""

import contextlib
import errno
import fcntl
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import wait_until
from mount_support import expect_errno, run_concurrently, start_python, try_lock

EXCLUSIVE_WITHOUT_WAITING = fcntl.LOCK_EX | fcntl.LOCK_NB


def is_publishable(cluster):
    return cluster.run("release", "publish", "shots", "--file-timeout", 1, check=False).returncode == 0


def test_locks_are_kept_through_gateway_and_leader_failover(shots_cluster, mounts):
    with contextlib.ExitStack() as stack, ThreadPoolExecutor() as executor:
        holder, contender = (stack.enter_context(open(mount / "file", "a+b", 0)) for mount in mounts)
        stack.callback(holder.close)
        fcntl.flock(holder, fcntl.LOCK_EX)
        fcntl.lockf(holder, fcntl.LOCK_EX, 10, 100)
        waiter = executor.submit(fcntl.lockf, contender, fcntl.LOCK_EX, 1, 105)
        try:
            for name in ("gateway-0", shots_cluster.get_leader("shots"), "gateway-1"):
                shots_cluster.kill_nodes(name)
                assert holder.write(b"x") == 1
                assert not try_lock(fcntl.flock, contender, EXCLUSIVE_WITHOUT_WAITING)
                assert try_lock(fcntl.lockf, contender, EXCLUSIVE_WITHOUT_WAITING, 1, 110)
                assert not waiter.done()
        finally:
            holder.close()
        waiter.result()
        fcntl.flock(contender, fcntl.LOCK_EX)


@pytest.mark.parametrize("lock_function", [fcntl.flock, fcntl.lockf])
def test_counter_under_a_lock_loses_no_increment_during_failover(shots_cluster, mounts, lock_function):
    increment_count = 60
    (mounts[0] / "counter").write_text("0")

    def increment_counter(mount):
        for _ in range(increment_count):
            with open(mount / "counter", "r+b", 0) as file:
                lock_function(file, fcntl.LOCK_EX)
                os.pwrite(file.fileno(), b"%d" % (int(file.read()) + 1), 0)

    def fail_nodes():
        for threshold, name in ((5, "gateway-0"), (20, leader)):
            wait_until(lambda: int((mounts[2] / "counter").read_text()) >= threshold, "the counter grows")
            shots_cluster.kill_nodes(name)

    # Closing any descriptor ends the process's fcntl locks on that mount, so the observer needs its own.
    mounts.append(shots_cluster.mount("shots").path)
    leader = shots_cluster.get_leader("shots")
    run_concurrently(lambda: increment_counter(mounts[0]), lambda: increment_counter(mounts[1]), fail_nodes)
    assert int((mounts[2] / "counter").read_text()) == 2 * increment_count


def test_silent_host_loses_its_locks_and_cannot_write_until_it_releases_them(create_cluster, fuse):
    cluster = create_cluster("--sites", 0, "--set", "meta.session_timeout=10")
    cluster.run("volume", "create", "shots")
    silent, other = cluster.mount("shots"), cluster.mount("shots")
    with open(silent.path / "lock", "wb", 0) as lock, open(silent.path / "data", "wb", 0) as data:
        fcntl.flock(lock, fcntl.LOCK_EX)
        with open(other.path / "lock", "rb") as successor:
            os.kill(silent.get_pid(), signal.SIGSTOP)
            try:
                fcntl.flock(successor, fcntl.LOCK_EX)
                (other.path / "data").write_text("successor")
            finally:
                os.kill(silent.get_pid(), signal.SIGCONT)
            for change in (lambda: lock.write(b"x"), lambda: data.write(b"x"), (silent.path / "data").unlink):
                with expect_errno(errno.EIO):
                    change()
        assert (silent.path / "data").read_text() == "successor"
        fcntl.flock(lock, fcntl.LOCK_UN)
        assert data.write(b"S") == 1


def test_silent_host_keeps_the_locks_that_no_other_host_has_needed(create_cluster, fuse):
    cluster = create_cluster("--sites", 0, "--set", "meta.session_timeout=10")
    cluster.run("volume", "create", "shots")
    silent = cluster.mount("shots")
    # This process must have no file open on the paused mount, because each of its children would close it.
    holder = start_python("""import fcntl, sys
file = open(sys.argv[1], "wb", 0)
fcntl.flock(file, fcntl.LOCK_EX)
print(flush=True)
print(file.write(input().encode()), flush=True)
input()""", silent.path / "lock")
    assert holder.stdout.readline()
    os.kill(silent.get_pid(), signal.SIGSTOP)
    wait_until(lambda: cluster.run_json("volume", "show", "shots")["session_count"] == 0, "the session expires")
    os.kill(silent.get_pid(), signal.SIGCONT)
    holder.stdin.write("x\n")
    assert holder.stdout.readline() == "1\n"
    with open(cluster.mount("shots").path / "lock") as other:
        assert not try_lock(fcntl.flock, other, EXCLUSIVE_WITHOUT_WAITING)
        holder.communicate("\n", 60)
        wait_until(lambda: try_lock(fcntl.flock, other, EXCLUSIVE_WITHOUT_WAITING), "the lock is released")


def test_restarted_mount_releases_the_locks_of_its_predecessor(shots_cluster):
    client, other = shots_cluster.mount("shots"), shots_cluster.mount("shots")
    script = "import fcntl, sys; file = open(sys.argv[1], 'w'); fcntl.flock(file, fcntl.LOCK_EX); print(); input()"
    holder = start_python("import sys; sys.stdout.reconfigure(line_buffering=True); " + script, client.path / "lock")
    assert holder.stdout.readline()
    client.stop(signal.SIGKILL)
    holder.kill()
    holder.wait()
    with open(other.path / "lock") as file:
        assert not try_lock(fcntl.flock, file, EXCLUSIVE_WITHOUT_WAITING)
        client.start()
        assert try_lock(fcntl.flock, file, EXCLUSIVE_WITHOUT_WAITING)


def test_close_during_an_outage_still_unlocks_and_finishes_the_file(cluster, fuse):
    cluster.run("volume", "create", "shots")
    client = cluster.mount("shots", "--gateway", "gateway-0", "--no-failover", "--io-timeout", 3)
    with open(client.path / "file", "wb", 0) as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        cluster.kill_nodes("gateway-0")
    wait_until(lambda: "cannot release a lock" in (client.state_directory / "log").read_text(), "the unlock has failed")
    cluster.start_node("gateway-0")
    with open(cluster.mount("shots").path / "file") as file:
        wait_until(lambda: try_lock(fcntl.flock, file, EXCLUSIVE_WITHOUT_WAITING), "the lock is released")
    wait_until(lambda: is_publishable(cluster), "the file is finished")


def test_killed_creators_leave_no_open_mark_and_no_unmarked_file(cluster, fuse):
    cluster.run("volume", "create", "shots")
    directory = cluster.mount("shots").path
    script = """import itertools, os, sys
print(flush=True)
for index in itertools.count():
    descriptor = os.open(f"{sys.argv[1]}-{index}", os.O_WRONLY | os.O_CREAT)
    print(index, flush=True)
    os.close(descriptor)"""
    followers = [name for name in cluster.list_nodes("meta") if name != cluster.get_leader("shots")]
    opened_names, closed_names = set(), set()
    for round_index in range(3):
        creator = start_python(script, directory / str(round_index))
        wait_until((directory / f"{round_index}-3").exists, "files are being created")
        for name in followers:
            cluster.pause_node(name)
        time.sleep(0.1)
        creator.kill()
        names = [f"{round_index}-{index}" for index in creator.communicate()[0].split()]
        opened_names.update(names)
        closed_names.update(names[:-1])
        for name in followers:
            cluster.resume_node(name)

    def get_causes():
        return {entry["path"][1:]: entry["cause"] for entry in cluster.run_json("volume", "unfinished", "shots")}

    wait_until(lambda: "open" not in get_causes().values(), "no file is open")
    existing_names = set(os.listdir(directory))
    assert existing_names - opened_names <= set(get_causes()) <= existing_names - closed_names
    for name in get_causes():
        (directory / name).write_text("from the repeated job")
    wait_until(lambda: is_publishable(cluster), "every file is finished")
