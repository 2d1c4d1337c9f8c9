"""New nodes around the confirmation of an upgrade."""

import shutil

from format_archives import start_archived_cluster
from harness import wait_until
from mount_support import requires_root

pytestmark = requires_root


def test_restored_node_has_the_format_version_before_its_first_start(create_cluster):
    cluster = create_cluster("--stores", 3, "--gateways", 2, "--sites", 0)
    directory = cluster.get_node_directory("gateway-1")
    cluster.stop_node("gateway-1")
    identity = (directory / "data/identity").read_bytes()
    shutil.rmtree(directory)
    cluster.run("node", "restore", "gateway-1")
    assert {path.name: path.read_bytes() for path in (directory / "data").iterdir()} == {
        "identity": identity, "identity.copy": identity}
    cluster.start_node("gateway-1")
    cluster.wait_until_healthy()


def test_cell_that_has_never_started_does_not_prevent_the_confirmation(create_cluster):
    with start_archived_cluster(create_cluster, "format-4") as cluster:
        path = cluster.root / "cell.toml"
        # Nothing listens on these ports.
        path.write_text("".join(f'[[nodes]]\nname = "wrong-{port}"\nrole = "meta"\ncell = 1\n'
                                f'failure_domain = "{port}"\naddress = "127.0.0.1:{port}"\n' for port in (1, 2, 3)))
        cluster.run("node", "add", "--topology", path)
        wait_until(lambda: cluster.run("cluster", "upgrade", check=False).returncode == 0, "the upgrade succeeds", 20)
        assert "Removed wrong-1, wrong-2, wrong-3." in cluster.run("node", "remove", "wrong-1").stdout


def test_clones_classes_candidates_and_partial_releases_are_refused_until_the_confirmation(create_cluster):
    """A catalog of the previous version would ignore the options, and publish everything at once."""
    with start_archived_cluster(create_cluster, "format-4") as cluster:
        cluster.run("volume", "create", "new")
        cluster.run("release", "publish", "new")
        commands = ["volume clone new trial", "release publish new --only new:/", "release publish new --candidate",
                    "release activate new 3", "node add store a b c --set store.class=hdd",
                    "volume set new --cold-class hdd", "volume recall new"]
        for command in commands:
            assert "rowan cluster upgrade" in cluster.run(*command.split(), check=False).stderr
        cluster.run("cluster", "upgrade")
        for command in commands:
            cluster.run(*command.split())


def test_shards_need_their_gateways_until_the_confirmation_gives_them_witnesses(create_cluster):
    def lose_machine_and_restart_meta_server():
        cluster.kill_nodes("meta-1", "meta-2", "gateway-0")
        cluster.start_node("meta-1")

    def has_every_group(field):
        status = cluster.try_json("status")
        return status and status["groups"] and all(group[field] for group in status["groups"])

    with start_archived_cluster(create_cluster, "format-4") as cluster:
        cluster.node_command_prefixes = dict.fromkeys(["meta-1", "meta-2", "gateway-0"], cluster.command_prefix)
        cluster.run("node", "add", "gateway", "added")
        cluster.wait_until_healthy()
        lose_machine_and_restart_meta_server()
        wait_until(lambda: "rowan node remove gateway-0" in cluster.run("status", check=False).stdout, "a shard waits")
        assert "only gateway-0 may know" in cluster.run("node", "remove", "gateway-0", check=False).stderr
        cluster.start_node("gateway-0")
        wait_until(lambda: has_every_group("leader"), "the shards have recovered")

        cluster.start_node("meta-2")
        cluster.wait_until_healthy()
        cluster.run("cluster", "upgrade")
        wait_until(lambda: has_every_group("witnesses"), "every group has witnesses")
        cluster.wait_until_healthy()
        lose_machine_and_restart_meta_server()
        wait_until(lambda: cluster.run("volume", "create", "created", check=False).returncode == 0, "a shard commits")
        wait_until(lambda: has_every_group("leader"), "the shards have recovered")
