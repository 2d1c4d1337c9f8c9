"""File servers under deploy/rowan-failover, in network namespaces, with the settings of docs/nfs.md. They need root."""

import contextlib
import os
import re
import signal
import subprocess
from collections.abc import Sequence
from pathlib import Path

from harness.network import Namespace

DEPLOY_DIRECTORY = Path(__file__).resolve().parents[2] / "deploy"
FAILOVER_SCRIPT = DEPLOY_DIRECTORY / "rowan-failover"
UNIT_PATH = DEPLOY_DIRECTORY / "systemd/rowan-failover@.service"
# Where mounts do not propagate, the server's namespace would keep those of other tests alive.
SERVER_SCRIPT = """findmnt --raw --noheadings --types fuse.rowan,fuseblk.rowan --output TARGET | grep -vF "$1/" |
  xargs -r umount --lazy --no-canonicalize 2>/dev/null
shift; echo $$ > "$0"; exec "$@\""""


def configure_ganesha(directory: Path, address: str, name: str, path: Path) -> list[str]:
    """Returns the command of a server that exports `path` as /`name`, and keeps all of its state in `directory`."""
    text = (DEPLOY_DIRECTORY / "ganesha-rowan.conf").read_text()
    # QEMU's user network replaces the client's port.
    for example, value in {"shots": name, f"/mnt/{name}": path, "192.0.2.50": address,
                           "/var/lib/nfs/ganesha": directory,
                           "PrivilegedPort = true": "PrivilegedPort = false"}.items():
        assert example in text, example
        text = text.replace(example, str(value))
    (directory / "ganesha.conf").write_text(text)
    return ["/usr/bin/ganesha.nfsd", "-F", "-f", f"{directory}/ganesha.conf", "-p", f"{directory}/pid",
            "-L", f"{directory}/log"]


class FailoverService:
    """One host's rowan-failover. Nothing restarts it."""

    def __init__(self, host: Namespace, address: str, directories: Sequence[Path], command: Sequence[str],
                 directory: Path) -> None:
        self._host, self._address, self._pid_path = host, address, directory / "server-pid"
        self.log_path = directory / "failover-log"
        # A server must not register with this machine's own D-Bus.
        environment = {**os.environ, "DBUS_SYSTEM_BUS_ADDRESS": f"unix:path={directory}/no-bus"}
        environment.update(re.findall(r"^Environment=(\w+)=(.*)", UNIT_PATH.read_text(), re.MULTILINE))
        with self.log_path.open("w") as log:
            self.process = subprocess.Popen(
                [*host.command_prefix, FAILOVER_SCRIPT, f"{address}/24", "eth0", *directories, "--",
                 "sh", "-c", SERVER_SCRIPT, self._pid_path, directories[0].parent, *command],
                stdin=subprocess.DEVNULL, stdout=log, stderr=log, env=environment, start_new_session=True)

    def _run_in_host(self, *command: str) -> str:
        return subprocess.run([*self._host.command_prefix, *command], capture_output=True, text=True, check=True).stdout

    def has_address(self) -> bool:
        return f" {self._address}/" in self._run_in_host("ip", "-brief", "address")

    def is_listening(self) -> bool:
        return self.has_address() and self._address in self._run_in_host("ss", "--tcp", "--listening", "--numeric")

    def signal_server(self, signal_number: int) -> None:
        os.killpg(int(self._pid_path.read_text()), signal_number)

    def destroy(self) -> None:
        if self.process.poll() is None:
            with contextlib.suppress(FileNotFoundError, ProcessLookupError, ValueError):
                self.signal_server(signal.SIGKILL)
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self.process.pid, signal.SIGKILL)
        self.process.wait()
