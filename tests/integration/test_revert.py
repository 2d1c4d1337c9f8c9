"""`rowan volume revert` and `rowan snapshot schedule`."""

import os
import shutil

from harness import wait_until
from mirror_support import export_file, get_error, import_file
from transfer_support import MIB, create_varied_tree, describe_tree


def list_snapshot_names(cluster):
    return [entry["name"] for entry in cluster.run_json("snapshot", "list", "shots")]


def test_revert_reaches_mounts_and_can_be_undone(shots_cluster):
    writer = shots_cluster.mount("shots", "--write-back").path
    readers = [shots_cluster.mount("shots", *options).path for options in ((), ("--kernel-cache",))]
    create_varied_tree(writer)
    shots_cluster.run("snapshot", "create", "shots", "good")
    good = describe_tree(writer)
    shutil.rmtree(writer / "a")
    (writer / f"size-{MIB}").write_bytes(b"damaged")
    with (writer / "log").open("w+b", buffering=0) as log:
        log.write(b"first ")
        log_inode = os.fstat(log.fileno()).st_ino
        assert describe_tree(readers[0]) == describe_tree(readers[1]) != good
        log.write(b"second")
        backup_name = shots_cluster.run_json("volume", "revert", "shots", "good")["backup_snapshot"]
        for mount in (*readers, writer):
            assert describe_tree(mount) == good
        assert os.pread(log.fileno(), 100, 0) == b"first second"
    (writer / "later").touch()
    assert (writer / "later").stat().st_ino > log_inode
    shots_cluster.run("volume", "revert", f"shots@{backup_name}")
    assert (readers[0] / "log").read_bytes() == b"first second" and not (readers[1] / "a").exists()
    assert "/log" in shots_cluster.run("volume", "unfinished", "shots").stdout
    shots_cluster.run("gc")
    shots_cluster.run("fsck")


def test_revert_keeps_size_of_block_volume(shots_cluster):
    shots_cluster.run("volume", "create", "disk", "--block", "1M")
    image = os.urandom(MIB)
    import_file(shots_cluster, "disk", image)
    shots_cluster.run("snapshot", "create", "disk", "good")
    shots_cluster.run("volume", "resize", "disk", "2M")
    import_file(shots_cluster, "disk", os.urandom(2 * MIB))
    assert '"absent" does not exist' in get_error(shots_cluster, "volume", "revert", "disk", "absent")
    assert "SNAPSHOT is required" in get_error(shots_cluster, "volume", "revert", "disk")
    shots_cluster.run("volume", "revert", "disk", "good")
    assert export_file(shots_cluster, "disk") == image + bytes(MIB)
    shots_cluster.serve_nbd("disk", "--exclusive")
    assert "exclusive writer" in get_error(shots_cluster, "volume", "revert", "disk", "good")


def test_schedule_survives_restart_and_keeps_other_snapshots(shots_cluster):
    for options, message in [(["--every", "1h"], "--keep"), (["--every", "1h", "--keep", "0"], "must not be 0"),
                             (["--every", "10ms", "--keep", "1"], "at least 1 s"),
                             (["--every", "1h", "--keep", "5000"], "from 1 to 4096")]:
        assert message in get_error(shots_cluster, "snapshot", "schedule", "shots", *options)
    manual_name = "auto-2000-01-01T000000Z"
    shots_cluster.run("snapshot", "create", "shots", manual_name)
    shots_cluster.run("snapshot", "schedule", "shots", "--every", "1s", "--keep", "2")
    first_name = wait_until(lambda: list_snapshot_names(shots_cluster)[1:], "a snapshot is taken")[0]
    shots_cluster.kill_nodes(*shots_cluster.list_nodes("meta"))
    shots_cluster.start()
    wait_until(lambda: first_name not in list_snapshot_names(shots_cluster), "the first snapshot expires")
    assert shots_cluster.run_json("snapshot", "schedule", "shots")["keep_count"] == 2
    assert shots_cluster.run_json("snapshot", "schedule", "shots", "--off")["keep_count"] == 0
    names = list_snapshot_names(shots_cluster)
    assert len(names) == 3 and names[0] == manual_name
