"""Private mappings and running programs follow the changes of ordinary live files, and outlast an outage."""

import contextlib
import itertools
import mmap
import os
import shutil
import struct
import subprocess
import time
from pathlib import Path

import pytest

from exerciser_support import punch_hole
from harness import wait_until
from mount_support import MIB
from page_cache_support import PAGE, append_bytes, count_resident_pages, pause_nodes
from system_call_support import repeat_in_process

COUNTER = struct.Struct(">Q")


def test_mapping_follows_another_host_without_any_call(mounts):
    (mounts[1] / "file").write_bytes(b"old")
    with open(mounts[0] / "file", "rb") as file, mmap.mmap(file.fileno(), 0, mmap.MAP_PRIVATE) as mapping:
        assert mapping[:] == b"old"
        with open(mounts[1] / "file", "r+b") as other_file:
            other_file.write(b"new")
        wait_until(lambda: mapping[:] == b"new", "the mapping shows the new content")


def test_open_keeps_mapped_pages_only_if_the_file_is_unchanged(mounts):
    path = mounts[0] / "file"
    path.write_bytes(b"x" * MIB)
    with open(path, "r+b") as file, mmap.mmap(file.fileno(), 0, mmap.MAP_PRIVATE) as mapping:
        assert mapping[:] == b"x" * MIB
        for mode in ("rb", "r+b"):
            open(path, mode).close()
            assert count_resident_pages(mapping) == MIB // PAGE
        status = path.stat()
        with open(mounts[1] / "file", "r+b", 0) as other_file:
            other_file.write(b"y")
            os.utime(other_file.fileno(), ns=(status.st_atime_ns, status.st_mtime_ns))
        open(path, "rb").close()
        assert mapping[:2] == b"yx"


@pytest.mark.parametrize("mode", ["rb", "r+b"])
def test_mapping_is_not_older_than_an_earlier_read(mounts, mode):
    (mounts[1] / "file").write_bytes(COUNTER.pack(0))
    values = itertools.count(1)
    with open(mounts[0] / "file", mode) as local, mmap.mmap(local.fileno(), 0, mmap.MAP_PRIVATE) as mapping, \
            open(mounts[1] / "file", "r+b") as remote, \
            repeat_in_process(lambda: os.pwrite(remote.fileno(), COUNTER.pack(next(values)), 0)):
        while (content := os.pread(local.fileno(), COUNTER.size, 0)) < COUNTER.pack(200):
            assert mapping[:] >= content


def test_running_programs_outlast_an_outage_after_another_hosts_changes(shots_cluster):
    local_root, remote_root = shots_cluster.mount("shots", "--io-timeout", 2).path, shots_cluster.mount("shots").path
    changes = {"chmod": lambda path: path.chmod(0o700), "touch": os.utime,
               "link": lambda path: os.link(path, path.with_suffix(".link"))}
    with contextlib.ExitStack() as stack:
        processes = {}
        for name in ["append", *changes]:
            shutil.copy("/bin/cat", remote_root / name)
            processes[name] = stack.enter_context(subprocess.Popen(
                ["cat"], executable=local_root / name, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0))

        def list_responding_programs():
            for process in processes.values():
                process.stdin.write(b"x")
            return [name for name, process in processes.items() if process.stdout.read(1) == b"x"]

        assert list_responding_programs() == list(processes)
        append_bytes(remote_root / "append", b"x")
        for name, change in changes.items():
            change(remote_root / name)
            (local_root / name).stat()  # It drops the older pages, even if the refresh is late.
        (local_root / "append").stat()
        assert list_responding_programs() == list(processes)
        with pause_nodes(shots_cluster, shots_cluster.list_nodes("gateway")):
            time.sleep(2)  # The watches end.
            assert list_responding_programs() == list(processes)


def test_mapping_keeps_its_pages_in_an_outage_directly_after_another_hosts_append(shots_cluster, mounts):
    (mounts[1] / "file").write_bytes(bytes(PAGE))
    with open(mounts[0] / "file", "rb") as file, mmap.mmap(file.fileno(), 0, mmap.MAP_PRIVATE) as mapping:
        append_bytes(mounts[1] / "file", b"x")
        os.fstat(file.fileno())
        mapping[0]
        with pause_nodes(shots_cluster, shots_cluster.list_nodes("gateway")):
            time.sleep(2)  # The watch ends.
            assert count_resident_pages(mapping) == 1


def test_buffered_appends_to_a_file_that_has_been_mapped_send_no_notifications(shots_cluster):
    mount = shots_cluster.mount("shots", "--write-back")
    append_count = 1000

    def count_write_calls():
        return int(Path(f"/proc/{mount.get_pid()}/io").read_text().partition("syscw:")[2].split()[0])

    def count_write_calls_of_appends(name, is_mapped):
        with open(mount.path / name, "w+b", 0) as file:
            file.write(b"a" * 5000)
            if is_mapped:
                with mmap.mmap(file.fileno(), 0, mmap.MAP_PRIVATE) as mapping:
                    assert mapping[4999] == ord("a")
            start_count = count_write_calls()
            for _ in range(append_count):
                file.write(b"a" * 333)
            return count_write_calls() - start_count

    # Raising the kernel's size takes two notifications, each a write to /dev/fuse.
    counts = [count_write_calls_of_appends(str(is_mapped), is_mapped) for is_mapped in (False, True)]
    assert counts[1] < counts[0] + append_count, counts


def test_polling_mount_shows_a_remote_write_between_own_commits(shots_cluster):
    local_path = shots_cluster.mount("shots", "--no-leases").path / "file"
    remote_path = shots_cluster.mount("shots").path / "file"
    remote_path.write_bytes(bytes(2 * PAGE))
    with open(local_path, "r+b", 0) as local, mmap.mmap(local.fileno(), 0, mmap.MAP_PRIVATE) as mapping, \
            open(remote_path, "r+b", 0) as remote:
        for value in range(1, 6):
            os.pwrite(local.fileno(), bytes([value]), 0)
            assert mapping[PAGE] == value - 1
            os.pwrite(remote.fileno(), bytes([value]), PAGE)
            os.pwrite(local.fileno(), bytes([value]), 1)
            wait_until(lambda: mapping[PAGE] == value, "the mapping has the remote write")


def test_mapping_follows_a_hole_that_this_host_has_punched(mounts):
    (mounts[0] / "file").write_bytes(b"abcdef")
    with open(mounts[0] / "file", "r+b") as file, mmap.mmap(file.fileno(), 0, mmap.MAP_PRIVATE) as mapping:
        assert mapping[:] == b"abcdef"
        punch_hole(file.fileno(), 1, 3)
        assert mapping[:] == b"a\0\0\0ef"
