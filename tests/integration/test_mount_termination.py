"""A mount ends, or goes on, whatever its processes and the kernel are waiting for."""

import contextlib
import fcntl
import os
import signal
import subprocess
from pathlib import Path

import pytest

from harness import wait_until
from harness.processes import find_pid_file_owner
from mount_support import MIB, requires_root, start_python, try_lock
from page_cache_support import is_waiting_for_page, list_wait_channels, pause_nodes

# After a line of input, it loads the byte at the offset argv[2].
PAGE_READER = """
import mmap, os, sys
mapping = mmap.mmap(os.open(sys.argv[1], os.O_RDONLY), 0, mmap.MAP_PRIVATE)
mapping.madvise(mmap.MADV_RANDOM)
print(flush=True)
input()
mapping[int(sys.argv[2])]
"""
LOCK_HOLDER = """
import fcntl, sys
file = open(sys.argv[1], "w+")
file.write("sa")
file.flush()
fcntl.flock(file, fcntl.LOCK_EX)
print(flush=True)
input()
file.write("ved")
file.close()
"""


@pytest.fixture
def cluster(create_cluster, fuse):
    cluster = create_cluster("--sites", 0, "--stores", 3, "--gateways", 1)
    cluster.run("volume", "create", "shots")
    return cluster


def find_watchdogs(supervisor_pid):
    def list_request_files(pid):
        with contextlib.suppress(OSError):
            return {path.stat().st_ino for path in Path(f"/proc/{pid}/fd").iterdir()
                    if "rowan-requests" in os.readlink(path)}
        return set()

    pids = subprocess.run(["pgrep", "-x", "rowan-watchdog"], capture_output=True, text=True).stdout.split()
    return [int(pid) for pid in pids if list_request_files(pid) & list_request_files(supervisor_pid)]


def is_locked(path):
    with open(path) as file:
        return not try_lock(fcntl.flock, file, fcntl.LOCK_EX | fcntl.LOCK_NB)


def start_holder(path):
    holder = start_python(LOCK_HOLDER, path)
    holder.stdout.readline()
    return holder


def assert_holder_is_intact(holder, other_path):
    assert is_locked(other_path)
    holder.communicate("\n", timeout=60)
    assert (holder.returncode, other_path.read_text()) == (0, "saved")


@requires_root
@pytest.mark.parametrize(("signal_number", "includes_watchdog"), [
    (signal.SIGTERM, True), pytest.param(signal.SIGKILL, False, marks=pytest.mark.old_kernel),
    # Recent kernels end the notification's wait at SIGKILL.
    pytest.param(signal.SIGKILL, True, marks=[pytest.mark.old_kernel, pytest.mark.guest_only, pytest.mark.xfail(
        reason="connector-11: nothing ends the connection after SIGKILL of all processes",
        raises=subprocess.TimeoutExpired)])])
def test_mount_ends_while_a_notification_waits_for_a_page(cluster, tmp_path, signal_number, includes_watchdog):
    remote_path = cluster.mount("shots").path / "file"
    (tmp_path / "content").write_bytes(os.urandom(16 * MIB))
    cluster.run("import", tmp_path / "content", "shots:file")
    mount = cluster.mount("shots")
    server_pid, supervisor_pid = mount.get_pid(), mount.find_supervisor_pid()
    # Only a forced unmount could end the processes after a failure.
    subprocess.run(["mount", "--bind", mount.path, tmp_path], check=True)
    try:
        readers = [start_python(PAGE_READER, mount.path / "file", offset * MIB) for offset in (6, 12)]
        assert all(reader.stdout.readline() for reader in readers)

        def start_page_fault(reader):
            reader.stdin.write("\n")
            wait_until(lambda: is_waiting_for_page(reader.pid), "a fault waits for its page")

        with pause_nodes(cluster, cluster.list_nodes("store")):
            start_page_fault(readers[0])
            os.utime(remote_path)
            wait_until(lambda: is_waiting_for_page(server_pid), "a notification waits for that page")
            if signal_number == signal.SIGKILL:
                # The kernel ends the requests that the server has read, but this one stays queued.
                os.kill(server_pid, signal.SIGSTOP)
                start_page_fault(readers[1])
            else:
                readers[1].kill()
            for pid in [*(find_watchdogs(supervisor_pid) if includes_watchdog else []), supervisor_pid, server_pid]:
                os.kill(pid, signal_number)
            for reader in readers:
                reader.wait(timeout=30)
        wait_until(lambda: not list_wait_channels(server_pid) and not list_wait_channels(supervisor_pid),
                   "all threads of the mount have exited")
    finally:
        subprocess.run(["umount", "--no-canonicalize", "--force", "--lazy", tmp_path], check=False)


