"""Runs the scripts of the guides in docs/, so that they cannot drift from the program."""

import errno
import os
import re
import subprocess
from pathlib import Path

import pytest

from harness import ROWAN_BINARY, wait_until
from mount_support import MIB, expect_errno, requires_root, run

DOCS_DIRECTORY = Path(__file__).resolve().parents[2] / "docs"
SMALL_CLUSTER = ("--stores", 3, "--gateways", 1, "--sites", 1)


def read_scripts(guide_name):
    return re.findall(r"```sh\n(.*?)```", (DOCS_DIRECTORY / guide_name).read_text(), re.DOTALL)


def run_script(cluster, script, **variables):
    environment = {**os.environ, "PATH": f"{ROWAN_BINARY.parent}:/usr/sbin:{os.environ['PATH']}",
                   "ROWAN_CONFIG": cluster.config, "XDG_STATE_HOME": cluster.root, **variables}
    run("bash", "-ec", script, cwd=cluster.root, env=environment)


def test_guide_divides_a_studio_into_volumes(create_cluster, fuse):
    cluster = create_cluster(*SMALL_CLUSTER)
    cluster.run("volume", "create", "unicorn-work")
    for path in ("assets/texture", "renders/frame", "seq010/scene"):
        (cluster.root / "filer/dragon" / path).parent.mkdir(parents=True)
        (cluster.root / "filer/dragon" / path).write_text(path)
    workstation, farm, assets = (cluster.root / name for name in ("workstation-shows", "farm-shows", "farm-assets"))
    try:
        run_script(cluster, "".join(read_scripts("dividing-a-studio.md")))
        assert sorted(os.listdir(workstation)) == ["dragon-assets", "dragon-renders", "dragon-work"]
        assert sorted(os.listdir(farm)) == ["dragon-renders", "dragon-work", "unicorn-work"]
        assert os.listdir(farm / "dragon-work") == ["seq010"]
        assert (assets / "current/dragon-assets/texture").read_text() == "assets/texture"
        (farm / "dragon-renders/frame").write_text("new frame")
        assert (workstation / "dragon-renders/frame").read_text() == "new frame"
        with expect_errno(errno.EROFS):
            (farm / "dragon-work/seq010/scene").write_text("")
        with expect_errno(errno.EXDEV):
            (farm / "dragon-renders/frame").rename(farm / "dragon-work/frame")
        wait_until(lambda: cluster.run_json("snapshot", "list", "dragon-work"), "the schedule has taken a snapshot")
    finally:
        for mount_point in (workstation, farm, assets):
            subprocess.run(["fusermount3", "-uzq", mount_point], check=False)


def contains_text(path, text):
    return run("sh", "-c", 'grep -rlaF "$0" "$1"; test $? -le 1', text, path, capture_output=True).stdout != b""


@requires_root
@pytest.mark.old_kernel
@pytest.mark.guest_only
def test_guide_encrypts_the_disks_of_running_nodes(create_cluster):
    cluster = create_cluster(*SMALL_CLUSTER)
    prepare_script, move_script, reboot_script = read_scripts("encryption.md")
    cluster.run("volume", "create", "shots")

    def import_secret(name):
        (cluster.root / name).write_text(f"{name} " * 10_000)
        cluster.run("import", cluster.root / name, "shots")

    import_secret("secret-before")
    for name in ("store-0", "meta-0"):
        image = cluster.root / f"{name}.image"
        run("truncate", "--size", 1024 * MIB, image)
        device = run("/sbin/losetup", "--find", "--show", image, capture_output=True, text=True).stdout.strip()
        # The guest has no udev to create the device files.
        variables = {"NODE": name, "DEVICE": device, "NODE_DIRECTORY": cluster.get_node_directory(name),
                     "KEY_FILE": cluster.root / f"keys/{name}.key", "DM_DISABLE_UDEV": "1"}
        close_script = 'umount "$NODE_DIRECTORY"; cryptsetup close "$NODE"'
        run_script(cluster, prepare_script, **variables)
        cluster.stop_node(name)
        run_script(cluster, move_script, **variables)
        cluster.start_node(name)
        cluster.wait_until_healthy()
        import_secret(f"secret-after-{name}")
        cluster.run("fsck")
        cluster.stop_node(name)
        assert contains_text(cluster.get_node_directory(name), "secret-before")
        run_script(cluster, close_script, **variables)
        assert not contains_text(image, "secret-")
        assert cluster.run("serve", cluster.get_node_directory(name) / "node.toml", check=False).returncode != 0
        assert os.listdir(cluster.get_node_directory(name)) == []
        run_script(cluster, reboot_script, **variables)
        cluster.start_node(name)
        cluster.wait_until_healthy()
    cluster.run("fsck")
    cluster.run("export", "shots:secret-before", cluster.root / "exported")
    assert (cluster.root / "exported").read_text() == (cluster.root / "secret-before").read_text()
    cluster.stop()
    run("umount", *map(cluster.get_node_directory, ("store-0", "meta-0")))
