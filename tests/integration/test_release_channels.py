"""Rollbacks, deleted channels, and publishes beside a site that was wiped."""

import os
import subprocess
import time

import pytest

from harness import ROWAN_BINARY, CommandError, wait_until
from mount_support import MIB
from release_support import SmallChannel


@pytest.fixture
def channel(create_cluster, fuse):
    channel = SmallChannel(create_cluster)
    channel.publish("good")
    return channel


@pytest.mark.parametrize("is_repeated", [True, False], ids=["repeated rollback", "raised retention"])
def test_rollback_refuses_content_that_a_retired_rollback_replaced(channel, is_repeated):
    cluster = channel.cluster
    channel.publish("broken")
    cluster.run("release", "hold", "assets", 2)
    cluster.run("release", "rollback", "assets")
    if is_repeated:
        cluster.run("release", "rollback", "assets", 3)
    else:
        channel.publish("new")
    cluster.run("release", "retain", "assets", 1)
    channel.wait_until_retired(3)
    if not is_repeated:
        cluster.run("release", "retain", "assets", 5)
    assert "pass its number" in cluster.run("release", "rollback", "assets", check=False).stderr
    assert channel.list_releases()[-1] == 4


def test_recreated_channel_inherits_no_volume_and_no_retention(channel):
    cluster = channel.cluster
    cluster.run("volume", "create", "secret")
    cluster.run("release", "publish", "assets", "assets", "secret")
    cluster.run("release", "retain", "assets", 1)
    root = channel.mount().path
    with open(root / "current/assets/version"):
        cluster.run("release", "delete", "assets", "--force", "--yes")
        channel.publish("three")
        assert os.listdir(root / "current") == ["assets"]
    channel.publish("four")
    assert [entry["state"] for entry in cluster.run_json("release", "list", "assets")][-2:] == ["active", "current"]


def test_rollback_refuses_a_release_of_a_deleted_channel(channel):
    cluster = channel.cluster
    root = channel.mount().path
    with open(root / "current/assets/version"):
        cluster.run("release", "delete", "assets", "--force", "--yes")
        assert "retired" in cluster.run("release", "rollback", "assets", 1, check=False).stderr
        channel.publish("new")
        assert "retired" in cluster.run("release", "rollback", "assets", 1, check=False).stderr
    assert (root / "current/assets/version").read_text() == "new"


def test_hold_refuses_a_release_of_a_deleted_channel(channel):
    cluster = channel.cluster
    with open(channel.mount().path / "current/assets/version"):
        cluster.run("release", "delete", "assets", "--force", "--yes")
        assert "retired" in cluster.run("release", "hold", "assets", 1, check=False).stderr
        channel.publish("new")
        assert "retired" in cluster.run("release", "hold", "assets", 1, check=False).stderr
        assert "active" not in [entry["state"] for entry in cluster.run_json("release", "list", "assets")]


def test_delete_refuses_mounted_channel_after_catalog_failover(channel):
    cluster = channel.cluster
    root = channel.mount().path
    for _ in range(2):
        leader = cluster.get_leader()
        cluster.stop_node(leader)
        assert "is mounted" in cluster.run("release", "delete", "assets", "--yes", check=False).stderr
        cluster.start_node(leader)
        cluster.wait_until_healthy()
    assert (root / "current/assets/version").read_text() == "good"


def test_publish_waits_for_one_staging_timeout_of_wiped_site(create_cluster, fuse):
    channel = SmallChannel(create_cluster, "--set", "site.staging_rate=1M", "--set", "site.staging_timeout=3")
    cluster = channel.cluster
    channel.publish("one")
    cluster.run("release", "retain", "assets", 20)
    cluster.stop_node("site-0")
    publishes = []
    # The releases get their snapshots while the site is down, and so all await staging together.
    for number in range(2, 12):
        (channel.source / f"texture-{number}").write_bytes(os.urandom(8 * MIB))
        publishes.append(cluster.spawn("release", "publish", "assets"))
        wait_until(lambda: number in channel.list_releases(), f"release {number} has its snapshots")
    cluster.wipe_node("site-0")
    cluster.start_node("site-0")
    # Ten timeouts in sequence would take 30 s.
    assert publishes[-1].wait(20) == 0
    assert [publish.wait(60) for publish in publishes] == [0] * 10


