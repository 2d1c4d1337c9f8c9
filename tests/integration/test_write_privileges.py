"""A change of a file's data removes its privileges, whenever and wherever they were set."""

import os
import stat
import subprocess

from mount_support import requires_root
from permission_support import CAPABILITY, CAPABILITY_NAME

pytestmark = requires_root
CHANGES = {"write": "os.write(descriptor, b'new')", "truncate": "os.ftruncate(descriptor, 1)",
           "allocate": "os.posix_fallocate(descriptor, 0, 1 << 20)"}


def change_as_user(user_id, descriptor, statement):
    script = f"import os; descriptor = {descriptor}; {statement}"
    subprocess.run(["/usr/bin/python3", "-c", script], pass_fds=[descriptor], user=user_id, group=user_id,
                   extra_groups=[], cwd="/", check=True, timeout=60)


def test_change_removes_privileges_that_another_host_set_after_the_open(shots_cluster):
    other = shots_cluster.mount("shots").path
    for index, options in enumerate(([], ["--write-back"], ["--no-leases"])):
        writer = shots_cluster.mount("shots", *options).path
        for user_id in (1000, 0):
            for action, statement in CHANGES.items():
                name = f"{index}-{user_id}-{action}"
                with open(writer / name, "wb", buffering=0) as file:
                    os.chmod(writer / name, 0o666)
                    change_as_user(user_id, file.fileno(), "os.write(descriptor, b'old')")
                    os.chmod(other / name, 0o2666)
                    os.setxattr(other / name, CAPABILITY_NAME, CAPABILITY)
                    assert os.listxattr(other / name) == [CAPABILITY_NAME]
                    change_as_user(user_id, file.fileno(), statement)
                assert os.listxattr(other / name) == [], name
                assert stat.S_IMODE((other / name).stat().st_mode) == (0o666 if user_id else 0o2666), name


def test_capability_outlasts_an_import(shots_cluster, mounts):
    source = shots_cluster.root / "sparse"
    source.write_bytes(b"data")
    os.truncate(source, 8 << 20)
    os.setxattr(source, CAPABILITY_NAME, CAPABILITY)
    shots_cluster.run("import", source, "shots:sparse")
    assert os.getxattr(mounts[1] / "sparse", CAPABILITY_NAME) == CAPABILITY
