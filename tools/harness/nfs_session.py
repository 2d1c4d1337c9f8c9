"""A minimal NFS 4.1 client (RFC 8881) for benchmarks and tests, with no cache and one request in flight."""

import itertools
import os
import socket
import struct

CLOSE, GETFH, LOOKUP, OPEN, PUTFH, PUTROOTFH, READ, WRITE = 4, 10, 15, 18, 22, 24, 25, 38
COMMIT, READDIR, READLINK = 5, 26, 27
EXCHANGE_ID, CREATE_SESSION, SEQUENCE, RECLAIM_COMPLETE = 42, 43, 53, 58
LAST_FRAGMENT = 1 << 31
MAX_MESSAGE_BYTES = 2 << 20
# The sizes of results, with their operation and status.
EMPTY_RESULT_BYTES, SEQUENCE_RESULT_BYTES = 8, 44


def pack_words(*words: int) -> bytes:
    return struct.pack(f">{len(words)}I", *words)


def pack_bytes(data: bytes) -> bytes:
    return pack_words(len(data)) + data + bytes(-len(data) % 4)


def unpack_bytes(data: memoryview) -> memoryview:
    return data[4:4 + int.from_bytes(data[:4], "big")]


class NfsError(OSError):
    """`errno` is the NFS status."""


class NfsSession:
    def __init__(self, address: str, user_id: int = 0, group_id: int = 0) -> None:
        self._user_id, self._group_id = user_id, group_id
        self._socket = socket.create_connection((address, 2049))
        self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        # Allocating a buffer for each message would cost more than the server's work.
        self._buffer = memoryview(bytearray(MAX_MESSAGE_BYTES))
        self._call_ids, self._sequence_ids = itertools.count(1), itertools.count(1)
        reply = self._send_compound(pack_words(EXCHANGE_ID, 0, 0) + pack_bytes(os.urandom(8)) + pack_words(0, 0, 0))
        self._client_id = bytes(reply[8:16])
        channel = pack_words(0, MAX_MESSAGE_BYTES, MAX_MESSAGE_BYTES, 4096, 16, 1, 0)
        reply = self._send_compound(pack_words(CREATE_SESSION) + reply[8:20] + pack_words(0) + channel * 2 +
                                    pack_words(0, 1, 0))
        self._session_id = bytes(reply[8:24])
        self._call(pack_words(RECLAIM_COMPLETE, 0))

    def _send_compound(self, *operations: bytes, payload: bytes = b"") -> memoryview:
        """Returns the results of `operations`, which are valid until the next call. `payload` ends the last one."""
        credentials = pack_words(1) + pack_bytes(pack_words(0, 0, self._user_id, self._group_id, 0)) + pack_words(0, 0)
        message = b"".join([pack_words(next(self._call_ids), 0, 2, 100003, 4, 1), credentials,
                            pack_words(0, 1, len(operations)), *operations])
        parts = [message, payload, bytes(-len(payload) % 4)]
        size = sum(map(len, parts))
        assert self._socket.sendmsg([pack_words(LAST_FRAGMENT | size), *parts]) == 4 + size
        size = header = 0
        while not header & LAST_FRAGMENT:
            header = struct.unpack(">I", self._socket.recv(4, socket.MSG_WAITALL))[0]
            size += self._socket.recv_into(self._buffer[size:], header & ~LAST_FRAGMENT, socket.MSG_WAITALL)
        if any(self._buffer[8:28]):
            raise NfsError(int.from_bytes(self._buffer[24:28], "big"),
                           f"the server refused a request: {self._buffer[:min(size, 128)].hex(' ', 4)}")
        return self._buffer[36:size]

    def _call(self, *operations: bytes, payload: bytes = b"") -> memoryview:
        sequence = pack_words(SEQUENCE) + self._session_id + pack_words(next(self._sequence_ids), 0, 0, 0)
        return self._send_compound(sequence, *operations, payload=payload)[SEQUENCE_RESULT_BYTES:]

    def _call_on_file(self, handle: bytes, *operations: bytes, payload: bytes = b"") -> memoryview:
        """Returns the results, from the body of the first on."""
        reply = self._call(pack_words(PUTFH) + pack_bytes(handle), *operations, payload=payload)
        return reply[2 * EMPTY_RESULT_BYTES:]

    def look_up_path(self, *names: str) -> bytes:
        lookups = [pack_words(LOOKUP) + pack_bytes(name.encode()) for name in names]
        reply = self._call(pack_words(PUTROOTFH), *lookups, pack_words(GETFH))
        return bytes(unpack_bytes(reply[(len(names) + 2) * EMPTY_RESULT_BYTES:]))

    def open_file(self, directory: bytes, name: str, creates: bool) -> tuple[bytes, bytes]:
        """Returns the handle and the state id."""
        creation = pack_words(1, 0, 2, 0, 2, 4, 0o644) if creates else pack_words(0)
        reply = self._call_on_file(directory, b"".join([
            pack_words(OPEN, 0, 2 if creates else 1, 0), self._client_id, pack_bytes(b"owner"), creation,
            pack_words(0), pack_bytes(name.encode())]), pack_words(GETFH))
        handle_offset = bytes(reply).index(pack_words(GETFH, 0), 40) + EMPTY_RESULT_BYTES
        return bytes(unpack_bytes(reply[handle_offset:])), bytes(reply[:16])

    def write_range(self, file: tuple[bytes, bytes], offset: int, data: bytes) -> None:
        """The write is stable when this returns."""
        reply = self._call_on_file(file[0], pack_words(WRITE) + file[1] + struct.pack(">QII", offset, 2, len(data)),
                                   payload=data)
        assert reply[:4] == pack_words(len(data))

    def read_range(self, file: tuple[bytes, bytes], offset: int, size: int) -> bytes:
        reply = self._call_on_file(file[0], pack_words(READ) + file[1] + struct.pack(">QI", offset, size))
        return bytes(unpack_bytes(reply[4:]))

    def commit_file(self, file: tuple[bytes, bytes]) -> None:
        self._call_on_file(file[0], pack_words(COMMIT, 0, 0, 0))

    def read_link(self, handle: bytes) -> bytes:
        return bytes(unpack_bytes(self._call_on_file(handle, pack_words(READLINK))))

    def list_directory(self, handle: bytes) -> list[str]:
        """The names must fit into one reply."""
        reply = self._call_on_file(handle, pack_words(READDIR, 0, 0, 0, 0, 1 << 20, 1 << 20, 1, 0))[8:]
        names = []
        while any(reply[:4]):
            name = bytes(unpack_bytes(reply[12:]))
            names.append(name.decode())
            # A bitmap and an empty list of attributes follow.
            reply = reply[12 + len(pack_bytes(name)):]
            reply = reply[8 + 4 * int.from_bytes(reply[:4], "big"):]
        assert any(reply[4:8])
        return names

    def close_file(self, file: tuple[bytes, bytes]) -> None:
        self._call_on_file(file[0], pack_words(CLOSE, 0) + file[1])
