"""One test for each section of docs/runbooks.md. The loss of a whole cluster is in integration/test_mirror.py."""

import contextlib
import json
import re
import shutil
import socket
import tomllib

import pytest

from harness import CommandError, wait_until
from runbook import Runbook
from workload import MIB, TIMEOUT, WAIT_FOREVER, clear_caches, generate_data, get_status, wait_until_consistent

CONTENT = generate_data("frame", MIB)


def import_file(cluster, target, content=CONTENT, check=True):
    (cluster.root / "source").write_bytes(content)
    return cluster.run("import", "--ignore-times", cluster.root / "source", target, check=check)


def export_file(cluster, source="shots:/frame"):
    path = cluster.root / "exported"
    path.unlink(missing_ok=True)
    cluster.run("export", source, path)
    return path.read_bytes()


def load_settings(cluster, name):
    settings = tomllib.loads((cluster.get_node_directory(name) / "node.toml").read_text())["settings"]
    settings.pop("machine_node_count", None)
    return settings


def damage_all_copies(cluster, marker):
    for path in cluster.directory.glob("nodes/store-*/data/objects/segments/*"):
        # A store may recycle an empty segment meanwhile.
        with contextlib.suppress(FileNotFoundError), path.open("r+b") as file:
            for match in re.finditer(re.escape(marker), file.read()):
                file.seek(match.start())
                file.write(bytes(len(marker)))


def lose_disk(cluster, name):
    cluster.kill_nodes(name)
    shutil.rmtree(cluster.get_node_directory(name))
    get_status(cluster)


@pytest.fixture
def create_small_cluster(create_cluster):
    """A function that returns a running cluster with the file shots:/frame."""
    def create(*options):
        cluster = create_cluster("--stores", 3, "--gateways", 2, *options)
        cluster.run("volume", "create", "shots")
        import_file(cluster, "shots:/frame")
        wait_until_consistent(cluster)
        return cluster

    return create


@pytest.fixture
def free_port():
    with socket.socket() as reservation:
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind(("127.0.0.1", 0))
        yield reservation.getsockname()[1]


def test_node_is_down(create_small_cluster):
    cluster = create_small_cluster()
    with Runbook(cluster, "A node is down") as runbook:
        cluster.kill_nodes("store-0", "gateway-0")
        runbook.wait_for_symptom("NAME does not answer", NAME="store-0")
        cluster.start_node("store-0")
        runbook.run("rowan node remove NAME", NAME="gateway-0")
        runbook.wait_for_success("rowan status --check")
    assert export_file(cluster) == CONTENT


def test_planned_maintenance(create_small_cluster):
    cluster = create_small_cluster()
    nodes = get_status(cluster)["nodes"]
    domain = next(node["failure_domain"] for node in nodes if node["name"] == "store-0")
    names = [node["name"] for node in nodes if node["failure_domain"] == domain]
    for arguments, message in [((), "either the names of nodes or --failure-domain"), (("store-9",), '"store-9"'),
                               (("--failure-domain", "attic"), '"attic"'), (("store-0", "--for", "0"), "--for")]:
        assert message in cluster.run("maintenance", "begin", *arguments, check=False).stderr
    with Runbook(cluster, "Planned maintenance") as runbook:
        runbook.run("rowan maintenance begin --failure-domain NAME", NAME=domain)
        runbook.run("rowan maintenance begin NODE", "gateway-0", NODE="meta-0")
        status = get_status(cluster)
        stopped_names = sorted({*names, "meta-0", "gateway-0"})
        assert sorted(node["name"] for node in status["nodes"] if node["state"] == "maintenance") == stopped_names
        assert "meta-0" not in {group["leader"] for group in status["groups"]}
        refusal = runbook.run("rowan maintenance begin NODE", NODE="store-1", check=False)
        assert refusal.returncode == 1 and "store-0 is in maintenance" in refusal.stderr
        cluster.kill_nodes(*stopped_names)
        runbook.run("rowan status")
        runbook.wait_for_symptom("NAME has been stopped on purpose", NAME="store-0")
        import_file(cluster, "shots:/frame2")
        for name in stopped_names:
            cluster.start_node(name)
        runbook.run("rowan maintenance end --failure-domain NAME", NAME=domain)
        runbook.run("rowan maintenance end NODE", "gateway-0", NODE="meta-0")
        runbook.wait_for_success("rowan status --check")
    assert {node["state"] for node in get_status(cluster)["nodes"]} == {"up"}
    assert export_file(cluster, "shots:/frame2") == CONTENT


