"""What each call on a mount must return.

docs/permissions.md promises the behavior of ext4, so the model's state is a reference directory on ext4, to which both
hosts apply each call too. This file adds the rules that the reference cannot give: the quota, times and st_blocks.
A call that the quota refuses is not applied to the reference, so any effect of it is a difference.
"""

import contextlib
import errno
import math
import re
import stat
import time

from harness import wait_until
from mount_model.calls import Attributes, FileState, Tree, count_data_bytes
from mount_model.hosts import ROOT, CallError, format_value

# Times below this one, in nanoseconds, come from `utime` and not from a clock.
MAX_EXPLICIT_TIME = 10**18
CLOCK_REALTIME_COARSE = 5
ACL_NAMES = ("system.posix_acl_access", "system.posix_acl_default")
# A chown that takes this long may have stopped waiting for the other host, which then has this long to catch up.
SLOW_CHOWN_SECONDS, CATCH_UP_SECONDS = 0.4, 2


def wait_for_clock_tick():
    """Makes the next change of the reference get a later time than every earlier one."""
    start_time = time.time_ns()
    while time.clock_gettime_ns(CLOCK_REALTIME_COARSE) <= start_time:
        time.sleep(0.0005)


def describe_differences(actual_tree, expected_tree):
    states = [(path, actual_tree.get(path), expected_tree.get(path)) for path in sorted({*actual_tree, *expected_tree})]
    return "; ".join(f"{path} is {format_value(actual)}, expected {format_value(expected)}"
                     for path, actual, expected in states if actual != expected)


