"""`sync` and `syncfs` on a write-back mount, and the end of the block mount that they need."""

import concurrent.futures
import contextlib
import ctypes
import errno
import os
import platform
import re
import select
import signal
import struct
import subprocess
from pathlib import Path

import pytest

from harness import CommandError, wait_until
from harness.cluster import can_create_block_mounts
from harness.processes import find_pid_file_owner
from mount_support import expect_errno, run, start_python

FUSE_DESTROY = 38
SYS_PIDFD_GETFD = 438

pytestmark = pytest.mark.skipif(not can_create_block_mounts(),
                                reason="a block mount needs root, the initial mount namespace and loop devices")


@pytest.fixture
def cluster(create_cluster, fuse):
    cluster = create_cluster("--sites", 0, "--stores", 3, "--gateways", 1)
    cluster.run("volume", "create", "shots")
    return cluster


def sync_file_system(descriptor):
    if ctypes.CDLL(None, use_errno=True).syncfs(descriptor) != 0:
        raise OSError(ctypes.get_errno(), "syncfs failed")


def read_mount_column(path, column):
    return run("findmnt", "--noheadings", "--nocanonicalize", "--output", column, "--mountpoint", path,
               capture_output=True, text=True).stdout.strip()


@contextlib.contextmanager
def write_in_outage(cluster, mount, directory=None):
    """Yields a descriptor whose write of b"buffered" has returned while the only gateway is paused."""
    descriptor = os.open((directory or mount.path) / "frame", os.O_WRONLY | os.O_CREAT | os.O_TRUNC)
    cluster.pause_node("gateway-0")
    try:
        os.write(descriptor, b"buffered")
        yield descriptor
    finally:
        cluster.resume_node("gateway-0")
        ctypes.CDLL(None).close(descriptor)


def start_waiting_sync(executor, function, *arguments):
    """Returns the future of a call that has not returned for 2 s. A process would flush the files that it inherits."""
    future = executor.submit(function, *arguments)
    assert not concurrent.futures.wait([future], timeout=2).done
    return future


def count_kernel_write_errors():
    """Returns 0 outside a guest, where other tests cause such errors."""
    is_guest = "ROWAN_IS_GUEST" in os.environ
    return run("dmesg", capture_output=True, text=True).stdout.count("I/O error") if is_guest else 0


def get_disk_sequence_path(mount):
    return Path("/sys/dev/block") / read_mount_column(mount.path, "MAJ:MIN") / "diskseq"


@pytest.mark.old_kernel
def test_synced_writes_survive_a_crash_of_the_mount(cluster):
    mount = cluster.mount("shots", "--write-back")
    for content in (b"before a restart", b"after a restart", b"after a takeover"):
        if content == b"after a takeover":
            mount.start()
        with open(mount.path / "frame", "wb", buffering=0) as file:
            file.write(content)
            sync_file_system(file.fileno())
            mount.kill_server()
            assert (mount.path / "frame").read_bytes() == content


@pytest.mark.old_kernel
def test_syncfs_fails_if_it_cannot_save_buffered_writes(cluster):
    mount = cluster.mount("shots", "--write-back", "--io-timeout", 2)
    root = os.open(mount.path, os.O_RDONLY)
    for restart in (mount.start, mount.kill_server, None):
        with write_in_outage(cluster, mount):
            for _ in range(2):
                with expect_errno(errno.EIO):
                    sync_file_system(root)
        (mount.path / "frame").write_bytes(b"saved")
        sync_file_system(root)
        if restart:
            restart()
    os.close(root)


@pytest.mark.old_kernel
@pytest.mark.parametrize("has_all_volumes", [False, True], ids=["one_volume", "all_volumes"])
def test_concurrent_syncfs_calls_all_fail_if_buffered_writes_are_lost(cluster, has_all_volumes):
    """From Linux 6.6 to 6.17, an error of the loop device reaches only one of the calls that wait for it."""
    def count_successes(descriptor):
        return sum(ctypes.CDLL(None).syncfs(descriptor) == 0 for _ in range(10))

    mount = cluster.mount("--all" if has_all_volumes else "shots", "--write-back", "--io-timeout", 2)
    directory = mount.path / "shots" if has_all_volumes else mount.path
    # The kernel reads the ACL of another user's directory.
    os.chown(directory, 1234, 1234)
    root_status = mount.path.stat()
    with contextlib.ExitStack() as stack:
        descriptors = [os.open(directory, os.O_RDONLY) for _ in range(4)]
        for descriptor in descriptors:
            stack.callback(os.close, descriptor)
        with concurrent.futures.ThreadPoolExecutor(4) as executor, write_in_outage(cluster, mount, directory):
            assert list(executor.map(count_successes, descriptors)) == [0] * 4
            assert run("stat", "--cached=always", "--format=%f %u", mount.path, capture_output=True,
                       text=True).stdout == f"{root_status.st_mode:x} {root_status.st_uid}\n"
        (directory / "frame").write_bytes(b"saved")
        count_successes(descriptors[0])  # Reports the errors of other calls, as on any file system.
        assert count_successes(descriptors[0]) == 10
    assert not (mount.path / ".rowan-sync-error").exists()
    assert "may not report" not in (mount.state_directory / "log").read_text()


