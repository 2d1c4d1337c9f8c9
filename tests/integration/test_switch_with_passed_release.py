"""A planned switch while the current release has a version that the mirror has passed without keeping it."""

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
def test_switch_stops_until_the_mirror_has_the_current_release(clusters, fuse, prepare_clusters):
    source, target = prepare_clusters(*clusters)
    source.run("volume", "demote", "assets")
    assert "would lose the current release" in get_error(source, "mirror", "assets", "--to", target.config)
    source.run("volume", "promote", "assets")
    import_file(source, "assets:texture", b"republished")
    source.run("release", "publish", "nightly", "assets")
    source.run("volume", "demote", "assets")
    source.run("mirror", "assets", "--to", target.config)
    recover_volumes(target, ["assets"])
    assert (target.mount_release("nightly").path / "current/assets/texture").read_bytes() == b"republished"


@pytest.mark.xfail(reason="move10-3: a mirror copies no version that it has passed", raises=AssertionError)
def test_mirror_gets_a_release_whose_version_it_has_passed(clusters):
    source, target = publish_restored_snapshot(*clusters)
    source.run("mirror", "assets", "--to", target.config)
    assert [entry for entry in target.run_json("snapshot", "list", "assets") if entry["name"].startswith("release-")]
