"""`rowan mount --all`: every granted volume below one mount point."""

import contextlib
import errno
import fcntl
import mmap
import os
from pathlib import Path

import pytest

from harness import run_rowan, wait_until
from mount_support import MIB, expect_errno, requires_root, run, start_python
from page_cache_support import count_ring_files
from takeover_support import CHANGING_SCRIPT, RESTARTS, is_locked

VOLUMES = ["assets", "shots"]


@pytest.fixture
def cluster(shots_cluster):
    shots_cluster.run("volume", "create", "assets")
    return shots_cluster


def count_sessions(cluster):
    return [cluster.run_json("volume", "show", name)["session_count"] for name in VOLUMES]


def get_errno(call):
    try:
        call()
    except OSError as error:
        return error.errno
    return 0


@pytest.mark.parametrize("arguments, message", [
    ([], "expected either"), (["shots"], "expected either"), (["--all"], "expected either"),
    (["--all", "a", "b"], "expected either"), (["a", "b", "--idle-timeout", "1"], "needs --all")])
def test_wrong_arguments_are_refused(arguments, message):
    result = run_rowan("mount", *arguments, check=False)
    assert result.returncode != 0 and message in result.stderr


@pytest.mark.old_kernel
def test_volumes_attach_on_first_use_and_stay_apart(cluster):
    cluster.run("volume", "create", "disk", "--block", "1M")
    root = cluster.mount("--all", "--idle-timeout", 0).path
    run("ls", "-l", root)
    assert sorted(os.listdir(root)) == VOLUMES and not (root / "disk").exists() and count_sessions(cluster) == [0, 0]
    data = os.urandom(3 * MIB)
    (root / "shots/file").write_bytes(data)
    assert count_sessions(cluster) == [0, 1]
    for move in (os.rename, os.link):
        with expect_errno(errno.EXDEV):
            move(root / "shots/file", root / "assets/file")
    for call in ((root / "new").mkdir, (root / "assets").rmdir, lambda: (root / "shots").rename(root / "new")):
        with expect_errno(errno.EROFS):
            call()
    run("cp", root / "shots/file", root / "assets")
    assert not (root / "shots/file").samefile(root / "assets/file")
    assert all(entry.inode() == entry.stat().st_ino for path in (root, root / "shots") for entry in os.scandir(path))
    other = cluster.mount("assets").path
    with open(root / "assets/file") as file, mmap.mmap(file.fileno(), 0, mmap.MAP_PRIVATE, mmap.PROT_READ) as mapping:
        assert mapping[:] == (other / "file").read_bytes() == data
        with open(other / "file", "r+b") as other_file:
            other_file.write(b"changed")
        assert os.pread(file.fileno(), 7, 0) == b"changed"
        fcntl.flock(file, fcntl.LOCK_SH)
        assert mapping[:7] == b"changed"
    cluster.run("snapshot", "create", "shots", "monday")
    assert (root / "shots/.snapshots/monday/file").read_bytes() == data and os.listdir(root / "assets/.snapshots") == []


def test_names_follow_the_catalog(cluster):
    root = cluster.mount("--all").path
    assert not (root / "show").exists()
    cluster.run("volume", "create", "show")
    (root / "show/first").touch()
    cluster.run("volume", "delete", "show", "--force")
    assert sorted(os.listdir(root)) == VOLUMES
    wait_until(lambda: get_errno((root / "show").stat) == errno.ENOENT, "the deleted volume is gone")
    cluster.run("volume", "restore", "show")
    wait_until(lambda: get_errno((root / "show/first").stat) == 0, "the restored volume is back")
    for command in (["delete", "show", "--force"], ["restore", "show", "old-show"], ["create", "show"]):
        cluster.run("volume", *command)
    wait_until(lambda: get_errno((root / "show/first").stat) == errno.ENOENT, "the name leads to the new volume")
    (root / "show/second").touch()
    (root / "old-show/third").touch()
    assert [sorted(os.listdir(root / name)) for name in ("show", "old-show")] == [["second"], ["first", "third"]]


@requires_root
def test_each_volume_has_its_own_grant(cluster):
    cluster.mount("assets").path.chmod(0o777)
    config = Path(cluster.run_json("access", "issue", "host", cluster.root / "host")["config"])
    root = cluster.mount("--all", "--gateway", "gateway-0", "--no-failover", config=config).path
    assert os.listdir(root) == [] and not (root / "shots").exists()
    cluster.run("access", "grant", "host", "--volume", "shots", "--write")
    cluster.run("access", "grant", "host", "--volume", "assets")
    wait_until(lambda: sorted(os.listdir(root)) == VOLUMES, "the granted volumes appear")
    (root / "shots/file").touch()
    assert os.listdir(root / "assets") == [] and get_errno((root / "assets/file").touch) == errno.EROFS
    cluster.run("access", "grant", "host", "--volume", "assets", "--write", "--root-squash")
    wait_until(lambda: get_errno((root / "assets/file").touch) == 0, "the volume is writable")
    assert [(root / name / "file").stat().st_uid for name in VOLUMES] == [65534, 0]
    cluster.run("access", "revoke", "host", "--volume", "shots")
    wait_until(lambda: get_errno((root / "shots/file").stat) == errno.ENOENT, "the revoked volume is gone")
    assert os.listdir(root) == ["assets"]


