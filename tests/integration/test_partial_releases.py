"""`release publish --only`."""

import os
import subprocess

import pytest

from harness import ROWAN_BINARY, wait_until
from mirror_support import export_file, get_error, recover_volumes, run_mirror
from monitoring_support import fetch_metrics
from mount_support import MIB
from release_support import SmallChannel


@pytest.fixture
def channel(create_cluster, fuse):
    """Release 1 has the files wood/tile, steel/tile and version, each with the text "old"."""
    channel = SmallChannel(create_cluster, "--set", "http_address=127.0.0.1:0")
    for name in ("wood", "steel"):
        (channel.source / name).mkdir()
        (channel.source / name / "tile").write_text("old")
    channel.publish("old")
    return channel


def read_tree(root):
    return {str(path.relative_to(root)): path.read_bytes() for path in root.rglob("*") if path.is_file()}


def publish_only(channel, *arguments):
    return channel.cluster.run_json("release", "publish", "assets", "--only", *arguments)["release"]


def test_diff_has_the_xattr_of_a_directory_to_which_a_partial_release_has_added(channel):
    os.setxattr(channel.source / "wood", "user.state", b"old")
    channel.publish("second")
    os.setxattr(channel.source / "wood", "user.state", b"new")
    (channel.source / "wood/added").write_text("added")
    assert publish_only(channel, "assets:wood/added") == 3
    channel.cluster.run("release", "publish", "assets")
    assert channel.cluster.run_json("release", "diff", "assets", 3, 4) == [
        {"change": "modified", "path": "assets/wood/"}]


def test_release_gets_only_the_named_paths_and_sites_fetch_only_their_bytes(channel):
    cluster, source = channel.cluster, channel.source
    root = channel.mount().path
    current = root / "current/assets"
    expected = read_tree(current)

    def count_staged_bytes():
        site = next(node for node in cluster.run_json("status")["nodes"] if node["name"] == "site-0")
        metrics = fetch_metrics(f"http://{site['http_address']}/")
        return sum(value for series, value in metrics.items() if "site_staged_store_bytes_total" in series)

    (source / "steel/tile").write_bytes(os.urandom(4 * MIB))
    (source / "props/chair").mkdir(parents=True)
    (source / "props/unready").write_text("unready")
    for name in ("wood/tile", "props/chair/seat"):
        expected[name] = os.urandom(MIB)
        (source / name).write_bytes(expected[name])
    with open(source / "steel/open", "w") as unfinished:
        unfinished.write("half")
        unfinished.flush()
        assert publish_only(channel, "assets:wood", "assets:/props/chair/seat") == 2
        assert "/steel/open" in get_error(cluster, "release", "publish", "assets", "--only", "assets:steel",
                                          "--file-timeout", 1)
    assert read_tree(current) == expected
    assert 2 * MIB <= count_staged_bytes() < 3 * MIB
    assert cluster.run("release", "diff", "assets", 1, 2).stdout.count("assets/") == 4

    (source / "version").unlink()
    del expected["version"]
    assert publish_only(channel, "assets:version") == 3
    cluster.run("release", "retain", "assets", 2)
    channel.wait_until_retired(1)
    (source / "wood/tile").rename(source / "wood/moved")
    (source / "props/chair/seat").unlink()
    cluster.run("release", "publish", "assets")
    assert read_tree(current) == read_tree(source)
    assert 6 * MIB <= count_staged_bytes() < 7 * MIB

    cluster.run("release", "rollback", "assets")
    cluster.run("volume", "move", "assets", next(
        group["name"] for group in cluster.run_json("status")["groups"]
        if group["name"] not in ("catalog", cluster.run_json("volume", "show", "assets")["shard"])))
    cluster.run("gc")
    cluster.wipe_node("site-0")
    cluster.start_node("site-0")
    assert read_tree(channel.mount().path / "current/assets") == expected
    cluster.run("volume", "clone", "assets", "review", "--release", "assets")
    assert read_tree(cluster.mount("review").path) == expected
    cluster.run("fsck")


