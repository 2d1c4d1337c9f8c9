"""A serving process is killed or paused while files have changes that it may not have saved (docs/write-back.md).

- The file is as it was between two calls, and has every change that was known to be saved.
- A change is saved, or fsync fails. A file without unsaved changes does not fail.
- No descriptor reads older data than before without an error.
- No host can rename or link a file that lacks a change.
"""

import dataclasses
import errno

from mount_model.hosts import USER_GROUPS, CallError, Mode, format_value
from mount_model.model import MAX_EXPLICIT_TIME

FILE_COUNT = 12
EIO = CallError(errno.EIO)


@dataclasses.dataclass(frozen=True)
class Version:
    content: bytes = b""
    mode: int = 0o644
    user_id: int = 0
    explicit_mtime: int | None = None


class WrittenFile:
    def __init__(self, testbed, holder, index):
        self._testbed = testbed
        self._random = testbed.random
        self._holder = holder
        self._other_host = testbed.get_other_host(holder)
        self._path = f"file-{index}"
        self._writer, self._reader = 2 * index, 2 * index + 1
        # The versions that the file may have after a failure. The first one is known to be saved.
        self._versions = [Version()]
        holder.require_call("open", self._path, self._writer, "RDWR|CREAT|EXCL")
        holder.require_call("open", self._path, self._reader, "RDONLY")

    def make_changes(self):
        for _ in range(self._random.randint(1, 6)):
            self._versions.append(self._make_change(self._versions[-1]))
            action = self._random.choice(("fsync", "recall", *[None] * 8))
            if action == "fsync":
                self._holder.require_call("fsync", self._writer)
            if action or not self._holder.uses_write_back:
                del self._versions[:-1]
            if action == "recall":
                self._read_version()
        content = self._holder.require_call("pread", self._reader, 0, 1000)
        assert content == self._versions[-1].content, f"{self._path} has {content}; expected {self._versions[-1]}"

    def _make_change(self, version):
        name = self._random.choice(("pwrite", "pwrite", "chmod", "chown", "utime"))
        if name == "pwrite":
            offset, data = self._random.randint(0, len(version.content)), self._testbed.draw_data(4)
            content = version.content[:offset] + data + version.content[offset + len(data):]
            arguments, fields = (offset, data), {"content": content, "explicit_mtime": None}
        elif name == "chmod":
            mode = Mode(self._random.randrange(0o1000))
            arguments, fields = (mode,), {"mode": mode}
        elif name == "chown":
            user_id = self._random.choice(list(USER_GROUPS))
            arguments, fields = (user_id, -1), {"user_id": user_id}
        else:
            mtime = self._random.randrange(MAX_EXPLICIT_TIME)
            arguments, fields = (mtime,), {"explicit_mtime": mtime}
        self._holder.require_call(name, self._writer, *arguments)
        return dataclasses.replace(version, **fields)

    def _read_version(self):
        """Reads the file on the other host, which then must never see an earlier version."""
        state = self._other_host.require_call("read_state", self._path)
        file = state.attributes
        version = Version(state.content, file.mode & 0o7777, file.user_id,
                          file.mtime if file.mtime < MAX_EXPLICIT_TIME else None)
        assert version in self._versions, f"{self._path} is {version}; expected one of {self._versions}"
        del self._versions[:self._versions.index(version)]
        return version

    def _check_new_name(self, host):
        name, new_path = self._random.choice(("rename", "link")), f"{self._path}.new"
        result = host.call_mount(name, self._path, new_path)
        if isinstance(result, CallError):
            assert result == EIO and self._holder.uses_write_back, f"{name} failed with {result}"
            assert host.call_mount("stat", new_path) == CallError(errno.ENOENT), f"the refused {name} made {new_path}"
            return
        self._path = new_path
        version = self._read_version()
        assert version == self._versions[-1], f"{name} succeeded, but the file is {version}, not {self._versions[-1]}"

    def use_on_other_host(self):
        self._read_version()
        action = self._random.choice(("name", "setxattr", None))
        if action == "name":
            self._check_new_name(self._other_host)
        elif action == "setxattr":
            self._other_host.require_call("setxattr", self._path, "user.tag", b"1")

    def has_unsaved_changes(self):
        return len(self._versions) > 1

    def check_outcome(self, may_fail):
        allowed_errors = [EIO] if may_fail else []
        content = self._holder.call_mount("pread", self._reader, 0, 1000)
        assert content in (self._versions[-1].content, *allowed_errors), (
            f"a descriptor of {self._path} read {format_value(content)} after {self._versions[-1].content}")
        result = self._holder.call_mount("fsync", self._writer)
        assert result in (None, *allowed_errors), f"fsync of {self._path} failed with {result}; expected success"
        if result is None:
            del self._versions[:-1]
        self._read_version()
        self._check_new_name(self._random.choice(self._testbed.hosts))
        for number in (self._writer, self._reader):
            close_result = self._holder.call_mount("close", number)
            assert close_result in (None, result), f"close failed with {close_result} after fsync returned {result}"
        self._check_new_name(self._random.choice(self._testbed.hosts))
        if result is None:
            self._other_host.require_call("rename", self._path, f"{self._path}.saved")


def check_lost_changes(testbed):
    faults = testbed.random.sample(("kill", "kill", "pause"), 3)
    for round_index, fault in enumerate(faults):
        holder = testbed.random.choice(testbed.hosts)
        files = [WrittenFile(testbed, holder, round_index * FILE_COUNT + index) for index in range(FILE_COUNT)]
        for file in files:
            file.make_changes()
        unsaved_files = [file for file in files if file.has_unsaved_changes()]
        with holder.pause_server() if fault == "pause" else testbed.kill_server_in_background(holder):
            for file in testbed.random.sample(files, FILE_COUNT * 2 // 3):
                file.use_on_other_host()
        for file in files:
            file.check_outcome(may_fail=fault == "kill" and file in unsaved_files)
