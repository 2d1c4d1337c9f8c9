"""Expected failures: known issues that need a fault of a server.

Only the last statement of a test asserts, so that a failed setup does not count as the expected failure.
"""

import contextlib
import os
import shutil
import signal
import subprocess
import time

import pytest

from harness import wait_until
from test_membership import export_content
from workload import MIB, copy_disk, get_status, write_files

TWO_CELLS = ("--stores", 3, "--gateways", 2, "--cells", 2, "--set", "meta.shards_per_cell=1")
CATALOG_NODES = ("meta-0", "meta-1", "meta-2")
SECOND_CELL_NODES = ("meta-3", "meta-4", "meta-5")


def read_file(path):
    """Returns None if the read fails."""
    with contextlib.suppress(OSError):
        return path.read_bytes()
    return None


def becomes_true(predicate, timeout):
    with contextlib.suppress(TimeoutError):
        return bool(wait_until(predicate, timeout=timeout))
    return False


def create_volume_in_shard(cluster, volume, shard):
    cluster.run("volume", "create", volume)
    if cluster.run_json("volume", "list")[0]["shard"] != shard:
        cluster.run("volume", "move", volume, shard)


@pytest.mark.xfail(reason="KB3: the removed gateway was the only witness of the last commit", raises=AssertionError)
def test_old_meta_disk_loses_no_write_after_the_removal_of_its_gateway(create_cluster):
    cluster = create_cluster(*TWO_CELLS)
    create_volume_in_shard(cluster, "files", "shard-3")
    path = cluster.mount("files", "--gateway", "gateway-0", "--no-failover").path / "frame"
    path.write_bytes(b"old")
    cluster.kill_nodes("meta-4", "meta-5")
    roll_back = copy_disk(cluster, "meta-4")
    cluster.start_node("meta-4")
    cluster.start_node("meta-5")
    cluster.wait_until_healthy()
    with open(path, "r+b", buffering=0) as file:
        # Without the catalog, the stores do not learn of the next commit.
        cluster.kill_nodes(*CATALOG_NODES, "meta-5")
        file.write(b"new")
    cluster.kill_nodes("gateway-0", "meta-3", "meta-4")
    roll_back()
    for name in (*CATALOG_NODES, "meta-4", "meta-5"):
        cluster.start_node(name)
    wait_until(lambda: cluster.run("node", "remove", "gateway-0", "--yes", check=False).returncode == 0,
               "gateway-0 is removed")
    assert export_content(cluster, "--gateway", "gateway-1", "--io-timeout", 60) in (None, b"new")


@pytest.mark.xfail(reason="KB29: a server that cannot reach the catalog does not learn of revocations",
                   raises=AssertionError)
def test_revoked_site_in_a_partition_stops_serving_a_revoked_host(create_networked_cluster, tmp_path):
    site_host_index = 3
    host_indexes = {f"{role}-{index}": index for role in ("meta", "store") for index in range(3)}
    cluster = create_networked_cluster({**host_indexes, "gateway-0": 0, "site-0": site_host_index}, 5)
    names = list(write_files(tmp_path, 20, 4096))
    cluster.run("volume", "create", "assets")
    cluster.run("import", tmp_path, "assets:textures")
    cluster.run("release", "publish", "assets")
    cluster.run("access", "issue", "farm", cluster.root / "farm")
    cluster.run("access", "grant", "farm", "--channel", "assets")
    administrator_prefix = cluster.command_prefix
    cluster.command_prefix = cluster.network.hosts[site_host_index].command_prefix
    mount = cluster.mount_release("assets", "--io-timeout", 60, "--no-prefetch",
                                  config=cluster.root / "farm/client.toml")
    cluster.command_prefix = administrator_prefix
    paths = [mount.path / "releases/1/assets/textures" / name for name in names]
    paths.pop().read_bytes()
    cluster.network.partition([site_host_index])
    for directory in (cluster.get_node_directory("site-0"), cluster.root / "farm"):
        cluster.run("access", "revoke", "--certificate", directory / "tls/certificate.pem")

    def is_uncached_read_refused():
        time.sleep(0.5)
        return read_file(paths.pop()) is None

    assert becomes_true(is_uncached_read_refused, 5)


@pytest.mark.xfail(reason="KB39: a new leader of the source cannot thaw the volume without the target",
                   raises=AssertionError, strict=False)
