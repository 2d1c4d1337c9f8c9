"""The loss of a cell does not affect a volume that was to move there."""

import pytest

from harness import wait_until
from workload import count_log_lines

TARGET_SERVERS = ("meta-3", "meta-4", "meta-5")


@pytest.fixture
def cluster(create_cluster):
    cluster = create_cluster("--stores", 3, "--gateways", 1, "--cells", 2, "--set", "meta.shards_per_cell=1")
    cluster.run("volume", "create", "assets")
    cluster.run("volume", "move", "assets", "shard-2")
    return cluster


def test_move_to_a_cell_that_is_down_is_refused(cluster):
    cluster.kill_nodes(*TARGET_SERVERS)
    result = cluster.run("volume", "move", "assets", "shard-3", check=False)
    assert "no move to shard-3 has been started" in result.stderr
    cluster.run("volume", "delete", "assets")


def test_move_whose_target_is_lost_can_be_cancelled(create_cluster):
    cluster = create_cluster("--stores", 3, "--gateways", 1, "--cells", 3, "--set", "meta.shards_per_cell=1")
    source_servers = ("meta-6", "meta-7", "meta-8")
    cluster.run("volume", "create", "assets")
    cluster.run("volume", "move", "assets", "shard-4")
    # The move cannot complete while its source is down.
    cluster.kill_nodes(*source_servers)
    move = cluster.spawn("volume", "move", "assets", "shard-3")
    wait_until(lambda: count_log_lines(cluster, 'move volume "assets" to shard-3'), "the move has begun")
    cluster.kill_nodes(*TARGET_SERVERS)
    for name in source_servers:
        cluster.start_node(name)
    wait_until(lambda: "`rowan volume move assets shard-4`" in cluster.run("status", check=False).stdout,
               "the status names the waiting move")
    wait_until(lambda: cluster.run("volume", "move", "assets", "shard-4", check=False).returncode == 0,
               "the source has cancelled the move")
    assert move.wait(timeout=30) != 0
    cluster.run("release", "publish", "assets")
    cluster.run("volume", "move", "assets", "shard-2")
    for name in TARGET_SERVERS:
        cluster.start_node(name)
    wait_until(lambda: count_log_lines(cluster, "deleted the partial copy"), "the target has deleted its copy")
    assert cluster.run_json("volume", "move", "assets", "shard-3")["shard"] == "shard-3"


def test_moves_to_a_lost_cell_delay_no_cancellation_and_no_other_move(create_cluster):
    cluster = create_cluster("--stores", 3, "--gateways", 1, "--cells", 3, "--set", "meta.shards_per_cell=1")
    source_servers = ("meta-6", "meta-7", "meta-8")
    blocked_volumes, other_volumes = [f"blocked{index}" for index in range(4)], [f"other{index}" for index in range(3)]
    for volume in blocked_volumes + other_volumes:
        cluster.run("volume", "create", volume)
        cluster.run("import", cluster.config, f"{volume}:file")
        cluster.run("volume", "move", volume, "shard-4")
    cluster.kill_nodes(*source_servers)
    for volume in blocked_volumes:
        cluster.spawn("volume", "move", volume, "shard-3")
        wait_until(lambda: count_log_lines(cluster, f'move volume "{volume}" to shard-3'), "the move has begun")
    cluster.kill_nodes(*TARGET_SERVERS)
    for name in source_servers:
        cluster.start_node(name)
    wait_until(lambda: cluster.run("snapshot", "list", "other0", check=False).returncode == 0, "the source serves")
    commands = [cluster.spawn("volume", "move", volume, "shard-2") for volume in other_volumes]
    commands += [cluster.spawn("volume", "move", volume, "shard-4") for volume in blocked_volumes[1:]]
    wait_until(lambda: None not in [command.poll() for command in commands], "the moves and cancellations have ended")
    assert [command.returncode for command in commands] == [0] * len(commands)
    for volume in other_volumes:
        cluster.run("export", f"{volume}:file", cluster.root / volume)
        assert (cluster.root / volume).read_bytes() == cluster.config.read_bytes()
