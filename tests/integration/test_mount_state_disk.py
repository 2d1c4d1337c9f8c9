"""A live mount whose state disk stalls or is slow."""

import mmap
import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from harness import Client
from harness.disk_image import DiskImage
from mount_support import start_python

FILE_SIZE = 8 << 20
OFFSET = 6 << 20
ROUND_COUNT = 10
SLOW_FLUSH_SOURCE = """
#include <unistd.h>
int fdatasync(int descriptor) { usleep(DELAY_MICROSECONDS); return 0; }
"""


@pytest.fixture
def cluster(create_cluster, fuse):
    return create_cluster("--stores", 3, "--gateways", 1, "--sites", 0)


@pytest.fixture
def state_disk(cluster):
    disk = DiskImage(cluster.root / "disk")
    yield disk
    disk.unmount()


def mount_with_state_disk(cluster):
    path = cluster.root / "reader"
    path.mkdir()
    client = Client(path, cluster.root / "disk/state", cluster.config, ["mount", "files", path], True)
    cluster.clients.append(client)
    client.start()
    return path


def test_mapping_with_a_dirty_page_follows_another_host_while_the_state_disk_stalls(cluster, state_disk):
    cluster.run("volume", "create", "files")
    writer = cluster.mount("files").path
    (writer / "file").write_bytes(bytes(FILE_SIZE))
    reader = mount_with_state_disk(cluster)
    results = []
    with (open(reader / "file", "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping,
          open(writer / "file", "r+b", buffering=0) as output):
        for value in range(1, ROUND_COUNT + 1):
            mapping.flush()
            time.sleep(1.5)  # The mount ceases to count the disk as stalled, and renews its watch.
            os.fstat(file.fileno())
            assert mapping[OFFSET] == value - 1
            with state_disk.freeze():
                mapping[0] = value
                os.pwrite(output.fileno(), bytes([value]), OFFSET)
                results.append(mapping[OFFSET] == value)
    # An overloaded machine can exceed the 0.5 s of an update by itself. A wait for the disk exceeds it every time.
    assert results.count(False) <= ROUND_COUNT // 5, results


@pytest.mark.xfail(reason="connector-3: a live mount waits only 200 ms for the flush of its floor",
                   raises=AssertionError, strict=False)
def test_change_is_not_acknowledged_before_its_floor_is_flushed(cluster, state_disk):
    cluster.run("volume", "create", "files")
    root = mount_with_state_disk(cluster)
    (root / "first").mkdir()
    with ThreadPoolExecutor(1) as executor, state_disk.freeze():
        assert not wait([executor.submit((root / "second").mkdir)], timeout=1.5).done


def mount_with_slow_flushes(cluster, delay_seconds, *options):
    library = cluster.root / "slow-flush.so"
    subprocess.run(["gcc", "-shared", "-fPIC", f"-DDELAY_MICROSECONDS={int(delay_seconds * 1e6)}", "-o", library, "-xc",
                    "-"], input=SLOW_FLUSH_SOURCE, text=True, check=True)
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(cluster, "command_prefix", ["env", f"LD_PRELOAD={library}"])
        return cluster.mount("files", *options)


@pytest.mark.xfail(reason="KB12: an update saves the dirty pages first, and each write waits for the state disk",
                   raises=AssertionError, strict=False)
def test_mapping_with_several_dirty_pages_follows_another_host_with_a_slow_state_disk(cluster):
    cluster.run("volume", "create", "files")
    writer = cluster.mount("files").path
    (writer / "file").write_bytes(bytes(FILE_SIZE))
    reader = mount_with_slow_flushes(cluster, 0.08).path  # A wait for two flushes stays below 200 ms.
    with (open(reader / "file", "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping,
          open(writer / "file", "r+b", buffering=0) as output):
        for value in range(1, ROUND_COUNT + 1):
            time.sleep(1.5)  # The mount gets its watch.
            mapping[OFFSET]
            for index in range(32):
                mapping[2 * index * mmap.PAGESIZE] = value
            os.pwrite(output.fileno(), bytes([value]), OFFSET)
            assert mapping[OFFSET] == value


def test_takeover_saves_buffered_writes_with_a_slow_state_disk(cluster):
    cluster.run("volume", "create", "files")
    remote_root = cluster.mount("files").path
    paths = [remote_root / str(index) for index in range(300)]
    for path in paths:
        os.mknod(path)
    mount = mount_with_slow_flushes(cluster, 1, "--write-back")
    # In another process, because the start of a command would flush the files of this one.
    writer = start_python("""import concurrent.futures, os, sys
executor = concurrent.futures.ThreadPoolExecutor(100)
files = list(executor.map(lambda name: open(f"{sys.argv[1]}/{name}", "wb", 0), os.listdir(sys.argv[1])))
for line in sys.stdin:
    print(sum(executor.map(lambda file: file.write(line.encode()), files)), flush=True)
list(executor.map(lambda file: os.close(os.dup(file.fileno())), files))""", mount.path)
    for line in ("first\n", "second\n"):
        writer.stdin.write(line)
        assert int(writer.stdout.readline()) == len(line) * len(paths)
    mount.start()
    writer.communicate("third\n", timeout=60)
    assert writer.returncode == 0
    assert {path.read_text() for path in paths} == {"first\nsecond\nthird\n"}