def test_refusals_name_their_cause_and_publish_nothing(channel):
    cluster, source = channel.cluster, channel.source
    cluster.run("volume", "create", "other")
    script = f"echo new | tee {source}/wood/tile {source}/steel/tile"
    cluster.run("transaction", "run", source, "--", "sh", "-c", script)
    for arguments, message in {"assets --only assets:wood": 'also changed "/steel/tile"',
                               "assets --only assets:oak": 'current release has "/oak"',
                               "assets --only assets:version/name": "not a directory",
                               "assets --only other:wood": 'does not have volume "other"',
                               "other --only other:wood": "no current release",
                               "assets --only assets": "VOLUME:PATH",
                               "assets --only assets@old:wood": "live volume",
                               "assets --only": "at least one",
                               "assets --only assets:wood --drop other": "--drop",
                               "assets assets:wood": "needs --only"}.items():
        assert message in get_error(cluster, "release", "publish", *arguments.split())
    assert channel.list_releases() == [1]
    assert publish_only(channel, "assets:wood", "assets:steel/tile") == 2


@pytest.mark.xfail(reason="branch-2: an import's mark follows neither copies nor hard links", raises=AssertionError)
@pytest.mark.parametrize("command", [[ROWAN_BINARY, "tree", "copy"], ["cp", "-al"]], ids=["copy", "hard-link"])
def test_copy_of_a_failed_import_is_refused(channel, tmp_path, command):
    cluster, source = channel.cluster, channel.source
    (tmp_path / "tile").write_text("first of two")
    cluster.run("import", tmp_path, "assets:incoming")
    (tmp_path / "large").write_bytes(os.urandom(8 * MIB))
    cluster.run("volume", "resize", "assets", 4 * MIB)
    cluster.run("import", tmp_path, "assets:incoming", check=False)
    wait_until(lambda: [(entry["path"], entry["cause"]) for entry in cluster.run_json("volume", "unfinished", "assets")]
               == [("/incoming", "session-ended")], "the import is listed as failed")
    cluster.run("volume", "resize", "assets", 100 * MIB)
    subprocess.run([*command, source / "incoming", source / "chair"], check=True, timeout=120)
    result = cluster.run("release", "publish", "assets", "--only", "assets:chair", check=False)
    assert result.returncode != 0, result.stdout


def test_partial_release_builds_on_the_release_that_is_current_when_it_activates(channel):
    cluster, source = channel.cluster, channel.source
    current = channel.mount().path / "current/assets"
    (source / "version").write_text("candidate")
    cluster.run("release", "publish", "assets", "--candidate")
    (source / "wood/tile").write_text("new")
    assert publish_only(channel, "assets:wood", "--candidate") == 3
    cluster.run("release", "activate", "assets", 2)
    assert "no longer current" in get_error(cluster, "release", "activate", "assets", 3)

    (source / "version").write_text("nightly")
    cluster.stop_node("site-0")
    nightly = cluster.spawn("release", "publish", "assets")
    wait_until(lambda: 4 in channel.list_releases(), "the nightly release is staging")
    for name in ("version", "steel/tile"):
        (source / name).write_text("later")
    urgent = cluster.spawn("release", "publish", "assets", "--only", "assets:steel")
    with pytest.raises(subprocess.TimeoutExpired):
        urgent.wait(1)
    cluster.start_node("site-0")
    assert (nightly.wait(120), urgent.wait(120)) == (0, 0)
    assert read_tree(current) == {"version": b"nightly", "wood/tile": b"new", "steel/tile": b"later"}


def test_mirror_copies_a_partial_release_without_ever_showing_it(channel, create_cluster):
    cluster, source = channel.cluster, channel.source
    target = create_cluster("--stores", 3, "--gateways", 1, "--sites", 1)
    (source / "steel/tile").write_text("unreleased")
    (source / "steel/added").write_text("unreleased")
    run_mirror(cluster, target)
    for text in ("first fix", "second fix"):
        (source / "wood/tile").write_text(text)
        publish_only(channel, "assets:wood")
    assert len(run_mirror(cluster, target)["skipped_snapshots"]) == 1, "the first fix is no longer current"
    assert export_file(target, "assets:/steel/tile") == b"unreleased"

    recover_volumes(target, ["assets"])
    assert read_tree(target.mount("assets").path) == read_tree(source)
    assert read_tree(target.mount_release("assets").path / "current/assets") == {
        "version": b"old", "wood/tile": b"second fix", "steel/tile": b"old"}
    assert "mirror" in get_error(target, "release", "publish", "assets", "--only", "assets:steel")
    target.run("fsck")
