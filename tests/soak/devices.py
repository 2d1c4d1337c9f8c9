"""Positional I/O on a file in a mount, and on an NBD export, behind one interface. Failures are OSError."""

import ctypes
import errno
import os
import socket
import struct
import time
from pathlib import Path

FALLOC_FL_KEEP_SIZE_PUNCH_HOLE = 3
NBD_FLAG_C_FIXED_NEWSTYLE_NO_ZEROES = 3
NBD_OPT_EXPORT_NAME = 1
NBD_REQUEST_MAGIC = 0x25609513
NBD_SIMPLE_REPLY_MAGIC = 0x67446698
NBD_CMD_READ, NBD_CMD_WRITE, NBD_CMD_TRIM, NBD_CMD_WRITE_ZEROES = 0, 1, 4, 6

LIBC = ctypes.CDLL(None, use_errno=True)


class FileDevice:
    def __init__(self, path: Path, flags: int = os.O_RDWR) -> None:
        self.open_time = time.monotonic()
        self.descriptor = os.open(path, flags, 0o644)

    def read(self, offset: int, length: int) -> bytes:
        return os.pread(self.descriptor, length, offset)

    def write(self, offset: int, data: bytes) -> None:
        if (written_count := os.pwrite(self.descriptor, data, offset)) != len(data):
            raise OSError(errno.EMSGSIZE, f"wrote {written_count} of {len(data)} bytes")

    def write_zeros(self, offset: int, length: int) -> None:
        if LIBC.fallocate(self.descriptor, FALLOC_FL_KEEP_SIZE_PUNCH_HOLE, ctypes.c_int64(offset),
                          ctypes.c_int64(length)):
            raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))

    def get_size(self) -> int:
        return os.fstat(self.descriptor).st_size

    def close(self) -> None:
        os.close(self.descriptor)


class NbdDevice:
    """A client with simple replies. Debian's libnbd binding would hold the interpreter lock during a stalled call."""

    def __init__(self, socket_path: Path) -> None:
        self.open_time = time.monotonic()
        self._cookie = 0
        self._socket = socket.socket(socket.AF_UNIX)
        try:
            self._socket.connect(str(socket_path))
            self._receive(len(b"NBDMAGIC" b"IHAVEOPT") + 2)
            self._socket.sendall(
                struct.pack(">I8sII", NBD_FLAG_C_FIXED_NEWSTYLE_NO_ZEROES, b"IHAVEOPT", NBD_OPT_EXPORT_NAME, 0))
            self._size: int = struct.unpack(">QH", self._receive(10))[0]
        except OSError:
            self.close()
            raise

    def read(self, offset: int, length: int) -> bytes:
        self._send_request(NBD_CMD_READ, offset, length)
        return self._receive(length)

    def write(self, offset: int, data: bytes) -> None:
        self._send_request(NBD_CMD_WRITE, offset, len(data), data)

    def write_zeros(self, offset: int, length: int) -> None:
        self._send_request(NBD_CMD_TRIM if length % 2 else NBD_CMD_WRITE_ZEROES, offset, length)

    def get_size(self) -> int:
        return self._size

    def close(self) -> None:
        self._socket.close()

    def _send_request(self, command: int, offset: int, length: int, data: bytes = b"") -> None:
        self._cookie += 1
        self._socket.sendall(struct.pack(">IHHQQI", NBD_REQUEST_MAGIC, 0, command, self._cookie, offset, length) + data)
        magic, error_number, cookie = struct.unpack(">IIQ", self._receive(16))
        if (magic, cookie) != (NBD_SIMPLE_REPLY_MAGIC, self._cookie):
            raise OSError(errno.EPROTO, f"reply with magic {magic:#x} and cookie {cookie} to request {self._cookie}")
        if error_number:
            raise OSError(error_number, os.strerror(error_number))

    def _receive(self, length: int) -> bytes:
        data = b""
        while len(data) < length:
            if not (part := self._socket.recv(length - len(data), socket.MSG_WAITALL)):
                raise OSError(errno.ECONNRESET, "the NBD server closed the connection")
            data += part
        return data


Device = FileDevice | NbdDevice
