"""With --write-back, a mount buffers under write leases, so other hosts read what they would without the option."""

import errno
import fcntl
import os
import signal
import sqlite3

from mount_support import MIB, expect_errno, run_concurrently, start_python, try_lock


def mount_twice(cluster):
    return [cluster.mount("shots", "--write-back", "--gateway", f"gateway-{index}").path for index in range(2)]


def test_history_of_write_back_mounts_is_linearizable(shots_cluster, tmp_path):
    paths = [*mount_twice(shots_cluster), shots_cluster.mount("shots").path]
    command = ["bench", "record", tmp_path / "history", *(f"--mount={path}" for path in paths), "--duration", 3]
    assert shots_cluster.run_json(*command)["errors"] == 0
    assert shots_cluster.run_json("bench", "check", tmp_path / "history")["violations"] == []


def test_other_hosts_snapshots_and_exports_see_writes_before_their_flush(shots_cluster, tmp_path):
    first, second = mount_twice(shots_cluster)

    def read_snapshot(name):
        shots_cluster.run("snapshot", "create", "shots", "now")
        return (shots_cluster.mount("shots@now").path / name).read_bytes()

    def read_export(name):
        shots_cluster.run("export", f"shots:/{name}", tmp_path / name)
        return (tmp_path / name).read_bytes()

    for index, read_file in enumerate([lambda name: (second / name).read_bytes()] * 20 + [read_snapshot, read_export]):
        content = os.urandom(index * MIB // 8 + 1)
        with open(first / str(index), "wb", buffering=0) as file:
            for offset in range(0, len(content), 8192):
                file.write(content[offset:offset + 8192])
            os.fchmod(file.fileno(), 0o640)
            status = os.fstat(file.fileno())
            assert read_file(str(index)) == content
        for name in ("st_size", "st_mode", "st_mtime_ns", "st_ctime_ns"):
            assert getattr((second / str(index)).stat(), name) == getattr(status, name)


def test_appends_of_two_hosts_are_whole_and_in_order(shots_cluster):
    paths = [path / "log" for path in mount_twice(shots_cluster)]

    def append_lines(host):
        with open(paths[host], "ab", buffering=0) as file:
            for index in range(500):
                file.write(f"{host} {index}\n".encode())

    run_concurrently(lambda: append_lines(0), lambda: append_lines(1))
    lines = [line.split() for line in paths[0].read_text().splitlines()]
    for host in "01":
        assert [int(index) for writer, index in lines if writer == host] == list(range(500))


def test_writes_of_a_stopped_mount_fail_once_another_host_has_written(shots_cluster):
    client = shots_cluster.mount("shots", "--write-back", "--gateway", "gateway-0", "--no-failover")
    other = shots_cluster.mount("shots", "--gateway", "gateway-1").path
    gateway_pid = shots_cluster.get_pid("gateway-0")
    descriptor = os.open(client.path / "frame", os.O_RDWR | os.O_CREAT)
    # The timer of the mount could otherwise commit the write before the mount is stopped.
    os.kill(gateway_pid, signal.SIGSTOP)
    os.write(descriptor, b"late write")
    os.kill(client.get_pid(), signal.SIGSTOP)
    try:
        (other / "frame").write_bytes(b"newer")
    finally:
        os.kill(client.get_pid(), signal.SIGCONT)
        os.kill(gateway_pid, signal.SIGCONT)
    with expect_errno(errno.EIO):
        os.pread(descriptor, 100, 0)
    assert (client.path / "frame").read_bytes() == b"newer"
    with expect_errno(errno.EIO):
        os.close(descriptor)
    assert (other / "frame").read_bytes() == b"newer"


def test_lock_that_was_granted_locally_excludes_another_host(shots_cluster):
    first, second = mount_twice(shots_cluster)
    with open(first / "lock", "w") as holder, open(second / "lock") as other:
        for operation in (fcntl.LOCK_EX, fcntl.LOCK_UN) * 3 + (fcntl.LOCK_EX,):
            fcntl.flock(holder, operation)
        assert not try_lock(fcntl.flock, other, fcntl.LOCK_SH | fcntl.LOCK_NB)
        fcntl.flock(holder, fcntl.LOCK_UN)
        assert try_lock(fcntl.flock, other, fcntl.LOCK_SH | fcntl.LOCK_NB)


def test_two_hosts_take_turns_at_one_sqlite_database(shots_cluster):
    paths = [path / "database" for path in mount_twice(shots_cluster)]
    database = sqlite3.connect(paths[0], isolation_level=None)
    database.executescript("CREATE TABLE counter (value); INSERT INTO counter VALUES (0)")
    script = """import sqlite3, sys, time
database = sqlite3.connect(sys.argv[1], isolation_level=None, timeout=300)
for index in range(60):
    database.execute("UPDATE counter SET value = value + 1")
    time.sleep(0.2 * (index % 10 == 0))"""
    assert [process.wait(400) for process in [start_python(script, path) for path in paths]] == [0, 0]
    assert database.execute("SELECT value FROM counter").fetchall() == [(120,)]
    assert database.execute("PRAGMA integrity_check").fetchall() == [("ok",)]
    database.close()
