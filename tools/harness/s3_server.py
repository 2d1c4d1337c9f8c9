"""A real S3 server on loopback: Ceph's radosgw, with one monitor and one OSD that keeps its data in memory."""

import hashlib
import hmac
import http.client
import itertools
import shutil
import socket
import subprocess
import tempfile
import time
import uuid
from pathlib import Path
from urllib.parse import quote
from xml.etree import ElementTree

from harness.processes import wait_until

ACCESS_KEY_ID = "ROWANTESTACCESSKEYID"
SECRET_ACCESS_KEY = "rowan/test+secret0123456789abcdefghijklm"
START_TIMEOUT = 180


def reserve_port() -> socket.socket:
    """Returns a bound socket, whose port no other program gets unless it asks for it."""
    reservation = socket.socket()
    reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    reservation.bind(("127.0.0.1", 0))
    return reservation


def sign_request(method: str, host: str, path: str, query: str, body: bytes) -> dict[str, str]:
    """Returns the headers of AWS Signature Version 4. `path` and `query` are in canonical form."""
    timestamp, body_hash = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime()), hashlib.sha256(body).hexdigest()
    headers = {"host": host, "x-amz-content-sha256": body_hash, "x-amz-date": timestamp}
    names, scope = ";".join(headers), f"{timestamp[:8]}/us-east-1/s3/aws4_request"
    request = "\n".join([method, path, query, *map(":".join, headers.items()), "", names, body_hash])
    text = "\n".join(["AWS4-HMAC-SHA256", timestamp, scope, hashlib.sha256(request.encode()).hexdigest()])
    key = f"AWS4{SECRET_ACCESS_KEY}".encode()
    for part in (*scope.split("/"), text):
        key = hmac.digest(key, part.encode(), "sha256")
    credential = f"Credential={ACCESS_KEY_ID}/{scope}, SignedHeaders={names}, Signature={key.hex()}"
    return {**headers, "authorization": f"AWS4-HMAC-SHA256 {credential}"}


