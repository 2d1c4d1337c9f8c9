"""The faults of a local run. Each stays within what the promises tolerate, and ends with a healthy cluster."""

import contextlib
import os
import random
import shutil
import signal
import subprocess
import time
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path

from harness import wait_until
from soak.history import HistoryWriter, Window
from soak.local_cluster import ADMINISTRATOR_HOST, CLIENT_HOSTS, LocalCluster, get_role
from soak.machine import (BLOCK_VOLUME, FILE_VOLUME, MOUNTS, NO_FAILOVER_MOUNT, RELEASE_MOUNTS, RELEASE_VOLUMES,
                          SHARING_MOUNTS, WRITE_BACK_MOUNTS, Machine, get_host_index)
from soak.workloads.reverts import get_reverted_volume

VOLUMES = (FILE_VOLUME, FILE_VOLUME, BLOCK_VOLUME, *RELEASE_VOLUMES)
# Around the election timeout (0.5 s), the lease duration (0.8 s) and the silence after which a gateway is fenced (5 s).
FAULT_DURATIONS = (0.3, 0.7, 1.2, 3, 7)
# Longer than the session timeout and --io-timeout.
SESSION_EXPIRY_DURATION = 70
# How long a client may take after an outage to close the files whose locks it has lost.
CLIENT_RECOVERY_DURATION = 10
# Longer than the 5 s after which other hosts proceed without the holder of a write lease.
WRITE_LEASE_EXPIRY_DURATION = 7
# Well below --io-timeout, because no client can write meanwhile.
MAX_FENCED_REPAIR_DURATION = 25
SLOW_SITE_MEGABITS_PER_SECOND = 4
STALL_COUNT = 15
FLIPPED_BIT_COUNT = 20
OVERLAPPING_FAULT_COUNT = 25
OVERLAPPING_ACTIONS = ("pause node", "pause client", "resume", "restart", "kill mount server", "partition", "heal")


