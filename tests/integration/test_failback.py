"""`rowan mirror --resync`, `rowan volume demote`, and mirrors that have only a grant."""

import contextlib
import errno
import hashlib
import itertools
import os
import random
import re
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import run_rowan, wait_until
from mirror_support import SMALL_CLUSTER, export_file, get_error, import_file, list_snapshots, run_mirror
from transfer_support import create_varied_tree, describe_tree

FRAME_BYTES = 100_000


@pytest.fixture
def clusters(create_cluster):
    primary, standby = create_cluster(*SMALL_CLUSTER), create_cluster(*SMALL_CLUSTER)
    primary.run("volume", "create", "assets")
    return primary, standby


def write_until_read_only(directory, returned_sizes):
    """Keeps each file open during several writes, and records the bytes of the calls that have returned."""
    try:
        for index in itertools.count():
            with (directory / f"frame-{index}").open("wb", buffering=0) as file:
                for _ in range(8):
                    file.write(b"x" * 1000)
                    returned_sizes[f"{directory.name}/frame-{index}"] = file.tell()
    except OSError as error:
        return error.errno


def switch_under_load(old_primary, new_primary, name):
    """The steps of "A planned switch" in docs/backup.md."""
    returned_sizes = {}
    mounts = [old_primary.mount("assets", *options) for options in ([], ["--write-back"])]
    directories = [mount.path / f"{name}-{index}" for index, mount in enumerate(mounts)]
    with ThreadPoolExecutor() as executor:
        try:
            for directory in directories:
                directory.mkdir()
            writers = [executor.submit(write_until_read_only, directory, returned_sizes) for directory in directories]
            wait_until(lambda: all((directory / "frame-9").exists() for directory in directories), "both hosts write")
            run_mirror(old_primary, new_primary)
        finally:
            old_primary.run("volume", "demote", "assets")
    assert [writer.result() for writer in writers] == [errno.EROFS] * 2
    run_mirror(old_primary, new_primary)
    new_primary.run("volume", "promote", "assets")
    assert "no later changes" in new_primary.run("mirror", "assets", "--to", old_primary.config, "--resync").stdout
    live = new_primary.mount("assets").path
    assert {path: (live / path).stat().st_size for path in returned_sizes} == returned_sizes
    assert describe_tree(mounts[0].path) == describe_tree(live)


def test_failback_drill(clusters, fuse):
    primary, standby = clusters
    host = primary.mount("assets")
    create_varied_tree(host.path)
    for index in range(200):
        (host.path / f"frame-{index}").write_bytes(os.urandom(FRAME_BYTES))
    primary.run("snapshot", "create", "assets", "monday")
    (host.path / "frame-0").write_bytes(b"sent")
    run_mirror(primary, standby)
    (host.path / "frame-0").write_bytes(b"not sent")
    (host.path / "unsent-file").write_bytes(b"not sent")
    unsent_inode = (host.path / "unsent-file").stat().st_ino
    (host.path / "frame-1").unlink()
    unsent_tree = describe_tree(host.path)
    primary.kill_nodes(*primary.list_nodes())
    host.stop(signal.SIGKILL)

    standby.run("volume", "promote", "assets")
    live = standby.mount("assets").path
    for name in ("frame-2", "new-frame"):
        (live / name).write_bytes(os.urandom(FRAME_BYTES))
    assert (live / "new-frame").stat().st_ino > unsent_inode
    standby.run("snapshot", "create", "assets", "tuesday")
    primary.start()
    result = standby.run("mirror", "assets", "--to", primary.config, "--resync", "--json")
    assert f'"copied_bytes":{2 * FRAME_BYTES},' in "".join(result.stdout.split())
    backup = re.search(r"snapshot (assets@before-resync-\S+)\.", result.stderr)[1]
    assert describe_tree(primary.mount(backup).path) == unsent_tree
    assert describe_tree(primary.mount("assets").path) == describe_tree(live)
    primary.run("snapshot", "delete", backup)
    assert list_snapshots(primary) == list_snapshots(standby)
    assert run_mirror(standby, primary, "assets", "--resync")["skipped_snapshots"] == []

    switch_under_load(standby, primary, "back")
    standby.run("volume", "promote", "assets")
    assert "other direction" in get_error(primary, "mirror", "assets", "--to", standby.config, "--resync", "--force")


