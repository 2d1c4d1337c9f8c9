"""Seeded random operations, each on one of two mounts and on a local directory, must have equal results.

ROWAN_EXERCISER_SEEDS and ROWAN_EXERCISER_ROUNDS lengthen the run.
"""

import errno
import hashlib
import mmap
import os
import random
import stat
from dataclasses import dataclass

import pytest

from exerciser_support import punch_hole
from mount_support import acquire_leases, rename_with_flags

SEED_COUNT = int(os.environ.get("ROWAN_EXERCISER_SEEDS", 1))
ROUND_COUNT = int(os.environ.get("ROWAN_EXERCISER_ROUNDS", 4))
OPERATIONS_PER_ROUND = 100
MAX_HANDLE_COUNT = 8
NAMES = "abcdef"


def capture_result(function, *arguments):
    try:
        return function(*arguments)
    except OSError as error:
        return errno.errorcode[error.errno]


def compute_digest(data):
    return len(data), hashlib.md5(data).hexdigest()


def describe_path(path):
    status = path.lstat()
    if stat.S_ISLNK(status.st_mode):
        return os.readlink(path), status.st_nlink
    xattrs = {name: os.getxattr(path, name) for name in os.listxattr(path) if name.startswith("user.")}
    if stat.S_ISDIR(status.st_mode):
        return oct(status.st_mode), xattrs, sorted(os.listdir(path))
    return oct(status.st_mode), xattrs, status.st_nlink, status.st_size, compute_digest(path.read_bytes())


def read_status(path, min_block_count):
    status = path.lstat()
    block_count = max(status.st_blocks, min_block_count)
    return status.st_ino, status.st_nlink, block_count, status.st_mtime_ns, status.st_ctime_ns


def write_mapping(descriptor, offset, data, flushes):
    if size := os.fstat(descriptor).st_size:
        offset %= size
        with mmap.mmap(descriptor, size) as mapping:
            mapping[offset:offset + len(data)] = data[:size - offset]
            if flushes:
                mapping.flush()


def read_mapping(descriptor, flags):
    if size := os.fstat(descriptor).st_size:
        with mmap.mmap(descriptor, size, flags, mmap.PROT_READ) as mapping:
            return compute_digest(mapping[:])


def read_skipping_holes(descriptor):
    content, offset = bytearray(os.lseek(descriptor, 0, os.SEEK_END)), 0
    while (offset := capture_result(os.lseek, descriptor, offset, os.SEEK_DATA)) != "ENXIO":
        end_offset = os.lseek(descriptor, offset, os.SEEK_HOLE)
        content[offset:end_offset] = os.pread(descriptor, end_offset - offset, offset)
        offset = end_offset
    return compute_digest(content)


def copy_range(source_path, target, source_offset, target_offset, length):
    with open(source_path, "rb", 0) as source:
        return os.copy_file_range(source.fileno(), target, length, source_offset, target_offset)


def send_file(descriptor, offset, length):
    os.fstat(descriptor)
    with open(os.memfd_create("copy"), "r+b", 0) as copy:
        return compute_digest(os.pread(copy.fileno(), os.sendfile(copy.fileno(), descriptor, offset, length), 0))


def append_file(path, data):
    with open(path, "ab", 0) as file:
        return file.write(data)


@dataclass
class Handle:
    mount: object
    descriptors: dict  # By root directory: the mount and the local directory.