def test_link_is_cut_or_disk_is_stalled(create_networked_cluster):
    host_indexes = {"meta-0": 0, "meta-1": 1, "meta-2": 2, "store-0": 3, "store-1": 1, "store-2": 2, "gateway-0": 4}
    cluster = create_networked_cluster(host_indexes, 6, ["store-0"])
    with Runbook(cluster, "A link is cut, or a disk is stalled") as runbook:
        with cluster.network.cut_links([(3, 4)]):
            runbook.wait_for_symptom("... cannot reach NAME", NAME="store-0")
        with cluster.disks["store-0"].freeze():
            runbook.wait_for_symptom("its disk has not completed a write")
    cluster.wait_until_healthy()


def test_disk_is_lost(create_small_cluster):
    cluster = create_small_cluster("--set", "store.capacity=1G")
    for name, message in (("store-0", "node.toml.* exists"), ("store-9", "does not exist")):
        with pytest.raises(CommandError, match=message):
            cluster.run("node", "restore", name)
    for name in ("store-0", "meta-0"):
        expected_settings = load_settings(cluster, name)
        lose_disk(cluster, name)
        with Runbook(cluster, "A disk is lost") as runbook:
            [certificate] = json.loads(runbook.run("rowan access certificates NAME", "--json", NAME=name).stdout)
            runbook.run("rowan access revoke --serial SERIAL", SERIAL=certificate["serial"])
            runbook.run("rowan node restore NAME", NAME=name)
            assert load_settings(cluster, name) == expected_settings
            data_directory = cluster.get_node_directory(name) / "data"
            assert sorted(path.name for path in data_directory.iterdir()) == ["identity", "identity.copy"]
            cluster.start_node(name)
            runbook.wait_for_success("rowan status --check")
    # The restored store now has the only copy.
    cluster.kill_nodes("store-1", "store-2")
    clear_caches(cluster)
    assert export_file(cluster) == CONTENT
    # The restored nodes are now half of the quorum of voters, and half of the quorum of witnesses.
    cluster.start_node("store-2")
    cluster.kill_nodes("meta-1")
    import_file(cluster, "shots:/copy")
    clear_caches(cluster)
    assert export_file(cluster) == export_file(cluster, "shots:/copy") == CONTENT


def test_store_is_lost(create_small_cluster, free_port):
    cluster = create_small_cluster("--set", "store.capacity=1G")
    with Runbook(cluster, "A store is lost") as runbook:
        lose_disk(cluster, "store-0")
        runbook.run("rowan status")
        runbook.wait_for_symptom("... placement groups have a dead store")
        runbook.run("rowan node add store NEW_NAME --address HOST:PORT", NEW_NAME="store-3", HOST="127.0.0.1",
                    PORT=free_port)
        assert load_settings(cluster, "store-3") == {"cache_size": "128M", "store": {"capacity": "1G"}}
        cluster.start_node("store-3")
        runbook.wait_for_success("rowan node remove NAME", NAME="store-0")
        cluster.wait_until_healthy()
        wait_until_consistent(cluster)
        runbook.wait_for_success("rowan fsck")
    cluster.kill_nodes("store-1", "store-2")
    clear_caches(cluster)
    assert export_file(cluster) == CONTENT


def test_meta_server_is_lost(create_small_cluster, free_port):
    cluster = create_small_cluster()
    with Runbook(cluster, "A meta server is lost") as runbook:
        cluster.stop_node("meta-1")
        cluster.wipe_node("meta-1")
        cluster.start_node("meta-1")
        runbook.wait_for_success("rowan status --check")
        lose_disk(cluster, "meta-0")
        runbook.run("rowan status")
        runbook.run("rowan node add meta NEW_NAME --cell NUMBER --address HOST:PORT", NEW_NAME="meta-3", NUMBER=0,
                    HOST="127.0.0.1", PORT=free_port)
        cluster.start_node("meta-3")
        runbook.wait_for_success("rowan node remove NAME", NAME="meta-0")
        runbook.wait_for_success("rowan status --check")
    cluster.kill_nodes("meta-2")
    assert export_file(cluster) == CONTENT


def test_cell_has_no_quorum(create_small_cluster):
    cluster = create_small_cluster()
    mount = cluster.mount("shots", *WAIT_FOREVER)
    with Runbook(cluster, "A cell has no quorum") as runbook:
        cluster.kill_nodes("meta-0", "meta-1")
        runbook.wait_for_symptom("the catalog has no quorum")
        cluster.start_node("meta-0")
    (mount.path / "copy").write_bytes((mount.path / "frame").read_bytes())
    assert export_file(cluster, "shots:/copy") == CONTENT


