"""Disks that fail a page or a flush, or that lack blocks or inodes, and a system that lacks threads."""

import contextlib
import mmap
import os
import resource
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import wait_until
from workload import (TIMEOUT, count_log_lines, find_wrong_files, generate_data, wait_until_consistent, write_files)

PAGE_BYTES = 4096
NOBODY_ID = 61871

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="mounting a file system needs root")


@pytest.fixture
def small_cluster(create_cluster):
    cluster = create_cluster("--stores", 3, "--gateways", 1, "--set", "meta.scrub_interval=3")
    cluster.run("volume", "create", "files")
    return cluster


@pytest.fixture
def move_node(small_cluster, tmp_path):
    """A function that moves the directory of a stopped node to the file system that `mount_arguments` name."""
    with contextlib.ExitStack() as stack:
        def move(name, *mount_arguments):
            directory, mount_point = small_cluster.get_node_directory(name), tmp_path / name
            mount_point.mkdir()
            subprocess.run(["mount", *mount_arguments, mount_point], check=True)
            stack.callback(subprocess.run, ["umount", "--lazy", mount_point], check=True)
            subprocess.run(["cp", "-a", f"{directory}/.", mount_point], check=True)
            shutil.rmtree(directory)
            directory.symlink_to(mount_point)
            return mount_point

        yield move


def make_page_unreadable(image_path, path):
    """Btrfs gives EIO for a page whose checksum is wrong, as a disk does for a bad sector."""
    with path.open("rb", buffering=0) as file:
        os.fsync(file.fileno())
        page = file.read(PAGE_BYTES)
        with image_path.open("r+b") as image_file, mmap.mmap(image_file.fileno(), 0) as image:
            for offset in range(0, len(image), PAGE_BYTES):
                if image[offset:offset + PAGE_BYTES] == page:
                    image[offset + 1] ^= 0xff
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        with pytest.raises(OSError):
            os.pread(file.fileno(), 1, 0)


@pytest.mark.parametrize("name, pattern, has_newer_table", [
    ("store-0", "objects/index/*.sst", False), ("store-0", "objects/segments/*", False),
    ("meta-0", "raft/*/store-*/*.sst", False), ("meta-0", "raft/*/store-*/*.sst", True),
    ("meta-0", "raft/*/log-*", False), ("meta-0", "topology", False)])
def test_unreadable_page_is_repaired(small_cluster, move_node, tmp_path, name, pattern, has_newer_table):
    cluster, image_path = small_cluster, tmp_path / "image"
    cluster.stop_node(name)
    with image_path.open("wb") as image:
        image.truncate(600 << 20)
    subprocess.run(["mkfs.btrfs", "-q", image_path], check=True)
    data_directory = move_node(name, "-o", "loop,max_inline=0", image_path) / "data"
    cluster.start_node(name)
    cluster.wait_until_healthy(TIMEOUT)
    directory = cluster.mount("files").path
    contents = write_files(directory, 200, 5000)
    cluster.run("gc")
    wait_until(lambda: any(path.stat().st_size > PAGE_BYTES or path.name == "topology"
                           for path in data_directory.glob(pattern)), f"{name} has written {pattern}", TIMEOUT)
    if has_newer_table:
        # The start reads the checkpoint from the newest table, so only a later read finds the damage.
        store_directory = max(data_directory.glob(pattern), key=os.path.getsize).parent
        tables = set(store_directory.glob("*.sst"))
        (directory / "later").touch()
        wait_until(lambda: set(store_directory.glob("*.sst")) - tables, f"{name} has written another table", TIMEOUT)
    cluster.stop_node(name)
    path = max(data_directory.glob(pattern), key=lambda path: len(path.read_bytes().strip(b"\0")))
    if pattern == "topology":
        os.truncate(path, max(path.stat().st_size, PAGE_BYTES))
    make_page_unreadable(image_path, path)
    if "segments" in pattern:
        shutil.rmtree(data_directory / "objects/index")

    cluster.start_node(name)

    def is_damage_detected():
        cluster.run("fsck", check=False)
        return count_log_lines(cluster, "corrupt", name) + count_log_lines(cluster, "rebuilding the index", name)

    wait_until(is_damage_detected, f"{name} takes the page for corrupt", 40)
    cluster.wait_until_healthy(TIMEOUT)
    wait_until_consistent(cluster)
    assert find_wrong_files(cluster.mount("files").path, contents) == []


def test_store_rebuilds_an_index_whose_damage_a_compaction_finds(small_cluster):
    cluster = small_cluster
    mount = cluster.mount("files").path
    contents = {f"file-{index}": generate_data(index, PAGE_BYTES) for index in range(6000)}
    with ThreadPoolExecutor(16) as executor:
        list(executor.map(lambda name: (mount / name).write_bytes(contents[name]), contents))
    cluster.run("gc")
    index_directory = cluster.get_node_directory("store-0") / "data/objects/index"
    flushed_tables = list(index_directory.glob("*.sst"))

    def flush_unless_compacted():
        if not any(table.exists() for table in flushed_tables):
            return True
        (mount / "filler").write_bytes(b"x")
        cluster.run("gc")
        return False

    # One table then has all records, however fast they were written. In a small table, the damage below can be in a
    # block that a scan has cached, so that no compaction reads it.
    wait_until(flush_unless_compacted, "a compaction has merged the flushed tables", TIMEOUT)
    # The lists of records are near the end of the table, and no lookup reads them.
    table = max(index_directory.glob("*.sst"), key=os.path.getsize)
    with table.open("r+b", buffering=0) as file:
        offset = table.stat().st_size * 80 // 100
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 1]), offset)
    # Each collection flushes a table, and a dozen tables start a compaction.
    for index in range(20):
        (mount / f"added-{index}").write_bytes(b"x")
        cluster.run("gc", check=False)
    assert count_log_lines(cluster, "rebuilding the index", "store-0") == 1
    wait_until_consistent(cluster)
    assert find_wrong_files(mount, contents) == []