def test_warm_reports_tree_that_exceeds_path_limit(channel):
    directory = os.open(channel.source, os.O_RDONLY)
    for _ in range(40):
        os.mkdir("d" * 200, dir_fd=directory)
        directory, parent = os.open("d" * 200, os.O_RDONLY, dir_fd=directory), directory
        os.close(parent)
    os.close(directory)
    channel.publish("deep")
    result = subprocess.run([ROWAN_BINARY, "release", "warm", channel.mount().path / "current/assets"],
                            capture_output=True, text=True, timeout=60)
    assert result.returncode == 1 and "too long" in result.stderr


def test_limited_site_serves_only_its_channels(create_cluster, fuse):
    cluster = create_cluster("--stores", 3, "--gateways", 1, "--sites", 2)
    cluster.run("volume", "create", "assets")
    (cluster.mount("assets").path / "texture").write_text("wood")
    cluster.run("node", "set", "site-0", "--channels", "cloud-*, library")
    for channel in ("assets", "cloud-a"):
        cluster.run("release", "publish", channel, "assets")
    assert "site-0 carries only the channels cloud-*, library." in cluster.run("status").stdout
    assert cluster.run_json("status")["site_channels"] == {"site-0": ["cloud-*", "library"]}
    for arguments in (["assets"], ["cloud-a", "--site", "site-0"]):
        assert (cluster.mount_release(*arguments).path / "current/assets/texture").read_text() == "wood"
    with pytest.raises(CommandError, match='does not carry channel "assets"'):
        cluster.mount_release("assets", "--site", "site-0")
    with pytest.raises(CommandError, match='only running site that serves channel "assets"'):
        cluster.run("node", "drain", "site-1")


def test_open_release_stays_readable_on_a_site_that_lacks_a_newer_one_with_the_same_file(create_cluster, fuse):
    cluster = create_cluster("--stores", 3, "--gateways", 1, "--sites", 2)
    cluster.run("volume", "create", "assets")
    live, content = cluster.mount("assets").path, os.urandom(4 << 20)
    (live / "texture").write_bytes(content)
    cluster.run("release", "publish", "assets")
    root = cluster.mount_release("assets", "--site", "site-0").path
    with open(root / "releases/1/assets/texture", "rb") as texture:
        cluster.pause_node("site-1")
        (live / "other").write_text("new")
        cluster.run("release", "publish", "assets")
        assert os.path.sameopenfile(texture.fileno(), newer := os.open(root / "releases/2/assets/texture", os.O_PATH))
        cluster.kill_nodes(*(name for name in cluster.list_nodes() if name != "site-1"))
        cluster.resume_node("site-1")
        try:
            assert texture.read() == content
        finally:
            os.close(newer)
            cluster.start()


def test_mount_survives_a_crash_after_its_named_site_has_dropped_the_channel(channel):
    cluster = channel.cluster
    config = cluster.root / "host/client.toml"
    cluster.run("access", "issue", "render", config.parent)
    cluster.run("access", "grant", "render", "--channel", "assets")
    cluster.run("node", "add", "site")
    cluster.start()
    client = channel.mount("--site", "site-1", config=config)
    cluster.run("node", "set", "site-1", "--channels", "other")
    # The mount refreshes its list of sites within 30 s, and shows that nowhere.
    for _ in range(35):
        assert (client.path / "current/assets/version").read_text() == "good"
        time.sleep(1)
    client.kill_server()
    assert (client.path / "current/assets/version").read_text() == "good"
