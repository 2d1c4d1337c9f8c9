"""Expected failures: known issues that need a fault of a server.

Only the last statement of a test asserts, so that a failed setup does not count as the expected failure.
"""

import contextlib
import os
import shutil
import time

import pytest

from harness import wait_until
from workload import MIB, get_status, write_files


def read_file(path):
    """Returns None if the read fails."""
    with contextlib.suppress(OSError):
        return path.read_bytes()
    return None


def becomes_true(predicate, timeout):
    with contextlib.suppress(TimeoutError):
        return bool(wait_until(predicate, timeout=timeout))
    return False


@pytest.mark.xfail(reason="KB30: without the catalog, a server cannot tell a stranger from a new node",
                   raises=AssertionError, strict=False)
def test_server_certificate_of_an_unknown_name_is_refused_without_the_catalog(create_cluster):
    cluster = create_cluster("--stores", 3, "--gateways", 1, "--cells", 2, "--set", "meta.shards_per_cell=1")
    cluster.run("volume", "create", "files")
    cluster.run("volume", "move", "files", "shard-3")
    config = cluster.run_json("access", "issue", "operator", cluster.root / "host", "--role", "admin")["config"]
    cluster.run("access", "issue", "stranger", cluster.root / "stranger", "--role", "server")
    path = cluster.mount("files", "--io-timeout", 10, "--no-leases", config=config).path / "frame"
    path.write_bytes(b"secret")
    wait_until((cluster.get_node_directory("gateway-0") / "data/volumes").exists, "the location is saved")
    cluster.kill_nodes("meta-0", "meta-1", "meta-2", "gateway-0")
    shutil.copytree(cluster.root / "stranger/tls", cluster.root / "host/tls", dirs_exist_ok=True)
    cluster.start_node("gateway-0")
    assert read_file(path) is None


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


@pytest.mark.xfail(reason="store-4: a release keeps a file that was removed just before it", raises=AssertionError,
                   strict=False)
def test_release_does_not_keep_a_removed_file(create_cluster):
    cluster = create_cluster("--stores", 3, "--gateways", 1)
    cluster.run("volume", "create", "files")
    mount = cluster.mount("files")
    write_files(mount.path, 1, 20 * MIB)
    wait_until(lambda: get_status(cluster)["used_bytes"] >= 3 * 20 * MIB, "the stores report the file")
    (mount.path / "file-0").unlink()
    cluster.run("release", "publish", "files")
    mount.stop()
    cluster.run("gc")
    assert becomes_true(lambda: get_status(cluster)["used_bytes"] < 20 * MIB, 3)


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
