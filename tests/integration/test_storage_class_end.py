"""The procedure "To end a class" of docs/storage-classes.md."""

import os

import pytest

from harness import wait_until
from harness.processes import is_true_within
from mirror_support import import_file
from mount_support import MIB


@pytest.fixture
def cluster(create_cluster):
    """Has the empty volume "show", and the class "hdd" with three stores, so that any drain ends it."""
    cluster = create_cluster("--stores", 3, "--sites", 0, "--gateways", 1)
    cluster.run("node", "add", "store", "hdd-0", "hdd-1", "hdd-2", "--set", "store.class=hdd")
    cluster.run("volume", "create", "show")
    return cluster


def try_to_end_class(cluster):
    cluster.run("gc", check=False)
    return cluster.run("node", "drain", "hdd-0", "--no-wait", check=False).returncode == 0


@pytest.mark.xfail(reason="admin-8: no recall takes the data that only a clone's purged source has",
                   raises=AssertionError)
def test_class_can_be_ended_after_a_clone_has_replaced_a_file_of_its_purged_source(cluster):
    import_file(cluster, "show:plate", os.urandom(4 * MIB))
    cluster.run("volume", "clone", "show", "sequel")
    cluster.run("volume", "set", "show", "--cold-class", "hdd", "--cold-after", "0")
    wait_until(lambda: cluster.run_json("fsck", "show")["class_bytes"] == {"hdd": 4 * MIB}, "all data is cold", 240)
    cluster.run("volume", "set", "show", "--cold-class", "none")
    cluster.run("volume", "delete", "show", "--purge", "--force", "--yes")
    import_file(cluster, "sequel:plate", b"new")
    cluster.run("volume", "recall", "sequel")
    assert is_true_within(lambda: try_to_end_class(cluster), 20), cluster.run("fsck", check=False).stdout


@pytest.mark.xfail(reason="tier-19: the check of the drain omits deleted volumes", raises=AssertionError)
def test_class_cannot_be_ended_while_a_deleted_volume_names_it(cluster):
    cluster.run("volume", "set", "show", "--cold-class", "hdd")
    cluster.run("volume", "delete", "show", "--yes")
    # The drain is also refused until each store has reported that it is empty.
    assert not is_true_within(lambda: try_to_end_class(cluster), 30)
