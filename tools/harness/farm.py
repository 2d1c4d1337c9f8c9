"""One machine's share of a Rowan or MooseFS cluster on many machines, for tools/farm_wave.py."""

import contextlib
import itertools
import json
import os
import shutil
import socket
import subprocess
import tempfile
from abc import ABC, abstractmethod
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import Any

from harness.peers import moosefs
from harness.peers.releases import create_release_directory, publish_release
from harness.processes import CommandError, run_rowan, wait_until
from harness.texture_set import TILE_NAMES

ASSETS_TIMEOUT = 3600
TEXTURE_SET_NAMES = ("busy-tiles", "open-tiles")


@dataclass
class Node:
    name: str
    role: str
    address: str
    port: int

    @property
    def http_address(self) -> str:
        return f"{self.address}:{self.port + 1}"


@dataclass
class Layout:
    """The machines' addresses. One that a role repeats runs as many of its nodes. MooseFS has a chunkserver on the
    machine of every store, gateway and site."""

    meta: list[str]
    stores: list[str]
    gateways: list[str]
    sites: list[str]
    hosts: list[str]
    # The build under test. The benchmark itself always runs from $ROWAN_BINARY.
    program: str
    # A node has two ports: for Rowan's protocol, and for its metrics.
    first_port: int
    # The servers' machines take turns among this many failure domains. If 0, each is its own.
    rack_count: int

    @staticmethod
    def load(directory: Path) -> "Layout":
        return Layout(**json.loads((directory / "layout.json").read_text()))

    def save(self, directory: Path, settings: list[str]) -> None:
        """Also creates Rowan's configurations and certificates. Each of `settings` is KEY=VALUE."""
        directory.mkdir(parents=True)
        (directory / "layout.json").write_text(json.dumps(asdict(self)))
        nodes = []
        racks = self.get_racks()
        for node in self.list_nodes():
            nodes.append(f'{{ name = "{node.name}", role = "{node.role}", address = "{node.address}:{node.port}", '
                         f'failure_domain = "{racks[node.address]}", settings.http_address = "{node.http_address}" }},')
        assignments = [f"{key} = {value if value.isdigit() or value in ('true', 'false') else json.dumps(value)}"
                       for key, _, value in (setting.partition("=") for setting in settings)]
        (directory / "topology.toml").write_text("\n".join(["nodes = [", *nodes, "]", "[settings]", *assignments, ""]))
        run_command(self.program, "cluster", "init", directory / "topology.toml", directory / "cluster")

    def list_nodes(self) -> list[Node]:
        ports: defaultdict[str, Iterator[int]] = defaultdict(lambda: itertools.count(self.first_port, 2))
        addresses_by_role = {"meta": self.meta, "store": self.stores, "gateway": self.gateways, "site": self.sites}
        return [Node(f"{role}-{index}", role, address, next(ports[address]))
                for role, addresses in addresses_by_role.items() for index, address in enumerate(addresses)]

    def get_racks(self) -> dict[str, str]:
        """Returns the failure domain of each server's machine."""
        addresses = dict.fromkeys(node.address for node in self.list_nodes())
        return {address: f"rack-{index % self.rack_count}" if self.rack_count else address
                for index, address in enumerate(addresses)}

    def list_roles(self, address: str) -> list[str]:
        return [role for role in ("meta", "stores", "gateways", "sites", "hosts") if address in getattr(self, role)]


@dataclass
class HostMounts:
    assets: Path
    shots: Path
    compositor: Path | None


def run_command(*command: str | Path) -> None:
    # A daemon that the command starts could keep a pipe open.
    with tempfile.TemporaryFile("w+") as errors:
        status = subprocess.call(command, stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL, stderr=errors)
        if status != 0:
            errors.seek(0)
            raise CommandError(f"`{' '.join(map(str, command))}` exited with {status}: {errors.read().strip()}")


def copy_durably(source_directory: Path, target_directory: Path) -> None:
    """After a power loss, `target_directory` is either whole or absent."""
    temporary_directory = target_directory.with_suffix(".tmp")
    shutil.copytree(source_directory, temporary_directory, dirs_exist_ok=True)
    run_command("sync", *temporary_directory.rglob("*"), temporary_directory)
    temporary_directory.rename(target_directory)
    run_command("sync", target_directory.parent, target_directory.parent.parent)