def test_store_recovers_when_its_flushes_work_again(small_cluster):
    cluster = small_cluster
    mount = cluster.mount("files").path
    contents = {}
    command = ["strace", "-f", "-o", os.devnull, "-e", "inject=fsync,fdatasync:error=EIO", "-e",
               "trace=fsync,fdatasync", "-p", str(cluster.get_pid("store-0"))]

    def fail_flushes():
        """Returns true if a flush of a segment has failed before one of the index, which then replays the segment."""
        cluster.wait_until_healthy(30)
        cluster.run("gc")
        contents.update(write_files(mount, 5, 5000))
        failure_count = count_log_lines(cluster, "cannot maintain", "store-0")
        with subprocess.Popen(command, stderr=subprocess.PIPE) as tracer:
            try:
                assert b"attached" in tracer.stderr.readline()
                contents.update(write_files(mount, 5, 5000))
                cluster.run("gc", check=False)
                wait_until(lambda: count_log_lines(cluster, "cannot maintain", "store-0") > failure_count,
                           "the index is closed", 60)
            finally:
                tracer.terminate()
                tracer.communicate()
        return count_log_lines(cluster, "closing segment", "store-0")

    wait_until(fail_flushes, "a flush of a segment has failed", TIMEOUT)
    cluster.wait_until_healthy(30)
    wait_until_consistent(cluster)
    assert find_wrong_files(mount, contents) == []


@pytest.mark.parametrize("lacks_inodes", [False, True], ids=["blocks", "inodes"])
def test_nodes_restart_after_another_program_has_filled_their_disks(small_cluster, move_node, lacks_inodes):
    cluster = small_cluster
    names = cluster.list_nodes("meta") + cluster.list_nodes("store")
    (cluster.root / "frame").write_bytes(generate_data("frame", 300_000))
    cluster.run("import", cluster.root / "frame", "files:frame")
    cluster.stop()
    mount_points = [move_node(name, "-t", "tmpfs", "-o", "size=100M,nr_inodes=800", "tmpfs") for name in names]
    cluster.start()
    cluster.stop()
    for mount_point in mount_points:
        with pytest.raises(OSError, match="No space"):
            for index in range(1000):
                (mount_point / f"filler-{index}").write_bytes(b"" if lacks_inodes else bytes(1 << 20))
    for name in cluster.list_nodes():
        cluster.spawn("serve", cluster.get_node_directory(name) / "node.toml")
    cluster.run("export", "files:frame", cluster.root / "copy", "--io-timeout", 30)
    assert (cluster.root / "copy").read_bytes() == generate_data("frame", 300_000)


def test_store_survives_a_time_without_new_threads(small_cluster):
    cluster = small_cluster
    cluster.stop_node("store-0")
    subprocess.run(["chown", "-R", str(NOBODY_ID), cluster.get_node_directory("store-0")], check=True)
    for directory in (cluster.directory, cluster.directory / "nodes"):
        directory.chmod(0o755)
    as_nobody = ["setpriv", f"--reuid={NOBODY_ID}", f"--regid={NOBODY_ID}", "--clear-groups"]
    # The build directory may be closed to other users.
    with open(os.environ["ROWAN_BINARY"], "rb") as source, (cluster.root / "rowan").open("wb") as copy:
        shutil.copyfileobj(source, copy)
    (cluster.root / "rowan").chmod(0o755)
    cluster.node_command_prefixes["store-0"] = [*as_nobody, "sh", "-c", f'exec {cluster.root}/rowan "$@"']
    cluster.start_node("store-0")
    pid = cluster.get_pid("store-0")
    try:
        cluster.wait_until_healthy(TIMEOUT)
        hard_limit = resource.getrlimit(resource.RLIMIT_NPROC)[1]
        subprocess.run([*as_nobody, "prlimit", f"--pid={pid}", "--nproc=1:"], check=True)
        time.sleep(4)  # Idle workers end after 3 s.
        mount = cluster.mount("files").path
        contents = write_files(mount, 8)
        cluster.spawn("gc")
        time.sleep(2)
        assert cluster.find_pid("store-0") == pid
        limit = "unlimited" if hard_limit == resource.RLIM_INFINITY else hard_limit
        subprocess.run([*as_nobody, "prlimit", f"--pid={pid}", f"--nproc={limit}:"], check=True)
        wait_until_consistent(cluster)
        assert find_wrong_files(mount, contents) == []
    finally:
        if cluster.find_pid("store-0"):
            cluster.kill_nodes("store-0")
