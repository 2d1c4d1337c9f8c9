"""The checks before a planned stop must count only the nodes that can take over."""

import os

import pytest

from harness import wait_until
from harness.processes import is_true_within
from workload import MIB, TIMEOUT, destroy_nodes, get_status, write_files


def is_accepted(cluster, *arguments):
    """Repeats the command for 20 s, because it is also refused during an election or while a node's report is late."""
    return is_true_within(lambda: cluster.run(*arguments, check=False).returncode == 0, 20)


def wait_for_problem(cluster, text):
    wait_until(lambda: any(text in problem for problem in get_status(cluster)["problems"]), f"status has {text!r}",
               TIMEOUT)


@pytest.mark.xfail(reason="admin-12: the check for the last gateway exempts a drained one", raises=AssertionError)
def test_removal_of_a_drained_gateway_is_refused_if_no_other_runs(create_cluster):
    cluster = create_cluster("--stores", 3, "--gateways", 2)
    cluster.run("node", "add", "site", "site-0")  # Without a site, the drain can wait for 35 s.
    cluster.run("node", "drain", "gateway-1")
    cluster.kill_nodes("gateway-0")
    wait_for_problem(cluster, "gateway-0")
    assert not is_accepted(cluster, "node", "remove", "gateway-1", "--yes")


@pytest.mark.xfail(reason="admin-17: a site counts as serving before it has staged the release", raises=AssertionError)
@pytest.mark.parametrize("command", [("maintenance", "begin"), ("node", "remove", "--yes")], ids=["begin", "remove"])
def test_only_site_that_has_the_release_may_not_stop(create_cluster, command):
    cluster = create_cluster("--stores", 3, "--gateways", 1)
    cluster.run("node", "add", "site", "site-0")
    cluster.run("volume", "create", "files")
    (cluster.root / "texture").write_bytes(os.urandom(32 * MIB))
    cluster.run("import", cluster.root / "texture", "files:texture")
    cluster.run("release", "publish", "files")
    cluster.run("node", "add", "site", "site-1", "--set", "site.staging_rate=64K")
    assert not is_accepted(cluster, *command, "site-0")


@pytest.mark.xfail(reason="admin-18: a fenced gateway counts as serving", raises=AssertionError)
def test_maintenance_of_the_only_unfenced_gateway_is_refused(create_cluster):
    cluster = create_cluster("--stores", 3, "--gateways", 2)
    cluster.run("gateway", "fence", "gateway-1")
    assert not is_accepted(cluster, "maintenance", "begin", "gateway-0")


@pytest.mark.xfail(reason="admin-19: a full store counts toward a write quorum", raises=AssertionError,
                   strict=False)  # The full store may count as catching up.
def test_maintenance_of_a_store_is_refused_if_another_of_three_is_full(create_cluster):
    cluster = create_cluster("--stores", 3, "--gateways", 1)
    cluster.stop_node("store-2")
    config = cluster.get_node_directory("store-2") / "node.toml"
    config.write_text(config.read_text().replace("[settings]\n", '[settings]\nstore.capacity = "64M"\n'))
    cluster.start()
    cluster.run("volume", "create", "files")
    write_files(cluster.mount("files").path, 90)
    wait_for_problem(cluster, "store-2: the store is")
    assert not is_accepted(cluster, "maintenance", "begin", "store-0")


@pytest.mark.xfail(reason="shard-3: `status --check` does not wait until a wiped store is a witness again",
                   raises=AssertionError, strict=False)  # The leaders accept it within 1 s.
def test_meta_server_and_store_may_fail_once_the_check_succeeds_after_a_disk_replacement(create_cluster):
    cluster = create_cluster("--stores", 3, "--gateways", 1)
    volumes = [f"files-{index}" for index in range(4)]
    for volume in volumes:
        cluster.run("volume", "create", volume)
    destroy_nodes(cluster, "store-2")
    cluster.start_node("store-2")
    cluster.wait_until_healthy()
    cluster.kill_nodes("meta-1", "store-1")
    for volume in volumes:
        result = cluster.run("snapshot", "create", volume, "later", check=False)
        assert result.returncode == 0, result.stderr
