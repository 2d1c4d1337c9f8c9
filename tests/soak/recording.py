"""The phases on a client machine: prepare the volumes, record the workloads, and read the final state."""

import contextlib
import multiprocessing
import os
import signal
import threading
import time
import traceback
from collections.abc import Iterator
from pathlib import Path

from soak.history import Call, HistoryWriter
from soak.machine import BLOCK_VOLUME, FILE_VOLUME, RELEASE_VOLUMES, Machine
from soak.worker import Task, Worker
from soak.workloads import WORKLOADS

# Several times --io-timeout, after which every call must have returned.
STOP_TIMEOUT = 300
# The `client` of the calls that report an exception or a call that never returned.
WORKER_FAILURE = "worker"


def prepare_volumes(machine: Machine, machine_count: int) -> None:
    for volume in (FILE_VOLUME, *RELEASE_VOLUMES):
        machine.run("volume", "create", volume)
    machine.run("volume", "create", BLOCK_VOLUME, "--block", "1G")
    try:
        machine.start_live_clients()
        for workload in WORKLOADS.values():
            workload.prepare(machine, machine_count)
    finally:
        machine.stop_clients()


def record_worker_failure(history: HistoryWriter, machine: Machine, description: str) -> None:
    history.append(Call(machine.index, WORKER_FAILURE, WORKER_FAILURE, "run", 0, 0, error=description))


def run_task(task: Task, worker: Worker, history: HistoryWriter) -> None:
    try:
        task(worker)
        worker.close_devices()
    except Exception:
        record_worker_failure(history, worker.machine, traceback.format_exc(limit=-2))


def run_workload(name: str, machine: Machine, history_directory: Path, seed: int, stop_pipe: tuple[int, int]) -> None:
    """Runs until the parent closes `stop_pipe`, which also happens if the parent is killed."""
    os.close(stop_pipe[1])
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    history = HistoryWriter(history_directory, name, machine.index)
    stop = threading.Event()
    threads = []
    for index, task in enumerate(WORKLOADS[name].list_tasks(machine)):
        worker = Worker(machine, history, index, f"{seed} {name} {machine.index} {index}", stop)
        threads.append(threading.Thread(target=run_task, args=(task, worker, history), name=str(task), daemon=True))
        threads[-1].start()
    os.read(stop_pipe[0], 1)
    stop.set()
    deadline = time.monotonic() + STOP_TIMEOUT
    for thread in threads:
        thread.join(max(deadline - time.monotonic(), 0))
        if thread.is_alive():
            record_worker_failure(history, machine, f"{thread.name} did not end within {STOP_TIMEOUT} s")


@contextlib.contextmanager
def record_workloads(machine: Machine, history_directory: Path, seed: int) -> Iterator[None]:
    """Starts the clients, and runs each workload in a process of its own while the block runs."""
    with contextlib.ExitStack() as cleanup:
        cleanup.callback(machine.stop_clients)
        machine.start_clients()
        stop_pipe = os.pipe()
        processes = [multiprocessing.get_context("fork").Process(
            target=run_workload, args=(name, machine, history_directory, seed, stop_pipe)) for name in WORKLOADS]
        for process in processes:
            process.start()
        try:
            yield
        finally:
            for descriptor in stop_pipe:
                os.close(descriptor)
            deadline = time.monotonic() + STOP_TIMEOUT + 10
            for name, process in zip(WORKLOADS, processes):
                process.join(max(deadline - time.monotonic(), 0))
                if process.exitcode != 0:
                    record_worker_failure(HistoryWriter(history_directory, name, machine.index), machine,
                                          f"the workload's process has the exit code {process.exitcode}")


def read_final_state(machine: Machine, history_directory: Path, machine_count: int) -> None:
    """`machine` has the index FINAL_MACHINE, and a directory of its own, so that its caches are empty."""
    try:
        machine.start_clients()
        for name, workload in WORKLOADS.items():
            worker = Worker(machine, HistoryWriter(history_directory, name, machine.index), 0, "", threading.Event())
            workload.read_final_state(worker, machine_count)
            worker.close_devices()
    finally:
        machine.stop_clients()
