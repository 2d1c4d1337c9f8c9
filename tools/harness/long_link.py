"""Two network namespaces, joined by a link with a delay and a bandwidth. It needs no netem, and TCP sees the delay."""

import collections
import contextlib
import fcntl
import math
import multiprocessing
import os
import select
import socket
import struct
import subprocess
import sys
import time
from collections.abc import Iterator

from harness.network import Namespace

ADDRESSES = ("192.0.2.1", "192.0.2.2")
# Large packets let one Python process forward several Gbit/s.
MTU = 60000
TUNSETIFF = 0x400454CA
IFF_TUN_WITHOUT_HEADER = 0x1001


def _open_device(namespace: Namespace, address: str, mtu: int) -> int:
    """Returns the descriptor of a new TUN device, which is created in the namespace of the process that opens it."""
    script = ("import os, socket; descriptor = os.open('/dev/net/tun', os.O_RDWR); "
              "socket.send_fds(socket.socket(fileno=0), [b'.'], [descriptor])")
    receiver, sender = socket.socketpair()
    with receiver, sender:
        subprocess.run([*namespace.command_prefix, sys.executable, "-c", script], stdin=sender.fileno(), check=True)
        descriptor = socket.recv_fds(receiver, 1, 1)[1][0]
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH22x", b"link0", IFF_TUN_WITHOUT_HEADER))
    namespace.run_ip("link set lo up", f"address add {address}/24 dev link0", f"link set link0 mtu {mtu} qlen 10000 up")
    return descriptor


def _forward_packets(source: int, destination: int, delay: float, bytes_per_second: float,
                     queue_seconds: float) -> None:
    queue: collections.deque[tuple[float, bytes]] = collections.deque()
    busy_until = 0.0
    while True:
        timeout = max(queue[0][0] - time.monotonic(), 0) if queue else None
        if select.select([source], [], [], timeout)[0]:
            packet = os.read(source, MTU)
            if busy_until < time.monotonic() + queue_seconds:
                busy_until = max(busy_until, time.monotonic()) + len(packet) / bytes_per_second
                queue.append((busy_until + delay, packet))
        while queue and queue[0][0] <= time.monotonic():
            os.write(destination, queue.popleft()[1])


@contextlib.contextmanager
def create_long_link(round_trip_seconds: float, bytes_per_second: float, mtu: int = MTU,
                     queue_seconds: float = math.inf) -> Iterator[list[Namespace]]:
    """Yields the namespaces that have ADDRESSES. A packet that would wait for more than `queue_seconds` is lost."""
    with contextlib.ExitStack() as cleanup:
        namespaces, descriptors = [], []
        for address in ADDRESSES:
            namespaces.append(Namespace())
            cleanup.callback(namespaces[-1].destroy)
            descriptors.append(_open_device(namespaces[-1], address, mtu))
            cleanup.callback(os.close, descriptors[-1])
        for ends in (descriptors, descriptors[::-1]):
            forwarder = multiprocessing.Process(target=_forward_packets, daemon=True,
                                                args=(*ends, round_trip_seconds / 2, bytes_per_second, queue_seconds))
            forwarder.start()
            cleanup.callback(forwarder.kill)
        yield namespaces
