"""Data that the source has lost keeps no other file from the mirror, and never reads as other bytes there."""

import os
import shutil

import pytest

from test_mirror import export_file, get_error, import_file, list_snapshots, run_mirror
from test_transfer import MIB
from test_transfer_fidelity import damage_file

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

    restore_stores(primary)
    run_mirror(primary, standby)
    assert export_file(standby, "assets:scene") == content
    assert standby.run_json("volume", "unfinished", "assets") == []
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
def test_block_mirror_keeps_its_version_until_lost_data_is_overwritten(clusters):
    primary, standby = clusters
    primary.run("volume", "create", "disk", "--block", "1M")
    import_file(primary, "disk", b"old")
    run_mirror(primary, standby, "disk")
    import_file(primary, "disk", MARKER)
    primary.run("snapshot", "create", "disk", "damaged")
    damage_file(primary, MARKER)
    assert "`rowan fsck disk`" in get_error(primary, "mirror", "disk", "--to", standby.config)
    assert export_file(standby, "disk").rstrip(b"\0") == b"old"
    import_file(primary, "disk", b"n" * 100)
    assert run_mirror(primary, standby, "disk")["skipped_snapshots"] == ["damaged"]
    assert export_file(standby, "disk").rstrip(b"\0") == b"n" * 100


@pytest.mark.long_running
@pytest.mark.xfail(reason="KB42: lost data of a block volume stops its mirror", raises=AssertionError)
def test_block_mirror_goes_on_despite_lost_data(clusters):
    primary, standby = clusters
    primary.run("volume", "create", "disk", "--block", "1M")
    import_file(primary, "disk", MARKER)
    damage_file(primary, MARKER)
    primary.run("mirror", "disk", "--to", standby.config, check=False)
    assert standby.run_json("volume", "show", "disk")["mirror"]["source_version"] > 0
