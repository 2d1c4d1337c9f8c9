"""An HTTP proxy on loopback in front of an S3 server, which injects faults and limits the link."""

import contextlib
import http.client
import socket
import socketserver
import ssl
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass
from http.server import BaseHTTPRequestHandler

CHUNK_BYTES = 256 << 10


@dataclass
class Response:
    status: int
    headers: dict[str, str]
    body: bytes


@dataclass
class Request:
    method: str
    path: str
    body: bytes
    forward: Callable[[], Response]
    client_port: int

    @property
    def is_for_object(self) -> bool:
        """False for a listing and for the owner marker."""
        return "?" not in self.path and not self.path.endswith("/owner")


# Returns None to close the connection without a response.
Fault = Callable[[Request], Response | None]


def create_error(status: int, code: str) -> Response:
    return Response(status, {}, f"<Error><Code>{code}</Code></Error>".encode())


class Link:
    """One direction, which all connections share."""

    def __init__(self) -> None:
        self.bytes_per_second = float("inf")
        self.byte_count = 0
        self._lock = threading.Lock()
        self._free_time = 0.0

    def transmit(self, size: int) -> None:
        with self._lock:
            self.byte_count += size
            end_time = self._free_time = max(self._free_time, time.monotonic()) + size / self.bytes_per_second
        time.sleep(max(0.0, end_time - time.monotonic()))


class S3Proxy(socketserver.ThreadingTCPServer):
    daemon_threads = True
    request_queue_size = 1024

    def __init__(self, server_port: int) -> None:
        super().__init__(("127.0.0.1", 0), ProxyHandler)
        self.server_port = server_port
        self.url = f"http://127.0.0.1:{self.server_address[1]}"
        self.fault: Fault | None = None
        self.round_trip_seconds = 0.0
        self.tls_context: ssl.SSLContext | None = None
        self.uplink, self.downlink = Link(), Link()
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def get_request(self) -> tuple[socket.socket, object]:
        connection, address = super().get_request()
        if self.tls_context:
            connection = self.tls_context.wrap_socket(connection, server_side=True, do_handshake_on_connect=False)
        return connection, address

    def close(self) -> None:
        self.shutdown()
        self.server_close()


class ProxyHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    server: S3Proxy

    def log_message(self, format: str, *arguments: object) -> None:
        pass

    def handle(self) -> None:
        self.upstream = http.client.HTTPConnection("127.0.0.1", self.server.server_port)
        with contextlib.closing(self.upstream), contextlib.suppress(OSError, http.client.HTTPException):
            super().handle()

    def forward_request(self, body: bytes) -> Response:
        # The signature covers the Host header, so that stays as it is.
        headers = {name: value for name, value in self.headers.items() if name != "Expect"}
        self.upstream.request(self.command, self.path, body, headers)
        response = self.upstream.getresponse()
        kept_headers = {name: value for name, value in response.getheaders() if name == "Content-Range"}
        return Response(response.status, kept_headers, response.read())

    def receive_body(self) -> bytes:
        size = int(self.headers.get("Content-Length", 0))
        chunks = []
        for offset in range(0, size, CHUNK_BYTES):
            chunks.append(self.rfile.read(min(CHUNK_BYTES, size - offset)))
            self.server.uplink.transmit(len(chunks[-1]))
        if sum(map(len, chunks)) < size:
            raise ConnectionResetError("the client has closed the connection within a body")
        return b"".join(chunks)

    def handle_request(self) -> None:
        body = self.receive_body()
        time.sleep(self.server.round_trip_seconds)
        request = Request(self.command, self.path, body, lambda: self.forward_request(body), self.client_address[1])
        fault = self.server.fault
        response = fault(request) if fault else request.forward()
        if response is None:
            self.close_connection = True
            return
        self.send_response(response.status)
        for name, value in {**response.headers, "Content-Length": str(len(response.body))}.items():
            self.send_header(name, value)
        self.end_headers()
        for offset in range(0, len(response.body), CHUNK_BYTES):
            chunk = response.body[offset:offset + CHUNK_BYTES]
            self.server.downlink.transmit(len(chunk))
            self.wfile.write(chunk)

    do_GET = do_PUT = do_DELETE = handle_request
