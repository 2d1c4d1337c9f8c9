"""Ceph with BlueStore, CephFS through FUSE, and RBD through librbd. It has no authentication and no encryption."""

import json
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

from harness.peers.peer import SERVER_ADDRESS, Peer
from harness.processes import wait_until

MONITOR_ADDRESSES = {name: f"[v2:{SERVER_ADDRESS}:{3300 + index}]" for index, name in enumerate("abc")}
OSD_COUNT = 4
OSD_MIB = 6 * 1024
PLACEMENT_GROUP_COUNTS = {"rbd": 64, "data": 64, "metadata": 16}
START_TIMEOUT = 180
# Ceph formats debug messages in memory by default, which costs it much of its small-I/O rate.
QUIET_SUBSYSTEMS = ["asok", "auth", "bdev", "bluefs", "bluestore", "client", "crush", "finisher", "heartbeatmap", "mds",
                    "ms", "objectcacher", "objecter", "optracker", "osd", "perfcounter", "rados", "rbd", "rocksdb",
                    "throttle"]


class Ceph(Peer):
    def __init__(self, directory: Path, cleanup: ExitStack, copy_count: int) -> None:
        super().__init__(directory, cleanup)
        self.cluster_id = str(uuid.uuid4())
        self.command_prefix += ["env", f"CEPH_CONF={self.write_config(copy_count)}"]
        self.start_monitors()
        self.start_daemon("mgr", "a")
        with ThreadPoolExecutor() as executor:
            list(executor.map(self.start_osd, range(OSD_COUNT)))
        for pool, placement_group_count in PLACEMENT_GROUP_COUNTS.items():
            self.run_command("ceph", "osd", "pool", "create", pool, str(placement_group_count))
        self.run_command("ceph", "fs", "new", "files", "metadata", "data")
        self.start_daemon("mds", "a")
        wait_until(self.is_ready, "Ceph is clean and has an active MDS", START_TIMEOUT)

    def write_config(self, copy_count: int) -> Path:
        settings = {
            "fsid": self.cluster_id, "mon_host": " ".join(MONITOR_ADDRESSES.values()), "public_addr": SERVER_ADDRESS,
            "ms_bind_msgr1": "false", "mgr_initial_modules": "", "mon_data_avail_crit": 1, "rbd_cache": "false",
            "run_dir": self.directory, "crash_dir": self.directory, "admin_socket": "", "mon_cluster_log_file": "",
            "log_file": self.directory / "$name.log",
            "osd_pool_default_size": copy_count, "osd_pool_default_min_size": 2,
            "osd_pool_default_pg_autoscale_mode": "off",
            # All OSDs are on one host.
            "osd_crush_chooseleaf_type": 0,
            # The settings for SSDs, which Ceph does not choose for a virtual disk.
            "bluestore_debug_enforce_settings": "ssd", "osd_op_num_shards": 8, "osd_op_num_threads_per_shard": 2,
            **{f"{kind}_data": self.directory / "$name" for kind in ("mon", "mgr", "mds", "osd")},
            **{f"auth_{scope}_required": "none" for scope in ("cluster", "service", "client")},
            **{f"debug_{subsystem}": "0/0" for subsystem in QUIET_SUBSYSTEMS},
        }
        path = self.directory / "ceph.conf"
        path.write_text("[global]\n" + "".join(f"{name} = {value}\n" for name, value in settings.items()))
        return path

    def start_daemon(self, kind: str, name: str) -> None:
        (self.directory / f"{kind}.{name}").mkdir(exist_ok=True)
        self.start_process(f"ceph-{kind}", "-f", "--id", name)

    def start_monitors(self) -> None:
        monitor_map = self.directory / "monmap"
        self.run_command("monmaptool", "--create", "--fsid", self.cluster_id, monitor_map,
                         *(word for monitor in MONITOR_ADDRESSES.items() for word in ("--addv", *monitor)))
        for name in MONITOR_ADDRESSES:
            self.run_command("ceph-mon", "--id", name, "--mkfs", "--monmap", monitor_map)
            self.start_daemon("mon", name)

    def start_osd(self, index: int) -> None:
        osd_id = str(uuid.uuid4())
        self.run_command("ceph", "osd", "new", osd_id, str(index))
        directory = self.directory / f"osd.{index}"
        directory.mkdir()
        # Written, not just allocated, so that the file behaves like a raw device.
        self.run_command("dd", "if=/dev/zero", f"of={directory / 'block'}", "bs=8M", f"count={OSD_MIB // 8}",
                         "oflag=direct", "conv=fsync")
        self.run_command("ceph-osd", "--id", str(index), "--mkfs", "--osd-uuid", osd_id)
        self.start_daemon("osd", str(index))

    def is_ready(self) -> bool:
        status = json.loads(self.run_command("ceph", "status", "--format=json"))
        clean_count = sum(state["count"] for state in status["pgmap"]["pgs_by_state"]
                          if state["state_name"] == "active+clean")
        return (clean_count == status["pgmap"]["num_pgs"] >= sum(PLACEMENT_GROUP_COUNTS.values())
                and any(rank["status"] == "up:active" for rank in status["fsmap"]["by_rank"]))

    def start_client(self, mount_point: Path, *options: str) -> None:
        self.start_process("ceph-fuse", "-f", *options, mount_point)

    def create_block_device(self, size: str) -> list[str]:
        # The default features include an exclusive lock, for which fio's jobs would take turns.
        self.run_command("rbd", "create", "rbd/disk", "--size", size, "--image-feature", "layering")
        return [*self.command_prefix, "fio", "--ioengine=rbd", "--pool=rbd", "--rbdname=disk"]
