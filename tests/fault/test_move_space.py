"""A volume move never fills the disks of its target."""

import os
import shutil
import subprocess

import pytest

from harness import CommandError
from workload import MIB, generate_data

TARGET_NODES = ("meta-3", "meta-4", "meta-5")
XATTR_BYTES = 60_000
FILE_COUNT = 2000  # A map of 115 MiB.


@pytest.mark.skipif(os.geteuid() != 0, reason="mounting a tmpfs needs root")
@pytest.mark.parametrize("file_count, free_bytes", [(FILE_COUNT, None), (500, 220 * MIB)], ids=["disk", "headroom"])
def test_move_that_does_not_fit_is_cancelled_and_can_be_repeated(request, tmp_path, create_cluster, file_count,
                                                                 free_bytes):
    """With `free_bytes`, the map fits only into the target's headroom of 205 MiB."""
    cluster = create_cluster("--stores", 3, "--gateways", 1, "--cells", 2, "--set", "meta.shards_per_cell=1")
    cluster.stop()
    for name in TARGET_NODES:
        mount_point, data_directory = tmp_path / name, cluster.get_node_directory(name) / "data"
        mount_point.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1G", "tmpfs", mount_point], check=True)
        request.addfinalizer(lambda path=mount_point: subprocess.run(["umount", "--lazy", path], check=True))
        shutil.move(data_directory, mount_point)
        data_directory.symlink_to(mount_point / "data")

    def resize_target_disks(size):
        for name in TARGET_NODES:
            subprocess.run(["mount", "-o", f"remount,size={size}", tmp_path / name], check=True)

    cluster.start()
    for name, shard in (("large", "shard-2"), ("other", "shard-3")):
        cluster.run("volume", "create", name)
        cluster.run("volume", "move", name, shard)
    large, other = (cluster.mount(name).path for name in ("large", "other"))
    (other / "obsolete").write_text("pixels")
    for index in range(file_count):
        (large / str(index)).touch()
        os.setxattr(large / str(index), "user.note", generate_data(index, XATTR_BYTES))
    if free_bytes:
        for name in TARGET_NODES:
            with (tmp_path / name / "filler").open("wb") as filler:
                os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(tmp_path / name).free - free_bytes)
    else:
        resize_target_disks("120M")

    with pytest.raises(CommandError, match="stays on shard-2: its map does not fit"):
        cluster.run("volume", "move", "large", "shard-3", timeout=60)
    (other / "obsolete").unlink()
    for directory in (large, other):
        (directory / "new").write_text("pixels")

    for name in TARGET_NODES:
        (tmp_path / name / "filler").unlink(missing_ok=True)
    resize_target_disks("1G")
    cluster.run("volume", "move", "large", "shard-3", timeout=120)
    assert (large / "new").read_text() == "pixels"
    assert os.getxattr(large / "7", "user.note") == generate_data(7, XATTR_BYTES)
    cluster.run("fsck")
