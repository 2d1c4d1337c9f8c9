"""A release mount whose serving process dies while its state disk is frozen."""

import os
import signal
import subprocess

import pytest

from harness import Client
from harness.disk_image import DiskImage
from mount_support import requires_root
from release_support import SmallChannel


@requires_root
@pytest.mark.xfail(reason="release-frozen-restart: a killed server is not replaced until its state disk thaws",
                   raises=AssertionError)
def test_mount_restarts_while_its_state_disk_is_frozen(create_cluster, fuse, tmp_path, request):
    channel = SmallChannel(create_cluster)
    channel.publish("one")
    disk = DiskImage(tmp_path / "disk")
    request.addfinalizer(disk.unmount)
    root = tmp_path / "assets"
    root.mkdir()
    client = Client(root, tmp_path / "disk/state", channel.cluster.config,
                    ["release", "mount", "assets", root, "--io-timeout", 5], is_mount=True)
    client.start()
    request.addfinalizer(client.stop)
    pid = client.get_pid()
    with disk.freeze():
        channel.publish("two")
        with pytest.raises(OSError):
            os.readlink(root / "current")  # It leaves a write of the floor blocked.
        os.kill(pid, signal.SIGKILL)
        reader = subprocess.Popen(["cat", root / "releases/1/assets/version"], stdout=subprocess.PIPE, text=True)
        try:
            output = reader.communicate(timeout=10)[0]
        except subprocess.TimeoutExpired:
            output = None
    reader.wait(60)
    assert output == "one"
