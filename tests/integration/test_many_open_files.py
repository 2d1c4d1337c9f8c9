"""Idle open files cause no work in a mount, also if there are more than 16,384 of them."""

import contextlib
import os
import time
from pathlib import Path

from harness import wait_until
from mount_support import start_python

PROCESS_COUNT = 10
FILES_PER_PROCESS = 3000
OPEN_SCRIPT = """import os, resource, sys
resource.setrlimit(resource.RLIMIT_NOFILE, (4096, 4096))
directory = os.open(sys.argv[1], os.O_RDONLY)
descriptors = [os.open(name, os.O_RDONLY, dir_fd=directory) for name in os.listdir(directory)]
print(len(descriptors), flush=True); input()"""


def get_cpu_seconds(pid):
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def measure_cpu_seconds(pid, duration_seconds):
    initial_seconds = get_cpu_seconds(pid)
    time.sleep(duration_seconds)
    return get_cpu_seconds(pid) - initial_seconds


def test_mount_with_many_open_files_becomes_idle(create_cluster, fuse, tmp_path):
    cluster = create_cluster("--stores", 3, "--gateways", 1, "--sites", 0)
    cluster.run("volume", "create", "textures")
    for index in range(FILES_PER_PROCESS):
        (tmp_path / str(index)).touch()
    for index in range(PROCESS_COUNT):
        cluster.run("import", tmp_path, f"textures:{index}")
    mount = cluster.mount("textures")
    with contextlib.ExitStack() as stack:
        processes = []
        for index in range(PROCESS_COUNT):
            processes.append(stack.enter_context(start_python(OPEN_SCRIPT, mount.path / str(index))))
            stack.callback(processes[-1].kill)
        assert [int(process.stdout.readline()) for process in processes] == [FILES_PER_PROCESS] * PROCESS_COUNT
        # A poll of each file in each second takes more than a core.
        wait_until(lambda: measure_cpu_seconds(mount.get_pid(), 2) < 0.2, "the mount uses less than 10% of a core")
