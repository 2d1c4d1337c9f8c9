"""Quotas of volumes and users on real mounts. A write that succeeds has room, also with --write-back."""

import contextlib
import errno
import os
import signal
import tempfile
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from harness import CommandError, wait_until
from mount_support import MIB, acquire_leases, expect_errno, requires_root, run_concurrently, write_until_error

ARTIST, OTHER_ARTIST = 5001, 5002
in_both_modes = pytest.mark.parametrize("options", [[], ["--write-back"]], ids=["default", "write-back"])


def list_quotas(cluster, *arguments):
    users = cluster.run_json("volume", "quota", "shots", *arguments)["users"]
    return {user["user_id"]: (user["used_bytes"], user["quota_bytes"]) for user in users}


def test_buffering_hosts_fill_the_quota_exactly_and_lose_no_write(shots_cluster):
    shots_cluster.run("volume", "resize", "shots", "--quota", "24M")
    roots = [shots_cluster.mount("shots", "--write-back").path for _ in range(2)]
    paths = [roots[index % 2] / str(index) for index in range(4)]
    run_concurrently(*(lambda path=path: write_until_error(path) for path in paths))
    assert sum(path.stat().st_size for path in paths) == 24 * MIB
    assert write_until_error(roots[0] / "late") == 0


def test_late_write_of_a_paused_host_keeps_its_room(shots_cluster):
    shots_cluster.run("volume", "resize", "shots", "--quota", "4M")
    holder, other = shots_cluster.mount("shots", "--write-back"), shots_cluster.mount("shots")
    log_bytes = MIB // 16
    with open(holder.path / "log", "wb", buffering=0) as file:
        file.write(bytes(log_bytes))
        os.kill(holder.get_pid(), signal.SIGSTOP)
        with ThreadPoolExecutor(1) as executor:
            try:
                frame_bytes = executor.submit(write_until_error, other.path / "frame")
                wait_until(lambda: "breaking the write lease" in str(shots_cluster.read_logs()), "the lease is broken")
                # The last write waits for the allowance of the paused host.
                assert not wait([frame_bytes], timeout=2).done
            finally:
                os.kill(holder.get_pid(), signal.SIGCONT)
            assert log_bytes + frame_bytes.result() == 4 * MIB
    assert (other.path / "log").stat().st_size == log_bytes


@pytest.fixture
def write_beside_paused_host(shots_cluster):
    """Writes until an error while a host with a buffered write is paused. Yields that error and the host's file."""
    shots_cluster.run("volume", "resize", "shots", "--quota", "4M")
    holder = shots_cluster.mount("shots", "--write-back", "--gateway", "gateway-0")
    other = shots_cluster.mount("shots", "--gateway", "gateway-1")
    with open(holder.path / "log", "wb", buffering=0) as file, open(other.path / "frame", "wb", buffering=0) as frame:
        file.write(bytes(4096))
        os.fsync(file.fileno())
        # The next write cannot leave its host.
        shots_cluster.pause_node("gateway-0")
        file.write(bytes(4096))
        os.kill(holder.get_pid(), signal.SIGSTOP)
        try:
            shots_cluster.kill_nodes("gateway-0")
            with pytest.raises(OSError) as error:
                while True:
                    frame.write(bytes(4096))
        finally:
            os.kill(holder.get_pid(), signal.SIGCONT)
        yield error.value, file


def test_waiting_write_does_not_take_the_room_of_a_paused_host(write_beside_paused_host):
    _, file = write_beside_paused_host
    os.fsync(file.fileno())
    assert os.stat(file.name).st_size == 8192


def test_write_beside_a_long_paused_host_fails_only_at_the_quota(write_beside_paused_host):
    error, _ = write_beside_paused_host
    assert error.errno == errno.EDQUOT


