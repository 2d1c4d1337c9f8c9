"""Machine 0 rewrites four files in two volumes, in order, while it publishes and rolls back. All machines read.

Write N goes to file N mod 4, so a consistent cut holds four consecutive values, and the highest is its version.
"""

import contextlib
import os
import re
import signal
import subprocess
from functools import partial
from pathlib import Path

from harness import ROWAN_BINARY, CommandError
from soak.content import decode_content, encode_content
from soak.devices import FileDevice
from soak.history import ADMINISTRATOR, Call, Violation
from soak.machine import CHANNEL, RELEASE_MOUNTS, RELEASE_VOLUMES, SOURCE_MOUNTS, Machine
from soak.order import Observation, check_version_order
from soak.worker import Task, Worker
from soak.workloads.base import Workload

FILE_COUNT = 4
FILE_SIZE = 300_000
WRITE_SIZE = 100_000
FIRST_VALUES = range(FILE_COUNT, 2 * FILE_COUNT)
FILE_PATHS = [f"{RELEASE_VOLUMES[index % 2]}/file-{index}" for index in range(FILE_COUNT)]
RETENTION_COUNT = 2
MAX_JOB_DURATION = 30
# The first `cat` waits until its input is closed.
JOB_SCRIPT = 'readlink "$0/current" && cat && readlink "$0/current" && cd "$0/current" && cat "$@"'
KILLED_WRITER_SCRIPT = 'exec > "$0"; printf partial; kill -"$1" $$'


def get_source_path(machine: Machine, value: int) -> Path:
    return machine.get_path(SOURCE_MOUNTS[value % 2]) / f"file-{value % FILE_COUNT}"


def write_file(machine: Machine, value: int) -> None:
    """Rewrites a file in place. After an error, closing the partial file must not let a release contain it."""
    data = encode_content(value, FILE_SIZE)
    with contextlib.closing(FileDevice(get_source_path(machine, value), os.O_WRONLY | os.O_CREAT | os.O_TRUNC)) as file:
        for offset in range(0, FILE_SIZE, WRITE_SIZE):
            file.write(offset, data[offset:offset + WRITE_SIZE])


def run_killed_writer(worker: Worker, value: int) -> None:
    """Leaves a partial file, which no release may contain."""
    signal_number = worker.random.choice([signal.SIGKILL, signal.SIGTERM]).value
    with worker.record(SOURCE_MOUNTS[value % 2], "killed-writers", "write", value):
        writer = subprocess.run(["sh", "-c", KILLED_WRITER_SCRIPT, get_source_path(worker.machine, value),
                                 str(signal_number)], stderr=subprocess.PIPE, text=True)
        if writer.returncode != -signal_number:
            raise CommandError(f"the writer exited with {writer.returncode}: {writer.stderr.strip()}")


def run_writer(worker: Worker) -> None:
    value = FIRST_VALUES[-1]
    while worker.pace_writes(0.3):
        value += 1
        if worker.random.random() < 0.1:
            run_killed_writer(worker, value)
            worker.sleep(4)
        worker.write_until_acknowledged(SOURCE_MOUNTS[value % 2], CHANNEL, value,
                                        lambda call: write_file(worker.machine, call.value))


def run_publisher(worker: Worker) -> None:
    previous_numbers = [1]
    while worker.sleep(3):
        is_rollback = worker.random.random() < 0.15
        source = previous_numbers[-2:][0] if is_rollback else None
        with worker.record(ADMINISTRATOR, CHANNEL, "publish", arguments=source) as call:
            arguments = ["rollback", CHANNEL, source] if is_rollback else ["publish", CHANNEL]
            call.value = worker.machine.run_json("release", *arguments)["release"]
            previous_numbers.append(call.value)


def parse_release_number(path: str) -> int:
    return int(re.findall(r"releases/(\d+)", path)[-1])


def read_release(worker: Worker, client: str, max_open_period: float) -> None:
    """Opens a file through `current`, which keeps its release, and later reads all files of that release."""
    root = worker.machine.get_path(client)
    with worker.record(client, CHANNEL, "read") as call:
        with contextlib.closing(FileDevice(root / "current" / FILE_PATHS[0], os.O_RDONLY)) as file:
            call.value = parse_release_number(os.readlink(f"/proc/self/fd/{file.descriptor}"))
            worker.sleep(max_open_period)
            contents = [file.read(0, FILE_SIZE + 1),
                        *(Path(root, "releases", str(call.value), path).read_bytes() for path in FILE_PATHS[1:])]
            call.arguments = [decode_content(data, FILE_SIZE) for data in contents]


