"""A workload of random calls by several users on both hosts, each of which the model checks.

Where docs/mounts.md lists a difference from a local file system, the workload does what that page asks of programs.
"""

import contextlib
import dataclasses
import errno
import itertools
import os
import stat
import struct
import time

from harness import wait_until
from mount_model.calls import Tree, count_data_bytes
from mount_model.hosts import ROOT, USER_GROUPS, CallError, Host, Mode
from mount_model.model import ACL_NAMES, MAX_EXPLICIT_TIME, Model, describe_differences
from mount_model.testbed import KIB, VOLUME

DIRECTORIES = ("d", "e", "d/e")
FILE_NAMES = ("a", "b", "c")
LOG_NAME = "log"
USER_IDS = tuple(USER_GROUPS)
GROUP_IDS = tuple(groups[0] for groups in USER_GROUPS.values())
XATTR_NAMES = ("user.a", "user.b", "trusted.a")
PHASE_STEP_COUNT = 60
LARGE_QUOTA_BYTES = 1 << 30


@dataclasses.dataclass
class Handle:
    """A descriptor or a bind mount, which stays on its inode whatever happens to the name."""

    host: Host
    target: int | str
    flag_names: str = ""

    def get_inode(self):
        return self.host.call_reference("get_inode", self.target)


def read_continuously(root):
    while True:
        with contextlib.suppress(OSError):
            Tree(root).read_tree(".")


def append_continuously(root):
    descriptor = os.open(root / LOG_NAME, os.O_WRONLY | os.O_APPEND)
    while True:
        os.write(descriptor, b"line\n")


