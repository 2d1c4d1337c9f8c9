"""A mirror equals its source, and keeps its own data, across reverts, resyncs, outages and interruptions."""

import os
import shlex
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import wait_until
from mirror_support import export_file, import_file, list_snapshots, run_mirror
from transfer_support import MIB

TIMEOUT = 120


@pytest.fixture
def clusters(create_cluster):
    """Two clusters, of which the first has the volume "assets"."""
    primary, standby = (create_cluster("--stores", 3, "--gateways", 1, "--sites", 1) for _ in range(2))
    primary.run("volume", "create", "assets")
    return primary, standby


def switch_volume(active, standby, volume="assets"):
    active.run("volume", "demote", volume)
    run_mirror(active, standby, volume)
    standby.run("volume", "promote", volume)
    run_mirror(standby, active, volume, "--resync")


def show_volume(cluster):
    return cluster.run_json("volume", "show", "assets")


def wait_for_inode_count(cluster, expected_count):
    wait_until(lambda: show_volume(cluster)["inode_count"] <= expected_count, "the deleted files are freed", TIMEOUT)


def promote_and_recover(cluster):
    commands = cluster.run_json("volume", "promote", "assets")["recovery_commands"]
    for command in commands:
        cluster.run(*shlex.split(command)[1:])
    return commands


def test_mirror_keeps_restored_file_that_was_written_after_its_deletion(clusters, fuse):
    primary, standby = clusters
    import_file(primary, "assets:log", b"restored")
    import_file(primary, "assets:other", b"other")
    primary.run("snapshot", "create", "assets", "before")
    host = primary.mount("assets")
    with (host.path / "log").open("ab", buffering=0) as file:
        (host.path / "log").unlink()
        file.write(b" and appended")
        switch_volume(primary, standby)
        standby.run("volume", "revert", "assets", "before")
        run_mirror(standby, primary)
    host.stop()
    (standby.mount("assets").path / "other").unlink()
    run_mirror(standby, primary)
    wait_for_inode_count(primary, 2)
    assert show_volume(primary)["inode_count"] == 2
    assert export_file(primary, "assets:log") == b"restored"


def test_holes_of_restored_file_read_as_zeros(clusters, fuse):
    primary, standby = clusters
    host = primary.mount("assets")
    path = host.path / "cache"
    path.touch()
    os.truncate(path, 2 * MIB)
    primary.run("snapshot", "create", "assets", "sparse")
    with path.open("r+b") as file:
        file.write(b"\1" * 2 * MIB)
    run_mirror(primary, standby)
    reader = standby.mount("assets", "--no-leases", "--no-direct-path")
    assert (reader.path / "cache").read_bytes().count(1) == 2 * MIB
    reader.stop()
    path.unlink()
    run_mirror(primary, standby)
    wait_for_inode_count(standby, 1)
    primary.run("volume", "revert", "assets", "sparse")
    run_mirror(primary, standby)
    reader.start()
    assert (reader.path / "cache").read_bytes().count(0) == 2 * MIB


def test_promotion_in_mid_round_keeps_content_of_open_unlinked_file(clusters, fuse):
    primary, standby = clusters
    content = os.urandom(8 * MIB)
    import_file(primary, "assets:large", content)
    primary.run("snapshot", "create", "assets", "before")
    run_mirror(primary, standby)
    with (standby.mount("assets").path / "large").open("rb") as file:
        (primary.mount("assets").path / "large").unlink()
        run_mirror(primary, standby)
        primary.run("volume", "revert", "assets", "before")
        process = primary.spawn("mirror", "assets", "--to", standby.config, "--rate-limit", "512K")
        wait_until(lambda: show_volume(standby)["mirror"]["copied_bytes"], "the round has sent data")
        process.kill()
        standby.run("volume", "promote", "assets")
        assert file.read() == content
    standby.run("fsck")


def test_outage_of_stores_skips_no_snapshot(clusters, fuse):
    primary, standby = clusters
    run_mirror(primary, standby)
    import_file(primary, "assets:frame", b"delivered")
    primary.run("snapshot", "create", "assets", "delivery")
    host = primary.mount("assets")
    (host.path / "frame").unlink()
    host.stop()
    stores = primary.list_nodes("store")
    primary.kill_nodes(*stores, "gateway-0")
    primary.start_node("gateway-0")
    assert primary.run("mirror", "assets", "--to", standby.config, check=False, timeout=TIMEOUT).returncode == 1
    primary.start()
    assert run_mirror(primary, standby)["skipped_snapshots"] == []
    assert export_file(standby, "assets@delivery:frame") == b"delivered"


def test_failback_works_after_a_new_copy(clusters):
    primary, standby = clusters
    primary.run("volume", "create", "disk", "--block", "4M")
    switch_volume(primary, standby, "disk")
    switch_volume(standby, primary, "disk")
    standby.run("volume", "delete", "disk", "--purge", "--force")
    switch_volume(primary, standby, "disk")
    assert primary.run_json("volume", "show", "disk")["mirror"]


