"""Classes of stores through the commands: `volume set --cold-class`, `volume recall`, and what shows each class."""

import os

from harness import wait_until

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
