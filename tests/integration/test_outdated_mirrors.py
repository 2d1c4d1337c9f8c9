"""The commands that `volume promote` prints leave the source's newest grants and releases, in any order."""

import os
import shutil

import pytest

from harness import wait_until
from mirror_support import VOLUMES, import_file, list_grants, recover_volumes


def switch_clusters(source, target):
    for volume in VOLUMES:
        source.run("volume", "demote", volume)
    source.run("mirror", *VOLUMES, "--to", target.config)
    recover_volumes(target, VOLUMES)
    target.run("mirror", *VOLUMES, "--to", source.config, "--resync")


@pytest.mark.parametrize("order", [VOLUMES, VOLUMES[::-1]], ids=["outdated_last", "outdated_first"])
def test_outdated_mirror_restores_no_old_grant_or_release(clusters, fuse, order):
    primary, standby = clusters
    primary.run("access", "grant", "vendor", "--volume", "*", "--write")
    primary.run("access", "grant", "vendor", "--channel", "nightly")
    primary.run("release", "publish", "nightly", "legacy")
    primary.run("mirror", *VOLUMES, "--to", standby.config)
    primary.run("access", "revoke", "vendor")
    primary.run("access", "grant", "farm", "--volume", "*")
    primary.run("access", "grant", "farm", "--channel", "nightly")
    primary.run("release", "publish", "nightly", "assets", "--drop", "legacy")
    primary.run("mirror", "assets", "--to", standby.config)
    recover_volumes(standby, order)
    assert list_grants(standby) == list_grants(primary)
    assert os.listdir(standby.mount_release("nightly").path / "current") == ["assets"]


def test_interrupted_update_does_not_make_old_settings_the_newest(clusters):
    primary, standby = clusters
    primary.run("access", "grant", "vendor", "--volume", "*", "--write")
    primary.run("mirror", *VOLUMES, "--to", standby.config)
    primary.run("access", "revoke", "vendor")
    primary.run("access", "grant", "farm", "--volume", "*")
    primary.run("mirror", "assets", "--to", standby.config)
    # The next update completes the round of this snapshot, but not its last round, which carries the commands.
    primary.run("snapshot", "create", "legacy", "hourly")
    (primary.root / "large").write_bytes(os.urandom(8 << 20))
    primary.run("import", primary.root / "large", "legacy:large")
    update = primary.spawn("mirror", "legacy", "--to", standby.config, "--rate-limit", "32K")
    wait_until(lambda: "hourly" in standby.run("snapshot", "list", "legacy").stdout, "the snapshot has arrived")
    update.kill()
    update.wait()
    recover_volumes(standby, VOLUMES)
    assert list_grants(standby) == list_grants(primary)


def test_settings_from_before_a_restore_of_the_source_are_not_the_newest(clusters):
    primary, standby = clusters
    primary.stop()
    for name in primary.list_nodes():
        shutil.copytree(primary.get_node_directory(name) / "data", primary.root / "backup" / name)
    primary.start()
    # More log entries than the restored catalog will have.
    for index in range(50):
        primary.run("access", "grant", f"vendor-{index}", "--volume", "*", "--write")
    primary.run("mirror", "legacy", "--to", standby.config)
    primary.stop()
    for name in primary.list_nodes():
        primary.wipe_node(name)
        (primary.root / "backup" / name).rename(primary.get_node_directory(name) / "data")
    primary.start()
    primary.run("access", "grant", "farm", "--volume", "*")
    primary.run("mirror", "assets", "--to", standby.config)
    recover_volumes(standby, VOLUMES)
    assert list_grants(standby) == list_grants(primary)


def test_mirror_of_another_cluster_contradicts_no_grant(clusters, create_cluster):
    primary, standby = clusters
    other = create_cluster("--stores", 3, "--gateways", 1, "--sites", 0)
    other.run("volume", "create", "plates")
    primary.run("access", "grant", "farm", "--volume", "*")
    primary.run("mirror", "assets", "--to", standby.config)
    other.run("mirror", "plates", "--to", standby.config)
    recover_volumes(standby, ["assets"])
    assert list_grants(standby) == list_grants(primary)


def test_revoked_write_grant_does_not_return_beside_a_pattern(clusters):
    primary, standby = clusters
    primary.run("access", "grant", "vendor", "--volume", "assets", "--write")
    primary.run("access", "grant", "vendor", "--volume", "*")
    switch_clusters(primary, standby)
    standby.run("access", "revoke", "vendor")
    standby.run("access", "grant", "vendor", "--volume", "*")
    switch_clusters(standby, primary)
    assert {grant["access"] for grant in list_grants(primary)} == {"read"}


def test_publisher_that_cannot_read_a_volume_keeps_its_channel(clusters):
    primary, standby = clusters
    primary.run("release", "publish", "nightly", "assets")
    primary.run("access", "grant", "pipeline", "--volume", "assets")
    primary.run("access", "grant", "pipeline", "--channel", "nightly", "--publish")
    primary.run("release", "publish", "nightly", *VOLUMES)
    switch_clusters(primary, standby)
    assert list_grants(standby) == list_grants(primary)


