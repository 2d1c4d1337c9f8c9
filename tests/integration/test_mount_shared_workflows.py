"""Failures that users of other network file systems have reported. Every mount here has the default options.

ROWAN_FULL_SIZE=1 runs each case at the reported size, which takes minutes.
"""

import os
import random
import threading
import time
from pathlib import Path

import pytest

from harness import wait_until
from mount_support import acquire_leases, run, run_concurrently

IS_FULL_SIZE = os.environ.get("ROWAN_FULL_SIZE") == "1"
HOST_COUNT = 100 if IS_FULL_SIZE else 12
RSYNC_FILE_COUNT = 100_000 if IS_FULL_SIZE else 400
DIRECTORY_ENTRY_COUNT = 1_000_000 if IS_FULL_SIZE else 4000
# The default --cache-size, and as much again for the rest of the process.
MAX_CLIENT_MEMORY_BYTES = 512 << 20

pytestmark = [pytest.mark.timeout(7200)] if IS_FULL_SIZE else []


def read_peak_memory_bytes(pid):
    [line] = [line for line in Path(f"/proc/{pid}/status").read_text().splitlines() if line.startswith("VmHWM")]
    return int(line.split()[1]) << 10


def test_recreated_file_is_read_at_its_new_size(mounts):
    writer, reader = mounts
    sizes = {"growing": (10, 300_000), "shrinking": (300_000, 3), "equal": (5000, 5000)}
    for name, (old_size, _) in sizes.items():
        (writer / name).write_bytes(b"o" * old_size)
    acquire_leases(lambda: [(reader / name).read_bytes() for name in sizes])
    for name, both_sizes in sizes.items():
        for size in reversed(both_sizes):
            (writer / name).unlink()
            (writer / name).write_bytes(b"n" * size)
            assert ((reader / name).read_bytes(), (reader / name).stat().st_size) == (b"n" * size, size)


def test_directory_that_was_absent_is_usable_at_once(shots_cluster):
    mounts = [shots_cluster.mount("shots").path for _ in range(HOST_COUNT)]
    acquire_leases(lambda: [(mount / name).exists() for mount in mounts for name in ("frames", "raced")])
    (mounts[0] / "frames").mkdir()
    run("mkdir", "-p", mounts[1] / "frames")
    (mounts[1] / "frames/0001.exr").write_text("pixels")
    assert (mounts[0] / "frames/0001.exr").read_text() == "pixels"

    barrier = threading.Barrier(HOST_COUNT)

    def write_frame(index):
        barrier.wait()
        run("mkdir", "-p", mounts[index] / "raced/shot/layer")
        (mounts[index] / f"raced/shot/layer/{index}").write_text(str(index))

    run_concurrently(*[lambda index=index: write_frame(index) for index in range(HOST_COUNT)])
    for mount in mounts:
        assert sorted(map(int, os.listdir(mount / "raced/shot/layer"))) == list(range(HOST_COUNT))


def test_file_that_is_saved_by_rename_is_never_absent_or_mixed(mounts):
    writer, reader = mounts
    last_value = 40
    saved_value = 0

    def make_content(value):
        return bytes([value]) * (300_000 - 7000 * value)

    def save_versions():
        nonlocal saved_value
        for value in range(1, last_value + 1):
            if value % 20 == 1:
                acquire_leases((reader / "scene").read_bytes)
            (writer / "temporary").write_bytes(make_content(value))
            os.rename(writer / "temporary", writer / "scene")
            saved_value = value

    def load_versions():
        while (minimum_value := saved_value) < last_value:
            content = (reader / "scene").read_bytes()
            assert content[0] >= minimum_value and content == make_content(content[0])

    (writer / "scene").write_bytes(make_content(0))
    run_concurrently(save_versions, load_versions, load_versions)