class FaultInjector:
    def __init__(self, cluster: LocalCluster, machine: Machine, history_directory: Path, seed: int) -> None:
        self._cluster = cluster
        self._machine = machine
        self._windows = HistoryWriter(history_directory, "windows", machine.index)
        self._random = random.Random(seed)
        self._copied_volumes: set[str] = set()

    def kill_node(self) -> None:
        self._interrupt_nodes([self._choose_node()], self._cluster.kill_nodes, self._cluster.start_node)

    def terminate_node(self) -> None:
        self._interrupt_nodes([self._choose_node()], self._cluster.stop_node, self._cluster.start_node)

    def pause_node(self) -> None:
        self._interrupt_nodes([self._choose_node()], self._cluster.pause_node, self._cluster.resume_node)

    def kill_node_of_each_role(self) -> None:
        names = [self._choose_node(role) for role in ("meta", "store", "gateway", "site")]
        self._interrupt_nodes(names, self._cluster.kill_nodes, self._cluster.start_node)

    def pause_gateway_for_30_seconds(self) -> None:
        name = self._choose_node("gateway")
        self._cluster.pause_node(name)
        self._sleep(30)
        self._cluster.run("gc", "--purge-deleted-snapshots", check=False)
        self._cluster.resume_node(name)

    def kill_all_nodes(self) -> None:
        self._cluster.kill_nodes(*self._cluster.list_nodes())
        self._start_all_nodes()

    def cut_power(self) -> None:
        """All nodes lose power at once, so no copy keeps what another has not flushed."""
        assert self._cluster.disk_image is not None
        self._cluster.kill_nodes(*self._cluster.list_nodes())
        self._cluster.disk_image.drop_unflushed_writes()
        self._start_all_nodes()

    def kill_many_nodes(self) -> None:
        """A majority may be down, but for less than --io-timeout."""
        names = self._shuffle(self._cluster.list_nodes())[:self._random.randint(2, 8)]
        log_step(f"killing {names}")
        self._cluster.kill_nodes(*names)
        self._sleep()
        self._cluster.start_stopped_nodes()

    def isolate_minority(self, duration: float | None = None) -> None:
        """One host of clients is on the minority's side, with its first-choice gateway and site."""
        index = self._random.randrange(len(CLIENT_HOSTS))
        hosts = [CLIENT_HOSTS[index], self._machine.gateways[index], self._machine.sites[index],
                 self._choose_node("meta"), self._choose_node("store")]
        clients = [name for name in self._machine.clients if get_host_index(name) == index]
        log_step(f"isolating {hosts}")
        with self._record_window("outage", clients if duration else []):
            self._cluster.isolate_hosts(hosts)
            with self._record_window("isolation", clients):
                self._verify_progress((index + 1) % len(CLIENT_HOSTS))
                self._sleep(duration or self._random.choice(FAULT_DURATIONS[2:]))
            self._cluster.network.heal()
            if duration:
                self._cluster.wait_until_healthy()
                time.sleep(CLIENT_RECOVERY_DURATION)

    def isolate_minority_until_sessions_expire(self) -> None:
        self.isolate_minority(SESSION_EXPIRY_DURATION)

    def isolate_servers(self) -> None:
        """All clients stay with the majority."""
        names = [self._choose_node(role) for role in self._shuffle(["meta", "store", "gateway", "site"])[:2]]
        self._cluster.isolate_hosts(names)
        self._verify_progress()
        self._sleep()
        self._cluster.network.heal()

    def drop_packets(self) -> None:
        """One node loses some of its links, each in one direction."""
        name = self._choose_node()
        peers = self._shuffle([host for host in self._cluster.host_indexes if host not in (name, ADMINISTRATOR_HOST)])
        links = [self._shuffle([name, peer]) for peer in peers[:self._random.randint(2, len(peers))]]
        log_step(f"dropping packets on {links}")
        for source, destination in links:
            self._cluster.set_packet_loss(source, destination, True)
        self._sleep()
        for source, destination in links:
            self._cluster.set_packet_loss(source, destination, False)

    def cut_link(self) -> None:
        name = self._choose_node()
        peer = self._random.choice([host for host in self._cluster.host_indexes if host != name])
        log_step(f"cutting the link to {peer}")
        with self._cluster.network.cut_links([(self._cluster.host_indexes[name], self._cluster.host_indexes[peer])]):
            self._verify_progress()
            self._sleep()

    def cut_direct_path(self) -> None:
        """A host loses some or all stores, so its uploads are missing while the gateway's puts arrive."""
        index = self._random.randrange(len(CLIENT_HOSTS))
        stores = self._shuffle(self._cluster.list_nodes("store"))[:self._random.choice([1, 2, 3, None])]
        log_step(f"cutting the links from {CLIENT_HOSTS[index]} to {stores}")
        hosts = self._cluster.host_indexes
        with self._cluster.network.cut_links([(hosts[CLIENT_HOSTS[index]], hosts[store]) for store in stores]):
            self._verify_progress(index)
            self._sleep()

    def misroute_address(self) -> None:
        """A killed node's address leads to another node of its role, which must not count as both."""
        name = self._choose_node(self._random.choice(["meta", "store"]))
        target = self._random.choice([other for other in self._cluster.list_nodes(get_role(name)) if other != name])
        self._cluster.kill_nodes(name)
        with self._cluster.forward_address(name, target):
            self._verify_progress()
            self._sleep(3)
            # Whatever only `target` has acknowledged is now lost.
            self._cluster.kill_nodes(target)
        self._cluster.wipe_node(target)
        self._cluster.start_stopped_nodes()
        self._cluster.wait_until_repaired()

    def stall_node_repeatedly(self) -> None:
        """The node runs just often enough to appear alive."""
        name = self._choose_node()
        for _ in range(STALL_COUNT):
            self._cluster.pause_node(name)
            time.sleep(self._random.uniform(0.1, 0.7))
            self._cluster.resume_node(name)
            time.sleep(self._random.uniform(0.005, 0.05))

    def slow_network(self) -> None:
        with self._cluster.limit_bandwidth(self._choose_node(), self._random.choice([2, 20])):
            self._sleep(max(FAULT_DURATIONS))

    def fail_during_slow_sites(self) -> None:
        """Release mounts turn to gateways and to each other, and then one of each fails."""
        with contextlib.ExitStack() as limits:
            for name in self._cluster.list_nodes("site"):
                limits.enter_context(self._cluster.limit_bandwidth(name, SLOW_SITE_MEGABITS_PER_SECOND))
            self._sleep(max(FAULT_DURATIONS))
            self.pause_client(SHARING_MOUNTS)
            self.kill_mount_server(self._random.choice(SHARING_MOUNTS))
            self._interrupt_nodes([self._choose_node("gateway")], self._cluster.kill_nodes, self._cluster.start_node)

    def stall_disks(self) -> None:
        assert self._cluster.disk_image is not None
        with self._cluster.disk_image.freeze():
            self._sleep()

    def overlap_faults(self) -> None:
        """Short pauses, kills and partitions follow each other without recovery, during a volume move and `gc`."""
        commands = [self._start_volume_move(), self._cluster.spawn("gc", "--purge-deleted-snapshots")]
        paused_pids: set[int] = set()
        nodes = self._cluster.list_nodes()
        for _ in range(OVERLAPPING_FAULT_COUNT):
            name = self._random.choice(self._random.choice([nodes, self._cluster.list_nodes("meta")]))
            client_pid = self._random.choice(list(self._machine.clients.values())).get_pid()
            action = self._random.choice(OVERLAPPING_ACTIONS)
            log_step(f"chose to {action} ({name})")
            if action.startswith("pause"):
                pid = client_pid if action == "pause client" else self._cluster.get_pid(name)
                os.kill(pid, signal.SIGSTOP)
                paused_pids.add(pid)
            elif action == "resume":
                resume_processes(paused_pids)
            elif action == "restart":
                paused_pids.discard(self._cluster.get_pid(name))
                self._cluster.kill_nodes(name)
                self._cluster.start_node(name)
            elif action == "kill mount server":
                mount = self._choose_mount()
                paused_pids.discard(self._machine.clients[mount].get_pid())
                self.kill_mount_server(mount)
            else:
                hosts = [host for host in (*nodes, *CLIENT_HOSTS) if self._random.random() < 0.3]
                self._cluster.isolate_hosts(hosts if action == "partition" else [])
            time.sleep(self._random.uniform(0, self._random.choice([0.05, 1.5])))
        resume_processes(paused_pids)
        self._cluster.network.heal()
        for command in commands:
            command.communicate(timeout=300)

    def wipe_disks(self) -> None:
        names = [self._choose_node(role) for role in ("meta", "store", self._random.choice(["gateway", "site"]))]
        self._cluster.kill_nodes(*names)
        for name in names:
            self._cluster.wipe_node(name)
        self._verify_progress()
        self._cluster.start_stopped_nodes()
        self._cluster.wait_until_repaired()

    def wipe_two_stores(self) -> None:
        """A new write survives the loss of only one store, so all gateways are fenced from the fsck until the loss."""
        names = self._shuffle(self._cluster.list_nodes("store"))[:2]
        for gateway in self._machine.gateways:
            self._cluster.run("gateway", "fence", gateway)
        try:
            wait_until(self._cluster.is_repaired, "repair has ended", MAX_FENCED_REPAIR_DURATION)
        except TimeoutError:
            names.pop()
        log_step(f"wiping {names}")
        self._cluster.kill_nodes(*names)
        for name in names:
            self._cluster.wipe_node(name)
        for gateway in self._machine.gateways:
            self._cluster.run("gateway", "unfence", gateway)
        self._verify_progress()
        self._sleep()
        self._cluster.start_stopped_nodes()
        self._cluster.wait_until_repaired()

    def roll_back_disk(self) -> None:
        name = self._choose_node()
        copy_directory = self._cluster.directory / "old-data"
        self._cluster.kill_nodes(name)
        shutil.copytree(self._cluster.get_data_directory(name), copy_directory)
        self._cluster.start_node(name)
        self._cluster.wait_until_healthy()
        self._sleep()
        self._cluster.kill_nodes(name)
        self._cluster.wipe_node(name)
        copy_directory.rename(self._cluster.get_data_directory(name))
        self._cluster.flush_disk()
        self._cluster.start_node(name)
        self._cluster.wait_until_repaired()

    def corrupt_disk(self) -> None:
        """Flips bits while the node runs. If it then exits, its disk is replaced, as the runbooks say."""
        name = self._choose_node(self._random.choice(["meta", "store", "store", "site"]))
        paths = [path for path in self._cluster.get_data_directory(name).rglob("*") if path.parent.name != "data"]
        for path in self._random.choices(paths, k=FLIPPED_BIT_COUNT):
            with contextlib.suppress(FileNotFoundError, IsADirectoryError):
                self._flip_bit(path)
        self._sleep()
        if self._cluster.find_pid(name):
            self._cluster.kill_nodes(name)
        with contextlib.suppress(TimeoutError):
            self._cluster.start_node(name)
        time.sleep(2)
        if not self._cluster.find_pid(name):
            log_step(f"{name} refuses its disk: {self._cluster.read_logs()[name][-1]}")
            self._cluster.wipe_node(name)
            self._cluster.start_node(name)
        self._cluster.wait_until_repaired()

    def drain_store(self) -> None:
        name = self._choose_node("store")
        self._cluster.add_node("store")
        self._cluster.run("node", "drain", name, timeout=300)
        self._cluster.remove_node(name)
        self._cluster.wait_until_repaired()

    def destroy_and_replace_node(self) -> None:
        name = self._choose_node(self._random.choice(["meta", "store"]))
        self._cluster.kill_nodes(name)
        self._cluster.wipe_node(name)
        self._verify_progress()
        wait_until(lambda: any(node["name"] == name and node["state"] != "up"
                               for node in self._cluster.try_json("status").get("nodes", [])), f"{name} is down")
        self._cluster.add_node(get_role(name))
        self._cluster.remove_node(name)
        self._cluster.wait_until_repaired()

    def fence_gateway(self) -> None:
        gateway = self._machine.get_gateway(NO_FAILOVER_MOUNT)
        self._cluster.run("gateway", "fence", gateway)
        with self._record_window("fence", [NO_FAILOVER_MOUNT]):
            self._verify_progress(get_host_index(NO_FAILOVER_MOUNT))
            if self._random.randrange(2):
                self._interrupt_nodes([gateway], self._cluster.kill_nodes, self._cluster.start_node)
            self._sleep()
        self._cluster.run("gateway", "unfence", gateway)

    def move_volume(self) -> None:
        move = self._start_volume_move()
        if self._random.randrange(2):
            time.sleep(self._random.uniform(0, 0.2))
            self._interrupt_nodes([self._random.choice(self._cluster.list_nodes("meta"))], self._cluster.kill_nodes,
                                  self._cluster.start_node)
        log_step(b"".join(move.communicate(timeout=300)).decode().strip())

    def collect_garbage(self) -> None:
        collection = self._cluster.spawn("gc", "--purge-deleted-snapshots")
        self.kill_node()
        collection.communicate(timeout=300)

    def change_redundancy(self) -> None:
        """The conversion continues during the following faults."""
        volume = self._random.choice(VOLUMES)
        self._copied_volumes ^= {volume}
        redundancy = "copies" if volume in self._copied_volumes else "auto"
        log_step(f"converting {volume} to {redundancy}")
        self._cluster.run("volume", "set", volume, "--redundancy", redundancy)
        self.kill_node()

    def pause_client(self, names: Sequence[str] = (), duration: float | None = None) -> None:
        name = self._random.choice(names or list(self._machine.clients))
        log_step(f"pausing {name}")
        pid = self._machine.clients[name].get_pid()
        os.kill(pid, signal.SIGSTOP)
        try:
            self._sleep(duration)
        finally:
            os.kill(pid, signal.SIGCONT)

    def pause_write_lease_holder(self) -> None:
        self.pause_client(WRITE_BACK_MOUNTS, WRITE_LEASE_EXPIRY_DURATION)

    def kill_mount_server(self, name: str = "") -> None:
        """The supervisor restarts it. Only buffered writes may fail."""
        name = name or self._choose_mount()
        with self._record_window("crash", [name] if name in WRITE_BACK_MOUNTS else []):
            self._machine.clients[name].kill_server()

    def take_over_mount(self) -> None:
        self._machine.clients[self._choose_mount()].start()

    def kill_mount_server_during_pause(self) -> None:
        """The new server inherits calls whose outcome is unknown."""
        name = self._choose_node(self._random.choice(["meta", "gateway"]))
        self._cluster.pause_node(name)
        time.sleep(self._random.uniform(0, 0.3))
        self.kill_mount_server()
        self._sleep()
        if self._random.randrange(2):
            self._cluster.resume_node(name)
        else:
            self._cluster.kill_nodes(name)
            self._cluster.start_node(name)

    def kill_client(self) -> None:
        name = self._random.choice(list(self._machine.clients))
        log_step(f"killing {name}")
        with self._record_window("outage", [name]):
            self._machine.clients[name].stop(signal.SIGKILL)
            self._machine.clients[name].start()

    def _start_volume_move(self) -> "subprocess.Popen[bytes]":
        volume = self._random.choice([*VOLUMES, get_reverted_volume(self._machine.index)])
        source = next(entry["shard"] for entry in self._cluster.run_json("volume", "list") if entry["name"] == volume)
        shards = {group["name"] for group in self._cluster.run_json("status")["groups"]}
        shard = self._random.choice(sorted(shards - {"catalog", source}))
        log_step(f"moving {volume} to {shard}")
        return self._cluster.spawn("volume", "move", volume, shard)

    def _start_all_nodes(self) -> None:
        for name in self._shuffle(self._cluster.list_nodes()):
            self._cluster.start_node(name)

    def _choose_node(self, role: str = "") -> str:
        """A meta server is mostly a leader."""
        role = role or self._random.choice(["meta", "meta", "store", "gateway", "site"])
        name = self._random.choice(self._cluster.list_nodes(role))
        volume = self._random.choice([None, *VOLUMES])
        if role == "meta" and self._random.random() < 0.7:
            name = self._cluster.get_leader(volume)
        log_step(f"chose {name}")
        return name

    def _choose_mount(self) -> str:
        mounts = [name for name, client in self._machine.clients.items() if client.is_mount]
        name = self._random.choice([*mounts, *MOUNTS, *WRITE_BACK_MOUNTS])
        log_step(f"chose {name}")
        return name

    def _interrupt_nodes(self, names: list[str], stop: Callable[[str], None], restart: Callable[[str], None]) -> None:
        for name in names:
            stop(name)
        if self._random.randrange(2):
            self._verify_progress()
        self._sleep()
        for name in names:
            restart(name)

    def _verify_progress(self, host_index: int = 0) -> None:
        """Before the fault ends, a host with the majority must be able to write, read and resolve `current`."""
        start = time.monotonic()
        path = self._machine.get_path(MOUNTS[host_index]) / f"progress-{self._random.random()}"
        path.write_text(path.name)
        if path.read_text() != path.name:
            raise AssertionError(f"{path} does not contain its name")
        path.unlink()
        os.readlink(self._machine.get_path(RELEASE_MOUNTS[host_index]) / "current")
        log_step(f"progress after {time.monotonic() - start:.1f} s")

    @contextlib.contextmanager
    def _record_window(self, kind: str, clients: list[str]) -> Iterator[None]:
        start = time.monotonic()
        yield
        self._windows.append(Window(self._machine.index, kind, clients, start, time.monotonic()))

    def _flip_bit(self, path: Path) -> None:
        with path.open("r+b", buffering=0) as file:
            offset = int(self._random.random() * path.stat().st_size)
            if byte := os.pread(file.fileno(), 1, offset):
                os.pwrite(file.fileno(), bytes([byte[0] ^ 1 << self._random.randrange(8)]), offset)

    def _sleep(self, duration: float | None = None) -> None:
        time.sleep(duration or self._random.choice(FAULT_DURATIONS))

    def _shuffle(self, names: Sequence[str]) -> list[str]:
        return self._random.sample(names, len(names))


