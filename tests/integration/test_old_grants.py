"""A gateway that has missed a change of a grant leaves no lasting effect on a mount."""

import contextlib

from format_archives import start_archived_cluster
from harness import wait_until
from mount_support import requires_root

pytestmark = requires_root


def can_read(path):
    with contextlib.suppress(PermissionError):
        return path.read_text() == "saved"
    return False


def check_squash_of_an_old_grant_ends(cluster, shard):
    """`shard` is in another cell than the catalog."""
    cluster.kill_nodes("gateway-1")
    cluster.run("volume", "create", "files")
    cluster.run("volume", "move", "files", shard)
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


def test_root_squash_of_an_old_grant_ends_when_the_gateway_reaches_the_catalog(create_cluster, fuse):
    cluster = create_cluster("--sites", 0, "--stores", 3, "--gateways", 2, "--cells", 2,
                             "--set", "meta.shards_per_cell=1")
    check_squash_of_an_old_grant_ends(cluster, "shard-3")


def test_root_squash_of_an_old_grant_ends_before_the_upgrade_is_confirmed(create_cluster, fuse):
    def list_groups():
        return {group["name"] for group in cluster.run_json("status")["groups"]}

    with start_archived_cluster(create_cluster, "format-4") as cluster:
        first_cell_groups = list_groups()
        cluster.run("node", "add", "gateway", "gateway-1")
        cluster.run("node", "add", "meta", "meta-3", "meta-4", "meta-5", "--cell", 1)
        cluster.node_command_prefixes = dict.fromkeys(cluster.list_nodes(), cluster.command_prefix)
        cluster.wait_until_healthy()
        shards = wait_until(lambda: list_groups() - first_cell_groups, "the second cell has a shard")
        check_squash_of_an_old_grant_ends(cluster, min(shards))
        assert cluster.run_json("status")["feature_version"] == 4
