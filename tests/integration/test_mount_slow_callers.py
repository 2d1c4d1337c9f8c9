"""The kernel's size, pages and permissions stay right however late a caller or a reply runs."""

import contextlib
import errno
import mmap
import os
import time

from harness import wait_until
from mount_support import MIB, requires_root, run
from page_cache_support import PAGE, pause_nodes
from system_call_support import IOCB_CMD_PWRITEV, create_asynchronous_call, repeat_in_process


def test_reply_to_fchmod_does_not_zero_a_page_in_a_pipe(shots_cluster):
    """Without a watch, that reply is often the first to bring a smaller size."""
    local_path, remote_path = (shots_cluster.mount("shots", "--no-leases").path / "file" for _ in range(2))
    remote_path.write_bytes(b"x" * 3000)
    with open(local_path, "rb", 0) as local, open(remote_path, "ab", 0) as remote, contextlib.ExitStack() as stack:
        def splice_file():
            pipe_output, pipe_input = os.pipe()
            with open(pipe_output, "rb", 0) as output:
                for _ in range(12):
                    os.splice(local.fileno(), pipe_input, PAGE, 0)
                    time.sleep(0.0005)
                os.close(pipe_input)
                assert 0 not in output.read()

        for function in [splice_file] * 4 + [lambda: os.fchmod(local.fileno(), 0o644)]:
            stack.enter_context(repeat_in_process(function))
        for index in range(600):
            if os.fstat(remote.fileno()).st_size > 1100:
                remote.truncate(1 + index * 331 % 1100)
            remote.write(b"x" * (1 + index * 997 % 2000))


@requires_root
def test_access_uses_the_current_mode_on_a_slow_detached_mount(shots_cluster):
    remote_path = shots_cluster.mount("shots", "--gateway", "gateway-1").path / "log"
    remote_path.touch()
    os.chown(remote_path, 1234, 1234)
    shots_cluster.command_prefix = ["setpriv", "--bounding-set", "-sys_ptrace"]
    local = shots_cluster.mount("shots", "--gateway", "gateway-0", "--no-failover", "--no-leases")
    root = os.open(local.path, os.O_PATH)
    descriptors = []

    def append_byte():
        if not descriptors:
            os.setuid(1234)
            descriptors.append(os.open("log", os.O_WRONLY | os.O_APPEND, dir_fd=root))
        os.write(descriptors[0], b"x")

    def throttle_gateway():
        with pause_nodes(shots_cluster, ["gateway-0"]):
            time.sleep(0.4)
        time.sleep(0.001)

    with contextlib.ExitStack() as stack:
        stack.callback(os.close, root)
        stack.enter_context(repeat_in_process(append_byte))
        wait_until(lambda: remote_path.stat().st_size > 0, "the writer has opened the file")
        run("umount", "--lazy", local.path)
        stack.enter_context(repeat_in_process(throttle_gateway))
        for is_readable in (False, True):
            remote_path.chmod(0o644 if is_readable else 0o600)
            os.setresuid(4321, 4321, 0)
            try:
                assert os.access("log", os.R_OK, dir_fd=root) == is_readable
            finally:
                os.setresuid(0, 0, 0)


@requires_root
def test_repeated_write_beyond_the_quota_does_not_undo_a_truncation(shots_cluster):
    shots_cluster.run("volume", "create", "small", "--quota", "1M")
    remote_root = shots_cluster.mount("small").path
    (remote_root / "filler").write_bytes(b"x" * (MIB * 3 // 4))
    shots_cluster.command_prefix = ["setpriv", "--bounding-set", "-sys_ptrace"]
    local_root = shots_cluster.mount("small").path
    write_buffers = create_asynchronous_call(IOCB_CMD_PWRITEV)
    for name in map(str, range(5)):
        with open(local_root / name, "ab", 0) as file:
            file.write(b"x" * 5000)
            (remote_root / name).write_bytes(b"rotated")
            for _ in range(5):
                assert write_buffers(file.fileno(), [bytearray(MIB // 2)]) == -errno.EDQUOT
        assert (remote_root / name).read_bytes() == b"rotated"


def test_mapping_has_the_first_write_after_a_volume_move(create_cluster, fuse):
    cluster = create_cluster("--sites", 0, "--stores", 3, "--gateways", 2)
    cluster.run("volume", "create", "shots")
    local_path, remote_path = (cluster.mount("shots", "--gateway", f"gateway-{index}").path / "file"
                               for index in range(2))
    remote_path.write_bytes(bytes(PAGE))
    shards = {group["name"] for group in cluster.run_json("status")["groups"]} - {"catalog"}
    stale_count = value = 0
    with open(local_path, "rb") as file, mmap.mmap(file.fileno(), 0, mmap.MAP_PRIVATE, mmap.PROT_READ) as mapping, \
            open(remote_path, "r+b", 0) as remote:
        for _ in range(6):
            target = min(shards - {cluster.run_json("volume", "show", "shots")["shard"]})
            move, is_stale, remaining_count = cluster.spawn("volume", "move", "shots", target), False, 3
            while remaining_count > 0:
                remaining_count -= move.poll() is not None
                assert mapping[1] == 0
                value = value % 255 + 1
                os.pwrite(remote.fileno(), bytes([value]), 0)
                is_stale |= mapping[0] != value
            assert move.returncode == 0
            stale_count += is_stale
    # A writer stops waiting for a host that is starved.
    assert stale_count <= 1
