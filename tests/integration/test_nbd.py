"""Block volumes through real NBD clients."""

import contextlib
import errno
import json
import os
import random
import signal
import socket
import stat
import struct
import subprocess
import threading
import time

import nbd
import pytest

from harness import wait_until
from mount_support import MIB, acquire_leases, requires_root, run_concurrently

SIZE = 48 * MIB


@pytest.fixture
def cluster(create_cluster):
    cluster = create_cluster("--sites", 0)
    cluster.run("volume", "create", "disk", "--block", SIZE)
    return cluster


@pytest.fixture
def servers(cluster):
    return [cluster.serve_nbd("disk", "--gateway", f"gateway-{index}") for index in range(2)]


def run(*command, check=True):
    return subprocess.run([str(word) for word in command], check=check, timeout=600, stdout=subprocess.PIPE, text=True)


def run_qemu_io(server, *commands, options=(), check=True):
    return run("qemu-io", "-f", "raw", *options, *(f"-c{command}" for command in commands), server.uri, check=check)


def connect_without_extensions(server):
    connection = socket.socket(socket.AF_UNIX)
    connection.connect(str(server.path))
    assert connection.recv(18, socket.MSG_WAITALL).startswith(b"NBDMAGIC")
    connection.sendall(struct.pack(">I8sII", 3, b"IHAVEOPT", 1, 0))
    assert struct.unpack(">QH", connection.recv(10, socket.MSG_WAITALL))[0] == SIZE
    return connection


def send_request(connection, command, offset, length, payload=b""):
    """Returns the error number of the simple reply."""
    connection.sendall(struct.pack(">IHHQQI", 0x25609513, 0, command, 77, offset, length) + payload)
    magic, error, cookie = struct.unpack(">IIQ", connection.recv(16, socket.MSG_WAITALL))
    assert (magic, cookie) == (0x67446698, 77)
    return error


def test_export_is_private_and_advertises_its_features(servers):
    assert stat.S_IMODE(servers[0].path.stat().st_mode) == 0o600
    [export] = json.loads(run("nbdinfo", "--json", "--list", servers[0].uri).stdout)["exports"]
    assert (export["export-name"], export["export-size"], export["contexts"]) == ("disk", SIZE, ["base:allocation"])
    assert all(export[f"can_{feature}"] for feature in ("flush", "fua", "trim", "zero", "multi_conn"))


def test_copied_image_is_identical_through_the_other_gateway(servers, tmp_path):
    image = tmp_path / "image"
    image.write_bytes(random.Random(1).randbytes(SIZE))
    run("nbdcopy", "--connections=4", f"--request-size={32 * MIB}", image, servers[0].uri)
    run("qemu-img", "compare", "-f", "raw", "-F", "raw", image, servers[1].uri)
    image.write_bytes(random.Random(2).randbytes(MIB) + bytes(SIZE - MIB))
    run("qemu-img", "convert", "-n", "-f", "raw", "-O", "raw", image, servers[1].uri)
    run("nbdcopy", f"--request-size={32 * MIB}", servers[0].uri, tmp_path / "copy")
    run("cmp", image, tmp_path / "copy")


def test_fio_verifies_through_the_other_gateway(servers):
    job = ["fio", "--name=job", "--ioengine=nbd", "--size=16m", "--rw=randwrite", "--bsrange=512-128k", "--iodepth=64",
           "--verify=crc32c", "--verify_state_save=0"]
    run(*job, f"--uri={servers[0].uri}")
    run(*job, f"--uri={servers[1].uri}", "--verify_only")


def list_thread_names(server):
    return run("ps", "-L", "-o", "comm=", "-p", server.get_pid()).stdout.split()


def test_only_a_deep_queue_starts_transfer_threads(servers):
    run_qemu_io(servers[0], "write -P 7 1M 1M", "read -P 7 1M 1M")
    assert {"transfer-1", "send-1"}.isdisjoint(list_thread_names(servers[0]))
    run("fio", "--name=job", "--ioengine=nbd", f"--uri={servers[0].uri}", f"--size={SIZE}", "--rw=write", "--bs=1m",
        "--iodepth=16", "--verify=crc32c", "--verify_state_save=0")
    assert ("transfer-1" in list_thread_names(servers[0])) == (len(os.sched_getaffinity(0)) >= 4)


