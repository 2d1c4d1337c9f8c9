"""Data that the source has lost keeps no other file from the mirror, and never reads as other bytes there."""

import os
import shutil

import pytest

from harness import wait_until
from mirror_support import export_file, get_error, import_file, list_snapshots, run_mirror
from transfer_support import MIB, damage_file, start_damaged_cluster

MARKER = b"content that the test damages"


@pytest.fixture
def clusters(create_cluster):
    primary, standby = (create_cluster("--stores", 3, "--gateways", 1, "--sites", 0) for _ in range(2))
    primary.run("volume", "create", "assets")
    return primary, standby


def list_data_directories(cluster):
    return {name: cluster.get_node_directory(name) / "data" for name in cluster.list_nodes("store")}


def damage_after_backup(cluster):
    """Destroys the data that contains MARKER, so that restore_stores can bring it back."""
    cluster.run("fsck")
    cluster.stop()
    for name, directory in list_data_directories(cluster).items():
        shutil.copytree(directory, cluster.root / name)
    cluster.start()
    damage_file(cluster, MARKER)


def restore_stores(cluster):
    cluster.stop()
    for name, directory in list_data_directories(cluster).items():
        shutil.rmtree(directory)
        shutil.copytree(cluster.root / name, directory)
    cluster.start()


def test_mirror_omits_a_lost_file_until_its_data_returns(clusters):
    primary, standby = clusters
    import_file(primary, "assets:scene", b"old")
    run_mirror(primary, standby)
    content = os.urandom(2 * MIB) + MARKER + os.urandom(MIB)
    import_file(primary, "assets:scene", content)
    damage_after_backup(primary)
    primary.run("import", primary.config, "assets:intact")

    assert "`rowan fsck assets`" in get_error(primary, "mirror", "assets", "--to", standby.config)
    assert export_file(standby, "assets:intact") == primary.config.read_bytes()
    assert "had lost its data" in get_error(standby, "export", "assets:scene", standby.root / "scene")
    assert [file["path"] for file in standby.run_json("volume", "unfinished", "assets")] == ["/scene"]
    [(snapshot, _)] = list_snapshots(standby)
    assert export_file(standby, f"assets@{snapshot}:scene") == b"old"
    standby.run("snapshot", "create", "assets", "incomplete")

    restore_stores(primary)
    run_mirror(primary, standby)
    assert export_file(standby, "assets:scene") == content
    assert standby.run_json("volume", "unfinished", "assets") == []
    # A snapshot does not get the data.
    report = standby.run("fsck", check=False)
    assert report.returncode == 1 and "in the snapshots and releases of version" in report.stdout + report.stderr
    standby.run("snapshot", "delete", "assets", "incomplete", "--purge")
    standby.run("fsck")


def test_omitted_file_gets_its_data_after_a_failover_and_a_switch_back(clusters, fuse):
    primary, standby = clusters
    content = MARKER + os.urandom(100_000)
    import_file(primary, "assets:scene", content)
    damage_after_backup(primary)
    get_error(primary, "mirror", "assets", "--to", standby.config)
    standby.run("volume", "promote", "assets")
    restore_stores(primary)
    standby.run("mirror", "assets", "--to", primary.config, "--resync")
    standby.run("volume", "demote", "assets")
    standby.run("mirror", "assets", "--to", primary.config)
    primary.run("volume", "promote", "assets")
    primary.run("mirror", "assets", "--to", standby.config, "--resync")
    (primary.mount("assets").path / "scene").chmod(0o444)
    run_mirror(primary, standby)
    assert export_file(standby, "assets:scene") == content
    assert standby.run_json("volume", "unfinished", "assets") == []


@pytest.mark.long_running
@pytest.mark.parametrize("is_overwritten", [False, True])
def test_block_mirror_omits_only_the_lost_range(clusters, is_overwritten):
    primary, standby = clusters
    primary.run("volume", "create", "disk", "--block", "16M")
    import_file(primary, "disk", b"old")
    run_mirror(primary, standby, "disk")
    content = os.urandom(15 * MIB) + MARKER.ljust(MIB, b"x")
    import_file(primary, "disk", content)
    damage_after_backup(primary)
    assert "`rowan fsck disk`" in get_error(primary, "mirror", "disk", "--to", standby.config)
    [snapshot] = standby.run_json("snapshot", "list", "disk")
    assert export_file(standby, f"disk@{snapshot['name']}").rstrip(b"\0") == b"old"
    assert "no store has" in get_error(standby, "export", "disk", standby.root / "image", "--io-timeout", 2)

    if is_overwritten:
        content = b"n" * 16 * MIB
        import_file(primary, "disk", content)
    else:
        restore_stores(primary)
    copied_bytes = run_mirror(primary, standby, "disk")["copied_bytes"]
    assert copied_bytes <= (len(content) if is_overwritten else 0) + 2 * MIB
    assert export_file(standby, "disk") == content
    # The damaged version has become no snapshot, so nothing refers to the range any more.
    standby.run("gc")
    standby.run("fsck")


