"""Readers, rollbacks, jobs and imports beside events that they must not notice."""

import contextlib
import os
import signal
import subprocess
import time
from pathlib import Path

import pytest

from harness import ROWAN_BINARY, wait_until
from harness.cluster import Client
from release_support import SmallChannel, freeze_disk


@pytest.fixture
def channel(create_cluster, fuse):
    return SmallChannel(create_cluster)


def test_file_below_snapshots_opens_through_a_fenced_gateway(create_cluster, fuse):
    cluster = create_cluster("--stores", 3, "--gateways", 1, "--sites", 0)
    cluster.run("volume", "create", "shots")
    mount = cluster.mount("shots").path
    (mount / "scene").write_text("content")
    cluster.run("snapshot", "create", "shots", "monday")
    cluster.run("gateway", "fence", "gateway-0")
    with subprocess.Popen(["cat", mount / ".snapshots/monday/scene"], stdout=subprocess.PIPE) as reader:
        try:
            assert reader.communicate(timeout=30)[0] == b"content"
        finally:
            cluster.run("gateway", "unfence", "gateway-0")


@pytest.mark.parametrize("options", [[], ["--no-failover"]], ids=["failover", "no-failover"])
def test_file_that_was_opened_through_a_fenced_gateway_keeps_its_snapshot(create_cluster, fuse, options):
    cluster = create_cluster("--stores", 3, "--gateways", 1, "--sites", 0)
    cluster.run("volume", "create", "shots")
    mount = cluster.mount("shots", *options).path
    content = os.urandom(1 << 20)
    (mount / "scene").write_bytes(content)
    cluster.run("snapshot", "create", "shots", "monday")
    cluster.run("gateway", "fence", "gateway-0")
    with open(mount / ".snapshots/monday/scene", "rb") as file:
        try:
            cluster.run("snapshot", "delete", "shots", "monday", "--purge", "--yes")
        finally:
            cluster.run("gateway", "unfence", "gateway-0")
        assert file.read() == content


@pytest.mark.xfail(reason="spec-7: a long fence of every gateway ends the session with its pins",
                   raises=AssertionError, strict=False)
def test_open_file_keeps_its_snapshot_through_a_fence_beyond_the_session_timeout(create_cluster, fuse):
    cluster = create_cluster("--stores", 3, "--gateways", 1, "--sites", 0, "--set", "meta.session_timeout=10s")
    cluster.run("volume", "create", "shots")
    mount = cluster.mount("shots").path
    (mount / "scene").write_text("content")
    cluster.run("snapshot", "create", "shots", "monday")
    with open(mount / ".snapshots/monday/scene", "rb") as file:
        cluster.run("gateway", "fence", "gateway-0")
        try:
            with contextlib.suppress(TimeoutError):
                wait_until(lambda: cluster.run_json("volume", "show", "shots")["session_count"] == 0, "it expires", 40)
            cluster.run("snapshot", "delete", "shots", "monday", "--purge", "--yes")
            time.sleep(3)
        finally:
            cluster.run("gateway", "unfence", "gateway-0")
        reader = subprocess.run(["cat"], stdin=file, capture_output=True, timeout=120)
    assert (reader.stdout, reader.stderr) == (b"content", b"")


def test_slow_walk_through_current_outlasts_its_release(state_disk, channel, request):
    cluster, root = channel.cluster, channel.cluster.root / "assets"
    channel.publish("one")
    cluster.run("release", "retain", "assets", 1)
    root.mkdir()
    Client(root, state_disk / "state", cluster.config, ["release", "mount", "assets", root], is_mount=True).start()
    request.addfinalizer(lambda: subprocess.run(["umount", "--lazy", root], check=True))
    assert (root / "current/assets/version").read_text() == "one"
    channel.publish("two")
    with freeze_disk(state_disk):
        reader = subprocess.Popen(["cat", root / "current/assets/version"], stdout=subprocess.PIPE,
                                  stderr=subprocess.STDOUT)
        time.sleep(0.4)  # The lookup of `current` is deferred after 0.25 s.
        cluster.run("release", "publish", "assets")
    assert reader.communicate(timeout=60)[0] == b"two"


def test_rollback_skips_no_retired_release_after_a_hold_has_ended(channel):
    cluster = channel.cluster
    channel.publish("good")
    channel.publish("broken")
    cluster.run("release", "hold", "assets", 2, "debug")
    cluster.run("release", "rollback", "assets")
    channel.publish("new")
    cluster.run("release", "retain", "assets", 1)
    channel.wait_until_retired(3)
    cluster.run("release", "retain", "assets", 5)
    cluster.run("release", "hold", "assets", 2, "debug", "--remove")
    assert "pass its number" in cluster.run("release", "rollback", "assets", check=False).stderr
    assert (channel.mount().path / "current/assets/version").read_text() == "new"


def test_job_continues_if_sigcont_closely_follows_sigtstp(channel):
    channel.publish("one")
    command = [ROWAN_BINARY, "release", "exec", channel.mount().path, "--", "sh", "-c", "echo; exec sleep 600"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, process_group=0) as job:
        try:
            assert job.stdout.readline()
            for delay_microseconds in range(0, 600, 2):
                os.kill(job.pid, signal.SIGTSTP)
                end_time = time.perf_counter() + delay_microseconds / 1e6
                while time.perf_counter() < end_time:
                    pass
                os.kill(job.pid, signal.SIGCONT)
                time.sleep(0.02)
                wait_until(lambda: Path(f"/proc/{job.pid}/stat").read_text().split()[2] != "T", "the job runs", 10)
        finally:
            job.kill()


def test_import_of_a_subset_keeps_the_mark_of_a_running_import(channel):
    cluster, source = channel.cluster, channel.cluster.root / "library"
    (source / "textures").mkdir(parents=True)
    (source / "scene").touch()
    for index in range(5000):
        (source / "textures" / str(index)).touch()
    mount = cluster.mount("assets").path
    # Otherwise both imports may create "scene", which fails the slower one.
    cluster.run("import", source, "assets:library", "--exclude", "textures")
    full_import = cluster.spawn("import", source, "assets:library")
    with contextlib.ExitStack() as stack:
        while not (mount / "library/textures").exists():
            assert full_import.poll() is None
        full_import.send_signal(signal.SIGSTOP)
        stack.callback(full_import.send_signal, signal.SIGCONT)
        cluster.run("import", source, "assets:library", "--exclude", "textures")
        assert "/library" in [file["path"] for file in cluster.run_json("volume", "unfinished", "assets")]
    assert full_import.wait(120) == 0