class Exerciser:
    """With `owner`, only that mount changes files, and it also uses shared mappings."""

    def __init__(self, seed, local, mounts, owner=None):
        self.random = random.Random(seed)
        self.local, self.mounts, self.owner = local, mounts, owner
        self.handles = []

    def list_paths(self):
        return sorted(os.path.relpath(os.path.join(directory, name), self.local)
                      for directory, directories, files in os.walk(self.local) for name in directories + files)

    def choose_path(self, existing_probability):
        paths = self.list_paths()
        if paths and self.random.random() < existing_probability:
            return self.random.choice(paths)
        parents = [path for path in paths if (self.local / path).is_dir() and path.count("/") < 2]
        return os.path.join(self.random.choice(["", *parents]), self.random.choice(NAMES))

    def choose_size(self):
        """Returns a size near the boundary of a page, of a cache block or of a chunk, or any small size."""
        unit = self.random.choice([4096, 4096, 128 << 10, 512 << 10])
        return self.random.choice([self.random.randrange(1, 9000),
                                   self.random.randrange(1, 4) * unit + self.random.randrange(-1, 2)])

    def compare(self, description, mount, function):
        """Calls `function` with each root directory."""
        print(f"{description} on mount {self.mounts.index(mount)}")
        assert capture_result(function, mount) == capture_result(function, self.local), description

    def sync_handles(self, mount):
        for handle in self.handles:
            if handle.mount == mount:
                os.fsync(handle.descriptors[mount])

    def compare_paths(self, paths):
        for path in paths:
            expected = capture_result(describe_path, self.local / path)
            for mount in self.mounts:
                assert capture_result(describe_path, mount / path) == expected, (path, mount)
            # A file that may have dirty pages counts at least one block.
            first, second = (capture_result(read_status, mount / path, 1 if self.owner else 0) for mount in self.mounts)
            assert first == second, path

    def compare_trees(self):
        self.compare_paths([".", *NAMES, *self.list_paths()])
        for handle in self.handles:
            self.compare("read handle", handle.mount,
                         lambda root: compute_digest(os.pread(handle.descriptors[root], 4 << 20, 0)))

    def run_path_operation(self, mount):
        old, other, new = self.choose_path(0.9), self.choose_path(0.5), self.choose_path(0.1)
        size, flags, name = self.choose_size(), self.random.randrange(3), self.random.choice(NAMES)
        data, mode = self.random.randbytes(size), self.random.randrange(0o100) | 0o700
        times = (self.random.randrange(2 * 10**18), self.random.randrange(2 * 10**18))
        operations = {
            "create": (4, lambda root: (root / new).write_bytes(data)),
            "overwrite": (2, lambda root: (root / old).write_bytes(data)),
            "append": (2, lambda root: append_file(root / old, data)),
            "mkdir": (2, lambda root: os.mkdir(root / new, mode)),
            "rmdir": (2, lambda root: os.rmdir(root / old)),
            "unlink": (3, lambda root: os.unlink(root / old)),
            "symlink": (1, lambda root: os.symlink(name, root / new)),
            "link": (2, lambda root: os.link(root / old, root / new)),
            "rename": (5, lambda root: rename_with_flags(root / old, root / other, flags)),
            "truncate": (2, lambda root: os.truncate(root / old, size)),
            "chmod": (1, lambda root: os.chmod(root / old, mode)),
            "utime": (1, lambda root: (os.utime(root / old, ns=times), os.stat(root / old).st_mtime_ns)),
            "setxattr": (3, lambda root: os.setxattr(root / old, f"user.{name < 'd'}", data[:size % 50], flags)),
            "removexattr": (1, lambda root: os.removexattr(root / old, f"user.{name < 'd'}")),
        }
        [kind] = self.random.choices(list(operations), [weight for weight, _ in operations.values()])
        self.compare(f"{kind}: old={old} other={other} new={new} size={size} flags={flags}", mount, operations[kind][1])
        self.compare_paths({old, other, new, *(os.path.dirname(path) for path in (old, other, new))})

    def run_handle_operations(self, handle):
        source = self.choose_path(1)
        for _ in range(self.random.randrange(1, 5)):
            offset, other_offset, length = self.choose_size(), self.choose_size(), self.choose_size()
            data = self.random.randbytes(length)
            operations = {
                "pwrite": (6, lambda file, root: os.pwrite(file, data, offset)),
                "pread": (4, lambda file, root: compute_digest(os.pread(file, length, offset))),
                "ftruncate": (1, lambda file, root: os.ftruncate(file, offset)),
                "fallocate": (1, lambda file, root: os.posix_fallocate(file, offset, length)),
                "punch_hole": (2, lambda file, root: punch_hole(file, offset, length)),
                "fstat": (1, lambda file, root: (os.fstat(file).st_size, os.fstat(file).st_nlink)),
                "read_private_mapping": (1, lambda file, root: read_mapping(file, mmap.MAP_PRIVATE)),
                "read_skipping_holes": (1, lambda file, root: read_skipping_holes(file)),
                "copy_range": (2, lambda file, root: copy_range(root / source, file, other_offset, offset, length)),
                "sendfile": (1, lambda file, root: send_file(file, offset, length)),
            }
            if self.owner:
                operations |= {
                    "write_mapping": (6, lambda file, root: write_mapping(file, offset, data, other_offset % 2)),
                    "read_shared_mapping": (3, lambda file, root: read_mapping(file, mmap.MAP_SHARED))}
            [kind] = self.random.choices(list(operations), [weight for weight, _ in operations.values()])
            self.compare(f"{kind}: {handle.descriptors[self.local]} offset={offset} length={length} source={source}",
                         handle.mount, lambda root: operations[kind][1](handle.descriptors[root], root))
        self.sync_handles(handle.mount)
        self.compare_paths(path for path in self.list_paths()
                           if os.path.samestat((self.local / path).lstat(), os.fstat(handle.descriptors[self.local])))

    def open_handle(self, mount):
        path = self.choose_path(1)
        if (self.local / path).is_file():
            self.handles.append(Handle(mount, {root: os.open(root / path, os.O_RDWR) for root in (mount, self.local)}))
            print(f"open {path} as {self.handles[-1].descriptors[self.local]}")
        self.close_handles(MAX_HANDLE_COUNT)

    def close_handles(self, kept_count):
        while len(self.handles) > kept_count:
            for descriptor in self.handles.pop(self.random.randrange(len(self.handles))).descriptors.values():
                os.close(descriptor)

    def run_operation(self):
        mount, draw = self.owner or self.random.choice(self.mounts), self.random.random()
        if draw < 0.1:
            self.open_handle(mount)
        elif draw < 0.45 and self.handles:
            self.run_handle_operations(self.random.choice(self.handles))
        else:
            self.run_path_operation(mount)


