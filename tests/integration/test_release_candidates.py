"""Candidates: releases that test jobs can pin before they are current."""

import os

import pytest

from harness import wait_until
from release_support import SmallChannel, start_job


@pytest.fixture
def channel(create_cluster, fuse):
    return SmallChannel(create_cluster)


def publish_candidate(channel, text):
    (channel.source / "version").write_text(text)
    return channel.cluster.run_json("release", "publish", "assets", "--candidate")["release"]


def get_states(channel):
    return {entry["release"]: entry["state"] for entry in channel.cluster.run_json("release", "list", "assets")}


def get_refusal(channel, command, *arguments):
    result = channel.cluster.run("release", command, "assets", *arguments, check=False)
    assert result.returncode != 0
    return result.stderr


def test_candidate_is_pinned_without_a_floor_and_is_current_only_after_its_activation(channel):
    cluster = channel.cluster
    assert publish_candidate(channel, "one") == 1
    root = channel.mount().path
    assert (root / "releases/1/assets/version").read_text() == "one"
    assert not (root / "current").exists()
    cluster.run("release", "activate", "assets", 1)
    current = root / "current/assets/version"
    assert current.read_text() == "one"

    assert publish_candidate(channel, "two") == 2
    job = cluster.run("release", "exec", root, "--release", 2, "--", "cat", current)
    assert (job.stdout, current.read_text()) == ("two", "one")
    assert get_states(channel) == {1: "current", 2: "candidate"}
    for _ in range(2):
        cluster.run("release", "activate", "assets", 2)
    assert current.read_text() == "two"
    assert "not a candidate" in get_refusal(channel, "activate", 1)
    assert "does not exist" in get_refusal(channel, "activate", 3)


def test_superseded_candidate_lasts_while_it_is_pinned_and_no_rollback_returns_to_it(channel):
    cluster = channel.cluster
    channel.publish("one")
    root = channel.mount().path
    current = root / "current/assets/version"
    publish_candidate(channel, "untested")
    job = start_job([root], f"echo started; read line; cat {current}", "--release", "2")
    channel.publish("three")
    assert "release 3 has been published since" in get_refusal(channel, "activate", 2)
    assert "never activated" in get_refusal(channel, "rollback", 2)
    cluster.run("release", "rollback", "assets")
    assert current.read_text() == "one"

    publish_candidate(channel, "withdrawn")
    cluster.run("release", "cancel", "assets")
    assert "withdrawn" in (refusal := get_refusal(channel, "activate", 5)) or "retired" in refusal
    wait_until(lambda: 5 not in get_states(channel), "the withdrawn candidate is retired", 120)
    assert get_states(channel) == {1: "active", 2: "retiring", 3: "active", 4: "current"}
    assert job.communicate("\n", timeout=60)[0] == "untested"
    channel.wait_until_retired(2)


def test_candidate_is_not_activated_while_no_running_site_has_it(create_cluster):
    cluster = create_cluster("--stores", 3, "--gateways", 1, "--sites", 1)
    cluster.run("node", "add", "site", "site-1", "--set", "site.staging_rate=64K")
    cluster.run("volume", "create", "assets")
    cluster.run("release", "publish", "assets")
    cluster.kill_nodes("site-1")
    (cluster.root / "texture").write_bytes(os.urandom(64 << 20))
    cluster.run("import", cluster.root / "texture", "assets:texture")
    cluster.run("release", "publish", "assets", "--candidate")
    cluster.kill_nodes("site-0")
    cluster.start_node("site-1")
    wait_until(lambda: [node["state"] for node in cluster.run_json("status")["nodes"] if node["role"] == "site"]
               == ["down", "up"], "only site-1 runs")
    result = cluster.run("release", "activate", "assets", 2, check=False)
    assert result.returncode != 0 and "running sites" in result.stderr
    cluster.kill_nodes("site-1")
    cluster.start_node("site-0")
    wait_until(lambda: cluster.run("release", "activate", "assets", 2, check=False).returncode == 0, "it is activated")