def test_deep_queues_of_small_requests_keep_their_data_on_several_connections(servers):
    job = ["fio", "--name=job", "--ioengine=nbd", "--size=4m", "--offset_increment=4m", "--numjobs=4", "--iodepth=64",
           "--rw=randwrite", "--bs=4k", "--verify=crc32c", "--verify_state_save=0"]
    run(*job, f"--uri={servers[0].uri}")
    run(*job, f"--uri={servers[1].uri}", "--verify_only")
    core_count = len(os.sched_getaffinity(0))
    assert ("transfer-1" in list_thread_names(servers[0])) == (core_count >= 4)
    assert ("send-1" in list_thread_names(servers[0])) == (core_count >= 8)


def test_clients_that_stop_reading_do_not_block_the_send_threads(servers):
    run_qemu_io(servers[0], "write -P 7 0 16k")
    request_count = 1000
    connections = [connect_without_extensions(servers[0]) for _ in range(6)]
    for connection in connections:
        connection.sendall(struct.pack(">IHHQQI", 0x25609513, 0, 0, 77, 0, 16384) * request_count)
        connection.recv(1, socket.MSG_PEEK)
    connections.pop(0).close()
    expected_replies = (struct.pack(">IIQ", 0x67446698, 0, 77) + bytes([7]) * 16384) * request_count
    assert all(connection.recv(len(expected_replies), socket.MSG_WAITALL) == expected_replies
               for connection in reversed(connections))


def test_deep_queue_survives_gateway_failures(cluster, servers, tmp_path):
    image = tmp_path / "image"
    faults = [lambda: None, lambda: cluster.pause_node("gateway-0"), lambda: cluster.kill_nodes("gateway-2")]
    for seed, inject_fault in enumerate(faults):
        image.write_bytes(random.Random(seed).randbytes(SIZE))
        inject_fault()
        run("nbdcopy", f"--request-size={MIB}", image, servers[0].uri)
        run("nbdcopy", f"--request-size={MIB}", servers[0].uri, tmp_path / "copy")
        run("cmp", image, tmp_path / "copy")


def test_backlog_of_replies_outlasts_a_client_that_stops_reading(servers):
    run_qemu_io(servers[0], "write -P 7 0 4M")
    stalled, abandoned = (connect_without_extensions(servers[0]) for _ in range(2))
    for connection in (stalled, abandoned):
        connection.sendall(struct.pack(">IHHQQI", 0x25609513, 0, 0, 77, 0, 4 * MIB) * 8)
        connection.recv(1, socket.MSG_PEEK)
    abandoned.close()
    run_qemu_io(servers[0], "read -P 7 0 4M")
    expected_reply = struct.pack(">IIQ", 0x67446698, 0, 77) + bytes([7]) * (4 * MIB)
    assert all(stalled.recv(len(expected_reply), socket.MSG_WAITALL) == expected_reply for _ in range(8))


def test_trim_and_write_zeroes_make_holes(servers):
    run_qemu_io(servers[0], "write -f -P 7 1M 5M", "discard 2M 1M", "write -z -u 4M 1M", "flush")
    run_qemu_io(servers[1], "read -P 7 1M 1M", "read -P 0 2M 1M", "read -P 0 4M 1M")
    extents = json.loads(run("nbdinfo", "--map", "--json", servers[1].uri).stdout)
    assert [(extent["offset"], extent["length"]) for extent in extents if extent["type"] == 0] == [
        (MIB, MIB), (3 * MIB, MIB), (5 * MIB, MIB)]


def test_zeroes_without_a_hole_are_provisioned(cluster, servers):
    cluster.run("volume", "resize", "disk", "--quota", 40 * MIB)
    handle = nbd.NBD()
    handle.connect_uri(servers[0].uri)
    handle.pwrite(b"old", MIB)
    with pytest.raises(nbd.Error) as raised:
        handle.zero(MIB, MIB, nbd.CMD_FLAG_NO_HOLE | nbd.CMD_FLAG_FAST_ZERO)
    assert (raised.value.errnum, handle.pread(3, MIB)) == (errno.ENOTSUP, b"old")
    handle.zero(40 * MIB, 0, nbd.CMD_FLAG_NO_HOLE)
    assert handle.pread(3, MIB) == bytes(3)
    with pytest.raises(nbd.Error) as raised:
        handle.pwrite(b"x", 40 * MIB)
    assert raised.value.errnum == errno.ENOSPC
    handle.pwrite(b"x", 40 * MIB - 1)


