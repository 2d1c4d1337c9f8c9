"""Callers that get no CPU time between a mount's reply and its effect in the kernel.

A real-time loop would starve other tests, so pytest runs this file only if it is named.
"""

import os
import subprocess
import time

import pytest

from lock_support import pause_mount
from mount_support import acquire_leases, requires_root, start_python

# Prints the mode of a directory as of the second of two calls.
STARVED_SCRIPT = """
import os, sys
os.sched_setaffinity(0, [int(sys.argv[2])])
descriptor = os.open(sys.argv[1], os.O_RDONLY)
print("ready", flush=True)
sys.stdin.readline()
print([os.fstat(descriptor).st_mode & 0o777 for _ in range(2)][1])
"""


@requires_root
@pytest.mark.xfail(reason="kernel-cache-start: a timeout starts when the caller runs", raises=AssertionError)
def test_starved_caller_of_a_paused_mount_sees_a_change_of_its_directory(shots_cluster):
    writer, reader = shots_cluster.mount("shots"), shots_cluster.mount("shots", "--kernel-cache")
    cpu = min(os.sched_getaffinity(0))
    (writer.path / "directory").mkdir(0o755)
    with start_python(STARVED_SCRIPT, reader.path / "directory", str(cpu)) as caller:
        caller.stdout.readline()
        acquire_leases((reader.path / "directory").stat)
        time.sleep(0.05)  # The kernel's timeouts expire.
        with pause_mount(reader):
            print(file=caller.stdin, flush=True)
            time.sleep(0.05)
            caller.stdin.close()
            loop = subprocess.Popen(["timeout", "2", "taskset", "--cpu-list", str(cpu), "chrt", "--fifo", "1", "sh",
                                     "-c", "echo; while :; do :; done"], stdout=subprocess.PIPE)
            loop.stdout.readline()
        time.sleep(0.03)  # The mount answers the first call.
        with loop, pause_mount(reader):
            (writer.path / "directory").chmod(0o700)
            loop.terminate()
            time.sleep(0.2)
        assert int(caller.stdout.read()) == 0o700
