"""A whole run on this machine: cluster, workloads, faults, final reads and check."""

import shutil
import time
import traceback
from collections import Counter
from collections.abc import Iterable
from pathlib import Path

from harness.cluster import CRASH_PATTERN
from soak.checker import check_history
from soak.faults import FaultInjector, log_step
from soak.history import FINAL_MACHINE
from soak.local_cluster import LocalCluster
from soak.recording import prepare_volumes, read_final_state, record_workloads

# Lets leases be granted again between two faults.
FAULT_INTERVAL = 1.5


def run_phases(cluster: LocalCluster, history_directory: Path, schedule: Iterable[str], duration: float,
               seed: int) -> None:
    cluster.initialize()
    machine = cluster.create_machine(0, "clients")
    prepare_volumes(machine, 1)
    injector = FaultInjector(cluster, machine, history_directory, seed)
    fault_counts: Counter[str] = Counter()
    with record_workloads(machine, history_directory, seed):
        deadline = time.monotonic() + duration
        for fault_name in schedule:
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
    log_step(f"{fault_counts.total()} faults: {dict(fault_counts)}")
    # The final reads must come from the disks.
    injector.kill_all_nodes()
    cluster.wait_until_repaired()
    read_final_state(cluster.create_machine(FINAL_MACHINE, "final"), history_directory, 1)


def copy_logs(cluster: LocalCluster, log_directory: Path) -> list[str]:
    """Returns the lines that report a crash."""
    log_directory.mkdir()
    crashes = []
    for pattern in ("cluster/*/*/log", "clients/*.state/log", "final/*.state/log"):
        for path in cluster.root.glob(pattern):
            copy = shutil.copy(path, log_directory / f"{path.parent.parent.name}-{path.parent.stem}.log")
            lines = Path(copy).read_text(errors="replace").splitlines()
            crashes += [f"{path.parent.name}: {line}" for line in lines if CRASH_PATTERN.search(line)]
    return crashes


def run_locally(output_directory: Path, schedule: Iterable[str], duration: float, seed: int) -> bool:
    """Injects the faults of `schedule` until it or `duration` ends. Returns whether every promise held."""
    history_directory = output_directory / "history"
    history_directory.mkdir(parents=True)
    cluster = LocalCluster()
    problems = []
    try:
        run_phases(cluster, history_directory, schedule, duration, seed)
    except Exception:
        problems.append(traceback.format_exc())
    finally:
        problems += copy_logs(cluster, output_directory / "logs")
        cluster.destroy()
    is_history_valid = check_history(history_directory)
    for problem in problems:
        print(f"PROBLEM {problem}")
    return is_history_valid and not problems
