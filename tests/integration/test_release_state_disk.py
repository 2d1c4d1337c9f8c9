"""A release mount whose state directory, which holds its floor, pins and disk cache, is full, failed or frozen."""

import contextlib
import errno
import fcntl
import os
import random
import struct
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import Client, wait_until
from mount_support import MIB, expect_errno
from release_support import freeze_disk

EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2


@contextlib.contextmanager
def fill_disk(directory):
    for block_size in ("1M", "1K"):
        result = subprocess.run(["dd", "if=/dev/zero", f"of={directory / block_size}", f"bs={block_size}",
                                 "oflag=sync"], capture_output=True)
        assert result.returncode != 0
    yield


@contextlib.contextmanager
def fail_disk(directory):
    descriptor = os.open(directory, os.O_RDONLY)
    fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
    os.close(descriptor)
    yield


@pytest.mark.parametrize("inject_fault", [fill_disk, fail_disk, freeze_disk])
def test_release_mount_outlasts_its_state_disk(fuse, state_disk, create_cluster, request, inject_fault):
    cluster = create_cluster("--gateways", 1, "--sites", 1)
    cluster.run("volume", "create", "assets")
    source = cluster.mount("assets").path
    contents = {name: random.Random(name).randbytes(2 * MIB) for name in ("old", "new")}
    (source / "old").write_bytes(contents["old"])
    cluster.run("release", "publish", "assets")
    root = cluster.root / "assets"
    root.mkdir()
    # Not one of `cluster.clients`, whose logs must be readable.
    client = Client(root, state_disk / "state", cluster.config,
                    ["release", "mount", "assets", root, "--io-timeout", 10], is_mount=True)
    client.start()
    request.addfinalizer(lambda: subprocess.run(["umount", "--lazy", root], check=True))
    pid = client.get_pid()
    with open(root / "current/assets/old", "rb") as file:
        assert file.read() == contents["old"]
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    wait_until(lambda: any(path.stat().st_size for path in client.state_directory.glob("cache/*/index")),
               "the disk cache has an entry")
    floor_path = client.state_directory / "channel-assets"
    old_floor = floor_path.read_bytes()

    with inject_fault(state_disk):
        (source / "new").write_bytes(contents["new"])
        cluster.run("release", "publish", "assets")
        if inject_fault is fill_disk:
            assert {name: (root / "current/assets" / name).read_bytes() for name in contents} == contents
            assert cluster.run("release", "exec", root, "--", "readlink", root / "current").stdout == "releases/2\n"
            assert floor_path.read_bytes() != old_floor
        else:
            with expect_errno(errno.EIO):
                os.readlink(root / "current")
        assert (root / "releases/1/assets/old").read_bytes() == contents["old"]
    os.kill(pid, 0)
    if inject_fault is freeze_disk:
        wait_until(lambda: floor_path.read_bytes() != old_floor, "the new floor is saved")
        wait_until(lambda: os.path.exists(root / "current/assets/new"), "`current` resolves again")


def test_mount_logs_an_error_while_its_state_disk_is_frozen(fuse, state_disk, create_cluster, request):
    cluster = create_cluster("--stores", 3, "--gateways", 1, "--sites", 0)
    cluster.run("volume", "create", "assets")
    root = cluster.root / "assets"
    root.mkdir()
    client = Client(root, state_disk / "state", cluster.config, ["mount", "assets", root, "--io-timeout", 3],
                    is_mount=True)
    client.start()
    request.addfinalizer(lambda: subprocess.run(["umount", "--lazy", root], check=True))
    log_path = client.state_directory / "log"
    log_bytes = log_path.stat().st_size

    with ThreadPoolExecutor(1) as executor, freeze_disk(state_disk):
        cluster.pause_node("gateway-0")
        assert executor.submit(os.stat, root / "absent").exception(30).errno == errno.EIO
        cluster.resume_node("gateway-0")
        wait_until(lambda: executor.submit(os.stat, root / "absent").exception(30).errno == errno.ENOENT,
                   "the mount works again")
    wait_until(lambda: log_path.stat().st_size > log_bytes, "the queued lines are written")
