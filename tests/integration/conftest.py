"""Fixtures that several modules of the integration tests share."""

import os
import subprocess

import pytest

from directory_support import mount_without_ptrace
from mirror_support import VOLUMES
from transaction_support import create_asset


@pytest.fixture
def clusters(create_cluster):
    primary, standby = (create_cluster("--stores", 3, "--gateways", 1, "--sites", 1) for _ in range(2))
    for volume in VOLUMES:
        primary.run("volume", "create", volume)
    return primary, standby


@pytest.fixture
def uninspecting_mounts(shots_cluster):
    """A mount that cannot inspect the test's calls, and another host's mount."""
    return mount_without_ptrace(shots_cluster), shots_cluster.mount("shots").path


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


@pytest.fixture
def asset_paths(mounts):
    """The directory "asset" of `mounts`. It has the file "model", with the text "old"."""
    return create_asset(mounts[0] / "asset"), mounts[1] / "asset"