def resume_processes(paused_pids: set[int]) -> None:
    while paused_pids:
        os.kill(paused_pids.pop(), signal.SIGCONT)


def log_step(message: str) -> None:
    print(f"{time.strftime('%H:%M:%S', time.gmtime())} {time.monotonic():.3f} {message}", flush=True)


# How often each method of FaultInjector occurs in one round of the schedule.
FAULT_WEIGHTS = {
    "kill_node": 4, "terminate_node": 1, "pause_node": 4, "kill_node_of_each_role": 2, "kill_all_nodes": 1,
    "kill_many_nodes": 2, "pause_gateway_for_30_seconds": 1, "isolate_minority": 3, "isolate_servers": 2,
    "isolate_minority_until_sessions_expire": 1, "drop_packets": 3, "wipe_disks": 2, "roll_back_disk": 3,
    "corrupt_disk": 3, "drain_store": 1, "destroy_and_replace_node": 1, "fence_gateway": 2, "move_volume": 4,
    "collect_garbage": 2, "pause_client": 3, "kill_client": 3, "cut_power": 4, "overlap_faults": 4,
    "cut_link": 3, "stall_node_repeatedly": 2, "slow_network": 2, "stall_disks": 1, "wipe_two_stores": 2,
    "change_redundancy": 3, "pause_write_lease_holder": 3, "kill_mount_server": 5, "take_over_mount": 5,
    "kill_mount_server_during_pause": 4, "misroute_address": 2, "cut_direct_path": 3, "fail_during_slow_sites": 5,
}
DISK_IMAGE_FAULTS = {"cut_power", "stall_disks"}


def generate_schedule(fault_names: Sequence[str], seed: int) -> Iterator[str]:
    generator = random.Random(seed)
    names = [name for name in fault_names for _ in range(FAULT_WEIGHTS[name])]
    while True:
        yield from generator.sample(names, len(names))
