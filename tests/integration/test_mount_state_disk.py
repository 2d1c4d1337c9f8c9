"""A live mount whose state disk stalls, is slow or is full."""

import os
import subprocess
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from harness import Client, wait_until
from harness.disk_image import DiskImage
from mount_support import start_python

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


def mount_with_state_disk(cluster, source="files"):
    path = cluster.root / "reader"
    path.mkdir()
    client = Client(path, cluster.root / "disk/state", cluster.config, ["mount", source, path], True)
    cluster.clients.append(client)
    client.start()
    return path


def test_change_is_not_acknowledged_before_its_floor_is_flushed(cluster, state_disk):
    cluster.run("volume", "create", "files")
    root = mount_with_state_disk(cluster)
    (root / "first").mkdir()
    with ThreadPoolExecutor(1) as executor:
        with state_disk.freeze():
            change = executor.submit((root / "second").mkdir)
            assert not wait([change], timeout=3).done
        change.result(60)


def test_mount_of_all_volumes_attaches_a_volume_while_its_state_disk_is_full(cluster, request):
    if os.geteuid() != 0:
        pytest.skip("mounting a tmpfs needs root")
    disk = cluster.root / "disk"
    disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=8M", "tmpfs", disk], check=True)
    request.addfinalizer(lambda: subprocess.run(["umount", "--lazy", disk], check=True))
    cluster.run("volume", "create", "files")
    root = mount_with_state_disk(cluster, "--all")
    reserve = disk / "state/reserve"
    wait_until(lambda: reserve.exists() and reserve.stat().st_size > 0, "the reserve is allocated")
    with (disk / "filler").open("wb", buffering=0) as filler, pytest.raises(OSError, match="No space"):
        while True:
            filler.write(bytes(1 << 20))
    (root / "files/scene").write_text("saved")
    assert (cluster.mount("files").path / "scene").read_text() == "saved"


def mount_with_slow_flushes(cluster, delay_seconds, *options):
    library = cluster.root / "slow-flush.so"
    subprocess.run(["gcc", "-shared", "-fPIC", f"-DDELAY_MICROSECONDS={int(delay_seconds * 1e6)}", "-o", library, "-xc",
                    "-"], input=SLOW_FLUSH_SOURCE, text=True, check=True)
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(cluster, "command_prefix", ["env", f"LD_PRELOAD={library}"])
        return cluster.mount("files", *options)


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
