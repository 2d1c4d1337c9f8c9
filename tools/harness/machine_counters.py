"""CPU, disk and network counters of this machine, or of this network namespace where several share one machine."""

import contextlib
import os
import re
import socket
import subprocess
import time
from collections import defaultdict
from pathlib import Path

TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
SECTOR_BYTES = 512
# The first pattern that a command line matches gives the kind of its process.
PROCESS_KINDS = {"task": "\0bench\0render\0", "release_mount": "\0release\0mount\0",
                 "live_mount": "\0mount\0|^[^\0]*mfsmount", "meta": "\0serve\0.*/meta-|^[^\0]*mfsmaster",
                 "store": "\0serve\0.*/store-|^[^\0]*mfschunkserver", "gateway": "\0serve\0.*/gateway-",
                 "site": "\0serve\0.*/site-"}
SERVER_KINDS = ("meta", "store", "gateway", "site")


def list_namespace_pids(member_pid: int) -> list[int]:
    """Returns the processes in the network namespace of `member_pid`."""
    namespace = os.readlink(f"/proc/{member_pid}/ns/net")
    pids = []
    for pid in filter(str.isdigit, os.listdir("/proc")):
        with contextlib.suppress(OSError):
            if os.readlink(f"/proc/{pid}/ns/net") == namespace:
                pids.append(int(pid))
    return pids


def count_tcp_retransmissions() -> int:
    names, values = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line[:4] == "Tcp:")
    return int(values[names.index("RetransSegs")])


def find_interface(address: str) -> str:
    command = ["ip", "-oneline", "address", "show", "to", socket.gethostbyname(address)]
    words = subprocess.check_output(command, text=True).split()
    return words[1] if words else "lo"


def classify_process(pid: int) -> str | None:
    with contextlib.suppress(OSError):
        command = os.fsdecode(Path(f"/proc/{pid}/cmdline").read_bytes())
        return next((kind for kind, pattern in PROCESS_KINDS.items() if re.search(pattern, command)), None)
    return None


def read_disk_counters() -> dict[str, float]:
    rows = [list(map(int, path.with_name("stat").read_text().split())) for path in Path("/sys/block").glob("*/device")]
    return {"disk_written_bytes": sum(row[6] for row in rows) * SECTOR_BYTES,
            "disk_busy_seconds": max((row[9] for row in rows), default=0) / 1000}


def read_pressure_counters() -> dict[str, float]:
    """Returns the time during which some thread waited for each resource, or nothing if the kernel lacks PSI."""
    with contextlib.suppress(OSError):
        return {f"{name}_pressure_seconds": int(Path("/proc/pressure", name).read_text().split()[4][6:]) / 1e6
                for name in ("cpu", "io", "memory")}
    return {}


class CpuTimes:
    """The CPU time of processes or threads, by their directories in /proc. One that has ended keeps its last value."""

    def __init__(self, directories: list[Path]) -> None:
        self.seconds = dict.fromkeys(directories, 0.0)

    def read_seconds(self) -> dict[Path, float]:
        for directory in self.seconds:
            with contextlib.suppress(OSError):
                fields = (directory / "stat").read_text().rpartition(")")[2].split()
                self.seconds[directory] = (int(fields[11]) + int(fields[12])) / TICKS_PER_SECOND
        return dict(self.seconds)


class MachineCounters:
    """Counts the processes and threads that exist at its creation."""

    def __init__(self, address: str, is_namespace: bool) -> None:
        """If `is_namespace`, "cpu_seconds" is that of the processes in this network namespace."""
        self.interface = find_interface(address)
        self.is_namespace = is_namespace
        pids = list_namespace_pids(os.getpid()) if is_namespace else map(int, filter(str.isdigit, os.listdir("/proc")))
        self.kinds = {Path(f"/proc/{pid}"): classify_process(pid) for pid in pids}
        self.processes = CpuTimes([directory for directory, kind in self.kinds.items() if kind or is_namespace])
        self.server_threads = CpuTimes([thread for directory, kind in self.kinds.items() if kind in SERVER_KINDS
                                        for thread in directory.glob("task/*")])
        self.first_thread_seconds = self.server_threads.read_seconds()

    def read_counters(self) -> dict[str, float]:
        """A message is a packet before segmentation offload: up to 64 KiB, or only a TCP acknowledgement."""
        user, nice, system, idle, io_wait, irq, soft_irq, steal = (
            int(ticks) / TICKS_PER_SECOND for ticks in Path("/proc/stat").read_text().split()[1:9])
        machine_seconds = user + nice + system + irq + soft_irq
        process_seconds = self.processes.read_seconds()
        kind_seconds: dict[str, float] = defaultdict(float)
        for directory, seconds in process_seconds.items():
            if kind := self.kinds[directory]:
                kind_seconds[f"{kind}_cpu_seconds"] += seconds
        traffic = Path("/proc/net/dev").read_text().replace("\n", " ").partition(f" {self.interface}:")[2].split()
        return {"seconds": time.monotonic(), "received_bytes": int(traffic[0]), "sent_bytes": int(traffic[8]),
                "sent_messages": int(traffic[9]), "retransmissions": count_tcp_retransmissions(),
                "cpu_seconds": sum(process_seconds.values()) if self.is_namespace else machine_seconds,
                "machine_cpu_seconds": machine_seconds, "stolen_seconds": steal, "idle_seconds": idle,
                "io_wait_seconds": io_wait,
                "busiest_server_thread_seconds": max((seconds - self.first_thread_seconds[thread] for thread, seconds
                                                      in self.server_threads.read_seconds().items()), default=0),
                **kind_seconds, **read_disk_counters(), **read_pressure_counters()}
