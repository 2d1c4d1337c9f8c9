"""A whole run on this machine: cluster, workloads, faults, final reads and check."""

import shutil
import subprocess
import time
import traceback
from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path

from harness import ROWAN_BINARY
from harness.cluster import CRASH_PATTERN
from soak.activity import ActivityMonitor
from soak.checker import check_history
from soak.faults import FaultInjector, log_step
from soak.history import FINAL_MACHINE
from soak.local_cluster import LocalCluster
from soak.machine import Machine
from soak.recording import prepare_volumes, read_final_state, record_workloads

# Lets leases be granted again between two faults.
FAULT_INTERVAL = 1.5


@dataclass
class RunOptions:
    # The faults are injected until `schedule` or `duration` ends.
    schedule: Iterable[str]
    duration: float
    seed: int
    # DISK_IMAGE_FAULTS need it.
    has_disk_image: bool = False
    # Operations per second of `rowan bench load`, which is not recorded.
    load_rate: int = 0


def start_load(machine: Machine, log_path: Path, options: RunOptions) -> "subprocess.Popen[bytes]":
    arguments = ["bench", "load", "--size", "64M", "--threads", "1", "--sessions", "12", "--reads-per-write", "2"]
    machine.run(*arguments, "--duration", 0)
    with log_path.open("wb") as log:
        return subprocess.Popen([*machine.command_prefix, ROWAN_BINARY, "--config", machine.config, *arguments,
                                 f"--rate={options.load_rate}", f"--duration={options.duration}"],
                                stdout=log, stderr=log)


def run_phases(cluster: LocalCluster, output_directory: Path, options: RunOptions) -> None:
    history_directory = output_directory / "history"
    cluster.initialize()
    machine = cluster.create_machine(0, "clients")
    prepare_volumes(machine, 1)
    injector = FaultInjector(cluster, machine, history_directory, options.seed)
    fault_counts: Counter[str] = Counter()
    activity = ActivityMonitor(cluster)
    with record_workloads(machine, history_directory, options.seed):
        load = start_load(machine, output_directory / "logs/load.log", options) if options.load_rate else None
        deadline = time.monotonic() + options.duration
        for fault_name in options.schedule:
            time.sleep(FAULT_INTERVAL)
            if time.monotonic() > deadline:
                break
            log_step(f"fault {fault_name}")
            fault_counts[fault_name] += 1
            try:
                getattr(injector, fault_name)()
                cluster.wait_until_healthy(300)
            except Exception:
                log_step(f"failed; the status is:\n{cluster.run('status', check=False).stdout}")
                raise
            activity.sample_nodes()
    log_step(f"{fault_counts.total()} faults: {dict(fault_counts)}")
    log_step(f"activity: {dict(activity.totals)}")
    # The final reads must come from the disks.
    injector.kill_all_nodes()
    cluster.wait_until_repaired()
    read_final_state(cluster.create_machine(FINAL_MACHINE, "final"), history_directory, 1)
    if load and load.wait(300) != 0:
        raise AssertionError(f"`rowan bench load` exited with {load.returncode}; see logs/load.log")


def copy_logs(cluster: LocalCluster, log_directory: Path) -> list[str]:
    """Returns the lines that report a crash."""
    crashes = []
    for pattern in ("disk/cluster/*/*/log", "clients/*.state/log", "final/*.state/log"):
        for path in cluster.root.glob(pattern):
            copy = shutil.copy(path, log_directory / f"{path.parent.parent.name}-{path.parent.stem}.log")
            lines = Path(copy).read_text(errors="replace").splitlines()
            crashes += [f"{path.parent.name}: {line}" for line in lines if CRASH_PATTERN.search(line)]
    return crashes


def run_locally(output_directory: Path, options: RunOptions) -> bool:
    """Returns whether every promise held."""
    (output_directory / "logs").mkdir(parents=True)
    cluster = LocalCluster(options.has_disk_image)
    problems = []
    try:
        run_phases(cluster, output_directory, options)
    except Exception:
        problems.append(traceback.format_exc())
    finally:
        problems += copy_logs(cluster, output_directory / "logs")
        cluster.destroy()
    is_history_valid = check_history(output_directory / "history")
    for problem in problems:
        print(f"PROBLEM {problem}")
    return is_history_valid and not problems