class Machine(ABC):
    """Servers outlive this object. Mounts, and their caches, end with `cleanup`."""

    def __init__(self, directory: Path, address: str, state_directory: Path, cleanup: contextlib.ExitStack) -> None:
        self.directory = directory
        self.layout = Layout.load(directory)
        self.address = address
        self.state_directory = state_directory
        self.cleanup = cleanup
        self.mount_points: list[Path] = []
        if not self.layout.list_roles(address):
            raise ValueError(f"address {address!r} is not in {directory / 'layout.json'}")
        state_directory.mkdir(parents=True, exist_ok=True)

    @abstractmethod
    def start_servers(self) -> None:
        """Starts the servers that the layout gives this machine."""

    @abstractmethod
    def open_asset_directory(self, version: int) -> Path:
        """Returns a writable directory that holds the version before. Version 1 also creates the volumes."""

    @abstractmethod
    def publish_assets(self) -> None:
        """Makes the version of `get_asset_version` current."""

    @abstractmethod
    def mount_assets(self, options: list[str]) -> Path:
        """Starts a client with empty caches, and returns its directory of the current assets."""

    @abstractmethod
    def mount_shots(self, options: list[str]) -> Path:
        """Starts a client with empty caches, and returns its directory of the shot volume."""

    def get_http_addresses(self) -> dict[str, str]:
        """Returns where this machine's servers have their metrics, by their names."""
        return {}

    def mount_host(self, shot_options: list[str], asset_options: list[str], has_compositor: bool) -> HostMounts:
        return HostMounts(self.mount_assets(asset_options), self.mount_shots(shot_options),
                          self.mount_shots(shot_options) if has_compositor else None)

    def get_asset_version(self) -> int:
        """Returns the newest version that this machine has written, or 0."""
        path = self.state_directory / "asset-version"
        return int(path.read_text()) if path.exists() else 0

    def write_next_assets(self, options: list[str]) -> None:
        version = self.get_asset_version() + 1
        run_rowan("bench", "assets", self.open_asset_directory(version), version, *options, timeout=ASSETS_TIMEOUT)
        (self.state_directory / "asset-version").write_text(str(version))

    def start_server(self, name: str, *command: str | Path) -> None:
        with (self.state_directory / f"{name}.log").open("ab") as log:
            subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True)

    def create_mount_point(self) -> Path:
        """Its parent directory is free for the client's state."""
        mount_point = Path(tempfile.mkdtemp(prefix="client-", dir=self.state_directory), "mount")
        mount_point.mkdir()
        mount_point.parent.chmod(0o755)
        self.unmount_at_cleanup(mount_point)
        return mount_point

    def unmount_at_cleanup(self, mount_point: Path) -> None:
        self.mount_points.append(mount_point)
        self.cleanup.callback(shutil.rmtree, mount_point.with_name("state") / "cache", ignore_errors=True)
        unmount_command = ["umount", "-l"] if os.geteuid() == 0 else ["fusermount3", "-uz"]
        # It fails if the mount has, and must not hide that error.
        self.cleanup.callback(lambda: subprocess.run([*unmount_command, mount_point]))


class RowanMachine(Machine):
    def get_command(self, *arguments: str | Path) -> list[str | Path]:
        return [self.layout.program, "--config", self.directory / "cluster/admin.toml", *arguments]

    def run_json(self, *arguments: str) -> Any:
        return json.loads(subprocess.check_output(self.get_command(*arguments, "--json")))

    def get_http_addresses(self) -> dict[str, str]:
        return {node.name: node.http_address for node in self.layout.list_nodes() if node.address == self.address}

    def start_servers(self) -> None:
        for name in self.get_http_addresses():
            if not (self.state_directory / name).exists():
                copy_durably(self.directory / "cluster/nodes" / name, self.state_directory / name)
            self.start_server(name, self.layout.program, "serve", self.state_directory / name / "node.toml")

    def mount(self, *arguments: str) -> Path:
        mount_point = self.create_mount_point()
        run_command(*self.get_command(*arguments, mount_point, "--state-directory", mount_point.with_name("state")))
        return mount_point

    def open_asset_directory(self, version: int) -> Path:
        if version > 1:
            return self.mount("mount", "assets")
        command = self.get_command("status", "--check")
        wait_until(lambda: subprocess.run(command, capture_output=True).returncode == 0, "the cluster is healthy")
        for volume in ("assets", "shots"):
            run_command(*self.get_command("volume", "create", volume))
        directory = self.mount("mount", "assets")
        for name in TEXTURE_SET_NAMES:
            (directory / name).mkdir()
        paths = [directory / name / tile for name in TEXTURE_SET_NAMES for tile in TILE_NAMES]
        with ThreadPoolExecutor() as executor:
            list(executor.map(Path.write_text, paths, itertools.repeat("0")))
        return directory

    def publish_assets(self) -> None:
        run_command(*self.get_command("release", "publish", "assets"))

    def mount_assets(self, options: list[str]) -> Path:
        return self.mount("release", "mount", *options, "assets") / "current/assets"

    def mount_shots(self, options: list[str]) -> Path:
        return self.mount("mount", *options, "shots")


class MooseFsMachine(Machine):
    root: Path | None = None

    def start_servers(self) -> None:
        if self.address == self.layout.meta[0]:
            clients = [socket.gethostbyname(address) for address in self.layout.hosts]
            self.start_server("master", *moosefs.configure_master(self.state_directory / "master", clients))
        if self.address in self.layout.stores + self.layout.gateways + self.layout.sites:
            self.start_server("chunkserver", *moosefs.configure_chunkserver(self.state_directory / "chunkserver",
                                                                            self.address, self.layout.meta[0]))

    def mount(self, *options: str) -> Path:
        mount_point = self.create_mount_point()
        run_command(*moosefs.get_mount_command(mount_point, self.layout.meta[0], *options))
        return mount_point

    def get_root(self) -> Path:
        self.root = self.root or self.mount()
        return self.root

    def open_asset_directory(self, version: int) -> Path:
        if version == 1:
            for command in moosefs.list_policy_commands(self.get_root()):
                run_command(*command)
            (self.get_root() / "shots").mkdir()
        return create_release_directory(self.get_root(), version)

    def publish_assets(self) -> None:
        publish_release(self.get_root(), self.get_asset_version())

    def mount_assets(self, options: list[str]) -> Path:
        return self.mount(*options) / "current"

    def mount_shots(self, options: list[str]) -> Path:
        return self.mount(*options) / "shots"


class CachedMooseFsMachine(MooseFsMachine):
    def mount_assets(self, options: list[str]) -> Path:
        return super().mount_assets([*moosefs.LONG_CACHE_OPTIONS, *options])
