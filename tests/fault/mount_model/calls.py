"""The calls that a host can make on a tree. Their results are comparable between file systems."""

import ctypes
import dataclasses
import mmap
import os
import stat

LIBC = ctypes.CDLL(None, use_errno=True)
AT_FDCWD, MS_BIND, MNT_DETACH = -100, 4096, 2
AT_EMPTY_PATH, AT_STATX_DONT_SYNC, STATX_UID = 0x1000, 0x4000, 8


@dataclasses.dataclass(frozen=True, repr=False)
class Attributes:
    """Equality covers the fields that are the same on every file system."""

    mode: int
    user_id: int
    group_id: int
    link_count: int
    size: int
    inode: int = dataclasses.field(compare=False)
    allocated_bytes: int = dataclasses.field(compare=False)
    mtime: int = dataclasses.field(compare=False)
    ctime: int = dataclasses.field(compare=False)

    def __repr__(self):
        return (f"<{self.mode:o} {self.user_id}:{self.group_id} links={self.link_count} size={self.size} "
                f"inode={self.inode} allocated={self.allocated_bytes} mtime={self.mtime} ctime={self.ctime}>")


@dataclasses.dataclass(frozen=True)
class FileState:
    attributes: Attributes
    xattrs: dict
    content: bytes | str | None


def check_libc_result(result):
    if result != 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))


def count_data_bytes(content):
    """The workloads write no zero byte, so every zero is part of a hole."""
    return len(content) - content.count(0)


class Tree:
    """A `target` is a `number` of `open`, a path below `root`, or a path that starts with an `alias` of `bind`."""

    def __init__(self, root, alias_prefix=None):
        self._root = root
        self._alias_prefix = alias_prefix
        self._descriptors = {}
        self._mount_points = {}

    def _resolve(self, target):
        if isinstance(target, int):
            return self._descriptors[target]
        name, separator, remainder = target.partition("/")
        return self._mount_points.get(name, f"{self._root}/{name}") + separator + remainder

    def _resolve_to_path(self, target):
        return f"/proc/self/fd/{self._resolve(target)}" if isinstance(target, int) else self._resolve(target)

    def open(self, target, number, flag_names, mode=0o644):
        flags = sum(getattr(os, f"O_{name}") for name in flag_names.split("|"))
        self._descriptors[number] = os.open(self._resolve_to_path(target), flags, mode)

    def close(self, number):
        os.close(self._descriptors.pop(number))

    def get_cached_owner(self, number):
        """The kernel's copy of stx_uid, without a request to the file system."""
        words = (ctypes.c_uint32 * 64)()
        check_libc_result(LIBC.statx(self._resolve(number), b"", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_UID, words))
        return words[5]

    def fsync(self, number):
        os.fsync(self._resolve(number))

    def pread(self, number, offset, length):
        return os.pread(self._resolve(number), length, offset)

    def pwrite(self, number, offset, data):
        return os.pwrite(self._resolve(number), data, offset)

    def copy_file_range(self, number, offset, source_number, source_offset, length):
        return os.copy_file_range(self._resolve(source_number), self._resolve(number), length, source_offset, offset)

    def punch_hole(self, number, offset, length):
        check_libc_result(LIBC.fallocate(self._resolve(number), 3, ctypes.c_long(offset), ctypes.c_long(length)))

    def read_mapping(self, number):
        with mmap.mmap(self._resolve(number), 0, mmap.MAP_PRIVATE, mmap.PROT_READ) as mapping:
            return mapping[:]

    def write_mapping(self, number, offset, data):
        with mmap.mmap(self._resolve(number), 0) as mapping:
            mapping[offset:offset + len(data)] = data
            mapping.flush()

    def truncate(self, target, size):
        os.truncate(self._resolve(target), size)

    def read_file(self, target):
        with open(self._resolve_to_path(target), "rb", buffering=0) as file:
            return file.read()

    def stat(self, target):
        status = (os.fstat if isinstance(target, int) else os.lstat)(self._resolve(target))
        size = 0 if stat.S_ISDIR(status.st_mode) else status.st_size
        return Attributes(status.st_mode, status.st_uid, status.st_gid, status.st_nlink, size, status.st_ino,
                          status.st_blocks * 512, status.st_mtime_ns, status.st_ctime_ns)

    def get_inode(self, target):
        """Unlike `stat`, this follows a symbolic link."""
        return os.stat(self._resolve(target)).st_ino

    def access(self, path, mode):
        return os.access(self._resolve(path), mode)

    def chmod(self, target, mode):
        os.chmod(self._resolve(target), mode)

    def chown(self, target, user_id, group_id):
        os.chown(self._resolve(target), user_id, group_id)

    def utime(self, target, mtime):
        os.utime(self._resolve(target), **({} if mtime is None else {"ns": (mtime, mtime)}))

    def setxattr(self, target, name, value, flags=0):
        os.setxattr(self._resolve(target), name, value, flags)

    def getxattr(self, target, name):
        return os.getxattr(self._resolve(target), name)

    def removexattr(self, target, name):
        os.removexattr(self._resolve(target), name)

    def listxattr(self, target):
        return sorted(name for name in os.listxattr(self._resolve(target)) if name != "security.selinux")

    def listdir(self, path):
        return sorted(os.listdir(self._resolve(path)))

    def mkdir(self, path, mode):
        os.mkdir(self._resolve(path), mode)

    def rmdir(self, path):
        os.rmdir(self._resolve(path))

    def unlink(self, path):
        os.unlink(self._resolve(path))

    def link(self, path, new_path):
        os.link(self._resolve(path), self._resolve(new_path))

    def symlink(self, path, content):
        os.symlink(content, self._resolve(path))

    def readlink(self, path):
        return os.readlink(self._resolve(path))

    def rename(self, path, new_path, flags=0):
        source, destination = (os.fsencode(self._resolve(target)) for target in (path, new_path))
        check_libc_result(LIBC.renameat2(AT_FDCWD, source, AT_FDCWD, destination, flags))

    def bind(self, path, alias, is_directory):
        """The mount point has the same last component as `path`, so that the name does not tell them apart."""
        os.mkdir(f"{self._alias_prefix}{alias}")
        self._mount_points[alias] = f"{self._alias_prefix}{alias}/{os.path.basename(path)}"
        (os.mkdir if is_directory else os.mknod)(self._resolve(alias))
        source, destination = (os.fsencode(self._resolve(target)) for target in (path, alias))
        check_libc_result(LIBC.mount(source, destination, None, MS_BIND, None))

    def unbind(self, alias):
        check_libc_result(LIBC.umount2(os.fsencode(self._resolve(alias)), MNT_DETACH))

    def read_state(self, target):
        attributes = self.stat(target)
        if stat.S_ISLNK(attributes.mode):
            return FileState(attributes, {}, self.readlink(target))
        xattrs = {name: self.getxattr(target, name) for name in self.listxattr(target)}
        return FileState(attributes, xattrs, self.read_file(target) if stat.S_ISREG(attributes.mode) else None)

    def read_resolved_state(self, target):
        """Unlike `read_state`, this follows a symbolic link."""
        self.open(target, -1, "RDONLY")
        try:
            return self.read_state(-1)
        finally:
            self.close(-1)

    def read_tree(self, root):
        """Returns the FileState of `root` and of everything below it, by relative path."""
        states, pending_paths = {}, ["."]
        for path in pending_paths:
            states[path] = self.read_state(f"{root}/{path}")
            if stat.S_ISDIR(states[path].attributes.mode):
                pending_paths += [os.path.normpath(f"{path}/{name}") for name in self.listdir(f"{root}/{path}")]
        return states
