"""What all peers share: a disposable cluster in its own network namespace, so that its fixed ports are free."""

import os
import subprocess
import tempfile
from abc import ABC, abstractmethod
from contextlib import ExitStack
from pathlib import Path

from harness.processes import stop_process, wait_until

# MooseFS and GlusterFS refuse servers on loopback addresses.
SUBNET = "192.0.2"
SERVER_ADDRESS = f"{SUBNET}.1"
COMMAND_TIMEOUT = 120


class Peer(ABC):
    def __init__(self, directory: Path, cleanup: ExitStack) -> None:
        self.directory = directory
        self.cleanup = cleanup
        self.log_path = directory / "log"
        self.namespace = directory.name
        self.command_prefix = ["nsenter", f"--net=/run/netns/{self.namespace}"]
        self.processes: list[subprocess.Popen[bytes]] = []
        self.mount_points: list[Path] = []
        subprocess.run(["ip", "netns", "add", self.namespace], check=True)
        cleanup.callback(self.stop_cluster)
        self.run_command("ip", "link", "set", "lo", "up")
        self.run_command("ip", "address", "add", f"{SERVER_ADDRESS}/24", "dev", "lo")

    @abstractmethod
    def start_client(self, mount_point: Path, *options: str) -> None:
        """Starts a process that will serve `mount_point`."""

    def mount(self, *options: str) -> Path:
        """Starts an independent client."""
        path = Path(tempfile.mkdtemp(prefix="mount-", dir=self.directory))
        self.mount_points.append(path)
        self.start_client(path, *options)
        wait_until(lambda: os.path.ismount(path), f"{path} is mounted")
        return path

    def mount_for_assets(self, default_mount: Path) -> Path:
        """Returns the mount through which the host of `default_mount` reads assets."""
        return default_mount

    def create_block_device(self, size: str) -> list[str] | None:
        """Returns the start of a fio command that uses the new device, or None if this peer has no block devices."""
        return None

    def run_command(self, *command: str | Path) -> str:
        with self.log_path.open("ab") as log:
            return subprocess.run([*self.command_prefix, *command], check=True, stdout=subprocess.PIPE, stderr=log,
                                  text=True, timeout=COMMAND_TIMEOUT).stdout

    def start_process(self, *command: str | Path) -> None:
        with self.log_path.open("ab") as log:
            self.processes.append(subprocess.Popen([*self.command_prefix, *command], stdin=subprocess.DEVNULL,
                                                   stdout=log, stderr=log, start_new_session=True))

    def stop_cluster(self) -> None:
        for process in self.processes:
            process.kill()
            process.wait()
        # The namespace also lists the daemons that those processes have started.
        for pid in subprocess.check_output(["ip", "netns", "pids", self.namespace]).split():
            stop_process(int(pid))
        for path in self.mount_points:
            subprocess.run(["umount", "--lazy", path])
        subprocess.run(["ip", "netns", "delete", self.namespace], check=True)
