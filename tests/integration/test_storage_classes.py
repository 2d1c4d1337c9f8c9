"""Classes of stores through the commands: `volume set --cold-class`, `volume recall`, and what shows each class."""

import contextlib
import os
import time

import pytest

from harness import wait_until
from mount_support import start_readers, succeeds_within
from page_cache_support import pause_nodes

MIB = 1 << 20


def get_class_bytes(cluster, volume):
    return {row["class"]: row["bytes"] for row in cluster.run_json("volume", "usage", "--classes", volume)}


def restart_gateway(cluster):
    """Empties its cache."""
    cluster.stop_node("gateway-0")
    cluster.start_node("gateway-0")


def test_show_is_archived_read_and_recalled(create_cluster, fuse):
    cluster = create_cluster("--stores", 3, "--sites", 0, "--gateways", 1)
    cluster.run("volume", "create", "show")
    for arguments, message in [(["--cold-class", "hdd"], 'no storage class named "hdd"'),
                               (["--cold-class", "default"], "is the class of new data"),
                               (["--cold-after", "1d"], "needs a --cold-class")]:
        assert message in cluster.run("volume", "set", "show", *arguments, check=False).stderr
    assert '"a/b"' in cluster.run("node", "add", "store", "--set", "store.class=a/b", check=False).stderr
    cluster.run("node", "add", "store", *(f"hdd-{index}" for index in range(5)), "--set", "store.class=hdd")

    root = cluster.mount("show").path
    contents = {"a/large": os.urandom(5 * MIB), "a/small": os.urandom(1000), "b/large": os.urandom(3 * MIB)}
    for name, content in contents.items():
        (root / name).parent.mkdir(exist_ok=True)
        (root / name).write_bytes(content)
    cluster.run("snapshot", "create", "show", "final")
    cluster.run("volume", "clone", "show", "sequel")
    total_bytes = sum(map(len, contents.values()))
    assert cluster.run_json("volume", "set", "show", "--cold-class", "hdd")["cold_after_seconds"] == 30 * 86400
    cluster.run("volume", "set", "show", "--cold-after", "0")
    wait_until(lambda: get_class_bytes(cluster, "show") == {"default": 0, "hdd": total_bytes}, "all data is cold")

    status = cluster.run_json("status")
    assert [(entry["name"], entry["layout"], entry["store_count"]) for entry in status["storage_classes"]] == [
        ("default", "copies", 3), ("hdd", "2+2", 5)]
    assert {node["name"]: node.get("class") for node in status["nodes"]}["hdd-0"] == "hdd"
    assert cluster.run_json("fsck", "show")["class_bytes"] == {"hdd": total_bytes}
    assert all("hdd" in cluster.run(*command).stdout for command in (["fsck"], ["volume", "usage"]))
    restart_gateway(cluster)
    clone_root = cluster.mount("sequel").path
    assert {name: (clone_root / name).read_bytes() for name in contents} == contents

    (clone_root / "link").symlink_to("a")
    assert "is a symlink" in cluster.run("volume", "recall", "sequel:link", check=False).stderr
    assert "missing" in cluster.run("volume", "recall", "show:missing", check=False).stderr
    assert cluster.run_json("volume", "recall", "show@final:/a")["recalled_bytes"] == 5 * MIB + 1000
    assert get_class_bytes(cluster, "show") == {"default": 5 * MIB + 1000, "hdd": 3 * MIB}
    assert cluster.run_json("volume", "recall", "show")["recalled_bytes"] == 3 * MIB
    cluster.run("volume", "set", "show", "--cold-after", "0")
    wait_until(lambda: get_class_bytes(cluster, "show")["default"] == 0, "all data is cold again")
    cluster.run("volume", "delete", "show", "--purge", "--force", "--yes")
    assert cluster.run_json("volume", "recall", "sequel")["recalled_bytes"] == total_bytes
    cluster.kill_nodes(*cluster.list_nodes("hdd"))
    restart_gateway(cluster)
    fresh_root = cluster.mount("sequel").path
    assert {name: (fresh_root / name).read_bytes() for name in contents} == contents


def create_show_with_cold_stores(create_cluster, file_count, file_size, *store_options):
    """Returns the cluster, and the mount of a volume whose files, named by index, have begun to move to class hdd."""
    cluster = create_cluster("--stores", 3, "--sites", 0, "--gateways", 1)
    cluster.run("node", "add", "store", "hdd-0", "hdd-1", "hdd-2", "--set", "store.class=hdd", *store_options)
    cluster.run("volume", "create", "show")
    mount = cluster.mount("show")
    for index in range(file_count):
        (mount.path / str(index)).write_bytes(os.urandom(file_size))
    cluster.run("volume", "set", "show", "--cold-class", "hdd", "--cold-after", "0")
    return cluster, mount


def wait_for_problem(cluster, text):
    wait_until(lambda: text in cluster.run("status", check=False).stdout, f"the status says {text!r}", 300)


@pytest.mark.xfail(reason="tier-7: reads from silent cold stores hold the mount's download window",
                   raises=AssertionError, strict=False)
def test_silent_cold_stores_do_not_delay_a_read_of_the_default_class(create_cluster, fuse):
    file_count = 200
    cluster, writer = create_show_with_cold_stores(create_cluster, file_count, MIB)
    wait_until(lambda: get_class_bytes(cluster, "show")["default"] == 0, "all data is cold", 300)
    cluster.run("volume", "set", "show", "--cold-after", "30d")
    (writer.path / "hot").write_bytes(os.urandom(MIB))
    writer.stop()
    cluster.run("gc", check=False)
    restart_gateway(cluster)
    root = cluster.mount("show", "--io-timeout", 25).path
    with pause_nodes(cluster, cluster.list_nodes("hdd")):
        wait_for_problem(cluster, "cannot be read from class hdd")
        with start_readers([(root / str(index), 0) for index in range(file_count)]):
            time.sleep(3)
            with start_readers([(root / "hot", 0)]) as reader:
                assert succeeds_within(reader, 10)


@pytest.mark.xfail(reason="tier-17: the archiver repacks sparse objects only after it has tried all waiting ones",
                   raises=AssertionError, strict=False)
def test_deletions_free_space_in_a_full_class(create_cluster, fuse):
    cluster, mount = create_show_with_cold_stores(create_cluster, 1640, MIB // 4, "--set", "store.capacity=100M")
    wait_for_problem(cluster, "cannot move to class hdd")
    for index in range(0, 240, 3):
        (mount.path / str(index)).unlink()

    def measure_utilization():
        """Each of the three stores has a copy of the class's data."""
        cluster.run("gc", check=False)
        nodes = cluster.try_json("status")["nodes"]
        used_bytes = max(node["used_bytes"] for node in nodes if node.get("class") == "hdd")
        return get_class_bytes(cluster, "show")["hdd"] / used_bytes

    with contextlib.suppress(TimeoutError):
        wait_until(lambda: measure_utilization() < 0.85, "the deletions are counted", 15)
        # The archiver retries at least every 15 s.
        wait_until(lambda: measure_utilization() > 0.85, "the class is repacked", 25)
    assert measure_utilization() > 0.85