@pytest.mark.long_running
def test_promoted_mirror_reports_a_lost_range_only_while_it_can_be_read(clusters):
    primary, standby = clusters
    primary.run("volume", "create", "disk", "--block", "1M")
    import_file(primary, "disk", MARKER.ljust(MIB, b"x"))
    damage_file(primary, MARKER)
    get_error(primary, "mirror", "disk", "--to", standby.config)
    standby.run("volume", "promote", "disk")
    # This leaves the rest of the range lost.
    import_file(standby, "disk", b"n" * (MIB // 2))
    assert "no intact copy" in get_error(standby, "fsck")
    standby.run("snapshot", "create", "disk", "incomplete")
    import_file(standby, "disk", b"m" * MIB)
    assert "no intact copy" in get_error(standby, "fsck")
    assert "are lost" in standby.run("status", "--check", check=False).stdout

    standby.run("snapshot", "delete", "disk", "incomplete", "--purge")
    wait_until(lambda: standby.run("fsck", check=False).returncode == 0, "fsck passes")
    wait_until(lambda: "are lost" not in standby.run("status", "--check", check=False).stdout, "status agrees")
    standby.run("mirror", "disk", "--to", primary.config, "--resync")
    assert export_file(primary, "disk") == b"m" * MIB


@pytest.mark.long_running
def test_lost_range_is_recovered_with_its_holes_also_after_a_resync_to_an_older_snapshot(clusters):
    primary, standby = clusters
    primary.run("volume", "create", "disk", "--block", "2M")
    import_file(primary, "disk", MARKER.ljust(2 * MIB, b"x"))
    primary.run("snapshot", "create", "disk", "damaged")
    damage_after_backup(primary)
    assert "`rowan fsck disk`" in get_error(primary, "mirror", "disk", "--to", standby.config)
    restore_stores(primary)
    content = bytes(MIB // 2).ljust(2 * MIB, b"x")
    # The import punches a hole into the lost range, and does not reach the rest of it.
    with open(primary.root / "sparse", "wb") as file:
        file.truncate(MIB // 2)
    primary.run("import", "--ignore-times", primary.root / "sparse", "disk")

    def verify_mirror():
        assert export_file(standby, "disk") == content
        assert [cluster.run_json("volume", "show", "disk")["used_bytes"] for cluster in clusters] == [3 * MIB // 2] * 2

    run_mirror(primary, standby, "disk")
    verify_mirror()
    standby.run("volume", "promote", "disk")
    standby.run("mirror", "disk", "--to", primary.config, "--resync")
    primary.run("volume", "promote", "disk")
    # This leaves "damaged" as the last common snapshot.
    primary.run("mirror", "disk", "--detach")
    primary.run("mirror", "disk", "--to", standby.config, "--resync")
    verify_mirror()


@pytest.mark.long_running
def test_mirror_goes_on_despite_hundreds_of_lost_files(clusters):
    primary, standby = clusters
    frames = primary.root / "frames"
    frames.mkdir()
    for index in range(300):
        (frames / str(index)).write_bytes(b"%d" % index + MARKER)
    primary.run("import", frames, "assets")
    primary.run("fsck")
    primary.stop()
    for name, directory in list_data_directories(primary).items():
        shutil.copytree(directory, primary.root / name)
        for path in directory.glob("objects/segments/*"):
            path.write_bytes(path.read_bytes().replace(MARKER, bytes(len(MARKER))))
    start_damaged_cluster(primary)
    primary.run("import", primary.config, "assets:intact")
    assert "300 of its files" in get_error(primary, "mirror", "assets", "--to", standby.config)
    assert export_file(standby, "assets:intact") == primary.config.read_bytes()
    unfinished_paths = [file["path"] for file in standby.run_json("volume", "unfinished", "assets")]
    assert sorted(unfinished_paths) == sorted(f"/{index}" for index in range(300))

    restore_stores(primary)
    run_mirror(primary, standby)
    assert standby.run_json("volume", "unfinished", "assets") == []
    standby.run("export", "assets", standby.root / "copy")
    for index in range(300):
        assert (standby.root / "copy" / str(index)).read_bytes() == b"%d" % index + MARKER
