"""One writer stores ascending numbers in a file, name or attribute, which the clients of all machines read.

A replaced name must never be absent or incomplete, and a replaced file must keep its data while it is open.
"""

import contextlib
import errno
import mmap
import os
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from soak.content import INVALID_VALUE, decode_content, encode_content, get_header_value
from soak.devices import LIBC, FileDevice
from soak.history import Call, Violation
from soak.machine import FILE_MOUNTS, MOUNTS, WRITE_BACK_MOUNT, Machine
from soak.order import check_version_order, find_unwritten_values, observe_values
from soak.worker import Task, Worker
from soak.workloads.base import Workload, split_calls

FILE_SIZES = (8, 3000, 5000, 140_000, 600_000)
MAPPING_SIZE = 4096
WRITE_SIZE = 30_000
# Longer than the 15 s after which the space of a deleted file returns.
MAX_OPEN_PERIOD = 40
FIRST_USER_ID = 100_000
# Of a directory with one subdirectory.
INITIAL_LINK_COUNT = 3

# The value that `read_owner` last returned for each path.
_last_owner_values: dict[Path, int] = {}


def get_file_size(value: int) -> int:
    return FILE_SIZES[value % len(FILE_SIZES)]


def decode_file(data: bytes) -> int:
    return decode_content(data, get_file_size(get_header_value(data)))


def get_temporary_path(path: Path) -> Path:
    temporary_path = path.with_name(f"{path.name}.new")
    temporary_path.unlink(missing_ok=True)
    return temporary_path


def replace_content(path: Path, data: bytes, write_size: int) -> None:
    temporary_path = get_temporary_path(path)
    with contextlib.closing(FileDevice(temporary_path, os.O_WRONLY | os.O_CREAT | os.O_EXCL)) as file:
        for offset in range(0, len(data), write_size):
            file.write(offset, data[offset:offset + write_size])
    temporary_path.rename(path)


def replace_file(path: Path, value: int) -> None:
    replace_content(path, encode_content(value, get_file_size(value)), WRITE_SIZE)


def replace_symlink(path: Path, value: int) -> None:
    temporary_path = get_temporary_path(path)
    temporary_path.symlink_to(str(value))
    temporary_path.rename(path)


def write_and_sync(path: Path, value: int) -> None:
    with contextlib.closing(FileDevice(path, os.O_WRONLY | os.O_CREAT)) as file:
        file.write(0, encode_content(value, MAPPING_SIZE))
        if value % 2:
            os.fsync(file.descriptor)


def read_mapping(path: Path) -> int:
    """Only the header, because the kernel may replace the page while it is being copied."""
    with contextlib.closing(FileDevice(path, os.O_RDONLY)) as file:
        with mmap.mmap(file.descriptor, MAPPING_SIZE, mmap.MAP_PRIVATE, mmap.PROT_READ) as mapping:
            with open(os.memfd_create("mapping"), "r+b", buffering=0) as copy:
                try:
                    copy.write(mapping)
                except OSError as error:
                    # Where the process would get SIGBUS for a failed read, the kernel's copy gives EFAULT.
                    raise OSError(errno.EIO, "page fault failed") if error.errno == errno.EFAULT else error
                return get_header_value(os.pread(copy.fileno(), MAPPING_SIZE, 0))


def set_owner(path: Path, value: int) -> None:
    if value == 0:
        path.chmod(0o700)
    os.chown(path, FIRST_USER_ID + value, -1)


def set_directory_owner(path: Path, value: int) -> None:
    if value == 0:
        path.unlink()
        path.mkdir()
        (path / "file").touch()
    set_owner(path, value)


def read_owner(entry_name: str, path: Path) -> int:
    """Opens `path / entry_name` as the last known owner of `path`, which must succeed exactly while it is the owner."""
    previous_value = _last_owner_values.get(path, 0)
    # Unlike seteuid, this affects only the calling thread.
    user_id = LIBC.setfsuid(FIRST_USER_ID + previous_value)
    try:
        with contextlib.suppress(PermissionError):
            FileDevice(path / entry_name, os.O_RDONLY).close()
            return previous_value
    finally:
        LIBC.setfsuid(user_id)
    value = _last_owner_values[path] = path.stat().st_uid - FIRST_USER_ID
    return INVALID_VALUE if value == previous_value else value


def add_subdirectory(path: Path, value: int) -> None:
    if value == 0:
        path.unlink()
    (path / str(value)).mkdir(parents=True, exist_ok=True)


def count_subdirectories(path: Path) -> int:
    """The walk through `path` gets a lease on its permissions, which must not answer the `stat` of `path`."""
    (path / "0").stat()
    return path.stat().st_nlink - INITIAL_LINK_COUNT


