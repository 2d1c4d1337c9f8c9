"""Shared by the tests of permissions and grants."""

import collections
import ctypes
import os
import struct
from pathlib import Path

LIBC = ctypes.CDLL(None, use_errno=True)
CAPABILITY_VERSION, PR_SET_KEEPCAPS, CLONE_NEWUSER = 0x20080522, 8, 0x10000000
ACL_USER_OBJ, ACL_USER, ACL_GROUP_OBJ, ACL_GROUP, ACL_MASK, ACL_OTHER = (1 << bit for bit in range(6))
ACCESS_ACL, DEFAULT_ACL = "system.posix_acl_access", "system.posix_acl_default"

Identity = collections.namedtuple("Identity", "user_id group_id groups capabilities", defaults=[(), ()])

NOBODY_ID = 65534
CAPABILITY_NAME = "security.capability"
# cap_net_raw+ep
CAPABILITY = struct.pack("<5I", 0x02000001, 1 << 13, 0, 0, 0)


def call_as(identity, directory, function):
    """Returns the errno of `function`, or 0, from a child process that has `identity` and works in `directory`."""
    if process_id := os.fork():
        return os.waitstatus_to_exitcode(os.waitpid(process_id, 0)[1])
    exit_code = 255
    try:
        os.chdir(directory)
        os.setgroups(identity.groups)
        os.setgid(identity.group_id)
        assert LIBC.prctl(PR_SET_KEEPCAPS, 1, 0, 0, 0) == 0
        os.setuid(identity.user_id)
        mask = sum(1 << capability for capability in identity.capabilities)
        assert LIBC.capset(struct.pack("Ii", CAPABILITY_VERSION, 0), struct.pack("6I", mask, mask, 0, 0, 0, 0)) == 0
        try:
            function()
            exit_code = 0
        except OSError as error:
            exit_code = error.errno
    finally:
        os._exit(exit_code)


def issue_grant(cluster, *options):
    config = cluster.run_json("access", "issue", "host", cluster.root / "host")["config"]
    cluster.run("access", "grant", "host", "--volume", "shots", "--write", *options)
    return Path(config)
