"""Requests whose first sender is gone: those of a closed NBD connection, and the buffers of an expired session."""

import os
import socket
import struct
import time

import nbd

from harness import wait_until

MIB = 1 << 20


def encode_request(command, offset, length):
    return struct.pack(">IHHQQI", 0x25609513, 0, command, 0, offset, length)


def test_queued_write_of_a_closed_connection_does_not_follow_a_later_one(create_cluster):
    cluster = create_cluster("--stores", 3, "--gateways", 1)
    cluster.run("volume", "create", "disk", "--block", "64M")
    server = cluster.serve_nbd("disk")
    survivor = nbd.NBD()
    survivor.connect_uri(server.uri)
    with socket.socket(socket.AF_UNIX) as connection:
        connection.connect(str(server.path))
        connection.recv(18, socket.MSG_WAITALL)
        connection.sendall(struct.pack(">I8sII", 3, b"IHAVEOPT", 1, 0))
        connection.recv(10, socket.MSG_WAITALL)
        cluster.pause_node("gateway-0")
        # The reads exceed the connection's memory many times, so that the write stays in the socket for long.
        connection.sendall(encode_request(0, 0, 32 * MIB) * 20 + encode_request(1, 0, 3) + b"old")
    cookie = survivor.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(b"new")), 0)
    cluster.resume_node("gateway-0")
    while not survivor.aio_command_completed(cookie):
        survivor.poll(-1)
    log_path = server.state_directory / "log"
    wait_until(lambda: "closed an NBD connection" in log_path.read_text(), "the server has ended the connection")
    assert survivor.pread(3, 0) == b"new"


def test_buffered_write_is_saved_after_its_session_has_expired(create_cluster):
    cluster = create_cluster("--stores", 3, "--gateways", 1, "--set", "meta.session_timeout=10s")
    cluster.run("volume", "create", "shots")
    mount = cluster.mount("shots", "--write-back", "--io-timeout", 0)
    with open(mount.path / "frame", "wb", buffering=0) as file:
        file.write(b"saved ")
        os.fsync(file.fileno())
        cluster.pause_node("gateway-0")
        file.write(b"buffered")
        time.sleep(2)  # The mount sends a buffer within 1 s.
        wait_until(lambda: "silent sessions" in str(cluster.read_logs()), "the session has expired")
        cluster.resume_node("gateway-0")
    assert (cluster.mount("shots").path / "frame").read_bytes() == b"saved buffered"