def test_followed_log_is_a_true_prefix_while_stores_stall(shots_cluster, mounts):
    generator = random.Random(1)
    content = bytes(generator.choices(range(1, 256), k=100_000)) * 40
    stopped = threading.Event()
    followed = bytearray()

    def append_records():
        with open(mounts[0] / "log", "ab", 0) as file:
            while not stopped.wait(0.005) and (offset := file.tell()) < len(content):
                file.write(content[offset:offset + generator.randrange(1, 3000)])

    def follow_log():
        with open(mounts[1] / "log", "rb", 0) as file:
            while not stopped.wait(0.002):
                size = os.fstat(file.fileno()).st_size
                followed.extend(file.read())
                assert len(followed) >= size and content.startswith(followed)

    def stall_stores():
        try:
            for stores in (["store-0"], ["store-1", "store-2"], shots_cluster.list_nodes("store")):
                size = len(followed)
                wait_until(lambda: len(followed) > size, "the log grows")
                for name in stores:
                    shots_cluster.pause_node(name)
                time.sleep(1.5)
                for name in stores:
                    shots_cluster.resume_node(name)
            size = len(followed)
            wait_until(lambda: len(followed) > size, "the log grows")
        finally:
            stopped.set()

    (mounts[0] / "log").touch()
    acquire_leases((mounts[1] / "log").read_bytes)
    run_concurrently(append_records, follow_log, stall_stores)
    assert content.startswith((mounts[1] / "log").read_bytes())


def test_rsync_dry_run_after_a_copy_lists_nothing(mounts, tmp_path):
    generator = random.Random(1)
    for index in range(RSYNC_FILE_COUNT):
        path = tmp_path / f"directory-{index % 16}" / f"{index // 1000}" / f"file-{index}"
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(generator.randbytes(generator.choice([0, 100, 9000])))
        path.chmod(generator.choice([0o444, 0o644, 0o755]))
    (tmp_path / "link").symlink_to("directory-0")
    # The root too: rsync leaves a time alone that differs from its source only below a second.
    for path in [tmp_path, *tmp_path.rglob("*")]:
        os.utime(path, ns=(0, generator.randrange(10**18)), follow_symlinks=False)
    (mounts[0] / "tree").mkdir()
    run_concurrently(*[lambda path=path: run("rsync", "-a", path, mounts[0] / "tree", timeout=7200)
                       for path in tmp_path.glob("directory-*")])
    run("rsync", "-a", f"{tmp_path}/", mounts[0] / "tree", timeout=7200)
    for options in (["--modify-window=-1"], ["--checksum"]):
        dry_run = run("rsync", "-ani", "--delete", *options, f"{tmp_path}/", mounts[1] / "tree", capture_output=True,
                      timeout=7200)
        assert dry_run.stdout == b""


def test_growing_directory_lists_each_old_name_once(shots_cluster):
    # The kernel serializes the creations in one directory of one mount.
    writers = [shots_cluster.mount("shots").path for _ in range(64 if IS_FULL_SIZE else 8)]
    reader = shots_cluster.mount("shots")

    def create_old_names(writer_index):
        indexes = range(writer_index, DIRECTORY_ENTRY_COUNT, len(writers))
        run("xargs", "mkfifo", input="\n".join(map(str, indexes)).encode(), cwd=writers[writer_index], timeout=7200)

    run_concurrently(*[lambda index=index: create_old_names(index) for index in range(len(writers))])
    start_time = time.monotonic()
    old_indexes = []
    for count, entry in enumerate(os.scandir(reader.path)):
        if count == 0:
            print(f"first entry after {time.monotonic() - start_time:.4f} s")
        if not entry.name.startswith("new-"):
            old_indexes.append(int(entry.name))
        if count % 100 == 0:
            os.mkfifo(writers[0] / f"new-{count}")
    peak_bytes = read_peak_memory_bytes(reader.get_pid())
    print(f"listed in {time.monotonic() - start_time:.1f} s with a peak of {peak_bytes >> 20} MiB")
    assert sorted(old_indexes) == list(range(DIRECTORY_ENTRY_COUNT))
    assert peak_bytes < MAX_CLIENT_MEMORY_BYTES
