"""A node leaves only when no group and no object needs it."""

import shutil
import socket
import subprocess

import pytest

from harness import CommandError, wait_until
from workload import MIB, TIMEOUT, copy_disk, generate_data, get_status, wait_until_replaced

SMALL_CLUSTER = ("--stores", 3, "--gateways", 1)


@pytest.fixture
def reserve_address(request):
    """A function that returns an address on which nothing listens, but on which a node can."""
    def reserve():
        reservation = socket.socket()
        request.addfinalizer(reservation.close)
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind(("127.0.0.1", 0))
        return "127.0.0.1:%d" % reservation.getsockname()[1]

    return reserve


def get_node(cluster, name):
    return next(node for node in get_status(cluster)["nodes"] if node["name"] == name)


def add_unreachable_meta_server(cluster, name, cell, reserve_address):
    """The server sends heartbeats, but no leader reaches it, so it never catches up."""
    path = cluster.root / f"{name}.toml"
    path.write_text(f'[[nodes]]\nname = "{name}"\nrole = "meta"\ncell = {cell}\nfailure_domain = "{name}"\n'
                    f'address = "{reserve_address()}"\nlisten_address = "{reserve_address()}"\n')
    cluster.run("node", "add", "--topology", path)
    cluster.start_node(name)
    wait_until(lambda: f"node {name} is live" in str(cluster.read_logs()), f"{name} is live")


def import_content(cluster, content):
    (cluster.root / "source").write_bytes(content)
    cluster.run("import", cluster.root / "source", "files:frame")


def export_content(cluster, *options):
    """Returns None if the export fails."""
    path = cluster.root / "exported"
    path.unlink(missing_ok=True)
    return None if cluster.run("export", "files:frame", path, *options, check=False).returncode else path.read_bytes()


def test_voter_is_not_removed_before_its_replacement_votes(create_cluster, reserve_address):
    cluster = create_cluster(*SMALL_CLUSTER)
    add_unreachable_meta_server(cluster, "meta-3", 0, reserve_address)
    with pytest.raises(CommandError, match="until meta-3 has caught up"):
        cluster.run("node", "remove", "meta-0")
    assert cluster.find_pid("meta-0")


def test_running_meta_server_leaves_its_groups_before_it_stops(create_cluster):
    cluster = create_cluster(*SMALL_CLUSTER)
    cluster.run("node", "add", "meta", "meta-3")
    cluster.wait_until_healthy()
    cluster.run("node", "remove", "meta-0")
    assert all(sorted(group["voters"]) == ["meta-1", "meta-2", "meta-3"] for group in get_status(cluster)["groups"])


def test_drain_of_a_voter_waits_while_its_groups_have_no_leader(create_cluster, reserve_address):
    cluster = create_cluster(*SMALL_CLUSTER, "--cells", 2)
    add_unreachable_meta_server(cluster, "meta-6", 1, reserve_address)
    cluster.run("node", "drain", "meta-3", "--no-wait")
    cluster.kill_nodes("meta-4", "meta-5")
    wait_until(lambda: not any(group["leader"] for group in get_status(cluster)["groups"] if group["cell"] == 1))
    assert "rowan node remove meta-3" not in cluster.run("status").stdout
    with pytest.raises(subprocess.TimeoutExpired):
        cluster.run("node", "drain", "meta-3", timeout=3)


def test_stopped_meta_server_is_not_removed_while_its_cell_has_no_quorum(create_cluster):
    cluster = create_cluster(*SMALL_CLUSTER, "--cells", 2)
    cluster.run("node", "add", "meta", "meta-6", "--cell", 1)
    cluster.wait_until_healthy()
    cluster.kill_nodes("meta-4", "meta-5")
    wait_until(lambda: "node meta-5 is not live" in str(cluster.read_logs()), "the catalog records the failure")
    assert "rowan node remove meta-5" not in cluster.run("status").stdout
    with pytest.raises(CommandError, match="quorum may need meta-5|without meta-5, only"):
        cluster.run("node", "remove", "meta-5")
    cluster.start_node("meta-5")
    wait_until(lambda: cluster.run("node", "remove", "meta-4", check=False).returncode == 0, "meta-4 is removed")
    cluster.wait_until_healthy()