def run_reader(client: str, max_open_period: float, worker: Worker) -> None:
    while worker.sleep(0.4):
        read_release(worker, client, max_open_period)


def run_resolver(client: str, worker: Worker) -> None:
    while worker.sleep(0.04):
        with worker.record(client, CHANNEL, "resolve") as call:
            call.value = parse_release_number(os.readlink(worker.machine.get_path(client) / "current"))


def run_pinned_jobs(client: str, worker: Worker) -> None:
    """A job's `arguments` are the values of its files, and then the release that `current` named at its end."""
    root = worker.machine.get_path(client)
    while worker.sleep(1):
        with worker.record(client, CHANNEL, "job") as call:
            job = subprocess.Popen([ROWAN_BINARY, "release", "exec", root, "--", "sh", "-c", JOB_SCRIPT, root,
                                    *FILE_PATHS], stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
            worker.sleep(worker.random.choice([1, 5, MAX_JOB_DURATION]))
            output, error_output = job.communicate()
            if job.returncode != 0:
                raise CommandError(f"the job exited with {job.returncode}: {error_output.decode().strip()}")
            first_link, last_link, data = output.split(b"\n", 2)
            call.value = parse_release_number(first_link.decode())
            call.arguments = [*(decode_content(data[index * FILE_SIZE:(index + 1) * FILE_SIZE], FILE_SIZE)
                                for index in range(FILE_COUNT)), parse_release_number(last_link.decode())]


def is_consistent_cut(values: list[int]) -> bool:
    return (min(values) >= FIRST_VALUES[0] and max(values) - min(values) < FILE_COUNT
            and all(value % FILE_COUNT == index for index, value in enumerate(values)))


def check_contents(reads: list[Call], first_reads: dict[int, Call]) -> list[Violation]:
    violations = []
    for read in reads:
        values = read.arguments[:FILE_COUNT]
        if read.action == "job" and read.arguments[FILE_COUNT] != read.value:
            violations.append(Violation("pins", "`current` changed during a job under `release exec`", [read]))
        elif not is_consistent_cut(values):
            violations.append(Violation("atomic releases", f"the values {values} are not a consistent cut", [read]))
        elif values != first_reads[read.value].arguments[:FILE_COUNT]:
            violations.append(Violation("immutable releases", f"release {read.value} has two contents",
                                        [first_reads[read.value], read]))
    return violations


def check_publishes(publishes: list[Call], writes: list[Call], first_reads: dict[int, Call]) -> list[Violation]:
    """A publish reads the version of its cut. A rollback copies the content of release `arguments`."""
    violations = []
    observations = [Observation(write, 0 if write.error else write.value, write.value) for write in writes]
    for publish in (publish for publish in publishes if publish.value in first_reads):
        read = first_reads[publish.value]
        values = read.arguments[:FILE_COUNT]
        if publish.arguments is None:
            observations.append(Observation(publish, max(values), max(values)))
        elif values != first_reads.get(publish.arguments, read).arguments[:FILE_COUNT]:
            violations.append(Violation("immutable releases", "a rollback has other content than its source",
                                        [publish, first_reads[publish.arguments], read]))
    return violations + check_version_order(observations)


class ReleaseWorkload(Workload):
    def prepare(self, machine: Machine, machine_count: int) -> None:
        for value in FIRST_VALUES:
            write_file(machine, value)
        machine.run("release", "publish", CHANNEL, *RELEASE_VOLUMES)
        machine.run("release", "retain", CHANNEL, RETENTION_COUNT)

    def list_tasks(self, machine: Machine) -> list[Task]:
        tasks: list[Task] = [run_writer, run_publisher] if machine.index == 0 else []
        for client in RELEASE_MOUNTS:
            tasks += [partial(run_resolver, client), partial(run_pinned_jobs, client), partial(run_reader, client, 0),
                      partial(run_reader, client, MAX_JOB_DURATION)]
        return tasks

    def read_final_state(self, worker: Worker, machine_count: int) -> None:
        for client in RELEASE_MOUNTS:
            read_release(worker, client, 0)

    def check(self, calls: list[Call]) -> list[Violation]:
        numbered = [call for call in calls if not call.is_write and not call.error]
        reads = [call for call in numbered if call.action in ("read", "job")]
        first_reads = {read.value: read for read in reversed(reads)}
        publishes = [call for call in numbered if call.action == "publish"]
        observations = [Observation(call, call.value, call.value - (call.action == "publish")) for call in numbered]
        return (check_version_order(observations) + check_contents(reads, first_reads)
                + check_publishes(publishes, [call for call in calls if call.is_write], first_reads))