@RESTARTS
@pytest.mark.parametrize("options", [[], ["--write-back"]], ids=["default", "write_back"])
def test_open_files_and_locks_survive_a_restart(cluster, restart, options):
    client, other = cluster.mount("--all", *options), cluster.mount("--all").path
    with contextlib.ExitStack() as stack:
        files = {name: stack.enter_context(open(client.path / name / "frame", "w+b", 0)) for name in VOLUMES}
        for name, file in files.items():
            file.write(name.encode())
            assert (other / name / "frame").read_text() == name
            os.fsync(file.fileno())
        fcntl.flock(files["assets"], fcntl.LOCK_EX)
        fcntl.lockf(files["shots"], fcntl.LOCK_EX)
        restart(client)
        for file in files.values():
            file.write(b" after")
        assert [is_locked(other / name / "frame") for name in VOLUMES] == [[True, False], [False, True]]
    for name in VOLUMES:
        assert (other / name / "frame").read_text() == f"{name} after"
        wait_until(lambda: is_locked(other / name / "frame") == [False, False], "closing has ended the locks")
        wait_until(lambda: cluster.try_json("volume", "unfinished", name) == [], "closing has finished the file")


def test_only_a_volume_without_open_files_is_detached(cluster):
    root = cluster.mount("--all", "--idle-timeout", "10ms").path
    (root / "assets/directory").mkdir()
    directory = os.open(root / "assets/directory", os.O_RDONLY)
    with open(root / "shots/file", "w") as file:
        wait_until(lambda: count_sessions(cluster) == [0, 1], "the idle volume is detached")
        file.write("data")
    os.mkdir("child", dir_fd=directory)
    assert os.listdir(directory) == ["child"] and (root / "shots/file").read_text() == "data"
    os.close(directory)
    wait_until(lambda: count_sessions(cluster) == [0, 0], "both volumes are detached")


def test_changes_apply_once_across_restarts_and_detachments(cluster):
    client = cluster.mount("--all", "--idle-timeout", "10ms")
    # With its log open, the first process keeps its volume attached. The second lets the other volume become idle.
    pausing_script = """
import os, random, select, sys
os.chdir(sys.argv[1])
print("started", flush=True)
count = 0
while count < 2 or not select.select([0], [], [], random.uniform(0, 0.05))[0]:
    os.mkdir(str(count))
    count += 1
print(count)
"""
    processes = [start_python(CHANGING_SCRIPT, client.path / "shots/work", 1),
                 start_python(pausing_script, client.path / "assets")]
    assert all(process.stdout.readline() == "started\n" for process in processes)
    other = cluster.mount("assets").path
    for index in range(12):
        count = len(os.listdir(other))
        wait_until(lambda: len(os.listdir(other)) > count + 1 or processes[1].poll(), "the changes continue")
        client.start() if index % 4 == 0 else client.kill_server()
    counts = [int(process.communicate("\n", 120)[0]) for process in processes]
    assert (client.path / "shots/work/log").read_text().split() == [str(number) for number in range(counts[0])]
    assert sorted(map(int, os.listdir(other))) == list(range(counts[1]))
    # A ring's file would keep the state directory locked while a killed server's thread waits for a reply.
    assert count_ring_files(client.get_pid()) == 0


def test_failed_attachment_is_repeated_after_an_outage(cluster):
    client = cluster.mount("--all", "--io-timeout", 2)
    (client.path / "shots").stat()
    cluster.kill_nodes(*cluster.list_nodes("gateway"))
    client.kill_server()
    with expect_errno(errno.EIO):
        os.listdir(client.path / "shots")
    cluster.start()
    wait_until(lambda: get_errno((client.path / "shots/file").touch) == 0, "the volume is attached")


def test_modification_time_of_the_root_follows_its_volumes(cluster):
    root = cluster.mount("--all").path
    os.listdir(root)
    initial_time = root.stat().st_mtime_ns
    assert sorted(os.listdir(root)) == VOLUMES and root.stat().st_mtime_ns == initial_time
    cluster.run("volume", "create", "plates")
    assert (root / "plates").is_dir()
    wait_until(lambda: root.stat().st_mtime_ns > initial_time, "the new volume has changed the mtime")
    creation_time = root.stat().st_mtime_ns
    cluster.run("volume", "delete", "plates")
    assert sorted(os.listdir(root)) == VOLUMES and root.stat().st_mtime_ns > creation_time