def test_schedule_of_a_former_source_keeps_the_snapshots_of_its_new_source(clusters):
    primary, standby = clusters

    def list_names(cluster, prefix):
        return {name for name, _ in list_snapshots(cluster) if name.startswith(prefix)}

    primary.run("snapshot", "schedule", "assets", "--every", "1s", "--keep", 1000)
    wait_until(lambda: list_names(primary, "auto-"), "the schedule has taken a snapshot")
    switch_volume(primary, standby)
    expected_names = list_names(standby, "auto-")
    primary.run("snapshot", "schedule", "assets", "--every", "1s", "--keep", 1)
    earlier_names = list_names(primary, "standby-")
    wait_until(lambda: list_names(primary, "standby-") - earlier_names, "the mirror has taken a snapshot")
    assert expected_names and list_names(primary, "auto-") == expected_names
    assert len(list_names(primary, "standby-")) == 1


def test_resync_undoes_unsent_growth_of_block_volume(clusters):
    primary, standby = clusters
    primary.run("volume", "create", "disk", "--block", "4M")
    run_mirror(primary, standby, "disk")
    primary.run("volume", "resize", "disk", "8M")
    standby.run("volume", "promote", "disk")
    run_mirror(standby, primary, "disk", "--resync")
    assert len(export_file(primary, "disk")) == 4 * MIB


def test_snapshot_that_is_restored_in_the_mirror_stays(clusters):
    primary, standby = clusters
    import_file(primary, "assets:frame", b"delivered")
    primary.run("snapshot", "create", "assets", "delivery")
    run_mirror(primary, standby)
    primary.run("snapshot", "delete", "assets", "delivery", "--purge")
    run_mirror(primary, standby)
    standby.run("snapshot", "restore", "assets", "delivery")
    run_mirror(primary, standby)
    assert [name for name, _ in list_snapshots(standby)] == ["delivery"]
    import_file(primary, "assets:frame", b"later")
    primary.run("snapshot", "create", "assets", "delivery")
    assert run_mirror(primary, standby)["skipped_snapshots"] == ["delivery"]
    assert export_file(standby, "assets@delivery:frame") == b"delivered"


def test_restored_copy_follows_a_snapshot_that_the_source_still_has(clusters):
    primary, standby = clusters
    primary.run("snapshot", "create", "assets", "delivery")
    run_mirror(primary, standby)
    standby.run("snapshot", "delete", "assets", "delivery")
    standby.run("snapshot", "restore", "assets", "delivery")
    assert run_mirror(primary, standby)["skipped_snapshots"] == []
    primary.run("snapshot", "delete", "assets", "delivery")
    run_mirror(primary, standby)
    assert list_snapshots(standby) == []


def test_interrupted_copy_of_formerly_unlinked_file_resumes(clusters, fuse):
    primary, standby = clusters
    content = os.urandom(64 * MIB)
    import_file(primary, "assets:large", content)
    primary.run("snapshot", "create", "assets", "before")
    path = primary.mount("assets").path / "large"
    with path.open("rb"):
        path.unlink()
        run_mirror(primary, standby)
    primary.run("volume", "revert", "assets", "before")
    process = primary.spawn("mirror", "assets", "--to", standby.config, "--rate-limit", "8M")
    wait_until(lambda: show_volume(standby)["mirror"]["copied_bytes"] >= 40 * MIB, "most data has arrived", TIMEOUT)
    process.kill()
    assert run_mirror(primary, standby)["copied_bytes"] <= 48 * MIB
    assert export_file(standby, "assets:large") == content


def test_update_waits_while_the_mirror_is_published(clusters):
    primary, standby = clusters
    run_mirror(primary, standby)
    is_stopping = threading.Event()

    def publish_repeatedly():
        while not is_stopping.is_set():
            standby.run("release", "publish", "assets")

    # Each snapshot is a round, so that some rounds end during a publish.
    for index in range(150):
        primary.run("snapshot", "create", "assets", f"step-{index}")
    with ThreadPoolExecutor() as executor:
        publisher = executor.submit(publish_repeatedly)
        try:
            assert run_mirror(primary, standby)["skipped_snapshots"] == []
        finally:
            is_stopping.set()
    publisher.result()


def test_undoing_a_demotion_prints_no_recovery_commands(clusters):
    primary, standby = clusters
    primary.run("release", "publish", "nightly", "assets")
    primary.run("access", "grant", "vendor", "--volume", "assets", "--write")
    run_mirror(primary, standby)
    commands = promote_and_recover(standby)
    assert len(commands) == 3 and not any("--allow-unfinished" in command for command in commands)
    standby.run("volume", "demote", "assets")
    assert standby.run("volume", "promote", "assets").stdout.strip() == "Volume assets is writable."
    assert promote_and_recover(standby) == []


def test_recovered_patterns_come_with_all_overlapping_restrictions(clusters):
    primary, standby = clusters
    primary.run("release", "publish", "nightly", "assets")
    grants = ["--volume '*-approved'", "--volume 'as*' --write", "--channel 'final'", "--channel '*' --publish"]
    for grant in [*grants, "--volume 'shots-*'"]:
        primary.run("access", "grant", "farm", *shlex.split(grant))
    run_mirror(primary, standby)
    commands = [command for command in promote_and_recover(standby) if " access " in command]
    assert commands == [f"rowan access grant farm {grant}" for grant in grants]