@pytest.mark.old_kernel
@pytest.mark.guest_only  # Elsewhere `sync` would wait for the mounts of other tests.
def test_sync_waits_for_buffered_writes_which_survive_their_host(cluster):
    mount = cluster.mount("shots", "--write-back", "--io-timeout", 0)
    with concurrent.futures.ThreadPoolExecutor() as executor, write_in_outage(cluster, mount):
        sync = start_waiting_sync(executor, os.sync)
        cluster.resume_node("gateway-0")
        sync.result(60)
        mount.stop(signal.SIGKILL)
    assert (cluster.mount("shots").path / "frame").read_bytes() == b"buffered"


@pytest.mark.old_kernel
@pytest.mark.guest_only
def test_waiting_sync_ends_with_a_killed_mount(cluster):
    mount = cluster.mount("shots", "--write-back", "--io-timeout", 0)
    sequence_path = get_disk_sequence_path(mount)
    sequence_number = sequence_path.read_text()
    with concurrent.futures.ThreadPoolExecutor() as executor, write_in_outage(cluster, mount) as descriptor:
        sync = start_waiting_sync(executor, os.sync)
        syncfs = start_waiting_sync(executor, sync_file_system, descriptor)
        for pid in (mount.find_supervisor_pid(), mount.get_pid()):
            os.kill(pid, signal.SIGKILL)
        sync.result(60)
        assert isinstance(syncfs.exception(60), OSError)
    run("umount", "--no-canonicalize", mount.path, timeout=60)
    wait_until(lambda: sequence_path.read_text() != sequence_number, "the loop device is detached")


@pytest.mark.old_kernel
def test_successor_answers_a_waiting_syncfs(cluster):
    mount = cluster.mount("shots", "--write-back", "--io-timeout", 0)
    with concurrent.futures.ThreadPoolExecutor() as executor, write_in_outage(cluster, mount) as descriptor:
        syncfs = start_waiting_sync(executor, sync_file_system, descriptor)
        mount.kill_server()
        assert not concurrent.futures.wait([syncfs], timeout=2).done
        # The gateway may still commit the predecessor's write.
        cluster.resume_node("gateway-0")
        error = syncfs.exception(120)
    assert (error and error.errno, (mount.path / "frame").read_bytes()) in [(None, b"buffered"), (errno.EIO, b"")]


@pytest.mark.old_kernel
def test_mount_that_receives_no_sync_buffers_only_on_request(cluster):
    """A takeover cannot change the type of a mount. A kernel with FUSE_HAS_SYNCFS needs no block mount."""
    mount = cluster.mount("shots", "--io-timeout", 2)
    mount.arguments.append("--write-back")
    mount.start()
    descriptor = None
    with expect_errno(errno.EIO), write_in_outage(cluster, mount) as descriptor:
        sync_file_system(descriptor)
    assert descriptor is not None or "add --allow-unsafe-sync" in (mount.state_directory / "log").read_text()

    mount.arguments.append("--allow-unsafe-sync")
    mount.start()
    with write_in_outage(cluster, mount):
        pass
    assert (mount.path / "frame").read_bytes() == b"buffered"


def test_unsafe_sync_needs_write_back(cluster):
    with pytest.raises(CommandError, match="--allow-unsafe-sync needs --write-back"):
        cluster.mount("shots", "--allow-unsafe-sync")


@pytest.mark.old_kernel
def test_block_mount_keeps_its_source_name_and_read_ahead(cluster):
    (cluster.mount("shots").path / "a/b").mkdir(parents=True)
    for source in ("shots", "shots:/a/b", "shots:a/b/"):
        mount = cluster.mount(source, "--write-back")
        assert read_mount_column(mount.path, "FSTYPE") == "fuseblk.rowan"
        source_pattern = r"/dev/loop\d+" if source.endswith("/") else source
        assert re.fullmatch(source_pattern, read_mount_column(mount.path, "SOURCE"))
        device = read_mount_column(mount.path, "MAJ:MIN")
        assert Path(f"/sys/class/bdi/{device}-fuseblk/read_ahead_kb").read_text() == "1024\n"


@pytest.mark.old_kernel
@pytest.mark.parametrize("ending", ["umount", "sigterm", "sigkill", "outage"])
def test_block_mount_ends_and_frees_its_device(cluster, ending):
    mount = cluster.mount("shots", "--write-back", "--io-timeout", 0)
    (mount.path / "frame").write_text("content")
    sequence_path = get_disk_sequence_path(mount)
    sequence_number = sequence_path.read_text()
    error_count = count_kernel_write_errors()
    if ending == "outage":
        cluster.kill_nodes("gateway-0")
        mount.kill_server()
    if ending in ("umount", "outage"):
        subprocess.run(["umount", "--no-canonicalize", mount.path], check=True, timeout=60)
    else:
        mount.stop(signal.SIGTERM if ending == "sigterm" else signal.SIGKILL)
    mount.path.rmdir()  # Detaches the copies in other tests' mount namespaces.
    wait_until(lambda: sequence_path.read_text() != sequence_number, "the loop device is detached")
    wait_until(lambda: find_pid_file_owner(mount.pid_file) is None, "the server has exited")
    assert ending == "sigkill" or count_kernel_write_errors() == error_count


