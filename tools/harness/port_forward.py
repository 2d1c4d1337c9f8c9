"""A TCP port forward, as a stale DNS record or a wrong NAT rule would make one."""

import contextlib
import socket
import socketserver
import threading
from collections.abc import Iterator


def _copy_stream(source: socket.socket, destination: socket.socket) -> None:
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            destination.sendall(data)
    with contextlib.suppress(OSError):
        destination.shutdown(socket.SHUT_RDWR)


@contextlib.contextmanager
def forward_port(address: tuple[str, int], target_address: tuple[str, int]) -> Iterator[None]:
    """Connections that are open at the end of the context last until either end closes them."""

    class Handler(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            with contextlib.suppress(OSError), socket.create_connection(target_address) as target:
                threading.Thread(target=_copy_stream, args=(target, self.request), daemon=True).start()
                _copy_stream(self.request, target)

    class Server(socketserver.ThreadingTCPServer):
        allow_reuse_address = True
        daemon_threads = True

    with Server(address, Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield
        finally:
            server.shutdown()