def switch_and_recover(active, standby):
    switch_volume(active, standby)
    promote_and_recover(standby)


def test_switch_back_recovers_a_release_from_before_the_first_switch(clusters, fuse):
    primary, standby = clusters
    for content in (b"good", b"broken"):
        import_file(primary, "assets:texture", content)
        primary.run("release", "publish", "assets")
    switch_and_recover(primary, standby)
    standby.run("release", "publish", "assets", f"assets@{list_snapshots(standby)[0][0]}")
    switch_and_recover(standby, primary)
    assert (primary.mount_release("assets").path / "current/assets/texture").read_bytes() == b"good"


def test_switch_back_recovers_a_release_with_fewer_volumes(clusters, fuse):
    primary, standby = clusters
    primary.run("volume", "create", "rigs")
    primary.run("release", "publish", "nightly", "assets", "rigs")
    primary.run("release", "publish", "weekly", "assets")
    run_mirror(primary, standby, "rigs")
    switch_and_recover(primary, standby)
    import_file(standby, "assets:texture", b"today")
    standby.run("release", "publish", "nightly", "--drop", "rigs")
    standby.run("release", "delete", "weekly", "--force")
    standby.run("volume", "demote", "assets")
    run_mirror(standby, primary)
    comment, *commands = primary.run_json("volume", "promote", "assets")["recovery_commands"]
    assert comment.startswith("# ") and comment.endswith("rowan release delete weekly")
    # Each volume of a channel prints its publish.
    for command in 2 * commands:
        primary.run(*shlex.split(command)[1:])
    release = primary.mount_release("nightly").path / "current"
    assert os.listdir(release) == ["assets"] and (release / "assets/texture").read_bytes() == b"today"


def test_switch_back_recovers_revocations_and_removed_quotas(clusters):
    primary, standby = clusters
    primary.run("release", "publish", "assets")
    for grant in ("vendor --volume assets --write", "vendor --volume as*", "vendor --channel *", "farm --volume *"):
        primary.run("access", "grant", *grant.split())
    quota_options = (["--default-user"], ["--user", 5001])
    for options in quota_options:
        primary.run("volume", "quota", "assets", *options, "1M")
    switch_and_recover(primary, standby)
    standby.run("access", "revoke", "vendor")
    for options in quota_options:
        standby.run("volume", "quota", "assets", *options, "--remove")
    switch_and_recover(standby, primary)
    assert primary.run_json("access", "list")["grants"] == standby.run_json("access", "list")["grants"]
    assert primary.run_json("volume", "quota", "assets") == standby.run_json("volume", "quota", "assets")


def test_promotion_revokes_no_grant_that_other_volumes_need(clusters):
    primary, standby = clusters
    standby.run("volume", "create", "local")
    standby.run("access", "grant", "farm", "--volume", "*")
    run_mirror(primary, standby)
    [comment] = standby.run_json("volume", "promote", "assets")["recovery_commands"]
    assert comment.startswith("#") and comment.endswith("rowan access revoke farm --volume '*'")


def test_copy_of_a_partial_release_changes_no_open_file_and_has_its_own_marks(clusters, fuse):
    primary, standby = clusters
    live = primary.mount("assets").path
    for name in ("fix.tx", "work.usd"):
        (live / name).write_bytes(b"last week")
    primary.run("release", "publish", "nightly", "assets")
    for name in ("fix.tx", "work.usd"):
        (live / name).write_bytes(b"today, version 2")
    run_mirror(primary, standby)
    with (standby.mount("assets").path / "work.usd").open("rb", buffering=0) as file:
        (live / "work.usd").unlink()
        with (live / "job.log").open("wb", buffering=0) as log:
            log.write(b"unfinished")
            primary.run("release", "publish", "nightly", "--only", "assets:fix.tx")
            run_mirror(primary, standby)
        assert file.read() == b"today, version 2"
    commands = standby.run_json("volume", "promote", "assets")["recovery_commands"]
    [publish] = [shlex.split(command) for command in commands if "release publish" in command]
    assert "#" not in publish and "--allow-unfinished" not in publish
    assert export_file(standby, f"{publish[-1]}:work.usd") == b"last week"


def test_sparse_file_that_a_revert_restores_uses_as_much_space_in_the_mirror(clusters, fuse):
    primary, standby = clusters
    path = primary.mount("assets").path / "sparse"
    with path.open("wb", buffering=0) as file:
        for index in range(20):
            os.pwrite(file.fileno(), b"x" * 100, index * 65536)
    primary.run("snapshot", "create", "assets", "monday")
    run_mirror(primary, standby)
    path.unlink()
    primary.run("volume", "revert", "assets", "monday")
    run_mirror(primary, standby)
    assert show_volume(standby)["used_bytes"] == show_volume(primary)["used_bytes"] == 2000