def unmount_on_main_thread(process_id, path):
    """Makes `process_id`, which has `path` among its arguments, call umount2. Returns whether that call has ended."""
    seize, interrupt, get_registers, set_registers, single_step, detach = 0x4206, 0x4207, 12, 13, 9, 17
    rax, rsi, rdi, orig_rax, rip = 10, 13, 14, 15, 16
    umount2_number, epoll_wait_numbers, wait_all_flag, arguments_start_index = 166, (232, 281, 441), 0x40000000, 45

    def call_ptrace(request, registers=None):
        assert ctypes.CDLL(None).ptrace(request, process_id, None, registers) == 0

    def has_stopped():
        return os.waitpid(process_id, os.WNOHANG | wait_all_flag)[0] != 0

    def stop_in_epoll_wait():
        call_ptrace(seize)
        call_ptrace(interrupt)
        wait_until(has_stopped, "the main thread has stopped")
        call_ptrace(get_registers, saved_registers)
        if saved_registers[orig_rax] not in epoll_wait_numbers:
            call_ptrace(detach)
        return saved_registers[orig_rax] in epoll_wait_numbers

    address = int(Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()[arguments_start_index])
    address += Path(f"/proc/{process_id}/cmdline").read_bytes().index(bytes(path) + b"\0")
    saved_registers = (ctypes.c_long * 27)()
    wait_until(stop_in_epoll_wait, "the main thread waits for events")
    registers = type(saved_registers)(*saved_registers)
    registers[rax], registers[orig_rax], registers[rdi], registers[rsi] = umount2_number, -1, address, 0
    registers[rip] -= 2  # The length of the instruction `syscall`.
    call_ptrace(set_registers, registers)
    call_ptrace(single_step)
    try:
        wait_until(has_stopped, "umount2 has returned", timeout=30)
        call_ptrace(get_registers, registers)
        assert registers[rax] == 0
        return True
    except TimeoutError:
        # Another reader of the device ends the deadlock.
        process = os.pidfd_open(process_id)
        number = next(int(link.name) for link in Path(f"/proc/{process_id}/fd").iterdir()
                      if os.readlink(link) == "/dev/fuse")
        with open(ctypes.CDLL(None).syscall(SYS_PIDFD_GETFD, process, number, 0), "r+b", 0) as device:
            while select.select([device], [], [], 30)[0] and (request := device.read(8 << 20)):
                if request[4] == FUSE_DESTROY:
                    device.write(struct.pack("Ii", 16, 0) + request[8:16])
                    break
        os.close(process)
        wait_until(has_stopped, "umount2 has returned")
        return False
    finally:
        call_ptrace(set_registers, saved_registers)
        call_ptrace(detach)


@pytest.mark.old_kernel
@pytest.mark.skipif(platform.machine() != "x86_64", reason="the test sets the registers of x86-64")
def test_serving_thread_can_drop_the_last_reference_to_its_mount(cluster):
    """After `umount -l`, a read of /proc can drop it. The injected call does so without a race."""
    mount = cluster.mount("shots", "--write-back")
    assert unmount_on_main_thread(mount.get_pid(), mount.path)
    mount.path.rmdir()  # Detaches the copies in other tests' mount namespaces.
    wait_until(lambda: find_pid_file_owner(mount.pid_file) is None, "the server has exited")


@pytest.mark.xfail(reason="sync-umount: `umount` needs the superblock's lock, which a waiting `sync` holds",
                   raises=AssertionError, strict=False)
def test_umount_does_not_wait_for_a_sync_in_an_outage(cluster):
    """BLKFLSBUF takes the same lock as `sync`, and also no reference to the mount, but leaves other mounts alone."""
    mount = cluster.mount("shots", "--write-back", "--io-timeout", 20)
    device = (Path("/sys/dev/block") / read_mount_column(mount.path, "MAJ:MIN")).resolve().name
    with contextlib.ExitStack() as stack:
        writer = stack.enter_context(start_python(
            "import sys; file = open(sys.argv[1], 'wb', 0); print(flush=True); input(); file.write(b'x'); "
            "print(flush=True); input()", mount.path / "frame"))
        writer.stdout.readline()
        cluster.pause_node("gateway-0")
        try:
            writer.stdin.write("\n")
            writer.stdout.readline()
            writer.kill()
            writer.wait(60)
            sync = stack.enter_context(subprocess.Popen(["blockdev", "--flushbufs", f"/dev/{device}"]))
            wait_until(lambda: sync.poll() is not None or "request" in Path(f"/proc/{sync.pid}/wchan").read_text(),
                       "the sync waits for the mount")
            umount = stack.enter_context(subprocess.Popen(["umount", "--no-canonicalize", mount.path]))
            with contextlib.suppress(subprocess.TimeoutExpired):
                umount.wait(3)
            assert umount.poll() == 0
        finally:
            cluster.resume_node("gateway-0")
