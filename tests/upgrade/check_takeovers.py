"""This build takes over the running mounts of the previous release, or says to unmount them."""

import contextlib
import errno
import fcntl
import os
from pathlib import Path

import pytest

from harness import ROWAN_BINARY, wait_until
from harness.processes import CommandError
from mount_support import expect_errno, requires_root, run
from takeover_support import check_unlock_of_inherited_lost_ranges
from upgrade_support import NEW_RELEASE, SMALL_CLUSTER, iterate_upgrade_phases, run_task
from workload import generate_data

pytestmark = requires_root

CONTENT = generate_data("takeover", 300_000)
KERNEL_VERSION = tuple(int(part) for part in os.uname().release.split(".")[:2])


@pytest.fixture
def old_cluster(create_old_cluster, tmp_path):
    cluster = create_old_cluster(*SMALL_CLUSTER)
    (tmp_path / "texture").write_bytes(CONTENT)
    cluster.run("volume", "create", "assets")
    cluster.run("import", tmp_path / "texture", "assets:texture")
    cluster.run("release", "publish", "assets")
    cluster.run("snapshot", "create", "assets", "approved")
    return cluster


@pytest.fixture
def old_kernel(tmp_path):
    """A command prefix with a mock of Linux 4.18, on which the previous release allows no shared mappings."""
    run("gcc", "-shared", "-fPIC", f'-DBLOCKED_READS_PATH="{tmp_path}/blocked_reads"', "-o", tmp_path / "mock.so",
        Path(__file__).parents[1] / "integration/mock_linux_4_18.c")
    return ["env", f"LD_PRELOAD={tmp_path}/mock.so"]


def take_over(client, command_prefix=NEW_RELEASE):
    client.command_prefix = command_prefix
    client.start()
    assert ROWAN_BINARY.samefile(f"/proc/{client.get_pid()}/exe")


def wait_until_cache_is_verified(host):
    wait_until((host.state_directory / "verified-cache.backup").exists, "the mount has asked its site")


def remove_verification_mark(host):
    for state_path in host.state_directory.glob("verified-cache*"):
        state_path.unlink()


def test_read_only_mounts_are_taken_over_while_in_use(old_cluster, old_release):
    cluster = old_cluster
    for _ in iterate_upgrade_phases(cluster):
        cluster.command_prefix = old_release
        live, snapshot = cluster.mount("assets", "--read-only"), cluster.mount("assets@approved")
        release = cluster.mount_release("assets")
        cluster.command_prefix = NEW_RELEASE
        wait_until_cache_is_verified(release)
        with contextlib.ExitStack() as stack:
            readers = [stack.enter_context((directory / "texture").open("rb", buffering=0))
                       for directory in (live.path, snapshot.path, release.path / "current/assets")]
            for client in (live, snapshot, release):
                take_over(client)
            assert [reader.read() for reader in readers] == [CONTENT] * 3


@pytest.mark.parametrize("options", [(), ("--write-back",), ("--kernel-cache",)], ids=str)
def test_writable_mount_without_shared_mappings_is_taken_over_while_in_use(old_cluster, old_release, old_kernel,
                                                                           options):
    cluster = old_cluster
    observer = cluster.mount("assets").path
    for phase in iterate_upgrade_phases(cluster):
        cluster.command_prefix = [*old_kernel, *old_release]
        live = cluster.mount("assets", *options)
        cluster.command_prefix = NEW_RELEASE
        with ((live.path / phase).open("w+b", buffering=0) as file,
              (live.path / "unlinked").open("w+b", buffering=0) as unlinked):
            fcntl.flock(file, fcntl.LOCK_EX)
            file.write(CONTENT)
            unlinked.write(CONTENT)
            (live.path / "unlinked").unlink()
            take_over(live, old_kernel)
            file.write(b"appended")
            assert os.pread(unlinked.fileno(), len(CONTENT), 0) == CONTENT
            with (observer / phase).open("rb") as observed:
                assert observed.read() == CONTENT + b"appended"
                with expect_errno(errno.EAGAIN):
                    fcntl.flock(observed, fcntl.LOCK_SH | fcntl.LOCK_NB)
        run_task(live.path, observer, f"task-{phase}", uses_mapping=phase == "confirmed")
        wait_until(lambda: cluster.run_json("volume", "unfinished", "assets") == [], "the files are finished")


def test_unlock_of_the_last_lost_range_ends_errors_after_a_takeover(create_cluster, old_release, old_kernel):
    cluster = create_cluster("--sites", 0, "--stores", 3, "--gateways", 2, "--set", "meta.session_timeout=10s")
    cluster.run("volume", "create", "shots")
    other = cluster.mount("shots")
    cluster.command_prefix = [*old_kernel, *old_release]
    live = cluster.mount("shots")
    cluster.command_prefix = NEW_RELEASE
    check_unlock_of_inherited_lost_ranges(live, other, lambda client: take_over(client, old_kernel))


@pytest.mark.skipif(KERNEL_VERSION < (6, 6), reason="the previous release allows shared mappings from Linux 6.6 on")
@pytest.mark.parametrize("options", [(), ("--write-back",)], ids=str)
def test_writable_mount_with_shared_mappings_serves_on_after_the_refusal(old_cluster, options):
    observer, live = old_cluster.mount("assets").path, old_cluster.mount("assets", *options)
    with (live.path / "frame").open("wb", buffering=0) as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        file.write(CONTENT)
        with pytest.raises(CommandError, match="shared mappings.*unmount it first"):
            take_over(live)
        file.write(b"appended")
        with (observer / "frame").open("rb") as observed, expect_errno(errno.EAGAIN):
            fcntl.flock(observed, fcntl.LOCK_SH | fcntl.LOCK_NB)
    live.stop()
    take_over(live)
    assert (live.path / "frame").read_bytes() == CONTENT + b"appended"
    run_task(live.path, observer, "task", uses_mapping=False)


@pytest.mark.parametrize("is_verified", [True, False])
def test_disk_cache_is_kept_only_if_it_is_from_verified_maps(old_cluster, is_verified):
    host = old_cluster.mount_release("assets", "--no-prefetch")
    path = host.path / "current/assets/texture"
    assert path.read_bytes() == CONTENT
    cache_paths = wait_until(lambda: list(host.state_directory.glob("cache/*/data")), "the disk cache has the file")
    wait_until_cache_is_verified(host)
    if not is_verified:
        remove_verification_mark(host)
        with pytest.raises(CommandError, match="has not verified its caches; unmount it first"):
            take_over(host)
        assert path.read_bytes() == CONTENT
    host.stop()
    if not is_verified:
        # The earlier version may have discarded its cache meanwhile, after which it writes the mark again.
        remove_verification_mark(host)
    take_over(host)
    assert all(cache_path.exists() == is_verified for cache_path in cache_paths)
    assert path.read_bytes() == CONTENT