def test_stores_are_full(create_small_cluster):
    cluster = create_small_cluster("--set", "store.capacity=64M")
    cluster.run("node", "add", "site")
    cluster.run("volume", "create", "old")
    for volume in ("old", "shots"):
        import_file(cluster, f"{volume}:/large", CONTENT * 20)
    cluster.run("volume", "delete", "old", "--force")
    cluster.run("snapshot", "create", "shots", "sunday")
    cluster.run("snapshot", "delete", "shots", "sunday")
    cluster.run("snapshot", "create", "shots", "monday")
    standby = create_small_cluster()
    standby.run("volume", "delete", "shots", "--force")
    cluster.run("mirror", "shots", "--to", standby.config)
    cluster.run("release", "publish", "shots")
    import_file(cluster, "shots:/large", b"")
    wait_until(lambda: cluster.run_json("volume", "show", "shots")["inode_count"] == 3, "the old file is reclaimed")
    cluster.run("release", "publish", "shots")
    assert "full" in import_file(cluster, "shots:/new", CONTENT * 32, check=False).stderr

    with Runbook(cluster, "The stores are full") as runbook:
        assert json.loads(runbook.run("rowan volume list", "--json").stdout)[0]["snapshot_bytes"] >= 20 * MIB
        assert json.loads(runbook.run("rowan volume usage", "--json").stdout)[0]["used_bytes"] >= MIB
        [snapshot] = json.loads(runbook.run("rowan snapshot list VOLUME", "--json", VOLUME="shots").stdout)
        runbook.run("rowan snapshot delete VOLUME NAME --purge", VOLUME="shots", NAME=snapshot["name"])
        wait_until(lambda: "sunday" in runbook.run("rowan status", check=False).stdout, "the status names it", TIMEOUT)
        runbook.run("rowan snapshot purge VOLUME NAME", VOLUME="shots", NAME="sunday")
        assert "`rowan mirror shots --detach`" in runbook.run("rowan snapshot list VOLUME", VOLUME="shots").stdout
        runbook.run("rowan mirror VOLUME --detach", VOLUME="shots")
        runbook.run("rowan release retain CHANNEL COUNT", CHANNEL="shots", COUNT=1)
        [deleted] = json.loads(runbook.run("rowan volume list --deleted", "--json").stdout)
        runbook.run("rowan volume purge NAME", NAME=deleted["name"])

        def has_space():
            runbook.run("rowan gc", check=False)
            return cluster.run_json("status")["available_bytes"] >= 40 * MIB

        wait_until(has_space, "the space is free", TIMEOUT)
    import_file(cluster, "shots:/new", CONTENT * 32)


def test_data_is_damaged(create_small_cluster):
    cluster = create_small_cluster()
    # A store could repair a large object from the buffer in which a peer has just received it.
    marker = b"content that the test damages on disk"
    import_file(cluster, "shots:/scene", marker)
    wait_until_consistent(cluster)

    with Runbook(cluster, "Data is damaged") as runbook:
        damage_all_copies(cluster, marker)
        assert json.loads(runbook.run("rowan fsck", "--json", check=False).stdout)["affected_files"] == ["shots:/scene"]
        runbook.wait_for_symptom("... objects are corrupt")
        runbook.run("rowan import --ignore-times FILE VOLUME:PATH", FILE=cluster.root / "source", VOLUME="shots",
                    PATH="/scene")
        runbook.wait_for_success("rowan fsck")
        cluster.run("node", "add", "store")
        runbook.run("rowan node drain NAME", NAME="store-0")
        runbook.run("rowan node remove NAME", NAME="store-0")
    clear_caches(cluster)
    assert export_file(cluster, "shots:/scene") == marker


