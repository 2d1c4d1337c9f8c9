"""A private Samba server with the settings of docs/samba.md, and smbclient. It needs root."""

import contextlib
import os
import signal
import socket
import subprocess
from collections.abc import Iterator, Mapping
from pathlib import Path

from harness.cluster import Cluster
from harness.processes import wait_until

SETTINGS_PATH = Path(__file__).resolve().parents[2] / "deploy/smb-rowan.conf"
PRIVATE_DIRECTORIES = ("private dir", "lock directory", "state directory", "cache directory", "pid directory",
                       "ncalrpc dir", "binddns dir")


class SambaClient:
    def __init__(self, directory: Path, port: int) -> None:
        self.directory = directory
        self.port = port
        self.command = ["smbclient", "//127.0.0.1/share", "--port", str(port), f"--configfile={directory}/smb.conf",
                        "--user", "root%password", "--use-kerberos", "off", "--timeout", "120"]

    def try_run(self, commands: str) -> subprocess.CompletedProcess[str]:
        return subprocess.run([*self.command, "--command", commands], cwd=self.directory, stdin=subprocess.DEVNULL,
                              stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, timeout=300)

    def run(self, commands: str) -> str:
        result = self.try_run(commands)
        if result.returncode != 0 or "NT_STATUS" in result.stdout:
            raise OSError(f"smbclient failed in {commands[:200]!r}: {result.stdout}")
        return result.stdout

    def read_file(self, path: str) -> bytes:
        self.run(f'get "{path}" download')
        return (self.directory / "download").read_bytes()

    def write_file(self, path: str, data: bytes) -> None:
        (self.directory / "upload").write_bytes(data)
        self.run(f'put upload "{path}"')


def configure_server(directory: Path, interface: str, port: int, shares: Mapping[str, Path],
                     *settings: str) -> list[str]:
    """Returns the command of an smbd that keeps all of its state in `directory`."""
    config = directory / "smb.conf"
    config.write_text("\n".join([
        "[global]", f"include = {SETTINGS_PATH}", f"smb ports = {port}", f"interfaces = {interface}",
        "bind interfaces only = yes", "disable netbios = yes", "netbios name = localhost", "load printers = no",
        "rpc start on demand helpers = no", f"log file = {directory}/log", *settings,
        *(f"{name} = {directory}" for name in PRIVATE_DIRECTORIES),
        *(f"[{name}]\npath = {path}\nread only = no" for name, path in shares.items())]))
    subprocess.run(["pdbedit", "--configfile", config, "--create", "--user", "root", "--password-from-stdin"],
                   check=True, input=b"password\n" * 2, stdout=subprocess.DEVNULL)
    return ["/usr/sbin/smbd", "--foreground", "--no-process-group", "--configfile", str(config),
            "--log-basename", str(directory)]


@contextlib.contextmanager
def share_directory(cluster: Cluster, path: Path, *settings: str) -> Iterator[SambaClient]:
    """Runs an smbd that has a loopback port and directories of its own."""
    directory = cluster.root / "samba"
    directory.mkdir()
    with socket.socket() as reservation:
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind(("127.0.0.1", 0))
        port = reservation.getsockname()[1]
        command = configure_server(directory, "127.0.0.1", port, {"share": path}, *settings)
        server = subprocess.Popen(command, stdin=subprocess.DEVNULL, start_new_session=True)
        try:
            client = SambaClient(directory, port)
            wait_until(lambda: client.try_run("ls").returncode == 0, "smbd serves the share")
            yield client
        finally:
            os.killpg(server.pid, signal.SIGKILL)
            server.wait()