def make_frame(name):
    return hashlib.shake_128(name.encode()).digest(FRAME_BYTES)


@contextlib.contextmanager
def render_frames(cluster, prefix, saved_names):
    """Two hosts write frames until the context ends, or until an error. Yields their futures and mounts."""
    is_stopping = threading.Event()

    def render(directory, host_index):
        for index in itertools.takewhile(lambda _: not is_stopping.is_set(), itertools.count()):
            name = f"{prefix}-{host_index}-{index}"
            (directory / f"{name}.tmp").write_bytes(make_frame(name))
            (directory / f"{name}.tmp").rename(directory / name)
            saved_names.append(name)
            time.sleep(0.02)  # Bounds the disk space on a fast machine.

    hosts = [cluster.mount("assets", *options) for options in ([], ["--write-back"])]
    with ThreadPoolExecutor() as executor:
        try:
            yield [executor.submit(render, host.path, index) for index, host in enumerate(hosts)], hosts
        finally:
            is_stopping.set()


def read_verified_frames(directory):
    """Returns the names of the finished frames, after comparing the content of each."""
    names = {name for name in os.listdir(directory) if not name.endswith(".tmp")}
    assert [name for name in names if (directory / name).read_bytes() != make_frame(name)] == []
    return names


def test_failback_drill_with_writers_throughout(clusters, fuse):
    primary, standby = clusters
    primary_names, standby_names = [], []
    mirror = primary.spawn("mirror", "assets", "--to", standby.config, "--every", "1s")
    with render_frames(primary, "primary", primary_names) as (_, hosts):
        wait_until(lambda: standby.try_json("volume", "show", "assets").get("inode_count", 0) > 50, "frames arrive")
        primary.kill_nodes(*primary.list_nodes())
        acknowledged_names = set(primary_names)
        for host in hosts:
            host.stop(signal.SIGKILL)
    mirror.kill()
    standby.run("volume", "promote", "assets")
    live = standby.mount("assets").path
    mirrored_names = read_verified_frames(live)

    with render_frames(standby, "standby", standby_names) as (writers, _):
        primary.start()
        wait_until(lambda: len(standby_names) > 50, "the standby has new frames")
        message = standby.run("mirror", "assets", "--to", primary.config, "--resync", "--json").stderr
        standby.run("volume", "demote", "assets")
        assert [writer.exception().errno for writer in writers] == [errno.EROFS] * 2
    run_mirror(standby, primary)
    primary.run("volume", "promote", "assets")

    restored = primary.mount("assets").path
    assert describe_tree(restored) == describe_tree(live)
    assert read_verified_frames(restored) == mirrored_names | set(standby_names)
    backup = re.search(r"snapshot (assets@before-resync-\S+)\.", message)
    unsent_names = read_verified_frames(primary.mount(backup[1]).path) if backup else set()
    assert acknowledged_names <= mirrored_names | unsent_names
    primary.run("fsck")


def test_planned_switches_lose_nothing(clusters, fuse):
    primary, standby = clusters
    switch_under_load(primary, standby, "away")
    switch_under_load(standby, primary, "back")
    assert [cluster.run_json("volume", "show", "assets")["snapshot_count"] for cluster in clusters] == [1, 0]
    for cluster in clusters:
        cluster.run("fsck")