class Model:
    READ_ONLY_CALLS = {"access", "close", "fsync", "getxattr", "listdir", "listxattr", "pread", "read_file",
                       "read_mapping", "read_state", "read_tree", "readlink", "stat"}

    def __init__(self, reference_directory, may_have_buffered_writes=lambda inode: False):
        # In bytes, by user id. None stands for all users together.
        self.quotas = {}
        self._may_have_buffered_writes = may_have_buffered_writes
        self._reference = Tree(reference_directory)
        # By reference inode and field name: the last time that a mount showed, and the reference's at that moment.
        self._observed_times = {}
        # By reference inode: the bytes that an open file has gained since it lost its last name.
        self._unlinked_growth = {}
        # Until then, a host may have missed a chown.
        self._stale_owner_end_time = 0

    @contextlib.contextmanager
    def allow_stale_owners(self):
        """For the time in which a host is stopped, restarted or cut off, and so cannot watch its open files."""
        self._stale_owner_end_time = math.inf
        yield
        self._stale_owner_end_time = time.monotonic() + CATCH_UP_SECONDS

    def read_tree(self):
        return self._reference.read_tree(".")

    def get_usage_range(self, user_id=None):
        """Returns the least and the most bytes that may count towards the quota of `user_id`, or of the volume."""
        contents = {state.attributes.inode: state.content for state in self.read_tree().values()
                    if stat.S_ISREG(state.attributes.mode) and user_id in (None, state.attributes.user_id)}
        linked_bytes = sum(map(count_data_bytes, contents.values()))
        return linked_bytes, linked_bytes + sum(self._unlinked_growth.values())

    def release_unlinked_files(self, open_inodes):
        self._unlinked_growth = {inode: size for inode, size in self._unlinked_growth.items() if inode in open_inodes}

    def check_call(self, host, name, *arguments, user_id=ROOT):
        """Makes the call on the mount and on the reference. Returns the reference's result."""
        target = arguments[0]
        start_time = time.monotonic()
        actual = host.call_mount(name, *arguments, user_id=user_id)
        if name == "chown" and (end_time := time.monotonic()) >= start_time + SLOW_CHOWN_SECONDS:
            self._stale_owner_end_time = max(self._stale_owner_end_time, end_time + CATCH_UP_SECONDS)
        is_bind_mount = isinstance(target, str) and re.fullmatch(r"@\d+", target)
        is_descriptor = not isinstance(target, str)
        may_have_stale_owner = is_bind_mount or (is_descriptor and start_time < self._stale_owner_end_time)
        # docs/permissions.md: the kernel refuses a new owner without a request. A mount that has missed the chown of an
        # open file updates its owner by itself, and that of a bind mount at the next stat.
        if may_have_stale_owner and actual == CallError(errno.EPERM):
            if host.call_reference("stat", target).user_id == user_id:
                if isinstance(target, str):
                    self.check_call(host, "stat", target)
                else:
                    wait_until(lambda: host.call_mount("get_cached_owner", target) == user_id,
                               f"the kernel has the owner {user_id}")
                actual = host.call_mount(name, *arguments, user_id=user_id)
        if name == "chown" and self._check_quota_of_new_owner(host, actual, target, arguments[1]):
            return actual
        return self._check_result(host, name, arguments, user_id, actual)

    def check_write(self, host, name, number, *arguments, user_id, growth_bytes):
        """As `check_call`, for a call that adds `growth_bytes` of data to the file of the descriptor `number`."""
        actual = host.call_mount(name, number, *arguments, user_id=user_id)
        file = host.call_reference("stat", number)
        if self._check_quotas(actual, (None, file.user_id), growth_bytes, growth_bytes):
            return actual
        result = self._check_result(host, name, (number, *arguments), user_id, actual)
        if file.link_count == 0 and not isinstance(result, CallError):
            self._unlinked_growth[file.inode] = self._unlinked_growth.get(file.inode, 0) + growth_bytes
        return result

    def _check_quotas(self, actual, user_ids, min_growth_bytes, max_growth_bytes):
        """Checks the result of a call that adds data to the usage of each of `user_ids`. Returns True for EDQUOT."""
        may_be_refused = False
        for user_id in user_ids:
            if not max_growth_bytes or not (quota_bytes := self.quotas.get(user_id)):
                continue
            min_usage, max_usage = self.get_usage_range(user_id)
            may_be_refused |= max_usage + max_growth_bytes > quota_bytes
            if min_growth_bytes and min_usage + min_growth_bytes > quota_bytes:
                assert isinstance(actual, CallError), (f"expected EDQUOT: user {user_id} has {min_usage} bytes, gains "
                                                       f"{min_growth_bytes}, and has a quota of {quota_bytes}")
        is_refused = actual == CallError(errno.EDQUOT)
        assert may_be_refused or not is_refused, f"EDQUOT, although {max_growth_bytes} more bytes fit {self.quotas}"
        return is_refused

    def _check_quota_of_new_owner(self, host, actual, target, user_id):
        file = host.call_reference("read_resolved_state", target)
        if isinstance(file, CallError) or not stat.S_ISREG(file.attributes.mode) or file.attributes.user_id == user_id:
            return False
        linked_bytes = count_data_bytes(file.content) if file.attributes.link_count else 0
        return self._check_quotas(actual, [user_id], linked_bytes,
                                  linked_bytes + self._unlinked_growth.get(file.attributes.inode, 0))

    def _check_result(self, host, name, arguments, user_id, actual):
        if name not in self.READ_ONLY_CALLS:
            wait_for_clock_tick()
        expected = None if name == "fsync" else host.call_reference(name, *arguments, user_id=user_id)
        if isinstance(actual, dict) and isinstance(expected, dict):
            assert actual == expected, describe_differences(actual, expected)
            for path, state in expected.items():
                self._check_attributes(path, actual[path].attributes, state)
        assert actual == expected, f"{name} returned {format_value(actual)}; expected {format_value(expected)}"
        if name == "removexattr" and expected is None:
            # Removing an absent ACL succeeds, and file systems differ in whether that changes ctime.
            self._observed_times.pop((host.call_reference("get_inode", arguments[0]), "ctime"), None)
        elif isinstance(expected, FileState):
            self._check_attributes(arguments[0], actual.attributes, expected)
        elif isinstance(expected, Attributes):
            self._check_attributes(arguments[0], actual, host.call_reference("read_state", arguments[0]))
        return expected

    def _check_attributes(self, target, actual, expected_state):
        expected = expected_state.attributes
        for field in ("mtime", "ctime"):
            self._check_time(target, (expected.inode, field), getattr(actual, field), getattr(expected, field))
        if stat.S_ISREG(expected.mode):
            # A mount may count buffered overwrites as new data.
            min_bytes, max_bytes = count_data_bytes(expected_state.content), expected.allocated_bytes
            if self._may_have_buffered_writes(expected.inode):
                max_bytes = max(max_bytes, expected.size + 511)
            assert min_bytes <= actual.allocated_bytes <= max_bytes, (
                f"st_blocks of {target} gives {actual.allocated_bytes} bytes; expected {min_bytes} to {max_bytes}")

    def _check_time(self, target, key, actual, expected):
        """An explicit time is exact. Any other changes if and only if the reference's does."""
        context = f"{key[1]} of {target} is {actual}"
        if min(actual, expected) < MAX_EXPLICIT_TIME:
            assert actual == expected, f"{context}; expected {expected}"
        elif key in self._observed_times:
            previous_actual, previous_expected = self._observed_times[key]
            if expected == previous_expected:
                assert actual == previous_actual, f"{context}; expected {previous_actual}, as no call has changed it"
            else:
                assert actual > previous_actual, f"{context}; expected more than {previous_actual} after a change"
        self._observed_times[key] = actual, expected
