"""Before `rowan cluster upgrade`, a shard has no witnesses, so its gateways keep its commit points (I15)."""

import shutil
import subprocess

import pytest

from format_archives import start_archived_cluster
from harness import CommandError, wait_until
from mount_support import requires_root

pytestmark = requires_root


@pytest.fixture
def cluster(create_cluster):
    """It has feature version 4, the volume "files" and two gateways."""
    with start_archived_cluster(create_cluster, "format-4") as cluster:
        cluster.run("node", "add", "gateway", "gateway-1")
        cluster.node_command_prefixes = dict.fromkeys(cluster.list_nodes(), cluster.command_prefix)
        cluster.wait_until_healthy()
        cluster.run("volume", "create", "files")
        yield cluster


@pytest.fixture
def gateway_disk(cluster, tmp_path):
    """A small file system that has the data directory of gateway-0."""
    data_directory = cluster.get_node_directory("gateway-0") / "data"
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=8M", "tmpfs", tmp_path], check=True)
    try:
        cluster.stop_node("gateway-0")
        shutil.move(data_directory, tmp_path)
        data_directory.symlink_to(tmp_path / "data")
        cluster.start_node("gateway-0")
        cluster.wait_until_healthy()
        yield tmp_path
    finally:
        subprocess.run(["umount", "--lazy", tmp_path], check=True)


def fill_disk(directory):
    with pytest.raises(OSError, match="No space left"), (directory / "filler").open("ab", buffering=0) as file:
        while True:
            file.write(bytes(4096))


def export_frame(cluster, *options):
    """Returns None if the export fails."""
    path = cluster.root / "exported"
    path.unlink(missing_ok=True)
    return None if cluster.run("export", "files:frame", path, *options, check=False).returncode else path.read_bytes()


def move_volume_to_new_cell(cluster):
    """The cell has meta-3 to meta-5."""
    old_groups = {group["name"] for group in cluster.run_json("status")["groups"]}
    path = cluster.root / "cell.toml"
    # The cluster has its own network namespace, so these ports are free.
    path.write_text("".join(f'[[nodes]]\nname = "meta-{index}"\nrole = "meta"\ncell = 1\nfailure_domain = "{index}"\n'
                            f'address = "127.0.0.1:{7100 + index}"\n' for index in (3, 4, 5)))
    cluster.run("node", "add", "--topology", path)
    for name in ("meta-3", "meta-4", "meta-5"):
        cluster.node_command_prefixes[name] = cluster.command_prefix
        cluster.start_node(name)
    cluster.wait_until_healthy()
    new_groups = {group["name"] for group in cluster.run_json("status")["groups"]} - old_groups
    cluster.run("volume", "move", "files", min(new_groups))


def commit_and_roll_back(cluster, before_commit, after_commit):
    """Afterwards only gateway-0 and the stopped meta-3 know that "new" has replaced "old"."""
    move_volume_to_new_cell(cluster)
    path = cluster.mount("files", "--gateway", "gateway-0", "--no-failover").path / "frame"
    path.write_bytes(b"old")
    cluster.kill_nodes("meta-4", "meta-5")
    directory = cluster.get_node_directory("meta-4")
    shutil.copytree(directory / "data", directory / "backup")
    cluster.start_node("meta-4")
    cluster.start_node("meta-5")
    cluster.wait_until_healthy()
    with open(path, "r+b", buffering=0) as file:
        # Without the catalog, no heartbeat spreads the position of the next commit.
        cluster.kill_nodes("meta-0", "meta-1", "meta-2", "meta-5")
        before_commit()
        file.write(b"new")
    after_commit()
    cluster.kill_nodes("meta-3", "meta-4")
    cluster.wipe_node("meta-4")
    (directory / "backup").rename(directory / "data")
    for name in ("meta-0", "meta-1", "meta-2", "meta-4", "meta-5"):
        cluster.start_node(name)


def test_old_meta_disk_waits_for_the_gateway_of_the_last_commit(cluster):
    commit_and_roll_back(cluster, lambda: None, lambda: cluster.pause_node("gateway-0"))
    assert export_frame(cluster, "--gateway", "gateway-1", "--io-timeout", 8) is None
    wait_until(lambda: "rowan node remove gateway-0" in cluster.run("status", check=False).stdout, "the shard waits")
    assert "only gateway-0 may know" in cluster.run("node", "remove", "gateway-0", check=False).stderr
    cluster.resume_node("gateway-0")
    cluster.start_node("meta-3")
    assert export_frame(cluster) == b"new"


def test_old_meta_disk_loses_no_write_after_a_crash_of_a_gateway_with_a_full_disk(cluster, gateway_disk):
    commit_and_roll_back(cluster, lambda: fill_disk(gateway_disk), lambda: cluster.kill_nodes("gateway-0"))
    (gateway_disk / "filler").unlink()
    cluster.start_node("gateway-0")
    assert export_frame(cluster, "--gateway", "gateway-1", "--io-timeout", 8) is None
    wait_until(lambda: "waiting for a member that has it" in cluster.run("status", check=False).stdout,
               "gateway-0 has revealed the old disk")
    cluster.start_node("meta-3")
    assert export_frame(cluster) == b"new"


def test_gateway_without_space_for_its_commit_points_acknowledges_no_commit(cluster, gateway_disk):
    cluster.stop_node("gateway-0")
    for record in (gateway_disk / "data").glob("witness.*"):
        record.unlink()
    fill_disk(gateway_disk)
    cluster.start_node("gateway-0")
    # A mount begins with the commit of its session.
    with pytest.raises(CommandError, match="gateway-0 cannot flush the commit point.*No space left"):
        cluster.mount("files", "--gateway", "gateway-0", "--no-failover", "--io-timeout", 10)
    (cluster.mount("files", "--gateway", "gateway-0").path / "frame").write_bytes(b"saved")
    assert export_frame(cluster, "--gateway", "gateway-1") == b"saved"
    (gateway_disk / "filler").unlink()
    (cluster.mount("files", "--gateway", "gateway-0", "--no-failover").path / "frame").write_bytes(b"later")
    assert export_frame(cluster, "--gateway", "gateway-1") == b"later"


def test_shard_recovers_after_the_removal_of_a_gateway_that_was_lost_with_a_meta_server(cluster):
    (cluster.root / "source").write_bytes(b"saved")
    cluster.run("import", cluster.root / "source", "files:frame")
    cluster.kill_nodes("meta-0", "meta-1", "meta-2", "gateway-0")
    cluster.start_node("meta-1")
    cluster.start_node("meta-2")
    wait_until(lambda: "only gateway-0 may know" in cluster.run("node", "remove", "gateway-0", check=False).stderr,
               "the removal needs --force")
    cluster.run("node", "remove", "gateway-0", "--force")
    assert export_frame(cluster) == b"saved"