class RandomCalls:
    def __init__(self, testbed):
        self._testbed = testbed
        self._random = testbed.random
        self._model = Model(testbed.reference_directory, self._may_have_buffered_writes)
        self._running_hosts = list(testbed.hosts)
        self._descriptors = []
        self._aliases = []
        self._numbers = itertools.count()
        self._snapshots = {}
        self._recent_path = FILE_NAMES[0]
        self._has_background_reader = False
        self._base_weights = self._weights = {
            self._open_file: 12, self._close_file: 4, self._write_data: 14, self._read_data: 5, self._sync_file: 1,
            self._truncate_file: 3, self._punch_hole: 1, self._copy_range: 2, self._use_mapping: 2,
            self._inspect_file: 16, self._change_mode: 6, self._change_owner: 4, self._change_times: 3,
            self._change_acl: 3, self._change_xattr: 2, self._rename_entry: 4, self._link_file: 2,
            self._unlink_file: 3, self._change_directory: 2, self._bind_path: 1}

    def run_phases(self, phase_count):
        """Each phase favors other calls, and has one event. Every event occurs once before any is repeated."""
        events = [self._change_quotas, self._fill_quota, self._change_link, self._create_snapshot,
                  self._kill_server, self._replace_server, self._pause_server, self._acquire_leases,
                  self._read_in_background, self._append_in_background, self._share_file, self._share_directories]
        # The first user quota starts a count of the existing files, so it is set while there are none.
        self._raise_quotas()
        for phase_index in range(phase_count):
            # Otherwise most calls of a long run would fail in their path lookup.
            for path in (".", *DIRECTORIES):
                self._model.check_call(self._draw_host(), "mkdir", path, Mode(0o777), user_id=USER_IDS[1])
                self._model.check_call(self._draw_host(), "chmod", path, Mode(self._draw_mode() | 0o777))
            if phase_index % len(events) == 0:
                self._random.shuffle(events)
            self._weights = {step: weight * self._random.choice((0.05, 1, 1, 4))
                             for step, weight in self._base_weights.items()}
            self._run_steps(PHASE_STEP_COUNT)
            events[phase_index % len(events)]()
            self._run_steps(PHASE_STEP_COUNT)
            self._model.check_call(self._draw_host(), "read_tree", ".")
        self._check_final_state()

    def _run_steps(self, step_count):
        for step in self._random.choices(list(self._weights), list(self._weights.values()), k=step_count):
            step()
            # Only open files outlive their removal.
            for alias in list(self._aliases):
                if alias.host.call_reference("stat", alias.target).link_count == 0:
                    self._unbind_alias(alias)

    def _check_final_state(self):
        for descriptor in list(self._descriptors):
            self._close_descriptor(descriptor)
        for host in self._testbed.hosts:
            self._testbed.limit_link(host, 1000)
            self._model.check_call(host, "read_tree", ".")
            assert host.require_call("listdir", ".snapshots") == sorted(self._snapshots), "wrong list of snapshots"
            for name, expected in self._snapshots.items():
                actual = host.require_call("read_tree", f".snapshots/{name}")
                assert actual == expected, f"snapshot {name} has changed: {describe_differences(actual, expected)}"
        expected_bytes, _ = self._model.get_usage_range()
        wait_until(lambda: self._testbed.cluster.run_json("volume", "show", VOLUME)["used_bytes"] == expected_bytes,
                   f"used_bytes is {expected_bytes}")

    def _may_have_buffered_writes(self, inode):
        return any(handle.host.uses_write_back and "RDONLY" not in handle.flag_names and handle.get_inode() == inode
                   for handle in self._descriptors)

    # Random arguments

    def _draw_boolean(self, probability=0.5):
        return self._random.random() < probability

    def _draw_host(self):
        return self._random.choice(self._running_hosts)

    def _draw_user(self):
        return self._random.choice((ROOT, *USER_IDS))

    def _draw_handle(self, handles, predicate=lambda handle: True):
        candidates = [handle for handle in handles if handle.host in self._running_hosts and predicate(handle)]
        return self._random.choice(candidates + candidates[-1:] * 2) if candidates else None

    def _draw_path(self, host):
        """Prefers the previous path, because a stale answer needs several calls on one file."""
        if self._draw_boolean(0.15) and (alias := self._draw_handle(self._aliases, lambda alias: alias.host is host)):
            if stat.S_ISDIR(host.call_reference("stat", alias.target).mode):
                return f"{alias.target}/{self._random.choice(FILE_NAMES)}"
        if self._draw_boolean(0.25):
            self._recent_path = self._draw_new_path()
        return self._recent_path

    def _draw_new_path(self):
        return os.path.join(self._random.choice(("", "", *DIRECTORIES)), self._random.choice(FILE_NAMES))

    def _draw_target(self):
        """Returns a host, and one of its descriptors, bind mounts or paths."""
        handles = self._random.choice((self._descriptors, self._descriptors, self._aliases, [], [], []))
        if handle := self._draw_handle(handles):
            return handle.host, handle.target
        host = self._draw_host()
        return host, self._random.choice(DIRECTORIES) if self._draw_boolean(0.2) else self._draw_path(host)

    def _draw_mode(self):
        mode = self._random.choice((0o600, 0o644, 0o666, 0o666, 0o770, 0o777, 0o777, self._random.randrange(0o1000)))
        return Mode(mode | (self._random.randrange(8) << 9 if self._draw_boolean(0.2) else 0))

    def _draw_size(self):
        return self._random.randint(1, self._random.choice((20, 20, 5 * KIB, 5 * KIB, 20 * KIB, 300 * KIB)))

    def _draw_offset(self):
        return 0 if self._draw_boolean(0.3) else self._draw_size()

    def _draw_time(self):
        return self._random.randrange(MAX_EXPLICIT_TIME) if self._draw_boolean(0.7) else None

    def _draw_writer(self, predicate=lambda descriptor: True):
        descriptor = self._draw_handle(self._descriptors,
                                       lambda handle: "RDONLY" not in handle.flag_names and predicate(handle))
        # docs/permissions.md: a write clears the setgid bit of a file that is not executable only after a stat.
        if descriptor and descriptor.host.call_reference("stat", descriptor.target).mode & 0o2010 == stat.S_ISGID:
            self._model.check_call(descriptor.host, "stat", descriptor.target)
        return descriptor

    # Steps

    def _check_user_call(self, host, name, target, *arguments):
        result = self._model.check_call(host, name, target, *arguments, user_id=self._draw_user())
        self._inspect_after_refusal(host, target, result)
        return result

    def _inspect_after_refusal(self, host, target, result):
        # Not always, because reading refreshes the caches in which a later call could find a stale answer.
        if isinstance(result, CallError) and self._draw_boolean(0.2):
            self._model.check_call(host, "read_state", target)

    def _open_descriptor(self, host, target, flag_names, user_id):
        number = next(self._numbers)
        result = self._model.check_call(host, "open", target, number, flag_names, self._draw_mode(), user_id=user_id)
        self._inspect_after_refusal(host, target, result)
        if isinstance(result, CallError):
            return None
        self._descriptors.append(Handle(host, number, flag_names))
        return self._descriptors[-1]

    def _open_file(self):
        host, target = self._draw_target()
        flags = [self._random.choice(("RDONLY", "WRONLY", "RDWR", "RDWR"))]
        if target in DIRECTORIES and flags != ["RDONLY"]:
            flags.append("TMPFILE")
        else:
            probabilities = {"CREAT": 0.7, "EXCL": 0.1, "TRUNC": 0.3, "APPEND": 0.15, "NOATIME": 0.15, "DSYNC": 0.05}
            flags += [name for name, probability in probabilities.items() if self._draw_boolean(probability)]
        descriptor = self._open_descriptor(host, target, "|".join(flags), self._draw_user())
        if descriptor and stat.S_ISDIR(host.call_reference("stat", descriptor.target).mode):
            self._close_descriptor(descriptor)
        if len(self._descriptors) > 6:
            self._close_file()

    def _close_descriptor(self, descriptor):
        self._descriptors.remove(descriptor)
        self._model.check_call(descriptor.host, "close", descriptor.target)
        if not self._has_background_reader:
            self._model.release_unlinked_files({handle.get_inode() for handle in self._descriptors})

    def _close_file(self):
        if candidates := [handle for handle in self._descriptors if handle.host in self._running_hosts]:
            self._close_descriptor(self._random.choice(candidates))

    def _sync_file(self):
        if descriptor := self._draw_handle(self._descriptors):
            self._model.check_call(descriptor.host, "fsync", descriptor.target)

    def _check_write(self, descriptor, name, offset, length, *arguments):
        host, number = descriptor.host, descriptor.target
        content = b"" if "APPEND" in descriptor.flag_names else host.call_reference("read_file", number)
        result = self._model.check_write(host, name, number, offset, *arguments, user_id=self._draw_user(),
                                         growth_bytes=length - count_data_bytes(content[offset:offset + length]))
        self._inspect_after_refusal(host, number, result)

    def _write_range(self, descriptor, offset, length):
        self._check_write(descriptor, "pwrite", offset, length, self._testbed.draw_data(length))

    def _write_data(self):
        if descriptor := self._draw_writer():
            for _ in range(self._random.randint(1, 3)):
                self._write_range(descriptor, self._draw_offset(), self._draw_size())

    def _copy_range(self):
        if not (target := self._draw_writer(lambda handle: "APPEND" not in handle.flag_names)):
            return
        host = target.host
        source = self._draw_handle(self._descriptors,
                                   lambda handle: handle.host is host and handle.get_inode() != target.get_inode())
        # The kernel limits the copy to the size of the last stat.
        if source and (size := self._model.check_call(host, "stat", source.target).size):
            source_offset = self._random.randrange(size)
            # The range ends before the first hole, so that all of it counts towards the quota.
            data = host.call_reference("read_file", source.target)[source_offset:].partition(b"\0")[0]
            if length := min(len(data), self._draw_size()):
                self._check_write(target, "copy_file_range", self._draw_offset(), length, source.target, source_offset,
                                  length)

    def _read_data(self):
        if descriptor := self._draw_handle(self._descriptors):
            self._check_user_call(descriptor.host, "pread", descriptor.target, self._draw_offset(), self._draw_size())

    def _use_mapping(self):
        if not (descriptor := self._draw_handle(self._descriptors)):
            return
        host, number = descriptor.host, descriptor.target
        # The stat refreshes the page cache.
        if self._model.check_call(host, "stat", number).size:
            self._model.check_call(host, "read_mapping", number)

    def _truncate_file(self):
        size = self._draw_offset()
        if self._draw_boolean() and (descriptor := self._draw_writer()):
            self._check_user_call(descriptor.host, "truncate", descriptor.target, size)
        else:
            host = self._draw_host()
            self._check_user_call(host, "truncate", self._draw_path(host), size)

    def _punch_hole(self):
        descriptor = self._draw_writer()
        if descriptor and (size := descriptor.host.call_reference("stat", descriptor.target).size):
            self._check_user_call(descriptor.host, "punch_hole", descriptor.target, self._random.randrange(size),
                                  self._draw_size())

    def _inspect_file(self):
        host, target = self._draw_target()
        calls = [("stat",)] * 4 + [("read_file",)] * 2
        calls += [("listxattr",), ("getxattr", self._random.choice(ACL_NAMES + XATTR_NAMES))]
        if isinstance(target, str):
            calls += [("access", self._random.randrange(8)), ("listdir",), ("readlink",)]
        name, *arguments = self._random.choice(calls)
        self._check_user_call(host, name, target, *arguments)

    def _change_target(self, name, *arguments):
        host, target = self._draw_target()
        self._check_user_call(host, name, target, *arguments)

    def _change_mode(self):
        self._change_target("chmod", self._draw_mode())

    def _change_owner(self):
        self._change_target("chown", self._random.choice((-1, -1, *USER_IDS)), self._random.choice((-1, *GROUP_IDS)))

    def _change_times(self):
        self._change_target("utime", self._draw_time())

    def _change_acl(self):
        # The tags of linux/posix_acl.h: owner, named user, owning group, named group, mask and others.
        entries = ((1, -1), (2, self._random.choice(USER_IDS)), (4, -1), (8, self._random.choice(GROUP_IDS)),
                   (16, -1), (32, -1))
        value = struct.pack("<I", 2) + b"".join(struct.pack("<HHi", tag, self._random.choice((0, 4, 5, 6, 7, 7, 7)), id)
                                                for tag, id in entries)
        self._change_target("setxattr", self._random.choice(ACL_NAMES), value)

    def _change_xattr(self):
        if self._draw_boolean(0.3):
            self._change_target("removexattr", self._random.choice(ACL_NAMES + XATTR_NAMES))
        else:
            self._change_target("setxattr", self._random.choice(XATTR_NAMES), b"%d" % next(self._numbers),
                                self._random.choice((0, 0, os.XATTR_CREATE, os.XATTR_REPLACE)))

    def _rename_entry(self):
        host = self._draw_host()
        # No flag, RENAME_NOREPLACE or RENAME_EXCHANGE.
        flags = self._random.choice((0, 0, 0, 1, 2))
        if self._draw_boolean(0.15):
            self._check_user_call(host, "rename", *self._random.sample(DIRECTORIES, 2), flags)
        else:
            paths = self._random.sample((self._draw_path(host), self._draw_new_path()), 2)
            self._check_user_call(host, "rename", *paths, flags)

    def _link_file(self):
        host = self._draw_host()
        if self._draw_boolean(0.2):
            self._check_user_call(host, "symlink", self._draw_new_path(), self._random.choice(FILE_NAMES))
        else:
            self._check_user_call(host, "link", self._draw_path(host), self._draw_new_path())

    def _unlink_file(self):
        host = self._draw_host()
        self._check_user_call(host, "unlink", self._draw_path(host))

    def _change_directory(self):
        if self._draw_boolean(0.3):
            self._check_user_call(self._draw_host(), "rmdir", self._random.choice(DIRECTORIES))
        else:
            self._check_user_call(self._draw_host(), "mkdir", self._random.choice(DIRECTORIES), Mode(0o777))

    def _bind_path(self):
        host = self._draw_host()
        path = self._random.choice(DIRECTORIES) if self._draw_boolean(0.3) else self._recent_path
        file = host.call_reference("stat", path)
        if isinstance(file, CallError) or stat.S_ISLNK(file.mode):
            return
        self._bind_alias(host, path, stat.S_ISDIR(file.mode))

    def _bind_alias(self, host, path, is_directory):
        self._aliases.append(Handle(host, f"@{next(self._numbers)}"))
        self._model.check_call(host, "bind", path, self._aliases[-1].target, is_directory)
        if len(self._aliases) > 3:
            self._unbind_alias(self._aliases[0])
        return self._aliases[-1]

    def _unbind_alias(self, alias):
        self._aliases.remove(alias)
        if alias.host in self._running_hosts:
            self._model.check_call(alias.host, "unbind", alias.target)

    # Events

    def _set_quota(self, user_id, quota_bytes):
        self._model.quotas[user_id] = quota_bytes
        command = ("resize", VOLUME, "--quota") if user_id is None else ("quota", VOLUME, "--user", user_id)
        self._testbed.run_command("volume", *command, quota_bytes)

    def _set_free_bytes(self, free_bytes, user_id=None):
        self._set_quota(user_id, max(self._model.get_usage_range(user_id)[1] + free_bytes, 1))

    def _raise_quotas(self):
        for user_id in (None, *USER_IDS):
            if self._model.quotas.get(user_id) != LARGE_QUOTA_BYTES:
                self._set_quota(user_id, LARGE_QUOTA_BYTES)

    def _change_quotas(self):
        for user_ids in self._random.sample(([None], USER_IDS), 2):
            self._raise_quotas()
            for user_id in user_ids:
                self._set_free_bytes(self._random.choice((-KIB, 0, 10 * KIB, 400 * KIB)), user_id)
            self._run_steps(PHASE_STEP_COUNT)

    def _fill_quota(self):
        """Writes temporary files in sequence, of which only one fits."""
        self._set_free_bytes(50 * KIB)
        for _ in range(3):
            descriptor = self._open_descriptor(self._draw_host(), "temporary", "RDWR|CREAT", ROOT)
            actions = [lambda: self._model.check_call(self._draw_host(), "unlink", "temporary"),
                       lambda: self._write_range(descriptor, 0, 30 * KIB),
                       lambda: self._write_range(descriptor, 30 * KIB, 30 * KIB)]
            for action in self._random.sample(actions, len(actions)):
                action()
            self._close_descriptor(descriptor)
        self._raise_quotas()

    def _share_file(self):
        """One host uses a file just before and after each change by the other, with no call that refreshes a cache."""
        host, other_host = self._random.sample(self._testbed.hosts, 2)
        path = "shared"
        descriptor, other_descriptor = (self._open_descriptor(opener, path, "RDWR|CREAT|APPEND", ROOT)
                                        for opener in (host, other_host))
        alias = self._bind_alias(host, path, is_directory=False)

        def use_file():
            target = self._random.choice((path, descriptor.target, alias.target))
            call = self._random.choice((("readlink", path), ("stat", target), ("read_file", target),
                                        ("chmod", target, Mode(0o644)), ("utime", target, None), None))
            if call:
                self._model.check_call(host, *call, user_id=self._draw_user())
            else:
                self._write_range(descriptor, 0, 10)

        for _ in range(PHASE_STEP_COUNT):
            change = self._random.choice((("chmod", path, Mode(self._draw_mode() & 0o777)),
                                          ("chown", path, self._draw_user(), -1), None))
            if change:
                self._model.check_call(other_host, *change)
            else:
                self._write_range(other_descriptor, 0, 10)
            for _ in range(self._random.randint(1, 4)):
                use_file()
        self._unbind_alias(alias)
        self._model.check_call(host, "unlink", path)

    def _share_directories(self):
        """Both hosts change a directory. Then a user creates a name that the other host has just given to a file."""
        for _ in range(4):
            host, other_host = self._random.sample(self._testbed.hosts, 2)
            self._model.check_call(host, "mkdir", "shared", Mode(0o777))
            self._model.check_call(host, "chmod", "shared", Mode(0o777))
            for index, creator in enumerate((host, other_host) * 2):
                descriptor = self._open_descriptor(creator, f"shared/{index}", "WRONLY|CREAT|EXCL", ROOT)
                self._model.check_call(creator, "chmod", descriptor.target, Mode(self._random.choice((0o644, 0o666))))
                self._write_range(descriptor, 0, 10)
                self._close_descriptor(descriptor)
            self._model.check_call(other_host, "rename", "shared/0", "shared/4")
            flag_names = "WRONLY|CREAT|TRUNC" + self._random.choice(("", "|EXCL", "|NOATIME", "|NOATIME"))
            if descriptor := self._open_descriptor(host, "shared/4", flag_names, self._random.choice(USER_IDS)):
                self._close_descriptor(descriptor)
            self._model.check_call(self._draw_host(), "read_tree", "shared")
            for index in range(1, 5):
                self._model.check_call(self._draw_host(), "unlink", f"shared/{index}")
            self._model.check_call(self._draw_host(), "rmdir", "shared")

    def _change_link(self):
        host = self._draw_host()
        self._testbed.limit_link(host, self._random.choice((2, 10, 50)))
        with self._model.allow_stale_owners():
            self._run_steps(PHASE_STEP_COUNT)
        self._testbed.limit_link(host, 1000)

    def _create_snapshot(self):
        """The snapshot must be the state between two calls, and not before those that preceded the command."""
        name = f"snapshot-{next(self._numbers)}"
        trees = [self._model.read_tree()]
        cluster = self._testbed.cluster
        with self._testbed.run_in_background(name, lambda: cluster.run("snapshot", "create", VOLUME, name)):
            for _ in range(20):
                if descriptor := self._draw_writer():
                    self._write_range(descriptor, self._draw_offset(), self._draw_size())
                trees.append(self._model.read_tree())
                self._random.choice((self._change_mode, self._change_owner, self._open_file, self._link_file))()
                trees.append(self._model.read_tree())
        actual = self._snapshots[name] = self._draw_host().require_call("read_tree", f".snapshots/{name}")
        assert actual in trees, (f"{name} is no state between two calls. Compared with the nearest one: "
                                 + min((describe_differences(actual, tree) for tree in trees), key=len))

    def _save_buffered_changes(self, host):
        """After this, a failure of the host may lose nothing. lost_changes.py covers failures with unsaved changes."""
        for descriptor in self._descriptors:
            if descriptor.host is host and host.uses_write_back:
                self._model.check_call(host, "fsync", descriptor.target)

    def _kill_server(self):
        host = self._draw_host()
        self._save_buffered_changes(host)
        unbuffered_steps = (self._inspect_file, self._read_data, self._link_file, self._change_xattr, self._change_acl)
        delay_seconds = self._random.uniform(0, 0.05)
        with self._model.allow_stale_owners(), self._testbed.kill_server_in_background(host, delay_seconds):
            if not host.uses_write_back:
                self._run_steps(20)
            for step in self._random.choices(unbuffered_steps, k=20):
                step()

    def _replace_server(self):
        host = self._draw_host()
        with self._model.allow_stale_owners(), \
                self._testbed.run_in_background(f"the takeover of host {host.index}", host.client.start):
            self._run_steps(PHASE_STEP_COUNT)

    def _pause_server(self):
        host = self._draw_host()
        self._save_buffered_changes(host)
        self._raise_quotas()
        self._running_hosts = [self._testbed.get_other_host(host)]
        with self._model.allow_stale_owners(), host.pause_server():
            self._run_steps(20)
        self._running_hosts = list(self._testbed.hosts)

    def _acquire_leases(self):
        """A mount caches only what has been unchanged for a while. A bind mount then reaches it without a lookup."""
        paths = [f"leased-{index}" for index in range(6)]
        for path in paths:
            self._close_descriptor(self._open_descriptor(self._draw_host(), path, "WRONLY|CREAT", ROOT))
        time.sleep(2.5)
        for host in self._testbed.hosts * 2:
            self._model.check_call(host, "read_tree", ".")
        for path in paths:
            host, other_host = self._random.sample(self._testbed.hosts, 2)
            alias = self._bind_alias(host, path, is_directory=False)
            self._model.check_call(host, self._random.choice(("readlink", "readlink", "stat", "listxattr")), path)
            self._model.check_call(other_host, "truncate", path, self._draw_size())
            self._model.check_call(host, self._random.choice(("stat", "stat", "read_file")), alias.target)
            self._unbind_alias(alias)
            self._model.check_call(host, "unlink", path)

    def _read_in_background(self):
        """Makes the fills of a host's caches race with the changes."""
        self._has_background_reader = True
        with self._draw_host().run_process(read_continuously):
            self._run_steps(PHASE_STEP_COUNT)
        self._has_background_reader = False

    def _append_in_background(self):
        """A chmod must hold on a host that never stops writing the file."""
        host, other_host = self._random.sample(self._testbed.hosts, 2)
        self._raise_quotas()
        self._close_descriptor(self._open_descriptor(other_host, LOG_NAME, "WRONLY|CREAT", ROOT))
        self._model.check_call(other_host, "truncate", LOG_NAME, self._random.choice((0, 2048 * KIB, 2048 * KIB)))
        with host.run_process(append_continuously):
            for mode in (0o644, 0o600) * 5:
                self._model.check_call(other_host, "chmod", LOG_NAME, Mode(mode))
                time.sleep(self._random.uniform(0, 0.2))
                number = next(self._numbers)
                result = host.call_mount("open", LOG_NAME, number, "RDONLY", user_id=self._random.choice(USER_IDS[1:]))
                assert result == (None if mode == 0o644 else CallError(errno.EACCES)), (
                    f"open of root's file with mode {mode:o} returned {result}")
                if result is None:
                    host.require_call("close", number)
        self._model.check_call(other_host, "unlink", LOG_NAME)
