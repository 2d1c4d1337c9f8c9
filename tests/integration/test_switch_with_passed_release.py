"""The current release has a version that the mirror has passed without keeping it."""

import os

import pytest

from harness import wait_until
from mirror_support import get_error, import_file, recover_volumes


def publish_restored_snapshot(primary, standby):
    """Returns the active cluster, and that of its mirror."""
    primary.run("snapshot", "create", "assets", "approved")
    primary.run("snapshot", "delete", "assets", "approved")
    import_file(primary, "assets:texture", b"later")
    primary.run("mirror", "assets", "--to", standby.config)
    primary.run("snapshot", "restore", "assets", "approved")
    primary.run("release", "publish", "nightly", "assets@approved")
    return primary, standby


def fail_over_to_retired_release(primary, standby):
    """Returns the active cluster, and that of its mirror."""
    primary.run("release", "publish", "nightly", "assets")
    primary.run("release", "retain", "nightly", 1)
    import_file(primary, "assets:texture", b"later")
    primary.run("mirror", "assets", "--to", standby.config)
    primary.run("release", "publish", "nightly", "assets")
    wait_until(lambda: len(primary.run_json("release", "list", "nightly")) == 1, "release 1 is retired")
    recover_volumes(standby, ["assets"])
    standby.run("mirror", "assets", "--to", primary.config, "--resync")
    return standby, primary


@pytest.mark.parametrize("prepare_clusters", [publish_restored_snapshot, fail_over_to_retired_release])
def test_mirror_gets_a_release_whose_version_it_has_passed(clusters, fuse, prepare_clusters):
    import_file(clusters[0], "assets:texture", b"released")
    source, target = prepare_clusters(*clusters)
    source.run("volume", "demote", "assets")
    source.run("mirror", "assets", "--to", target.config)
    recover_volumes(target, ["assets"])
    assert (target.mount_release("nightly").path / "current/assets/texture").read_bytes() == b"released"
    assert (target.mount("assets").path / "texture").read_bytes() == b"later"
    target.run("fsck")


@pytest.mark.parametrize("is_promoted", [False, True])
def test_interrupted_copy_of_a_passed_release_never_shows_its_version(clusters, fuse, is_promoted):
    primary, standby = clusters
    content = os.urandom(4 << 20)
    import_file(primary, "assets:texture", content)
    publish_restored_snapshot(primary, standby)

    def is_going_back():
        mirror = standby.run_json("volume", "show", "assets")["mirror"]
        return 0 < mirror["next_source_version"] < mirror["source_version"]

    update = primary.spawn("mirror", "assets", "--to", standby.config, "--rate-limit", "32K")
    wait_until(is_going_back, "the round goes back")
    update.kill()
    update.wait()
    live_file = standby.mount("assets").path / "texture"
    assert live_file.read_bytes() == b"later"
    if not is_promoted:
        primary.run("mirror", "assets", "--to", standby.config)
    commands = standby.run_json("volume", "promote", "assets")["recovery_commands"]
    assert live_file.read_bytes() == b"later"
    standby.run("fsck")
    if is_promoted:
        assert commands[0].startswith("# This cluster lacks assets@release-nightly-")
    else:
        recover_volumes(standby, ["assets"])
        assert (standby.mount_release("nightly").path / "current/assets/texture").read_bytes() == content


def test_switch_stops_while_a_snapshot_of_the_mirror_has_the_name_of_the_release(clusters):
    primary, standby = clusters
    primary.run("mirror", "assets", "--to", standby.config)
    import_file(primary, "assets:texture", b"later")
    version = primary.run_json("snapshot", "create", "assets", "approved")["version"]
    primary.run("release", "publish", "nightly", "assets@approved")
    standby.run("snapshot", "create", "assets", f"release-nightly-v{version}")
    primary.run("volume", "demote", "assets")
    assert "would lose the current release" in get_error(primary, "mirror", "assets", "--to", standby.config)