def test_former_member_hands_over_the_only_copy_before_it_is_removed(create_cluster):
    cluster = create_cluster(*SMALL_CLUSTER, "--set", "meta.store_replacement_timeout=5")
    cluster.run("volume", "create", "files")
    cluster.kill_nodes("store-1")
    roll_back = copy_disk(cluster, "store-1")
    cluster.start_node("store-1")
    cluster.wait_until_healthy()
    cluster.kill_nodes("store-2")
    content = generate_data("frame", 8 * MIB)
    import_content(cluster, content)
    cluster.kill_nodes("store-0", "store-1", "gateway-0")
    roll_back()
    for name in ["store-1", "store-2", "gateway-0"]:
        cluster.start_node(name)
    cluster.run("node", "add", "store", "store-3")
    wait_until_replaced(cluster, "store-0")
    assert cluster.try_json("fsck")["lost_object_count"] > 0
    wait_until(lambda: "are lost" in cluster.run("status").stdout, "status reports the objects")
    with pytest.raises(CommandError, match="may have the only copies"):
        cluster.run("node", "remove", "store-0")

    cluster.start_node("store-0")
    wait_until(lambda: get_node(cluster, "store-0")["state"] == "up", "store-0 is up")
    cluster.run("node", "drain", "store-0", timeout=TIMEOUT)
    cluster.run("node", "remove", "store-0")
    assert export_content(cluster, "--io-timeout", 20) == content


def test_removed_gateway_that_still_runs_acknowledges_no_write(create_cluster):
    """No shard asks it for its commit points."""
    cluster = create_cluster("--stores", 3, "--gateways", 2)
    cluster.run("volume", "create", "files")
    confined = cluster.mount("files", "--gateway", "gateway-0", "--no-failover", "--io-timeout", 3).path
    movable = cluster.mount("files", "--gateway", "gateway-0").path
    (confined / "before").mkdir()
    # A command without the nodes' directories stops no process.
    shutil.copytree(cluster.directory / "tls", cluster.root / "administrator/tls")
    config = shutil.copy(cluster.config, cluster.root / "administrator")
    for verb in ("drain", "remove"):
        cluster.run("--config", config, "node", verb, "gateway-0")
    with pytest.raises(OSError):
        (confined / "refused").mkdir()
    (movable / "after").mkdir()
    assert cluster.find_pid("gateway-0")
    assert sorted(path.name for path in movable.iterdir()) == ["after", "before"]


@pytest.mark.parametrize("is_purged_source", [False, True])
def test_stopped_store_is_not_removed_while_a_peer_refills_from_it(create_cluster, is_purged_source):
    cluster = create_cluster(*SMALL_CLUSTER)
    cluster.run("volume", "create", "files")
    cluster.kill_nodes("store-2")
    import_content(cluster, b"saved")
    if is_purged_source:
        cluster.run("volume", "clone", "files", "clone")
        cluster.run("volume", "delete", "files", "--force", "--purge")
    cluster.kill_nodes("store-0", "store-1")
    cluster.wipe_node("store-1")
    cluster.start_node("store-1")
    cluster.start_node("store-2")
    cluster.run("node", "add", "store")
    wait_until(lambda: "store-1: is still refilling" in (status := cluster.run("status").stdout)
               and "is starting" not in status and status.count("; start it") == 1, "only store-0 is down")
    assert "rowan node remove store-0" not in cluster.run("status").stdout
    with pytest.raises(CommandError, match="may have the only copies of objects of volume"):
        cluster.run("node", "remove", "store-0")
    cluster.run("node", "remove", "store-0", "--force")


def test_meta_servers_of_a_cell_stay_in_distinct_failure_domains(create_cluster):
    cluster = create_cluster(*SMALL_CLUSTER)
    with pytest.raises(CommandError, match="would have 3 of the 5 meta servers"):
        cluster.run("node", "add", "meta", "meta-3", "meta-4", "--failure-domain", "meta-0")
    cluster.run("node", "add", "meta", "meta-3", "--failure-domain", "meta-0")
    assert "failure domain meta-0 has 2 of the 4 meta servers" in cluster.run("status").stdout
    cluster.run("node", "drain", "meta-0")
    cluster.wait_until_healthy()
