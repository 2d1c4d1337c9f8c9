"""Default mounts work on Debian 12's own kernel, which splits calls."""

import errno
import json
import mmap
import os
import platform
import re
import sys
from pathlib import Path

import pytest

from harness import ROWAN_BINARY, run_rowan, wait_until
from harness.guest import run_in_guest
from mount_support import expect_errno, requires_root, run

SOURCE_DIRECTORY = Path(__file__).resolve().parents[2]
KERNEL_PACKAGE = os.environ.get("ROWAN_KERNEL_PACKAGE", "linux-image-amd64")
# By file name, the -k keywords whose tests get a guest of their own, so that all guests take about equally long.
SEPARATE_KEYWORDS = {"test_mount_takeover.py": ["replaced", "killed"],
                     "test_mount_syncfs.py": ["waiting", "ends_and_frees", "survive", "concurrent"]}
# From Linux 6.6 on, the errors of a block device do not reach the superblock of its mount.
NEWER_KERNEL_PACKAGE = "linux-image-6.12-amd64"


def list_guests():
    """Returns the kernel, the path and the -k expression of each guest. Together they select every marked test."""
    guests = []
    for path in sorted(SOURCE_DIRECTORY.glob("tests/*/test_*.py")):
        if "mark.old_kernel" in path.read_text():
            keywords = SEPARATE_KEYWORDS.get(path.name, [])
            remainder = " and ".join(f"not {keyword}" for keyword in keywords)
            guests.append(pytest.param(KERNEL_PACKAGE, path, remainder, id=path.stem))
            guests += [pytest.param(KERNEL_PACKAGE, path, keyword, id=f"{path.stem}-{keyword}") for keyword in keywords]
    syncfs_path = Path(__file__).with_name("test_mount_syncfs.py")
    return [*guests, pytest.param(NEWER_KERNEL_PACKAGE, syncfs_path, "concurrent", id="test_mount_syncfs-6.12")]


@pytest.mark.skipif(platform.machine() != "x86_64", reason="the guest is an x86-64 machine")
@pytest.mark.timeout(3600)  # The only timeout in the host's time: an emulated guest's clock counts instructions.
@pytest.mark.long_running
@pytest.mark.parametrize("kernel_package, path, keyword_expression", list_guests())
def test_marked_tests_pass_in_a_guest(tmp_path, kernel_package, path, keyword_expression):
    command = [sys.executable, "-m", "pytest", "-v", "-p", "no:cacheprovider", "-m", "old_kernel", "--color=no",
               "-k", keyword_expression, path]
    environment = {"ROWAN_BINARY": ROWAN_BINARY, "ROWAN_IS_GUEST": 1}
    exit_status = run_in_guest(kernel_package, command, SOURCE_DIRECTORY, environment, tmp_path / "console")
    print(console := (tmp_path / "console").read_text(errors="replace"))
    assert exit_status == 0 and not re.search(r"\d+ skipped", console)


@pytest.mark.old_kernel
def test_render_wave_is_verified(create_cluster, fuse):
    cluster = create_cluster("--stores", 3, "--gateways", 2, "--sites", 1)
    for volume in ("assets", "shots"):
        cluster.run("volume", "create", volume)
    run_rowan("bench", "assets", cluster.mount("assets").path, 1, "--small-files", 50, "--textures", 2,
              "--geometry-caches", 1)
    cluster.run("release", "publish", "assets")
    assets = cluster.mount_release("assets").path / "current/assets"
    hosts = [cluster.mount("shots", "--gateway", f"gateway-{index}") for index in range(2)]
    paths = [word for host in hosts for word in ("--assets", assets, "--shots", host.path)]
    report = json.loads(run_rowan("bench", "render", "--json", *paths, "--tasks", 2, "--max-tasks", 4,
                                  "--duration", 600, "--frame-size", "2M", "--write-size", "1M", timeout=700).stdout)
    assert (report["verified_tasks"], report["wrong_answers"], report["errors"]) == (4, 0, 0)

    with open(assets / "geometry/cache-0.abc", "rb") as file:
        assert mmap.mmap(file.fileno(), 0, mmap.MAP_SHARED, mmap.PROT_READ)[:100] == file.read(100)
    (hosts[0].path / "file").write_text("content")
    # The same command again takes the mount over.
    hosts[0].start()
    with open(hosts[0].path / "file", "rb") as file:
        assert mmap.mmap(file.fileno(), 0, mmap.MAP_PRIVATE)[:] == b"content"
        with expect_errno(errno.ENODEV):
            mmap.mmap(file.fileno(), 0, mmap.MAP_SHARED, mmap.PROT_READ)


@requires_root
@pytest.mark.old_kernel
def test_outage_keeps_the_mounts_below_a_live_mount(create_cluster, fuse):
    cluster = create_cluster("--stores", 3, "--gateways", 1, "--sites", 0)
    cluster.run("volume", "create", "shots")
    (cluster.mount("shots").path / "shot 1/scratch").mkdir(parents=True)
    scratch = cluster.mount("shots", "--io-timeout", 5, "--no-leases").path / "shot 1/scratch"
    run("mount", "-t", "tmpfs", "none", scratch)
    cluster.pause_node("gateway-0")
    # The first request to fail is the GETATTR of the kernel's permission check, not a lookup.
    with expect_errno(errno.EIO):
        scratch.stat()
    cluster.resume_node("gateway-0")
    wait_until(lambda: os.path.isdir(scratch), "the mount answers again")
    run("umount", scratch)