@pytest.mark.long_running
def test_mirror_resumes_after_damaged_files_are_repaired(create_small_cluster):
    cluster, standby = create_small_cluster(), create_small_cluster()
    standby.run("volume", "delete", "shots", "--force")
    mirror_arguments = ("mirror", "shots", "--to", standby.config)
    cluster.run(*mirror_arguments)
    contents = {name: f"damaged content of {name}".encode() for name in ("restored", "shortened", "deleted")}
    for name, content in {**contents, "intact": b"intact"}.items():
        import_file(cluster, f"shots:/{name}", content)
    cluster.run("snapshot", "create", "shots", "damaged")
    wait_until_consistent(cluster)
    # A running store would write the last block of an active segment again, from memory. A starting store would skip
    # the damaged record in its replay, and fetch the object from a peer whose copy is still intact.
    stores = cluster.list_nodes("store")
    cluster.kill_nodes(*stores)
    for content in contents.values():
        damage_all_copies(cluster, content)
    for name in stores:
        cluster.start_node(name)
    clear_caches(cluster)
    assert "`rowan fsck shots`" in cluster.run(*mirror_arguments, check=False, timeout=TIMEOUT).stderr
    copy = standby.mount("shots").path
    assert (copy / "intact").read_bytes() == b"intact"
    for name in contents:
        with pytest.raises(OSError, match="Input/output error"):
            (copy / name).read_bytes()

    import_file(cluster, "shots:/restored", contents["restored"])
    live = cluster.mount("shots").path
    (live / "shortened").write_bytes(b"short")
    (live / "deleted").unlink()
    [result] = json.loads(cluster.run(*mirror_arguments, "--json", timeout=TIMEOUT).stdout)
    assert result["skipped_snapshots"] == []
    assert export_file(standby, "shots@damaged:/intact") == b"intact"
    assert {path.name: path.read_bytes() for path in copy.iterdir()} == {
        "frame": CONTENT, "intact": b"intact", "restored": contents["restored"], "shortened": b"short"}
    cluster.run("snapshot", "delete", "shots", "damaged", "--purge")
    # The mirror's hidden snapshot has the replaced files, unless an update follows their reclamation.
    wait_until(lambda: cluster.run_json("volume", "show", "shots")["inode_count"] == 5, "they are freed", TIMEOUT)
    cluster.run(*mirror_arguments)

    def is_consistent():
        cluster.run("gc", check=False)
        return cluster.run("fsck", check=False).returncode == 0

    wait_until(is_consistent, "no hidden snapshot keeps the lost objects", TIMEOUT)


def test_release_does_not_finish(create_small_cluster):
    cluster = create_small_cluster()
    cluster.run("node", "add", "site")
    cluster.run("release", "publish", "shots")
    publish_arguments = ("release", "publish", "shots", "--file-timeout", 0)
    with Runbook(cluster, "A release does not finish") as runbook:
        with (cluster.mount("shots").path / "frame").open("wb", buffering=0) as file:
            file.write(b"wrong")
            runbook.wait_for_symptom("host ... is still writing PATH", publish_arguments, PATH="...frame")
            assert "/frame" in runbook.run("rowan volume unfinished VOLUME", VOLUME="shots").stdout
            runbook.run("rowan volume unfinished VOLUME", "--accept", "/frame", VOLUME="shots")
            cluster.run(*publish_arguments)

        cluster.kill_nodes("site-0")
        publish = cluster.spawn("release", "publish", "shots")
        wait_until(lambda: "staging" in runbook.run("rowan release status CHANNEL", CHANNEL="shots").stdout)
        runbook.wait_for_symptom("down", ("release", "status"))
        runbook.run("rowan release cancel CHANNEL", CHANNEL="shots")
        assert b"cancelled" in publish.communicate(timeout=TIMEOUT)[1]
        cluster.start_node("site-0")
        runbook.run("rowan release rollback CHANNEL", CHANNEL="shots")
    assert [path.read_bytes() for path in (cluster.mount_release("shots").path / "current").rglob("frame")] == [CONTENT]


def test_requests_are_slow(create_small_cluster):
    cluster = create_small_cluster()
    mount = cluster.mount("shots", "--gateway", "gateway-0", *WAIT_FOREVER)
    with Runbook(cluster, "Requests are slow") as runbook:
        wait_until(lambda: "gateway-0" in runbook.run("rowan top", "--once").stdout, "top lists the gateway")
        cluster.pause_node("gateway-0")
        runbook.run("rowan gateway fence NAME", NAME="gateway-0")
        (mount.path / "frame").write_bytes(b"new")
        cluster.kill_nodes("gateway-0")
        cluster.start_node("gateway-0")
        wait_until(lambda: "fenced" in runbook.run("rowan status").stdout, "the gateway is back")
        runbook.run("rowan gateway unfence NAME", NAME="gateway-0")
    cluster.kill_nodes("gateway-1")
    import_file(cluster, "shots:/second")
    assert export_file(cluster) == b"new"
