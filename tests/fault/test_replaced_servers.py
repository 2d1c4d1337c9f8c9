"""Hosts and nodes go on when the servers that they knew have been replaced, or another cell is down."""

import subprocess
import time

import pytest

from harness import wait_until
from workload import TIMEOUT, get_status, restart_nodes

SMALL_CLUSTER = ("--stores", 3, "--gateways", 1)
TWO_CELLS = (*SMALL_CLUSTER, "--cells", 2, "--set", "meta.shards_per_cell=1")


def publish_content(cluster, content):
    (cluster.root / "texture").write_text(content)
    cluster.run("import", "--ignore-times", cluster.root / "texture", "assets")
    cluster.run("release", "publish", "assets")


@pytest.mark.parametrize("site_count", [1, pytest.param(0, marks=pytest.mark.long_running)])
def test_mount_finds_the_gateway_that_replaces_its_only_one(create_cluster, site_count):
    cluster = create_cluster(*SMALL_CLUSTER)
    for _ in range(site_count):
        cluster.run("node", "add", "site")
    cluster.run("volume", "create", "files")
    path = cluster.mount("files", "--io-timeout", 30).path / "frame"
    path.write_text("first")
    cluster.run("node", "add", "gateway")
    cluster.wait_until_healthy()
    cluster.run("node", "drain", "gateway-0")
    cluster.run("node", "remove", "gateway-0")
    path.write_text("second")


def test_release_mount_finds_the_site_that_replaces_its_only_one(create_cluster):
    cluster = create_cluster(*SMALL_CLUSTER)
    cluster.run("node", "add", "site")
    cluster.run("volume", "create", "assets")
    publish_content(cluster, "one")
    root = cluster.mount_release("assets", "--io-timeout", 30).path
    cluster.kill_nodes("site-0")
    cluster.run("node", "add", "site")
    cluster.run("node", "remove", "site-0")
    publish_content(cluster, "two")
    assert (root / "current/assets/texture").read_text() == "two"


def test_only_site_is_not_removed_while_it_serves_a_channel(create_cluster):
    cluster = create_cluster(*SMALL_CLUSTER)
    cluster.run("node", "add", "site")
    cluster.run("volume", "create", "assets")
    publish_content(cluster, "one")
    for command in ("drain", "remove"):
        result = cluster.run("node", command, "site-0", check=False)
        assert result.returncode != 0 and "only running site" in result.stderr
    cluster.run("release", "delete", "assets", "--force")
    cluster.run("node", "remove", "site-0")


def test_emptied_node_finds_a_catalog_whose_members_have_all_been_replaced(create_cluster):
    cluster = create_cluster(*SMALL_CLUSTER)
    cluster.run("node", "add", "meta", "new-0", "new-1", "new-2")
    cluster.wait_until_healthy()
    for index in range(3):
        cluster.run("node", "drain", f"meta-{index}")
        cluster.run("node", "remove", f"meta-{index}")
    cluster.stop_node("store-0")
    cluster.wipe_node("store-0")
    cluster.start_node("store-0")
    cluster.wait_until_healthy(40)


def test_cell_that_has_never_started_is_removed(create_cluster):
    cluster = create_cluster("--stores", 3, "--gateways", 2)
    path = cluster.root / "cell.toml"
    # Nothing listens on these ports.
    path.write_text("".join(f'[[nodes]]\nname = "wrong-{port}"\nrole = "meta"\ncell = 1\nfailure_domain = "{port}"\n'
                            f'address = "127.0.0.1:{port}"\n' for port in (1, 2, 3)))
    cluster.run("node", "add", "--topology", path)
    assert "Removed wrong-1, wrong-2, wrong-3." in cluster.run("node", "remove", "wrong-1").stdout
    cluster.wait_until_healthy()
    cluster.run("gateway", "fence", "gateway-0")
    cluster.run("node", "add", "meta", "right-1", "right-2", "right-3", "--cell", 1)
    cluster.wait_until_healthy()


def test_restarted_gateway_serves_another_cell_without_the_catalog(create_cluster):
    cluster = create_cluster(*TWO_CELLS)
    cluster.run("volume", "create", "files")
    cluster.run("volume", "move", "files", "shard-3")
    path = cluster.mount("files", "--io-timeout", 20).path / "frame"
    path.write_text("saved")
    # A gateway saves what it has learned within 500 ms.
    time.sleep(2)
    cluster.kill_nodes("meta-0", "meta-1", "meta-2")
    restart_nodes(cluster, "gateway-0")
    path.write_text("changed")
    assert path.read_text() == "changed"