@requires_root
def test_changing_owner_of_root_leaves_other_mounts_serving(cluster):
    first, second = cluster.mount("shots").path, cluster.mount("shots").path
    second.stat()
    os.chown(first, 1000, 1000)
    listing = subprocess.Popen(["stat", "--format=%u", second], stdout=subprocess.PIPE, text=True)
    assert listing.communicate(timeout=30)[0] == "1000\n"


def test_overlapping_mount_commands_take_over_in_turn(cluster):
    mount, other_mount = cluster.mount("shots"), cluster.mount("shots")
    holder = start_holder(mount.path / "lock")
    commands = [cluster.spawn(*mount.arguments, "--state-directory", mount.state_directory) for _ in range(6)]
    assert [command.wait(timeout=60) for command in commands] == [0] * len(commands)
    assert_holder_is_intact(holder, other_mount.path / "lock")


def resume_meta_servers(cluster):
    for name in cluster.list_nodes("meta"):
        cluster.resume_node(name)


def start_stalled_takeover(cluster, mount):
    """Returns the command and its server, which has the mount's state and cannot become ready."""
    supervisor_pid, server_pid = mount.find_supervisor_pid(), mount.get_pid()
    os.kill(server_pid, signal.SIGSTOP)
    command = cluster.spawn(*mount.arguments, "--state-directory", mount.state_directory, "--foreground")
    children = Path(f"/proc/{command.pid}/task/{command.pid}/children")
    # Only while it stops its server does the supervisor wait with a timeout, which is the third argument of `poll`.
    wait_until(lambda: Path(f"/proc/{supervisor_pid}/syscall").read_text().split()[3:4] == [hex(30_000)],
               "the supervisor has been told to suspend the mount")
    for name in cluster.list_nodes("meta"):
        cluster.pause_node(name)
    os.kill(server_pid, signal.SIGKILL)
    return command, int(wait_until(children.read_text, "the new server has started"))


@requires_root
def test_takeover_with_open_file_survives_slow_cluster(cluster):
    mount, other_mount = cluster.mount("shots"), cluster.mount("shots")
    holder = start_holder(mount.path / "lock")
    command, _ = start_stalled_takeover(cluster, mount)
    with pytest.raises(subprocess.TimeoutExpired):
        command.wait(timeout=2)
    resume_meta_servers(cluster)
    assert_holder_is_intact(holder, other_mount.path / "lock")
    assert command.poll() is None


@requires_root
def test_killed_takeover_returns_mount_to_old_supervisor(cluster):
    mount, other_mount = cluster.mount("shots"), cluster.mount("shots")
    holder = start_holder(mount.path / "lock")
    supervisor_pid = mount.find_supervisor_pid()
    command, new_server_pid = start_stalled_takeover(cluster, mount)
    command.kill()
    command.wait()
    resume_meta_servers(cluster)
    wait_until(lambda: not list_wait_channels(new_server_pid), "the new server has exited", timeout=30)
    assert_holder_is_intact(holder, other_mount.path / "lock")
    assert mount.find_supervisor_pid() == supervisor_pid
    mount.start()


# Writes once before a line of input, and once after it.
WRITER = """
import os, sys
descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT)
os.write(descriptor, b"first")
os.fsync(descriptor)
print(flush=True)
input()
os.write(descriptor, b"second")
print(flush=True)
input()
"""


def becomes_true(predicate):
    with contextlib.suppress(TimeoutError):
        return wait_until(predicate, timeout=6)
    return False


def unmount_with_buffered_write(cluster):
    """Returns the mount after its processes have exited, or 18 s have passed. The gateway stays down."""
    mount = cluster.mount("shots", "--write-back", "--io-timeout", 0)
    writer = start_python(WRITER, mount.path / "frame")
    writer.stdout.readline()
    cluster.kill_nodes("gateway-0")
    writer.stdin.write("\n")
    becomes_true(lambda: "pipe" in Path(f"/proc/{writer.pid}/wchan").read_text() and writer.stdout.readline())
    writer.send_signal(signal.SIGKILL)
    writer.wait()
    subprocess.run(["umount", "--no-canonicalize", mount.path], check=True)
    with contextlib.suppress(TimeoutError):
        wait_until(lambda: find_pid_file_owner(mount.pid_file) is None, timeout=18)
    return mount


@requires_root
@pytest.mark.xfail(reason="mount-20: unsaved writes keep the processes after umount", raises=AssertionError,
                   strict=False)
def test_processes_exit_after_unmount_in_outage(cluster):
    assert find_pid_file_owner(unmount_with_buffered_write(cluster).pid_file) is None


@requires_root
def test_unmounted_server_saves_its_buffered_write_after_an_outage(cluster):
    mount = unmount_with_buffered_write(cluster)
    cluster.start_node("gateway-0")
    wait_until(lambda: find_pid_file_owner(mount.pid_file) is None, "the server has exited")
    assert (cluster.mount("shots").path / "frame").read_bytes().endswith(b"second")
