"""The data that a volume keeps only for its clones."""

import os

import pytest

from harness import wait_until
from harness.processes import is_true_within
from mirror_support import import_file
from mount_support import MIB

FILE_BYTES = 8 * MIB


@pytest.fixture
def cluster(create_cluster):
    cluster = create_cluster("--stores", 3, "--gateways", 1, "--sites", 0)
    cluster.run("volume", "create", "show")
    return cluster


def count_object_bytes(cluster):
    cluster.run("gc")
    return cluster.run_json("fsck", "--quick")["object_bytes"]


def count_unlisted_bytes(cluster):
    """Returns the bytes of the stores' objects that `volume list` charges to no volume."""
    volumes = cluster.run_json("volume", "list") + cluster.run_json("volume", "list", "--deleted")
    return count_object_bytes(cluster) - sum(volume["used_bytes"] + volume["snapshot_bytes"] for volume in volumes)


@pytest.mark.xfail(reason="admin-9: no listing has a purged source", raises=AssertionError)
def test_space_that_a_purged_source_keeps_for_its_clone_is_listed(cluster):
    import_file(cluster, "show:cache", os.urandom(FILE_BYTES))
    cluster.run("volume", "clone", "show", "trial")
    import_file(cluster, "trial:cache", b"new")
    cluster.run("volume", "delete", "show", "--purge", "--force", "--yes")
    assert is_true_within(lambda: count_unlisted_bytes(cluster) < MIB, 15), count_unlisted_bytes(cluster)


@pytest.mark.xfail(reason="branch-12: a purge does not trim a demoted source", raises=AssertionError)
def test_purge_of_a_demoted_source_frees_the_data_written_since_the_clone(cluster):
    cluster.run("volume", "clone", "show", "trial")
    import_file(cluster, "show:cache", os.urandom(FILE_BYTES))
    cluster.run("volume", "demote", "show")
    cluster.run("volume", "delete", "show", "--purge", "--force", "--yes")
    assert is_true_within(lambda: count_object_bytes(cluster) < MIB, 15), count_object_bytes(cluster)


@pytest.mark.xfail(reason="admin-10: the base of a clone keeps the lost object, and fsck does not name it",
                   raises=AssertionError)
def test_fsck_succeeds_or_names_the_clone_once_a_lost_file_is_restored_in_both_volumes(cluster):
    def run_fsck():
        cluster.run("gc", check=False)
        return cluster.run("fsck", check=False)

    def is_resolved():
        result = run_fsck()
        return result.returncode == 0 or "clone" in result.stdout + result.stderr

    content = os.urandom(MIB)
    import_file(cluster, "show:plate", content)
    cluster.run("volume", "clone", "show", "trial")
    stores = cluster.list_nodes("store")
    cluster.kill_nodes(*stores)
    for name in stores:
        cluster.wipe_node(name)
        cluster.start_node(name)
    wait_until(lambda: 'Lost data in "show:/plate"' in run_fsck().stdout, "fsck names the file", timeout=240)
    for volume in ("show", "trial"):
        import_file(cluster, f"{volume}:plate", content)
    assert is_true_within(is_resolved, 20), run_fsck()