def test_volume_serves_if_its_move_loses_the_target_and_the_source_leader(create_cluster):
    cluster = create_cluster(*TWO_CELLS)
    create_volume_in_shard(cluster, "files", "shard-2")
    source_leader = cluster.get_leader("files")
    path = cluster.mount("files", "--io-timeout", 10).path / "frame"
    path.write_bytes(b"saved")
    # The freeze waits for the lease of a paused host. The target must stop during that wait, which is a race.
    holder = cluster.mount("files")
    for _ in range(5):
        (holder.path / "frame").read_bytes()
        time.sleep(0.1)
    os.kill(holder.get_pid(), signal.SIGSTOP)
    try:
        cluster.spawn("volume", "move", "files", "shard-3")
        time.sleep(0.35)
        cluster.kill_nodes(*SECOND_CELL_NODES)
        time.sleep(1.5)
    finally:
        os.kill(holder.get_pid(), signal.SIGCONT)
    cluster.kill_nodes(source_leader)
    has_moved = wait_until(lambda: cluster.try_json("volume", "list"), "the catalog answers")[0]["shard"] == "shard-3"
    assert has_moved or read_file(path) == b"saved"


@pytest.mark.xfail(reason="KB21: a gateway without a catalog confirms the old name", raises=AssertionError)
def test_reused_name_does_not_lead_to_the_old_volume_without_a_catalog(create_cluster):
    cluster = create_cluster(*TWO_CELLS)
    create_volume_in_shard(cluster, "shots", "shard-3")
    path = cluster.mount("--all", "--gateway", "gateway-0", "--no-failover", "--io-timeout", 60).path / "shots/frame"
    path.write_bytes(b"old")
    saved_names = cluster.get_node_directory("gateway-0") / "data/volumes"
    wait_until(lambda: b"shots" in (read_file(saved_names) or b""), "gateway-0 has saved the name")
    cluster.kill_nodes("gateway-0")
    cluster.run("volume", "delete", "shots", "--force")
    cluster.run("volume", "restore", "shots", "archive")
    cluster.run("volume", "create", "shots")
    cluster.kill_nodes(*CATALOG_NODES)
    cluster.start_node("gateway-0")
    assert read_file(path) is None


@pytest.mark.xfail(reason="KB37: a release keeps the garbage that compaction had not removed before the publish",
                   raises=AssertionError, strict=False)
def test_release_does_not_keep_garbage_if_compaction_was_delayed(create_cluster):
    cluster = create_cluster("--stores", 3, "--gateways", 1)
    cluster.run("node", "add", "site")
    cluster.run("volume", "create", "files")
    directory = cluster.mount("files").path
    names = write_files(directory, 20)
    # Compaction waits while every placement group has a store down. The shard must learn that in time, a race.
    cluster.kill_nodes("store-0")
    wait_until(lambda: any("store-0" in problem for problem in get_status(cluster)["problems"]), "store-0 is down")
    for name in names:
        os.truncate(directory / name, 64 << 10)
    cluster.run("release", "publish", "files")
    cluster.start_node("store-0")
    cluster.wait_until_healthy()
    cluster.run("gc")
    assert becomes_true(lambda: 0 < get_status(cluster)["used_bytes"] < 3 * 10 * MIB, 5)


# Drops a connection's packets from its first TLS record of 170 to 400 bytes on.
DROP_RULES = """table ip loss {
  chain output {
    type filter hook output priority 0
    meta l4proto tcp @ih,0,8 0x17 @ih,24,16 170-400 ct mark set 1
    ct mark 1 counter drop
  }
}"""


@pytest.mark.skipif(not shutil.which("nft"), reason="needs nftables")
@pytest.mark.xfail(reason="KB25: a request is valid for 2 s, also after its command has been killed",
                   raises=AssertionError, strict=False)
def test_grant_of_a_killed_command_does_not_follow_a_revocation(create_networked_cluster):
    names = [f"{role}-{index}" for role in ("meta", "store") for index in range(3)]
    cluster = create_networked_cluster(dict.fromkeys([*names, "gateway-0"], 0), 3)
    # The long names make the request's TLS record longer than the command's other records.
    host, volume = "h" * 64, "v" * 64
    cluster.run("volume", "create", volume)
    cluster.run("access", "issue", host, cluster.root / "host")
    cluster.run("access", "grant", host, "--volume", volume)
    lossy_prefix = cluster.network.hosts[1].command_prefix

    def run_nft(script):
        return subprocess.run([*lossy_prefix, "nft", "-f", "-"], input=script, stdout=subprocess.PIPE, text=True,
                              check=True).stdout

    run_nft(DROP_RULES)
    administrator_prefix, cluster.command_prefix = cluster.command_prefix, lossy_prefix
    grant = cluster.spawn("access", "grant", host, "--volume", volume, "--write")
    cluster.command_prefix = administrator_prefix
    wait_until(lambda: "packets 0 " not in run_nft("list ruleset"), "the request is dropped")
    grant.kill()
    grant.wait()
    cluster.run("access", "revoke", host)
    # TCP must retransmit the request before its deadline, which is a race.
    run_nft("flush chain ip loss output")
    assert not becomes_true(lambda: volume in cluster.run("access", "list").stdout, 4)