def test_sigterm_answers_the_requests_in_flight_and_refuses_later_ones(cluster):
    server = cluster.serve_nbd("disk", "--gateway", "gateway-0", "--no-failover")
    with connect_without_extensions(server) as connection:
        cluster.pause_node("gateway-0")
        connection.sendall(struct.pack(">IHHQQI", 0x25609513, 0, 1, 99, 0, 3) + b"new")
        flush = 3
        assert send_request(connection, flush, 0, 0) == 0
        os.kill(server.get_pid(), signal.SIGTERM)
        wait_until(lambda: send_request(connection, flush, 0, 0) == errno.ESHUTDOWN, "the server refuses requests")
        cluster.resume_node("gateway-0")
        assert struct.unpack(">IIQ", connection.recv(16, socket.MSG_WAITALL))[1:] == (0, 99)


def test_writes_before_a_disconnect_request_are_applied_beside_another_client(cluster):
    server = cluster.serve_nbd("disk", "--gateway", "gateway-0", "--no-failover")
    write, disconnect, write_count = 1, 2, 8
    reader = nbd.NBD()
    reader.connect_uri(server.uri)
    with connect_without_extensions(server) as connection:
        cluster.pause_node("gateway-0")
        for offset in range(write_count):
            connection.sendall(struct.pack(">IHHQQI", 0x25609513, 0, write, offset, offset, 1) + b"x")
        connection.sendall(struct.pack(">IHHQQI", 0x25609513, 0, disconnect, 0, 0, 0))
    cookie = reader.aio_pread(nbd.Buffer(1), MIB)
    time.sleep(0.2)  # The server receives the read while the writes are in progress.
    cluster.resume_node("gateway-0")
    while not reader.aio_command_completed(cookie):
        reader.poll(-1)
    assert reader.pread(write_count, 0) == b"x" * write_count


def test_snapshot_export_is_frozen_and_read_only(cluster, servers):
    run_qemu_io(servers[0], "write -P 1 0 4k")
    cluster.run("snapshot", "create", "disk", "monday")
    run_qemu_io(servers[0], "write -P 2 0 4k")
    snapshot = cluster.serve_nbd("disk@monday")
    run_qemu_io(snapshot, "read -P 1 0 4k", options=["-r"])
    with connect_without_extensions(snapshot) as connection:
        assert send_request(connection, 1, 0, 1, b"x") == 1


def test_exclusive_export_fences_the_previous_writer(cluster, servers):
    successor = cluster.serve_nbd("disk", "--exclusive")
    run_qemu_io(successor, "write -P 2 0 4k")
    assert run_qemu_io(servers[0], "write -P 1 0 4k", check=False).returncode != 0
    run_qemu_io(successor, "read -P 2 0 4k")


def test_invalid_requests_fail_alone_and_garbage_closes_one_connection(servers):
    with connect_without_extensions(servers[0]) as connection, connect_without_extensions(servers[0]) as broken:
        broken.sendall(bytes(28))
        assert broken.recv(1) == b""
        assert send_request(connection, 1, SIZE - 1, 2, b"ab") == 28
        assert send_request(connection, 1, 0, 33 * MIB, bytes(33 * MIB)) == 22
        assert send_request(connection, 99, 0, 0) == 22
        assert send_request(connection, 1, SIZE - 3, 3, b"abc") == 0
        assert send_request(connection, 0, SIZE - 4, 4) == 0
        assert connection.recv(4, socket.MSG_WAITALL) == b"\0abc"


def test_socket_in_use_is_refused_and_a_stale_one_is_replaced(cluster, servers):
    refused = cluster.run("nbd", "disk", "--socket", servers[0].path, "--state-directory", cluster.root / "state",
                          check=False)
    assert refused.returncode != 0 and "is in use" in refused.stderr
    servers[0].stop(9)
    servers[0].start()
    run_qemu_io(servers[0], "read -P 0 0 4k")
    servers[0].stop()
    assert not servers[0].path.exists()


