"""A local cluster with its mounts and NBD servers, all below one directory."""

import contextlib
import itertools
import json
import os
import re
import shutil
import signal
import socket
import subprocess
import tempfile
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from harness.processes import (ROWAN_BINARY, find_pid_file_owner, find_rowan_processes, run_rowan, stop_process,
                               wait_until)

CRASH_PATTERN = re.compile(r"check failed|Sanitizer|runtime error:|terminate called|SIG[A-Z]+ received", re.IGNORECASE)
CRASH_REPORT_LINE_COUNT = 150
FLOOR_RECORD_BYTES = 16
INITIAL_MOUNT_NAMESPACE_INODE = 0xEFFFFFF8
INITIAL_PID_NAMESPACE_INODE = 0xEFFFFFFC


def remove_volatile_floors(directory: Path) -> None:
    """Removes the shared memory that killed clients of version 0.4 have left for state files below `directory`."""
    prefixes = tuple(os.fsencode(path) + b"/" for path in (directory, directory.resolve()))
    for path in Path("/dev/shm").glob("rowan-floor-*"):
        with contextlib.suppress(OSError):
            if path.read_bytes().startswith(prefixes, FLOOR_RECORD_BYTES):
                path.unlink()


def can_create_block_mounts() -> bool:
    """Whether this process is root in the host's mount namespace, and has loop devices."""
    if os.geteuid() != 0 or not os.path.exists("/dev/loop-control"):
        return False
    return os.stat("/proc/self/ns/mnt").st_ino == INITIAL_MOUNT_NAMESPACE_INODE or (
        os.stat("/proc/self/ns/pid").st_ino == INITIAL_PID_NAMESPACE_INODE and os.path.exists("/proc/1/ns/mnt")
        and os.path.samefile("/proc/self/ns/mnt", "/proc/1/ns/mnt"))


@dataclass
class Client:
    """A `rowan mount`, `rowan release mount` or `rowan nbd` process. `path` is its mount point or socket."""

    path: Path
    state_directory: Path
    config: Path
    arguments: list[object]
    is_mount: bool
    command_prefix: Sequence[str] = ()

    @property
    def uri(self) -> str:
        return f"nbd+unix:///?socket={self.path}"

    @property
    def pid_file(self) -> Path:
        return self.state_directory / "pid"

    def get_pid(self) -> int:
        return int(self.pid_file.read_text())

    def find_supervisor_pid(self) -> int | None:
        """Returns the parent of a mount's serving process, which has the same command line."""
        with contextlib.suppress(OSError):
            directory = Path(f"/proc/{find_pid_file_owner(self.pid_file)}")
            parent_pid = int((directory / "stat").read_text().rpartition(")")[2].split()[1])
            if Path(f"/proc/{parent_pid}/cmdline").read_bytes() == (directory / "cmdline").read_bytes():
                return parent_pid
        return None

    def kill_server(self, signal_number: int = signal.SIGKILL) -> None:
        """Ends only a mount's serving process, and waits until its supervisor has started another."""
        pid = self.get_pid()
        os.kill(pid, signal_number)
        wait_until(lambda: find_pid_file_owner(self.pid_file) not in (None, pid), "the mount has a new process")

    def start(self) -> None:
        """Takes a running mount over."""
        # Without the option, such a mount would buffer nothing.
        is_unsafe = "--write-back" in self.arguments and not can_create_block_mounts()
        run_rowan(*self.arguments, *["--allow-unsafe-sync"] * is_unsafe,
                  "--state-directory", self.state_directory, "--pid-file", self.pid_file,
                  config=self.config, command_prefix=self.command_prefix)

    def stop(self, signal_number: int = signal.SIGTERM) -> None:
        """Ends the processes and detaches their mount. `start` restarts it with the same state directory."""
        pids = [find_pid_file_owner(self.pid_file), self.find_supervisor_pid()]
        for pid in filter(None, reversed(pids) if signal_number == signal.SIGKILL else pids):
            stop_process(pid, signal_number)
        if self.is_mount:
            subprocess.run(["fusermount3", "-uzq", self.path], check=False, stderr=subprocess.DEVNULL)