def test_quota_can_be_filled_while_a_buffering_host_is_paused(create_cluster, fuse):
    cluster = create_cluster("--sites", 0, "--set", "meta.session_timeout=15s")
    cluster.run("volume", "create", "shots", "--quota", "4M")
    holder, other = cluster.mount("shots", "--write-back"), cluster.mount("shots")
    file = open(holder.path / "log", "wb", buffering=0)
    file.write(bytes(MIB // 16))
    os.kill(holder.get_pid(), signal.SIGSTOP)
    try:
        frame_bytes = write_until_error(other.path / "frame")
    finally:
        os.kill(holder.get_pid(), signal.SIGCONT)
        # The paused host's session has expired, so its write fails unless it was saved before the pause.
        with contextlib.suppress(OSError):
            file.close()
    assert frame_bytes + (other.path / "log").stat().st_size == 4 * MIB


def test_new_quota_applies_to_an_open_file_and_loses_no_buffered_write(shots_cluster):
    path = shots_cluster.mount("shots", "--write-back").path / "frame"
    with open(path, "wb", buffering=0) as file:
        file.write(bytes(8192))
        shots_cluster.run("volume", "resize", "shots", "--quota", "4K")
        with expect_errno(errno.EDQUOT):
            file.write(b"1")
    assert path.stat().st_size == 8192


def test_nothing_is_buffered_while_the_stores_are_nearly_full(create_cluster, fuse):
    cluster = create_cluster("--stores", 3, "--gateways", 1, "--sites", 0, "--set", "store.capacity=16M")
    cluster.run("volume", "create", "shots")
    root = cluster.mount("shots", "--write-back").path
    wait_until(lambda: os.statvfs(root).f_bavail > 0, "the gateway knows the free space")
    assert write_until_error(root / "frame", errno.ENOSPC) > 0


@in_both_modes
def test_closed_temporary_files_do_not_count(shots_cluster, options):
    shots_cluster.run("volume", "resize", "shots", "--quota", "4M")
    root = shots_cluster.mount("shots", *options).path
    for _ in range(5):
        with tempfile.TemporaryFile(dir=root) as file:
            file.write(bytes(3 * MIB))
        with open(root / "temporary", "wb") as file:
            os.unlink(file.name)
            file.write(bytes(3 * MIB))


@in_both_modes
@pytest.mark.parametrize("is_anonymous", [False, True], ids=["unlinked", "anonymous"])
def test_other_host_has_the_room_of_a_temporary_file_when_close_returns(shots_cluster, options, is_anonymous):
    shots_cluster.run("volume", "resize", "shots", "--quota", "4M")
    root, other_root = shots_cluster.mount("shots", *options).path, shots_cluster.mount("shots").path
    for _ in range(10):
        with tempfile.TemporaryFile(dir=root) if is_anonymous else open(root / "temporary", "wb") as file:
            (root / "temporary").unlink(missing_ok=True)
            file.write(bytes(3 * MIB))
        status = os.statvfs(other_root)
        assert status.f_bavail * status.f_frsize > 2 * MIB


@pytest.mark.parametrize("is_anonymous", [False, True], ids=["unlinked", "anonymous"])
def test_lowered_quota_applies_to_a_leased_file_without_a_name(shots_cluster, is_anonymous):
    shots_cluster.run("volume", "resize", "shots", "--quota", "1G")
    root = shots_cluster.mount("shots", "--write-back").path
    with tempfile.TemporaryFile(dir=root, buffering=0) if is_anonymous else open(root / "temporary", "wb", 0) as file:
        (root / "temporary").unlink(missing_ok=True)
        for _ in range(2):
            file.write(bytes(1000))
        shots_cluster.run("volume", "resize", "shots", "--quota", "64K")
        with expect_errno(errno.EDQUOT):
            file.write(bytes(MIB // 4))


def test_block_count_excludes_truncated_data(shots_cluster):
    path = shots_cluster.mount("shots", "--write-back").path / "sparse"
    with open(path, "wb", buffering=0) as file:
        for index in range(2400):
            os.pwrite(file.fileno(), bytes(4096), index * MIB)
    # So much data on both sides is counted in the background, which must end the mount's lease on the attributes.
    os.truncate(path, 1200 * MIB)
    acquire_leases(path.stat)
    wait_until(lambda: path.stat().st_blocks == 1200 * 8, "st_blocks is that of the remaining data")
    os.truncate(path, 0)
    os.truncate(path, 1200 * MIB)
    assert path.stat().st_blocks == 0


@requires_root
@in_both_modes
def test_user_quotas_limit_writes_and_changes_of_owner(shots_cluster, options):
    root = shots_cluster.mount("shots", *options).path
    (root / "earlier").write_bytes(bytes(MIB))
    os.chown(root / "earlier", ARTIST, -1)
    assert list_quotas(shots_cluster) == {}
    assert list_quotas(shots_cluster, "--default-user", "2M") == {ARTIST: (MIB, 2 * MIB)}
    assert list_quotas(shots_cluster, "--user", OTHER_ARTIST, "3M") == {OTHER_ARTIST: (0, 3 * MIB)}
    assert write_until_error(root / "first", user_id=ARTIST) == MIB
    shots_cluster.kill_nodes(shots_cluster.get_leader("shots"))
    assert write_until_error(root / "second", user_id=OTHER_ARTIST) == 3 * MIB
    with open(root / "third", "wb", buffering=0) as file:
        file.write(bytes(4096))
        with expect_errno(errno.EDQUOT):
            os.fchown(file.fileno(), ARTIST, -1)
        assert os.fstat(file.fileno()).st_uid == 0
        (root / "earlier").unlink()
        os.fchown(file.fileno(), ARTIST, -1)
    wait_until(lambda: shots_cluster.try_json("status"), "the catalog has a leader")
    shots_cluster.run("volume", "quota", "shots", "--user", OTHER_ARTIST, "--remove")
    assert list_quotas(shots_cluster) == {ARTIST: (MIB + 4096, 2 * MIB), OTHER_ARTIST: (3 * MIB, 2 * MIB)}


def test_quota_command_rejects_bad_input(shots_cluster):
    shots_cluster.run("volume", "create", "disk", "--block", "1M")
    for arguments, message in [("shots 1G", "--user or --default-user"),
                               ("shots --user root --default-user 1G", "--user or --default-user"),
                               ("shots --default-user", "needs SIZE"),
                               ("shots --user root 1G --remove", "SIZE or --remove"),
                               ("shots --user no-such-user 1G", "no-such-user"),
                               ("shots --user 4294967296 1G", "4294967296"),
                               ("shots --user root much", "much"),
                               ("disk --user root 1G", "block volume"),
                               ("absent", "does not exist")]:
        with pytest.raises(CommandError, match=message):
            shots_cluster.run("volume", "quota", *arguments.split())
    assert list_quotas(shots_cluster) == {}
    assert list_quotas(shots_cluster, "--user", "root", "1M") == {0: (0, MIB)}
