"""Fixtures that several modules of the integration tests share."""

import os
import subprocess

import pytest

from harness import ROWAN_BINARY, wait_until
from mirror_support import VOLUMES


@pytest.fixture
def namespaced_root(assets_cluster):
    """The mount point of a mount that runs in its own PID namespace."""
    root = assets_cluster.root / "namespaced.mount"
    root.mkdir()
    options = ["--foreground", "--config", assets_cluster.config, "--state-directory", root.with_suffix(".state")]
    with subprocess.Popen(["unshare", "--pid", "--kill-child", ROWAN_BINARY, "mount", "assets", root,
                           *options]) as mount:
        try:
            wait_until(lambda: os.path.ismount(root), f"{root} is mounted")
            yield root
        finally:
            subprocess.run(["fusermount3", "-uzq", root], check=False)
            mount.kill()


@pytest.fixture
def clusters(create_cluster):
    primary, standby = (create_cluster("--stores", 3, "--gateways", 1, "--sites", 1) for _ in range(2))
    for volume in VOLUMES:
        primary.run("volume", "create", volume)
    return primary, standby


@pytest.fixture
def namespaced_mounts(shots_cluster):
    """A mount in its own PID namespace, which gets no thread id for the test's calls, and another host's mount."""
    path = shots_cluster.root / "namespaced.mount"
    path.mkdir()
    options = ["--foreground", "--config", shots_cluster.config, "--state-directory", path.with_suffix(".state")]
    process = subprocess.Popen(["unshare", "--pid", "--kill-child", ROWAN_BINARY, "mount", "shots", path, *options])
    try:
        wait_until(lambda: os.path.ismount(path), f"{path} is mounted")
        yield path, shots_cluster.mount("shots").path
    finally:
        subprocess.run(["umount", "--no-canonicalize", "--force", "--lazy", path], check=False)
        process.kill()
        process.wait()


@pytest.fixture
def state_disk(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "home"))
    if os.geteuid() != 0:
        pytest.skip("needs root")
    image, directory = tmp_path / "image", tmp_path / "disk"
    directory.mkdir()
    subprocess.run(["mkfs.ext4", "-q", image, "128M"], check=True, stdout=subprocess.DEVNULL)
    subprocess.run(["mount", "-o", "loop", image, directory], check=True)
    image.unlink()
    yield directory
    subprocess.run(["umount", "--lazy", directory], check=True)