def test_publisher_that_cannot_read_a_volume_gets_its_channel_in_the_former_source(clusters):
    primary, standby = clusters
    primary.run("release", "publish", "nightly", *VOLUMES)
    switch_clusters(primary, standby)
    standby.run("release", "publish", "nightly", "assets", "--drop", "legacy")
    standby.run("access", "grant", "pipeline", "--volume", "assets")
    standby.run("access", "grant", "pipeline", "--channel", "nightly", "--publish")
    standby.run("release", "publish", "nightly", *VOLUMES)
    switch_clusters(standby, primary)
    assert list_grants(primary) == list_grants(standby)


def occupy_name_of_release(primary, standby):
    """Publishes both volumes, and returns the name of the copy of assets, which a snapshot of its mirror takes."""
    primary.run("mirror", *VOLUMES, "--to", standby.config)
    primary.run("import", primary.config, "assets:settings")
    name = f"release-nightly-v{primary.run_json('snapshot', 'create', 'assets', 'approved')['version']}"
    primary.run("release", "publish", "nightly", "assets@approved", "legacy")
    standby.run("snapshot", "create", "assets", name)
    return name


def test_snapshot_of_another_mirror_is_not_published_as_a_release(clusters):
    primary, standby = clusters
    name = occupy_name_of_release(primary, standby)
    primary.run("mirror", *VOLUMES, "--to", standby.config)
    commands = standby.run_json("volume", "promote", "legacy")["recovery_commands"]
    assert commands[0].startswith(f"# This cluster lacks assets@{name}")


def test_snapshot_of_a_mirror_whose_update_ended_at_the_release_is_not_published(clusters):
    primary, standby = clusters
    name = occupy_name_of_release(primary, standby)
    primary.run("mirror", "legacy", "--to", standby.config)
    (primary.root / "large").write_bytes(os.urandom(8 << 20))
    primary.run("import", primary.root / "large", "assets:large")
    update = primary.spawn("mirror", "assets", "--to", standby.config, "--rate-limit", "32K")
    wait_until(lambda: "approved" in standby.run("snapshot", "list", "assets").stdout, "the snapshot has arrived")
    update.kill()
    update.wait()
    standby.run("volume", "promote", "assets")
    commands = standby.run_json("volume", "promote", "legacy")["recovery_commands"]
    assert commands[0].startswith(f"# This cluster lacks assets@{name}")


@pytest.mark.parametrize("later_release", [None, "activated", "candidate", "rolled back"])
def test_interrupted_update_brings_back_no_grant_that_is_older_than_its_content(clusters, fuse, later_release):
    primary, standby = clusters
    primary.run("access", "grant", "vendor", "--volume", "assets", "--write")
    import_file(primary, "assets:texture", b"release 1")
    primary.run("release", "publish", "nightly", "assets")
    primary.run("mirror", "assets", "--to", standby.config)
    primary.run("access", "revoke", "vendor")
    if later_release:
        import_file(primary, "assets:texture", b"release 2")
        primary.run("release", "publish", "nightly", *(["--candidate"] if later_release == "candidate" else []))
    if later_release == "rolled back":
        primary.run("release", "rollback", "nightly", 1)
    import_file(primary, "assets:texture", b"work in progress")
    primary.run("snapshot", "create", "assets", "hourly")
    import_file(primary, "assets:large", os.urandom(8 << 20))
    primary.run("release", "publish", "nightly")
    update = primary.spawn("mirror", "assets", "--to", standby.config, "--rate-limit", "32K")
    wait_until(lambda: "hourly" in standby.run("snapshot", "list", "assets").stdout, "the snapshot has arrived")
    update.kill()
    update.wait()
    recover_volumes(standby, ["assets"])
    assert list_grants(standby) == []
    # The current release has not arrived, so the previous one is recovered.
    expected = b"release 2" if later_release == "activated" else b"release 1"
    assert (standby.mount_release("nightly").path / "current/assets/texture").read_bytes() == expected


def test_release_is_not_recovered_with_the_mirror_of_a_deleted_namesake(clusters):
    primary, standby = clusters

    def build_release(content):
        primary.run("volume", "create", "textures")
        for volume in ("assets", "textures"):
            import_file(primary, f"{volume}:asset", content)
        primary.run("release", "publish", "nightly", "assets", "textures")

    build_release(b"old")
    primary.run("mirror", "assets", "textures", "--to", standby.config)
    primary.run("release", "retain", "nightly", 1)
    primary.run("release", "publish", "nightly", "--drop", "textures")
    wait_until(lambda: primary.run("volume", "delete", "textures", check=False).returncode == 0, "textures is deleted")
    build_release(b"new")
    primary.run("mirror", "assets", "--to", standby.config)
    commands = standby.run_json("volume", "promote", "assets")["recovery_commands"]
    [publish] = [command for command in commands if "release publish" in command]
    assert publish.startswith("# This cluster lacks textures@")