def test_resync_of_scattered_overwrites_sends_at_most_twice_their_bytes(clusters, fuse):
    primary, standby = clusters
    block_bytes, block_count = 4096, 12_800
    import_file(primary, "assets:cache", os.urandom(block_count * block_bytes))
    run_mirror(primary, standby)
    standby.run("volume", "promote", "assets")
    with (standby.mount("assets").path / "cache").open("r+b", buffering=0) as file:
        for index in random.Random(1).sample(range(block_count), block_count // 100):
            os.pwrite(file.fileno(), os.urandom(block_bytes), index * block_bytes)
    copied_bytes = run_mirror(standby, primary, "assets", "--resync")["copied_bytes"]
    assert 0.01 <= copied_bytes / (block_count * block_bytes) <= 0.02
    assert export_file(primary, "assets:cache") == export_file(standby, "assets:cache")


def test_resync_falls_back_to_a_named_snapshot(clusters):
    primary, standby = clusters
    import_file(primary, "assets:scene", b"monday")
    primary.run("snapshot", "create", "assets", "monday")
    import_file(primary, "assets:frame", b"later")
    run_mirror(primary, standby)
    primary.run("mirror", "assets", "--detach")
    standby.run("volume", "promote", "assets")
    assert run_mirror(standby, primary, "assets", "--resync")["copied_bytes"] == len(b"later")
    assert [export_file(primary, f"assets:{name}") for name in ("scene", "frame")] == [b"monday", b"later"]


def test_refused_resync_leaves_the_volume_writable(clusters):
    primary, standby = clusters
    run_mirror(primary, standby)
    arguments = ("mirror", "assets", "--to", primary.config, "--resync")
    assert "promoted from the volume in --to" in get_error(standby, *arguments)
    assert "read-only mirror" in get_error(standby, "volume", "demote", "assets")
    standby.run("volume", "promote", "assets")
    assert "neither --every" in get_error(standby, *arguments, "--every", "1m")
    primary.run("mirror", "assets", "--detach")
    assert "no snapshot in common" in get_error(standby, *arguments)
    import_file(primary, "assets:scene", b"written")
    primary.run("volume", "demote", "assets")
    assert "demoted" in get_error(primary, "import", primary.root / "upload", "assets:other")
    primary.run("volume", "promote", "assets")
    import_file(primary, "assets:other", b"written")


def test_mirror_grant_allows_rounds_and_nothing_else(clusters):
    primary, standby = clusters
    for cluster in clusters:
        cluster.run("access", "issue", "backup", cluster.root / "backup")
        cluster.run("access", "grant", "backup", "--volume", "*")
    primary.run("volume", "create", "secret")
    import_file(primary, "assets:scene", b"good")
    primary.run("release", "publish", "assets")

    def run_as_client(cluster, *arguments):
        return run_rowan(*arguments, config=cluster.root / "backup/client.toml", check=False)

    def run_client_mirror(*arguments):
        return run_as_client(primary, "mirror", *arguments, "--to", standby.root / "backup/client.toml")

    for cluster in clusters:
        wait_until(lambda: "no mirror grant" in run_client_mirror("assets").stderr, "a read grant is refused")
        cluster.run("access", "grant", "backup", "--volume", "asset*", "--mirror")
    wait_until(lambda: run_client_mirror("assets").returncode == 0, "the gateways know the grants")
    assert "no mirror grant" in run_client_mirror("secret").stderr
    standby.run("snapshot", "schedule", "assets", "--every", "1000d", "--keep", 7)
    [(name, _)] = wait_until(lambda: list_snapshots(standby)[1:], "the standby takes its own snapshot")
    import_file(primary, "assets:scene", b"bad")
    primary.run("snapshot", "create", "assets", name)
    assert run_client_mirror("assets").returncode == 0
    for arguments in (["snapshot", "delete", "assets", name], ["snapshot", "delete", "assets", name, "--purge"],
                      ["volume", "delete", "assets"], ["volume", "promote", "assets"],
                      ["import", primary.root / "upload", "assets:other"]):
        assert all(run_as_client(cluster, *arguments).returncode == 1 for cluster in clusters)
    assert "administrator" in run_client_mirror("assets", "--resync").stderr
    assert [export_file(standby, f"{view}:scene") for view in ("assets", f"assets@{name}")] == [b"bad", b"good"]
    commands = standby.run_json("volume", "promote", "assets")["recovery_commands"]
    assert "rowan access grant backup --volume 'asset*' --mirror" in commands
    assert any(command.startswith("rowan release publish assets") for command in commands)


@pytest.mark.xfail(reason="admin-20: the background removal of truncated chunks counts as a change",
                   raises=AssertionError, strict=False)  # The removal may end before the demotion.
def test_planned_switch_after_a_truncation_reports_no_later_changes(clusters, fuse):
    primary, standby = clusters
    path = primary.mount("assets").path / "cache"
    with path.open("wb", buffering=0) as file:
        for index in range(300):
            os.pwrite(file.fileno(), os.urandom(1024), index * 256 * 1024)
    run_mirror(primary, standby)
    os.truncate(path, 300_000)
    primary.run("volume", "demote", "assets")
    run_mirror(primary, standby)
    standby.run("volume", "promote", "assets")
    time.sleep(15)  # No command shows the progress of the removal.
    assert "no later changes" in standby.run("mirror", "assets", "--to", primary.config, "--resync").stdout