def fail_over_without_the_catalog(create_cluster, knows_volume):
    """Returns whether a write succeeds through a gateway that was down when its volume was created."""
    cluster = create_cluster("--stores", 3, "--gateways", 2, "--cells", 2, "--set", "meta.shards_per_cell=1")
    cluster.kill_nodes("gateway-1")
    cluster.run("volume", "create", "files")
    cluster.run("volume", "move", "files", "shard-3")
    io_timeout = 8 if knows_volume else 5
    path = cluster.mount("files", "--gateway", "gateway-0", "--io-timeout", io_timeout).path / "frame"
    path.write_text("saved")
    if knows_volume:
        cluster.start_node("gateway-1")
        saved_volumes = cluster.get_node_directory("gateway-1") / "data/volumes"
        wait_until(lambda: saved_volumes.exists() and b"files" in saved_volumes.read_bytes(), "the volume is known")
    cluster.kill_nodes("meta-0", "meta-1", "meta-2", "gateway-0")
    if not knows_volume:
        cluster.start_node("gateway-1")
    try:
        return path.write_text("changed") > 0
    except OSError:
        return False


def test_mount_fails_over_to_an_unused_gateway_without_the_catalog(create_cluster):
    assert fail_over_without_the_catalog(create_cluster, knows_volume=True)


@pytest.mark.xfail(reason="KB40: a gateway needs the catalog for a volume that is newer than its last listing",
                   raises=AssertionError)
def test_mount_fails_over_to_a_gateway_that_has_missed_its_volume(create_cluster):
    assert fail_over_without_the_catalog(create_cluster, knows_volume=False)


def test_volume_serves_if_the_target_of_its_move_fails_before_the_activation(create_cluster):
    cluster = create_cluster(*TWO_CELLS)
    cluster.run("volume", "create", "files")
    cluster.run("volume", "move", "files", "shard-2", check=False)
    path = cluster.mount("files", "--io-timeout", 20).path / "frame"
    path.write_text("saved")
    # The freeze waits for the lease of a paused host, and the target stops meanwhile.
    holder = cluster.mount("files")
    for _ in range(5):
        (holder.path / "frame").read_text()
        time.sleep(0.1)
    targets = ["meta-3", "meta-4", "meta-5"]
    subprocess.run(["kill", "-STOP", str(holder.get_pid())], check=True)
    move = cluster.spawn("volume", "move", "files", "shard-3")
    time.sleep(0.35)
    for name in targets:
        cluster.pause_node(name)
    time.sleep(2)
    subprocess.run(["kill", "-CONT", str(holder.get_pid())], check=True)
    # On a slow machine the pause comes too late, and the volume then belongs to the target.
    has_moved = cluster.run_json("volume", "list")[0]["shard"] == "shard-3"
    assert has_moved or path.read_text() == "saved"
    for name in targets:
        cluster.resume_node(name)
    assert move.wait(TIMEOUT) == 0
    assert path.read_text() == "saved"


def test_status_names_the_revoked_certificate_of_a_node(create_cluster):
    cluster = create_cluster(*SMALL_CLUSTER)
    cluster.run("access", "revoke", "--certificate", cluster.get_node_directory("store-0") / "tls/certificate.pem")
    wait_until(lambda: any(problem.startswith("store-0 has been silent") and "revoked" in problem
                           for problem in get_status(cluster)["problems"]), "status names the revocation", 20)


def test_bind_mount_counts_as_a_use_of_its_release(create_cluster):
    cluster = create_cluster(*SMALL_CLUSTER)
    cluster.run("node", "add", "site")
    cluster.run("volume", "create", "assets")
    publish_content(cluster, "one")
    root = cluster.mount_release("assets").path
    script = 'mount --bind "$0" /mnt && cd /mnt && echo started && read line'
    with subprocess.Popen(["unshare", "--mount", "sh", "-c", script, root / "releases/1/assets"], text=True,
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as container:
        if container.stdout.readline() != "started\n":
            pytest.skip("a bind mount needs CAP_SYS_ADMIN")
        for content in ["two", "three"]:
            publish_content(cluster, content)
            assert (root / "current/assets/texture").read_text() == content

        def count_hosts():
            return {entry["release"]: entry["host_count"] for entry in cluster.run_json("release", "list", "assets")}

        # The search that finds release 2 unused has also examined release 1.
        wait_until(lambda: count_hosts()[3] == 1 and count_hosts()[2] == 0, "release 2 is unused", TIMEOUT)
        assert count_hosts()[1] == 1