def test_resize_keeps_open_connections_and_grows_new_ones(cluster, servers):
    with connect_without_extensions(servers[0]) as connection:
        acquire_leases(lambda: run_qemu_io(servers[0], f"read -P 0 {SIZE - 4096} 4k"))
        cluster.run("volume", "resize", "disk", "--block", 2 * SIZE)
        assert send_request(connection, 1, SIZE - 1, 1, b"\7") == 0
        assert send_request(connection, 1, SIZE, 1, b"\7") == 28
    assert int(run("nbdinfo", "--size", servers[0].uri).stdout) == 2 * SIZE
    run_qemu_io(servers[0], f"read -P 7 {SIZE - 1} 1", f"read -P 0 {SIZE} 1M", f"write -P 8 {2 * SIZE - 4096} 4k")
    run_qemu_io(servers[1], f"read -P 8 {2 * SIZE - 4096} 4k")


def test_takeover_fails_the_writes_that_the_old_host_has_queued(cluster):
    old_host = cluster.serve_nbd("disk", "--exclusive", "--gateway", "gateway-0", "--no-failover")
    handle = nbd.NBD()
    handle.connect_uri(old_host.uri)
    handle.pwrite(b"\1" * MIB, 0)
    cluster.pause_node("gateway-0")
    cookies = [handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(b"\3" * 4096)), 4096 * index)
               for index in range(16)]
    new_host = cluster.serve_nbd("disk", "--exclusive", "--gateway", "gateway-1")
    run_qemu_io(new_host, "write -P 2 0 32k")
    cluster.resume_node("gateway-0")
    while handle.aio_in_flight() > 0:
        handle.poll(-1)
    for cookie in cookies:
        with pytest.raises(nbd.Error):
            handle.aio_command_completed(cookie)
    run_qemu_io(new_host, "read -P 2 0 32k", "read -P 1 32k 992k")


@contextlib.contextmanager
def mount_ext4(server, directory):
    """Yields the mount point of the export's file system, mounted through nbdfuse and a loop device."""
    for name in ("export", "ext4"):
        (directory / name).mkdir(exist_ok=True)
    with contextlib.ExitStack() as stack:
        process = stack.enter_context(subprocess.Popen(["nbdfuse", directory / "export", server.uri]))
        stack.callback(run, "umount", "--lazy", directory / "export", check=False)
        wait_until(lambda: process.poll() is not None or (directory / "export/nbd").exists(), "nbdfuse serves")
        run("mount", "-o", "loop,discard,errors=remount-ro", directory / "export/nbd", directory / "ext4")
        stack.callback(run, "umount", directory / "ext4")
        yield directory / "ext4"


@requires_root
def test_ext4_is_consistent_after_gateways_fail_under_it(cluster, servers, tmp_path, fuse):
    image = tmp_path / "image"
    run("mkfs.ext4", "-q", image, f"{SIZE >> 10}k")
    run("nbdcopy", image, servers[0].uri)
    generator, contents, stopped = random.Random(1), {}, threading.Event()

    def write_files(directory):
        while not stopped.is_set():
            name, content = str(generator.randrange(60)), generator.randbytes(generator.randrange(300_000))
            with open(directory / "temporary", "wb") as file:
                file.write(content)
                os.fsync(file.fileno())
            os.rename(directory / "temporary", directory / name)
            contents[name] = content

    def wait_for_progress():
        previous = dict(contents)
        wait_until(lambda: contents != previous, "a file has been written")

    def fail_gateways():
        try:
            for name in cluster.list_nodes("gateway"):
                wait_for_progress()
                cluster.kill_nodes(name)
                wait_for_progress()
                cluster.start_node(name)
            for name in cluster.list_nodes("gateway"):
                cluster.pause_node(name)
                time.sleep(0.2)
                wait_for_progress()
                cluster.resume_node(name)
        finally:
            stopped.set()

    with mount_ext4(servers[0], tmp_path) as directory:
        run_concurrently(lambda: write_files(directory), fail_gateways)
    run("nbdcopy", servers[1].uri, image)
    run("e2fsck", "-fn", image)
    with mount_ext4(servers[1], tmp_path) as directory:
        assert {path.name: path.read_bytes() for path in directory.glob("[0-9]*")} == contents