@pytest.mark.parametrize("seed", range(SEED_COUNT))
@pytest.mark.parametrize("options", [[], ["--write-back"]], ids=["write_through", "write_back"])
def test_random_operations_match_a_local_directory(shots_cluster, tmp_path, options, seed):
    mounts = [shots_cluster.mount("shots", "--gateway", f"gateway-{index}", *options).path for index in range(2)]
    tmp_path.chmod(0o755)
    exerciser = Exerciser(f"{options} {seed}", tmp_path, mounts)
    try:
        for round_index in range(ROUND_COUNT):
            if round_index > 0:
                acquire_leases(exerciser.compare_trees)
            for _ in range(OPERATIONS_PER_ROUND):
                exerciser.run_operation()
        exerciser.compare_trees()
    finally:
        exerciser.close_handles(0)


@pytest.mark.parametrize("seed", range(SEED_COUNT))
@pytest.mark.parametrize("options", [[], ["--write-back"]], ids=["write_through", "write_back"])
def test_random_operations_with_shared_mappings_match_a_local_directory(shots_cluster, tmp_path, options, seed):
    """Two hosts for which every file is mappable take turns, and a third compares."""
    owners = [shots_cluster.mount("shots", "--mappable-files", "*", *options).path for _ in range(2)]
    observer = shots_cluster.mount("shots").path
    tmp_path.chmod(0o755)
    for round_index in range(ROUND_COUNT):
        owner = owners[round_index % 2]
        exerciser = Exerciser(f"{options} {seed} {round_index}", tmp_path, [owner, observer], owner)
        try:
            for _ in range(OPERATIONS_PER_ROUND):
                exerciser.run_operation()
            exerciser.compare_trees()
        finally:
            exerciser.close_handles(0)
