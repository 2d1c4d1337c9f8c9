"""`rowan fsck` and `rowan gc`."""

import json
import os
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import wait_until

MIB = 1 << 20
MARKER = b"content that the test damages on disk"
ERROR_COUNT_KEYS = ("lost_object_count", "unreachable_object_count", "under_replicated_object_count",
                    "damaged_copy_count")


@pytest.fixture
def cluster(create_cluster):
    """Each of the 3 stores has a copy of the file assets:/damaged and of assets:/intact."""
    cluster = create_cluster("--stores", 3, "--sites", 0)
    cluster.run("volume", "create", "assets")
    for name, content in (("damaged", MARKER), ("intact", os.urandom(8 * MIB))):
        (cluster.root / name).write_bytes(content)
        cluster.run("import", cluster.root / name, "assets")
    wait_until(lambda: count_errors(cluster.run_json("fsck")) == (0, 0, 0, 0), "every object has all copies")
    return cluster


def count_errors(report):
    return tuple(report[key] for key in ERROR_COUNT_KEYS)


def damage_copies(cluster, store_names):
    # Checkpoints the indexes. A restart discards a damaged record after the last checkpoint as a torn write.
    cluster.run("gc")
    for name in store_names:
        paths = [path for path in (cluster.get_node_directory(name) / "data/objects").rglob("*")
                 if path.is_file() and MARKER in path.read_bytes()]
        assert paths
        for path in paths:
            with path.open("r+b") as file:
                file.seek(file.read().index(MARKER))
                file.write(MARKER.upper())


def test_damaged_copy_is_reported_and_repaired(cluster):
    damage_copies(cluster, ["store-1"])
    report = cluster.run_json("fsck")
    assert (report["damaged_copy_count"], report["lost_object_count"]) == (1, 0)
    wait_until(lambda: count_errors(cluster.run_json("fsck", "assets")) == (0, 0, 0, 0), "the copy is repaired")


def test_lost_object_fails_and_names_file(cluster):
    damage_copies(cluster, cluster.list_nodes("store"))
    result = cluster.run("--json", "fsck", check=False)
    report = json.loads(result.stdout)
    assert result.returncode == 1 and "no intact copy" in result.stderr
    assert (report["lost_object_count"], report["affected_files"]) == (1, ["assets:/damaged"])


def test_object_that_a_clone_has_lost_with_its_purged_source_names_the_clones_file(cluster):
    cluster.run("volume", "clone", "assets", "trial")
    cluster.run("volume", "delete", "assets", "--purge", "--yes", "--force")
    damage_copies(cluster, cluster.list_nodes("store"))
    for arguments in ([], ["trial"]):
        result = cluster.run("--json", "fsck", *arguments, check=False)
        assert (result.returncode, json.loads(result.stdout)["affected_files"]) == (1, ["trial:/damaged"])


def test_stopped_stores_are_not_reported_as_loss(cluster):
    cluster.kill_nodes("store-0")
    report = cluster.run_json("fsck")
    assert report["object_count"] > 0 and count_errors(report) == (0, 0, report["object_count"], 0)
    assert "store-0" in report["problems"][0]
    assert "store-0" in cluster.run("gc", check=False).stderr
    cluster.kill_nodes("store-1", "store-2")
    result = cluster.run("--json", "fsck", check=False)
    assert result.returncode == 1 and count_errors(json.loads(result.stdout)) == (0, report["object_count"], 0, 0)


def test_fsck_reports_no_loss_during_overwrites_and_collection(cluster):
    cluster.run("volume", "create", "disk", "--block", "8M")

    def overwrite_and_collect():
        for _ in range(15):
            cluster.run("import", cluster.root / "intact", "disk")
            cluster.run("gc")

    with ThreadPoolExecutor() as executor:
        writer = executor.submit(overwrite_and_collect)
        while not writer.done():
            assert count_errors(cluster.run_json("fsck")) == (0, 0, 0, 0)
        writer.result()


def test_gc_frees_overwritten_data_unless_snapshot_covers_it(cluster):
    expected = (cluster.root / "intact").read_bytes()
    cluster.run("snapshot", "create", "assets", "old")
    (cluster.root / "intact").write_bytes(b"short")
    cluster.run("import", cluster.root / "intact", "assets")
    assert cluster.run_json("gc")["deleted_bytes"] == 0
    cluster.run("export", "assets@old:intact", cluster.root / "exported")
    assert (cluster.root / "exported").read_bytes() == expected
    cluster.run("snapshot", "delete", "assets", "old")
    assert cluster.run_json("gc", "--purge-deleted-snapshots")["deleted_bytes"] == 8 * MIB
    assert cluster.run_json("fsck")["object_bytes"] == len(MARKER) + len(b"short")
