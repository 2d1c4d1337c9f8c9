"""A gateway that has missed a change of a grant leaves no lasting effect on a mount."""

import contextlib
import os

import pytest

from harness import wait_until

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="needs root")

CLUSTER_OPTIONS = ("--stores", 3, "--gateways", 2, "--cells", 2, "--set", "meta.shards_per_cell=1")


def can_read(path):
    with contextlib.suppress(PermissionError):
        return path.read_text() == "saved"
    return False


def test_root_squash_of_an_old_grant_ends_when_the_gateway_reaches_the_catalog(create_cluster):
    cluster = create_cluster(*CLUSTER_OPTIONS)
    cluster.kill_nodes("gateway-1")
    cluster.run("volume", "create", "files")
    cluster.run("volume", "move", "files", "shard-3")
    config = cluster.run_json("access", "issue", "host", cluster.root / "host")["config"]
    cluster.run("access", "grant", "host", "--volume", "files", "--write", "--root-squash")
    cluster.start_node("gateway-1")
    paths = [cluster.get_node_directory("gateway-1") / "data" / name for name in ("topology", "volumes")]
    wait_until(lambda: all(path.exists() and b"files" in path.read_bytes() for path in paths), "the grant is saved")
    cluster.kill_nodes("gateway-1")
    cluster.run("access", "grant", "host", "--volume", "files", "--write")
    mount = cluster.mount("files", "--gateway", "gateway-0", config=config)
    private = mount.path / "private"
    private.write_text("saved")
    private.chmod(0o600)
    cluster.kill_nodes("meta-0", "meta-1", "meta-2", "gateway-0")
    cluster.start_node("gateway-1")
    wait_until(lambda: "now squashes root" in (mount.state_directory / "log").read_text(),
               "the mount adopts the old grant", 60)
    for name in ("meta-0", "meta-1", "meta-2"):
        cluster.start_node(name)
    wait_until(lambda: can_read(private), "root has its permissions again", 40)
    (mount.path / "created").touch()
    assert (mount.path / "created").stat().st_uid == 0
