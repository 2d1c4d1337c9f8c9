"""Destructive commands as scripts run them, with no terminal and no flags: they refuse, or can be undone."""

import pytest

from harness import CommandError, wait_until


def test_deleted_snapshot_can_be_restored_until_it_is_purged(shots_cluster):
    cluster = shots_cluster
    frame = cluster.mount("shots").path / "frame"
    frame.write_text("old")
    cluster.run("snapshot", "create", "shots", "monday")
    snapshots = cluster.run_json("snapshot", "list", "shots")
    frame.write_text("new")
    cluster.run("snapshot", "delete", "shots", "monday")
    assert cluster.run_json("snapshot", "list", "shots") == []
    assert [entry["name"] for entry in cluster.run_json("snapshot", "list", "shots", "--deleted")] == ["monday"]

    cluster.run("snapshot", "create", "shots", "monday")
    with pytest.raises(CommandError, match="another snapshot"):
        cluster.run("snapshot", "restore", "shots", "monday")
    with pytest.raises(CommandError, match="both a live and a deleted snapshot"):
        cluster.run("snapshot", "delete", "shots", "monday", "--purge")
    cluster.run("snapshot", "delete", "shots", "monday", "--purge", "--force")
    cluster.run("snapshot", "restore", "shots", "monday")
    assert cluster.run_json("snapshot", "list", "shots") == snapshots
    cluster.run("export", "shots@monday:frame", cluster.root / "frame")
    assert (cluster.root / "frame").read_text() == "old"

    cluster.run("snapshot", "delete", "shots", "monday")
    cluster.run("gc")
    assert len(cluster.run_json("snapshot", "list", "shots", "--deleted")) == 1
    cluster.run("gc", "--purge-deleted-snapshots")
    with pytest.raises(CommandError, match="no deleted snapshot"):
        cluster.run("snapshot", "restore", "shots", "monday")


def test_mounted_snapshot_outlives_its_deletion_and_protects_its_volume(shots_cluster):
    cluster, content = shots_cluster, bytes(range(256)) * 4096
    writer = cluster.mount("shots")
    (writer.path / "frame").write_bytes(content)
    cluster.run("snapshot", "create", "shots", "monday")
    (writer.path / "frame").write_text("new")
    writer.stop()
    reader = cluster.mount("shots@monday")
    with pytest.raises(CommandError, match="is mounted"):
        cluster.run("volume", "delete", "shots")
    cluster.run("snapshot", "delete", "shots", "monday")
    assert cluster.run_json("gc", "--purge-deleted-snapshots")["deleted_bytes"] == 0
    assert (reader.path / "frame").read_bytes() == content
    reader.stop()
    cluster.run("gc")
    assert cluster.run_json("fsck")["object_bytes"] == len("new")


def test_purge_does_not_take_a_live_volume_for_its_deleted_namesake(shots_cluster):
    shots_cluster.run("volume", "delete", "shots")
    live = shots_cluster.run_json("volume", "create", "shots")
    with pytest.raises(CommandError, match="both a live and a deleted volume"):
        shots_cluster.run("volume", "delete", "shots", "--purge")
    shots_cluster.run("volume", "restore", "shots", "old")
    shots_cluster.run("volume", "delete", "old", "--purge")
    assert [entry["id"] for entry in shots_cluster.run_json("volume", "list")] == [live["id"]]
    assert shots_cluster.run_json("volume", "list", "--deleted") == []


def test_delete_with_purge_is_no_way_to_purge_a_deleted_volume(shots_cluster):
    """Otherwise it would take the live namesake of a deleted volume that has just expired."""
    shots_cluster.run("volume", "delete", "shots")
    with pytest.raises(CommandError, match="rowan volume purge shots"):
        shots_cluster.run("volume", "delete", "shots", "--purge")
    shots_cluster.run("volume", "restore", "shots")


def test_deleted_snapshots_of_one_name_can_all_be_restored(shots_cluster):
    versions = []
    for _ in range(3):
        versions.append(shots_cluster.run_json("snapshot", "create", "shots", "daily")["version"])
        shots_cluster.run("snapshot", "delete", "shots", "daily")
    names = [entry["name"] for entry in shots_cluster.run_json("snapshot", "list", "shots", "--deleted")]
    assert names == ["daily.deleted-1", "daily.deleted-2", "daily"]
    for name in names:
        shots_cluster.run("snapshot", "restore", "shots", name)
    assert [entry["version"] for entry in shots_cluster.run_json("snapshot", "list", "shots")] == versions


def test_reused_name_leads_to_the_new_volume(shots_cluster):
    root = shots_cluster.mount("--all").path
    for index in range(3):
        (root / "shots/first").touch()
        shots_cluster.run("volume", "delete", "shots", "--force")
        shots_cluster.run("volume", "restore", "shots", f"archive-{index}")
        shots_cluster.run("volume", "create", "shots")
        assert not (root / "shots/first").exists()


def test_purge_takes_a_deleted_snapshot(shots_cluster):
    for name in ("monday", "tuesday"):
        shots_cluster.run("snapshot", "create", "shots", name)
        shots_cluster.run("snapshot", "delete", "shots", name)
    with pytest.raises(CommandError, match="rowan snapshot purge"):
        shots_cluster.run("snapshot", "delete", "shots", "monday", "--purge")
    shots_cluster.run("snapshot", "purge", "shots", "monday")
    assert shots_cluster.run_json("snapshot", "list", "shots") == []
    assert [entry["name"] for entry in shots_cluster.run_json("snapshot", "list", "shots", "--deleted")] == ["tuesday"]


def test_mounted_channel_is_not_deleted(cluster, fuse):
    cluster.run("volume", "create", "assets")
    cluster.run("release", "publish", "assets")
    host = cluster.mount_release("assets")
    with pytest.raises(CommandError, match="is mounted"):
        cluster.run("release", "delete", "assets")
    host.stop()
    cluster.run("release", "delete", "assets")


def test_removal_keeps_the_last_copies_and_the_quorum(create_cluster):
    cluster = create_cluster("--meta", 5, "--sites", 0, "--gateways", 1)
    names = ["store-0", "store-1", "meta-3", "meta-4"]
    cluster.kill_nodes(*names)
    # `status` shows them as down at once, but a removal depends on what the catalog has committed.
    wait_until(lambda: all(f"node {name} is not live" in str(cluster.read_logs()) for name in names),
               "the catalog knows that the nodes are down")
    with pytest.raises(CommandError, match="store-1, which is down too"):
        cluster.run("node", "remove", "store-0")
    with pytest.raises(CommandError, match="only 2 of the 4 meta servers"):
        cluster.run("node", "remove", "meta-0")
    with pytest.raises(CommandError, match="only running gateway"):
        cluster.run("node", "remove", "gateway-0")
    cluster.start_node("store-1")
    wait_until(lambda: cluster.run("node", "remove", "store-0", check=False).returncode == 0, "store-0 is removed")


def test_image_is_not_imported_under_a_user_of_the_volume(create_cluster):
    cluster = create_cluster("--sites", 0)
    cluster.run("volume", "create", "disk", "--block", "1M")
    (cluster.root / "image").write_bytes(b"boot")
    server = cluster.serve_nbd("disk")
    with pytest.raises(CommandError, match="is in use"):
        cluster.run("import", cluster.root / "image", "disk")
    server.stop()
    cluster.run("import", cluster.root / "image", "disk")