class Cluster:
    """Nodes have the names of `rowan cluster up`: meta-0, store-0, gateway-0, site-0 and so on."""

    def __init__(self) -> None:
        # A short path, because that of a Unix socket has at most 107 bytes.
        self.root = Path(tempfile.mkdtemp(prefix="rowan-"))
        self.root.chmod(0o755)
        self.directory = self.root / "cluster"
        self.config = self.directory / "admin.toml"
        self.clients: list[Client] = []
        # Starts administrative commands and new clients, for example in a network namespace.
        self.command_prefix: Sequence[str] = ()
        self.node_command_prefixes: dict[str, Sequence[str]] = {}
        self._client_indexes = itertools.count()
        self._children: list[subprocess.Popen[bytes]] = []
        self._port_reservations: dict[str, socket.socket] = {}

    def start(self, *options: object) -> None:
        """Runs `rowan cluster up`, which starts the nodes that are not running and waits until all is healthy."""
        run_rowan("cluster", "up", self.directory, *options)

    def create_nodes(self, hosts_by_node: dict[str, tuple[str, tuple[str, ...]]]) -> None:
        """Creates the nodes without starting them. Each has the IP address and the command prefix of its host."""
        topology = '[settings]\ncache_size = "128M"\n'
        for port, (name, (address, command_prefix)) in enumerate(hosts_by_node.items(), 7100):
            topology += f'[[nodes]]\nname = "{name}"\nrole = "{name.split("-")[0]}"\naddress = "{address}:{port}"\n'
            if len(set(hosts_by_node.values())) == 1:
                topology += f'failure_domain = "{name}"\n'
            self.node_command_prefixes[name] = command_prefix
        (self.root / "topology.toml").write_text(topology)
        run_rowan("cluster", "init", self.root / "topology.toml", self.directory)

    def stop(self) -> None:
        run_rowan("cluster", "down", self.directory)
        self._reserve_ports(*self.list_nodes())

    def _reserve_ports(self, *names: str) -> None:
        """Keeps another `cluster up` from choosing the ports of these stopped nodes, which can still listen on them."""
        for name in names:
            if name in self._port_reservations:
                continue
            reservation = self._port_reservations[name] = socket.socket()
            reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            # The address of a node in another network namespace cannot be bound here, and needs no reservation.
            with contextlib.suppress(OSError):
                reservation.bind(self.get_address(name))

    def run(self, *arguments: object, check: bool = True, timeout: float = 120) -> subprocess.CompletedProcess[str]:
        return run_rowan(*arguments, config=self.config, check=check, timeout=timeout,
                         command_prefix=self.command_prefix)

    def spawn(self, *arguments: object) -> "subprocess.Popen[bytes]":
        """Starts `rowan ARGUMENTS` with pipes for its output, and does not wait. `destroy` ends it."""
        child = subprocess.Popen(
            [*self.command_prefix, ROWAN_BINARY, "--config", self.config, *map(str, arguments)],
            stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.PIPE, start_new_session=True)
        self._children.append(child)
        return child

    def run_json(self, *arguments: object) -> Any:
        return json.loads(self.run("--json", *arguments).stdout)

    def try_json(self, *arguments: object) -> Any:
        """As `run_json`, but ignores the exit status, and returns {} if the command printed nothing."""
        return json.loads(self.run("--json", *arguments, check=False).stdout or "{}")

    def list_nodes(self, role: str = "") -> list[str]:
        return sorted(path.name for path in (self.directory / "nodes").glob(f"{role}*"))

    def get_node_directory(self, name: str) -> Path:
        return self.directory / "nodes" / name

    def find_pid(self, name: str) -> int | None:
        return find_pid_file_owner(self.get_node_directory(name) / "pid")

    def get_pid(self, name: str) -> int:
        if pid := self.find_pid(name):
            return pid
        raise ProcessLookupError(f"node {name} is not running")

    def get_address(self, name: str) -> tuple[str, int]:
        config_text = (self.get_node_directory(name) / "node.toml").read_text()
        host, port = re.findall(r'^address = "(.+):(\d+)"', config_text, re.MULTILINE)[0]
        return host, int(port)

    def get_leader(self, volume: str | None = None) -> str:
        """Returns the name of the node that leads the shard of `volume`, or the catalog."""
        shards = {entry["name"]: entry["shard"] for entry in self.run_json("volume", "list")}
        group_name = "catalog" if volume is None else shards[volume]

        def find_leader() -> str:
            leaders = {group["name"]: group["leader"] for group in self.run_json("status")["groups"]}
            return leaders[group_name] or ""

        return wait_until(find_leader, f"{group_name} has a leader")

    def kill_nodes(self, *names: str) -> None:
        """Ends the nodes with SIGKILL. It pauses all of them first, so that they fail at the same moment."""
        pids = [self.get_pid(name) for name in names]
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        for pid, name in zip(pids, names):
            stop_process(pid)
            self._reserve_ports(name)

    def stop_node(self, name: str) -> None:
        stop_process(self.get_pid(name), signal.SIGTERM)
        self._reserve_ports(name)

    def wipe_node(self, name: str) -> None:
        """Deletes the data of a node that is not running."""
        shutil.rmtree(self.get_node_directory(name) / "data")

    def measure_disk_bytes(self, role: str) -> int:
        """Returns the space that the data directories of the role's nodes occupy."""
        paths = [self.get_node_directory(name) / "data" for name in self.list_nodes(role)]
        # du fails if a file is deleted while it runs, but still prints the total.
        result = subprocess.run(["du", "-scB1", *paths], capture_output=True, text=True)
        return int(result.stdout.split()[-2])

    def pause_node(self, name: str) -> None:
        os.kill(self.get_pid(name), signal.SIGSTOP)

    def resume_node(self, name: str) -> None:
        os.kill(self.get_pid(name), signal.SIGCONT)

    def start_node(self, name: str) -> None:
        """Starts one node without waiting for a healthy cluster."""
        directory = self.get_node_directory(name)
        with (directory / "log").open("ab") as log:
            self._children.append(subprocess.Popen(
                [*self.node_command_prefixes.get(name, ()), ROWAN_BINARY, "serve", directory / "node.toml"],
                stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True))
        wait_until(lambda: self.find_pid(name), f"{name} runs")

    def wait_until_healthy(self, timeout: float = 120) -> None:
        wait_until(lambda: self.run("status", "--check", check=False).returncode == 0, "the cluster is healthy",
                   timeout)

    def mount(self, volume: str, *options: object, config: Path | None = None) -> Client:
        return self._start_client(["mount", *options, volume], config, is_mount=True)

    def mount_release(self, channel: str, *options: object, config: Path | None = None) -> Client:
        return self._start_client(["release", "mount", *options, channel], config, is_mount=True)

    def serve_nbd(self, volume: str, *options: object, config: Path | None = None) -> Client:
        return self._start_client(["nbd", *options, volume, "--socket"], config, is_mount=False)

    def _start_client(self, arguments: list[object], config: Path | None, is_mount: bool) -> Client:
        name = f"client-{next(self._client_indexes)}"
        path = self.root / (f"{name}.mount" if is_mount else f"{name}.socket")
        if is_mount:
            path.mkdir()
        client = Client(path, self.root / name, config or self.config, [*arguments, path], is_mount,
                        self.command_prefix)
        self.clients.append(client)
        client.start()
        return client

    def read_logs(self) -> dict[str, list[str]]:
        """Returns the log lines of every node and client, by name."""
        paths = [*self.directory.glob("nodes/*/log"), *(client.state_directory / "log" for client in self.clients)]
        return {path.parent.name: path.read_text(errors="replace").splitlines() for path in paths if path.exists()}

    def find_crashes(self) -> list[str]:
        """Returns each log's first failed check, fatal signal or sanitizer finding, with the stack traces after it."""
        reports = []
        for name, lines in self.read_logs().items():
            if report_lines := list(itertools.dropwhile(lambda line: not CRASH_PATTERN.search(line), lines)):
                reports.append(f"{name}: " + "\n".join(report_lines[:CRASH_REPORT_LINE_COUNT]))
        return reports

    def _kill_processes(self, *directories: Path) -> None:
        # Pid files would miss a process that an interrupted command has only just started.
        while pids := [pid for directory in directories for pid in find_rowan_processes(directory)]:
            # A process that is blocked in a mount exits only after the mount's process.
            for pid in pids:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, signal.SIGKILL)
            for pid in pids:
                stop_process(pid)

    def remove_clients(self) -> None:
        """Kills the clients, and deletes their state. The nodes keep running."""
        self._kill_processes(*(client.state_directory for client in self.clients))
        for client in self.clients:
            client.stop()
            shutil.rmtree(client.state_directory, ignore_errors=True)
        self.clients.clear()

    def destroy(self) -> None:
        """Kills every process, detaches every mount and deletes all files."""
        self._kill_processes(self.root)
        for client in self.clients:
            client.stop()
        for child in self._children:
            child.kill()
            child.wait()
        for reservation in self._port_reservations.values():
            reservation.close()
        remove_volatile_floors(self.root)
        shutil.rmtree(self.root)
