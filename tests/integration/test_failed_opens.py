"""An `open` that fails after a restart of the mount, or whose caller is killed, leaves no handle behind."""

import os
import subprocess
import time

from harness import wait_until
from mount_support import acquire_leases, start_python, wait_for_causes
from writer_support import wait_until_blocked

CREATOR = """
import itertools, os, sys
print(flush=True)
for index in itertools.count():
    os.close(os.open(f"{sys.argv[1]}-{index}", os.O_WRONLY | os.O_CREAT))
"""
# Each change returns the lease of an open file, and the next mutation to end waits for its replacement.
LEASE_RETURNER = """
import itertools, os, pathlib, sys
paths = [pathlib.Path(f"{sys.argv[1]}-{index}") for index in range(100)]
for path in paths:
    path.touch()
print(flush=True)
for path in itertools.cycle(paths):
    path.stat()
    with path.open():
        os.utime(path)
"""


def test_file_is_finished_after_its_open_has_failed_across_a_restart(create_cluster, fuse):
    cluster = create_cluster("--sites", 0, "--stores", 3, "--gateways", 1)
    cluster.run("volume", "create", "assets")
    mount = cluster.mount("assets")
    path = mount.path / "file"
    path.write_bytes(b"old")
    with open(mount.path / "other", "wb", buffering=0) as other_file:
        opener = subprocess.Popen(["sh", "-c", 'read line; exec 3<> "$0"', path], stdin=subprocess.PIPE)
        # With leases on the name and the attributes, only the watch of the open needs the gateway.
        acquire_leases(path.stat)
        cluster.pause_node("gateway-0")
        try:
            opener.stdin.close()
            wait_until_blocked(opener)
            time.sleep(0.2)  # The requests of the path walk precede the OPEN.
            mount.kill_server()
            opener.kill()
            opener.wait(60)
        finally:
            cluster.resume_node("gateway-0")
        path.write_bytes(b"new")
        other_file.write(b"data")
        wait_for_causes(cluster, {"/other": "open"})
    wait_for_causes(cluster, {})


def test_creator_that_is_killed_after_its_commit_leaves_no_open_file(create_cluster, fuse):
    cluster = create_cluster("--sites", 0, "--stores", 3, "--gateways", 1)
    cluster.run("volume", "create", "assets")
    root = cluster.mount("assets", "--write-back").path
    directories = [root / str(index) for index in range(6)]
    for directory in directories:
        directory.mkdir()
    returners = [start_python(LEASE_RETURNER, root / f"quiet-{index}") for index in range(8)]
    try:
        for process in returners:
            process.stdout.readline()
        for round_index in range(50):
            creators = [start_python(CREATOR, directory / str(round_index)) for directory in directories]
            for process in creators:
                process.stdout.readline()
            time.sleep(0.05)
            cluster.pause_node("gateway-0")
            for process in creators:
                process.kill()
            time.sleep(0.2)  # The mount looks for signals each 100 ms.
            cluster.resume_node("gateway-0")
            for process in creators:
                process.communicate()
    finally:
        for process in returners:
            process.kill()
            process.communicate()
    os.mknod(root / "later")
    wait_until(lambda: "open" not in {entry["cause"] for entry in cluster.run_json("volume", "unfinished", "assets")},
               "no file is open")
