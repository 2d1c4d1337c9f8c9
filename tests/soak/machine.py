"""One client machine: its mounts and NBD servers on several gateways and sites, and its `rowan` commands."""

import json
from collections.abc import Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from harness import Client, run_rowan

FILE_VOLUME = "soak-files"
BLOCK_VOLUME = "soak-blocks"
CHANNEL = "soak"
RELEASE_VOLUMES = ("soak-textures", "soak-geometry")

# Clients with default failover and --io-timeout. The suffix is the index of their host and of their first server.
MOUNTS = ("mount-0", "mount-1", "mount-2")
NBD_SERVERS = ("nbd-0", "nbd-1", "nbd-2")
# These use the first site, so that they form one cache group.
SHARING_MOUNTS = ("sharing-0", "sharing-1", "sharing-2")
RELEASE_MOUNTS = ("release-0", "release-1", "release-2", *SHARING_MOUNTS)
SOURCE_MOUNTS = ("textures-0", "geometry-1")
WRITE_BACK_MOUNT = "write-back-2"
# It also writes the files that other mounts write at the same time.
SHARED_WRITE_BACK_MOUNT = "write-back-0"
WRITE_BACK_FILE_MOUNTS = (WRITE_BACK_MOUNT, SHARED_WRITE_BACK_MOUNT)
WRITE_BACK_MOUNTS = (*WRITE_BACK_FILE_MOUNTS, SOURCE_MOUNTS[1])
NO_LEASES_MOUNT = "no-leases-0"
# These two return EIO during faults, and so produce changes with an unknown outcome.
NO_FAILOVER_MOUNT = "no-failover-1"
SHORT_TIMEOUT_MOUNT = "short-timeout-2"
ALL_VOLUMES_MOUNTS = ("all-volumes-1", "all-volumes-2")
MOUNT_OPTIONS = {MOUNTS[2]: ["--kernel-cache"], ALL_VOLUMES_MOUNTS[1]: ["--idle-timeout", "1s"]}
FILE_MOUNTS = (*MOUNTS, NO_LEASES_MOUNT, NO_FAILOVER_MOUNT, SHORT_TIMEOUT_MOUNT, SHARED_WRITE_BACK_MOUNT,
               ALL_VOLUMES_MOUNTS[0])
HOST_COUNT = 3


def get_host_index(client_name: str) -> int:
    return int(client_name.rsplit("-", 1)[1])


@dataclass
class Machine:
    index: int
    config: Path
    # Holds the mount points, sockets and state directories.
    directory: Path
    gateways: Sequence[str]
    sites: Sequence[str]
    # Each host's clients, and the commands, may run in a network namespace.
    host_command_prefixes: Sequence[Sequence[str]] = ((),) * HOST_COUNT
    command_prefix: Sequence[str] = ()
    clients: dict[str, Client] = field(default_factory=dict)

    def run(self, *arguments: object) -> str:
        return run_rowan(*arguments, config=self.config, command_prefix=self.command_prefix, timeout=240).stdout

    def run_json(self, *arguments: object) -> Any:
        return json.loads(self.run("--json", *arguments))

    def get_mount_point(self, client_name: str) -> Path:
        return self.directory / client_name

    def get_path(self, client_name: str) -> Path:
        """Returns the client's socket or root directory. For a mount of all volumes, it is that of FILE_VOLUME."""
        return self.get_mount_point(client_name) / (FILE_VOLUME if client_name in ALL_VOLUMES_MOUNTS else "")

    def get_gateway(self, client_name: str) -> str:
        return self.gateways[get_host_index(client_name) % len(self.gateways)]

    def start_mount(self, name: str, volume: str, *options: object) -> None:
        self._start_client(name, ["mount", "--gateway", self.get_gateway(name), *options, volume], True)

    def start_nbd_server(self, name: str, volume: str, *options: object) -> None:
        self._start_client(name, ["nbd", "--gateway", self.get_gateway(name), *options, volume, "--socket"], False)

    def start_live_clients(self) -> None:
        for name in MOUNTS:
            self.start_mount(name, FILE_VOLUME, *MOUNT_OPTIONS.get(name, []))
        for name in ALL_VOLUMES_MOUNTS:
            self.start_mount(name, "--all", *MOUNT_OPTIONS.get(name, []))
        for name, volume in zip(SOURCE_MOUNTS, RELEASE_VOLUMES):
            self.start_mount(name, volume, *(["--write-back"] if name in WRITE_BACK_MOUNTS else []))
        for name in WRITE_BACK_FILE_MOUNTS:
            self.start_mount(name, FILE_VOLUME, "--write-back")
        self.start_mount(NO_LEASES_MOUNT, FILE_VOLUME, "--no-leases")
        self.start_mount(NO_FAILOVER_MOUNT, FILE_VOLUME, "--no-failover")
        self.start_mount(SHORT_TIMEOUT_MOUNT, FILE_VOLUME, "--io-timeout", 1)
        for name in NBD_SERVERS:
            self.start_nbd_server(name, BLOCK_VOLUME)

    def start_clients(self) -> None:
        self.start_live_clients()
        for name in RELEASE_MOUNTS:
            options = (["--site", self.sites[0], "--share-cache"] if name in SHARING_MOUNTS
                       else ["--site", self.sites[get_host_index(name) % len(self.sites)]])
            self._start_client(name, ["release", "mount", *options, "--disk-cache-size", "64M", CHANNEL], True)

    def stop_clients(self) -> None:
        while self.clients:
            self.clients.popitem()[1].stop()

    def _start_client(self, name: str, arguments: list[object], is_mount: bool) -> None:
        path = self.get_mount_point(name)
        (path if is_mount else self.directory).mkdir(parents=True, exist_ok=True)
        self.clients[name] = Client(path, self.directory / f"{name}.state", self.config, [*arguments, path], is_mount,
                                    self.host_command_prefixes[get_host_index(name) % HOST_COUNT])
        self.clients[name].start()