class S3Server:
    def __init__(self) -> None:
        self.directory = Path(tempfile.mkdtemp(prefix="rowan-s3-"))
        self._reservations = [reserve_port(), reserve_port()]
        self._monitor_port, self.port = (reservation.getsockname()[1] for reservation in self._reservations)
        self._processes: list[subprocess.Popen[bytes]] = []
        self._bucket_indexes = itertools.count()

    def start(self) -> None:
        cluster_id, osd_id = str(uuid.uuid4()), str(uuid.uuid4())
        monitor_address = f"[v2:127.0.0.1:{self._monitor_port}]"
        self._write_config(cluster_id, monitor_address)
        monitor_map = self.directory / "monmap"
        self.run_tool("monmaptool", "--create", "--fsid", cluster_id, "--addv", "a", monitor_address, monitor_map)
        self.run_tool("ceph-mon", "--id", "a", "--mkfs", "--monmap", monitor_map)
        self._start_daemon("ceph-mon", "--id", "a")
        self.run_tool("ceph", "osd", "new", osd_id, 0)
        (self.directory / "osd.0").mkdir()
        self.run_tool("ceph-osd", "--id", 0, "--mkfs", "--osd-uuid", osd_id)
        self._start_daemon("ceph-osd", "--id", "0")
        self.run_tool("radosgw-admin", "user", "create", "--uid=rowan", "--display-name=rowan",
                      f"--access-key={ACCESS_KEY_ID}", f"--secret={SECRET_ACCESS_KEY}")
        self._start_daemon("radosgw")
        wait_until(self._is_listening, "radosgw listens", START_TIMEOUT)

    def destroy(self) -> None:
        for process in self._processes:
            process.kill()
            process.wait()
        for reservation in self._reservations:
            reservation.close()
        shutil.rmtree(self.directory)

    def _write_config(self, cluster_id: str, monitor_address: str) -> None:
        settings = {
            "fsid": cluster_id, "mon_host": monitor_address, "public_addr": "127.0.0.1", "cluster_addr": "127.0.0.1",
            "ms_bind_msgr1": "false",
            "run_dir": self.directory, "crash_dir": self.directory, "admin_socket": "", "mon_cluster_log_file": "",
            "log_file": self.directory / "$name.log", "mon_data_avail_crit": 0, "paxos_propose_interval": 0.02,
            "osd_objectstore": "memstore", "memstore_device_bytes": 8 << 30, "osd_crush_chooseleaf_type": 0,
            "osd_pool_default_size": 1, "osd_pool_default_pg_num": 1, "osd_pool_default_pg_autoscale_mode": "off",
            "rgw_rados_pool_pg_num_min": 1, "rgw_frontends": f"beast endpoint=127.0.0.1:{self.port}",
            "rgw_thread_pool_size": 16, "rgw_override_bucket_index_max_shards": 1, "rgw_gc_max_objs": 1,
            "rgw_lc_max_objs": 1, "rgw_enable_lc_threads": "false", "rgw_enable_apis": "s3",
            "ms_mon_client_mode": "crc",
            # Frees the memory of deleted objects.
            "rgw_gc_obj_min_wait": 30, "rgw_gc_processor_period": 30,
            **{f"{kind}_data": self.directory / "$name" for kind in ("mon", "osd", "rgw")},
            **{f"auth_{scope}_required": "none" for scope in ("cluster", "service", "client")},
        }
        lines = [f"{name} = {value}\n" for name, value in settings.items()]
        (self.directory / "ceph.conf").write_text("[global]\n" + "".join(lines))

    def _get_command(self, *words: object) -> list[str]:
        return ["env", f"CEPH_CONF={self.directory / 'ceph.conf'}", *map(str, words)]

    def run_tool(self, *words: object) -> None:
        result = subprocess.run(self._get_command(*words), capture_output=True, text=True, timeout=START_TIMEOUT)
        assert result.returncode == 0, f"{words[0]} failed: {result.stderr}"

    def _start_daemon(self, *words: str) -> None:
        # The daemon ends with this process, even if that is killed.
        command = ["setpriv", "--pdeathsig", "KILL", *self._get_command(*words, "-f")]
        with open(self.directory / f"{words[0]}.out", "wb") as output:
            self._processes.append(subprocess.Popen(command, stdout=output, stderr=output))

    def _is_listening(self) -> bool:
        with socket.socket() as connection:
            return connection.connect_ex(("127.0.0.1", self.port)) == 0

    def send_request(self, method: str, path: str, query: str = "", body: bytes = b"") -> bytes:
        """Returns the body of the response, which must be a success."""
        connection = http.client.HTTPConnection("127.0.0.1", self.port, timeout=START_TIMEOUT)
        try:
            connection.request(method, f"{path}?{query}" if query else path, body,
                               sign_request(method, f"127.0.0.1:{self.port}", path, query, body))
            response = connection.getresponse()
            content = response.read()
        finally:
            connection.close()
        assert response.status // 100 == 2, f"{method} {path}: {response.status} {content!r}"
        return content

    def create_bucket(self) -> str:
        name = f"archive-{next(self._bucket_indexes)}"
        self.send_request("PUT", f"/{name}")
        return name

    def list_objects(self, bucket: str) -> dict[str, int]:
        """Returns the sizes by key."""
        sizes: dict[str, int] = {}
        while True:
            query = f"marker={quote(max(sizes), safe='')}" if sizes else ""
            page = ElementTree.fromstring(self.send_request("GET", f"/{bucket}", query))
            for entry in page.findall("{*}Contents"):
                sizes[entry.findtext("{*}Key", "")] = int(entry.findtext("{*}Size", ""))
            if page.findtext("{*}IsTruncated") != "true":
                return sizes


def write_credentials(path: Path, secret_access_key: str = SECRET_ACCESS_KEY) -> Path:
    path.write_text(f"[default]\naws_access_key_id = {ACCESS_KEY_ID}\naws_secret_access_key = {secret_access_key}\n")
    return path
