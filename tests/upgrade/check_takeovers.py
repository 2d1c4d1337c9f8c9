"""This build takes over the running mounts of the previous release."""

import contextlib
import errno
import fcntl
import mmap
import os
from pathlib import Path

import pytest

from harness import ROWAN_BINARY, wait_until
from mount_support import expect_errno, requires_root
from takeover_support import check_unlock_of_inherited_lost_ranges
from upgrade_support import NEW_RELEASE, SMALL_CLUSTER, iterate_upgrade_phases, run_task
from workload import generate_data

pytestmark = requires_root

CONTENT = generate_data("takeover", 300_000)


@pytest.fixture
def old_cluster(create_old_cluster, tmp_path):
    cluster = create_old_cluster(*SMALL_CLUSTER)
    (tmp_path / "texture").write_bytes(CONTENT)
    cluster.run("volume", "create", "assets")
    cluster.run("import", tmp_path / "texture", "assets:texture")
    cluster.run("release", "publish", "assets")
    cluster.run("snapshot", "create", "assets", "approved")
    return cluster


def take_over(client):
    client.command_prefix = NEW_RELEASE
    client.start()
    assert ROWAN_BINARY.samefile(f"/proc/{client.get_pid()}/exe")


def test_read_only_mounts_are_taken_over_while_in_use(old_cluster, old_release):
    cluster = old_cluster
    for _ in iterate_upgrade_phases(cluster):
        cluster.command_prefix = old_release
        live, snapshot = cluster.mount("assets", "--read-only"), cluster.mount("assets@approved")
        release = cluster.mount_release("assets")
        cluster.command_prefix = NEW_RELEASE
        with contextlib.ExitStack() as stack:
            readers = [stack.enter_context((directory / "texture").open("rb", buffering=0))
                       for directory in (live.path, snapshot.path, release.path / "current/assets")]
            for client in (live, snapshot, release):
                take_over(client)
            assert [reader.read() for reader in readers] == [CONTENT] * 3


@pytest.mark.parametrize("options", [(), ("--write-back",), ("--kernel-cache",)], ids=str)
def test_writable_mount_is_taken_over_while_in_use(old_cluster, old_release, options):
    cluster = old_cluster
    observer = cluster.mount("assets").path
    for phase in iterate_upgrade_phases(cluster):
        cluster.command_prefix = old_release
        live = cluster.mount("assets", *options)
        cluster.command_prefix = NEW_RELEASE
        with ((live.path / phase).open("w+b", buffering=0) as file,
              (live.path / "unlinked").open("w+b", buffering=0) as unlinked):
            fcntl.flock(file, fcntl.LOCK_EX)
            file.write(CONTENT)
            unlinked.write(CONTENT)
            (live.path / "unlinked").unlink()
            take_over(live)
            file.write(b"appended")
            assert os.pread(unlinked.fileno(), len(CONTENT), 0) == CONTENT
            with (observer / phase).open("rb") as observed:
                assert observed.read() == CONTENT + b"appended"
                with expect_errno(errno.EAGAIN):
                    fcntl.flock(observed, fcntl.LOCK_SH | fcntl.LOCK_NB)
        run_task(live.path, observer, f"task-{phase}")
        wait_until(lambda: cluster.run_json("volume", "unfinished", "assets") == [], "the files are finished")


def test_unlock_of_the_last_lost_range_ends_errors_after_a_takeover(create_cluster, old_release):
    cluster = create_cluster("--sites", 0, "--stores", 3, "--gateways", 2, "--set", "meta.session_timeout=10s")
    cluster.run("volume", "create", "shots")
    other = cluster.mount("shots")
    cluster.command_prefix = old_release
    live = cluster.mount("shots")
    cluster.command_prefix = NEW_RELEASE
    check_unlock_of_inherited_lost_ranges(live, other, take_over)


def test_mapped_file_keeps_its_stores_and_its_cache_lock(old_cluster):
    live, other = old_cluster.mount("assets"), old_cluster.mount("assets").path
    (live.path / "index-shm").write_bytes(bytes(4096))
    with (live.path / "index-shm").open("r+b", buffering=0) as file, mmap.mmap(file.fileno(), 0) as mapping:
        mapping[:3] = b"old"
        take_over(live)
        mapping[3:6] = b"new"
        with expect_errno(errno.EBUSY):
            (other / "index-shm").open("r+b")
    assert (other / "index-shm").read_bytes()[:6] == b"oldnew"


def test_transaction_of_the_previous_release_commits_after_a_takeover(old_cluster):
    live = old_cluster.mount("assets")
    (live.path / "chair").mkdir()
    view = Path(old_cluster.run("transaction", "begin", live.path / "chair").stdout.strip())
    with (view / "texture").open("wb", buffering=0) as file:
        list(iterate_upgrade_phases(old_cluster))
        take_over(live)
        file.write(CONTENT)
    assert os.listdir(live.path / "chair") == []
    old_cluster.run("transaction", "commit", view)
    assert (live.path / "chair/texture").read_bytes() == CONTENT


@pytest.mark.parametrize("is_verified", [True, False])
def test_disk_cache_is_kept_only_if_it_is_from_verified_maps(old_cluster, is_verified):
    host = old_cluster.mount_release("assets", "--no-prefetch")
    path = host.path / "current/assets/texture"
    assert path.read_bytes() == CONTENT
    cache_paths = wait_until(lambda: list(host.state_directory.glob("cache/*/data")), "the disk cache has the file")
    host.stop()
    if not is_verified:
        for state_path in host.state_directory.glob("verified-cache*"):
            state_path.unlink()
    take_over(host)
    assert all(cache_path.exists() == is_verified for cache_path in cache_paths)
    assert path.read_bytes() == CONTENT