@dataclass
class Storage:
    write: Callable[[Path, int], None]
    read: Callable[[Path], int]
    writers: tuple[str, ...] = FILE_MOUNTS


STORAGES = {
    "rename": Storage(replace_file, lambda path: decode_file(path.read_bytes())),
    "symlink": Storage(replace_symlink, lambda path: int(os.readlink(path))),
    "xattr": Storage(lambda path, value: os.setxattr(path, "user.value", b"%d" % value),
                     lambda path: int(os.getxattr(path, "user.value"))),
    "mtime": Storage(lambda path, value: os.utime(path, ns=(0, value)), lambda path: path.stat().st_mtime_ns),
    "write-back-rename": Storage(replace_file, lambda path: decode_file(path.read_bytes()), (WRITE_BACK_MOUNT,)),
    "write-back-sync": Storage(write_and_sync, lambda path: decode_content(path.read_bytes(), MAPPING_SIZE),
                               (WRITE_BACK_MOUNT,)),
    "mapping": Storage(write_and_sync, read_mapping),
    "file-owner": Storage(set_owner, partial(read_owner, "")),
    "directory-owner": Storage(set_directory_owner, partial(read_owner, "file")),
    "busy-directory-owner": Storage(set_directory_owner, partial(read_owner, "file")),
    "subdirectories": Storage(add_subdirectory, count_subdirectories),
}


def get_key(storage_name: str, machine_index: int) -> str:
    return f"counters/{storage_name}-{machine_index}"


def read_counter(worker: Worker, client: str, storage_name: str, machine_index: int) -> None:
    with worker.record(client, get_key(storage_name, machine_index), "read") as call:
        call.value = STORAGES[storage_name].read(worker.machine.get_path(client) / call.key)


def run_writer(storage_name: str, worker: Worker) -> None:
    storage = STORAGES[storage_name]
    value = 0
    while worker.pace_writes(0.1):
        value += 1
        worker.write_until_acknowledged(
            worker.choose_client(storage.writers), get_key(storage_name, worker.machine.index), value,
            lambda call: storage.write(worker.machine.get_path(call.client) / call.key, call.value))
        read_counter(worker, worker.random.choice(MOUNTS), storage_name, worker.machine.index)


def run_reader(client: str, worker: Worker) -> None:
    """Reads the counters of this machine, and those of machine 0."""
    while worker.sleep(0.04):
        read_counter(worker, client, worker.random.choice(list(STORAGES)),
                     worker.random.choice([0, worker.machine.index]))


def run_open_file_reader(client: str, worker: Worker) -> None:
    """Reads the header when the file is opened, and the rest, which no cache has, after it has been replaced."""
    key = get_key("rename", worker.machine.index)
    while worker.sleep(1):
        with worker.record(client, key, "read-open-file") as call:
            with contextlib.closing(FileDevice(worker.machine.get_path(client) / key, os.O_RDONLY)) as file:
                call.value = get_header_value(file.read(0, 8))
                worker.sleep(MAX_OPEN_PERIOD)
                call.arguments = decode_file(file.read(0, max(FILE_SIZES)))


def run_entry_writer(client: str, worker: Worker) -> None:
    """Keeps a directory changing, so that other mounts can lease only its permissions."""
    key = f"{get_key('busy-directory-owner', worker.machine.index)}/{client}"
    while worker.sleep(0.5):
        with worker.record(client, key, "write", worker.create_unique_value()) as call:
            replace_symlink(worker.machine.get_path(client) / key, call.value)


class CounterWorkload(Workload):
    def prepare(self, machine: Machine, machine_count: int) -> None:
        (machine.get_path(MOUNTS[0]) / "counters").mkdir()
        for index in range(machine_count):
            for name, storage in STORAGES.items():
                path = machine.get_path(MOUNTS[0]) / get_key(name, index)
                path.touch()
                storage.write(path, 0)

    def list_tasks(self, machine: Machine) -> list[Task]:
        return [*(partial(run_writer, name) for name in STORAGES),
                *(partial(run_reader, client) for client in FILE_MOUNTS),
                *(partial(run, client) for run in (run_open_file_reader, run_entry_writer) for client in MOUNTS)]

    def read_final_state(self, worker: Worker, machine_count: int) -> None:
        for index in range(machine_count):
            for name in STORAGES:
                read_counter(worker, MOUNTS[0], name, index)

    def check(self, calls: list[Call]) -> list[Violation]:
        reads, writes = split_calls(calls)
        changed = [Violation("open files", f"value {read.value} became {read.arguments} in an open file", [read])
                   for read in reads if read.action == "read-open-file" and read.arguments != read.value]
        return changed + find_unwritten_values(reads, writes) + check_version_order(observe_values(calls))
