"""An `open` that fails after a restart of the mount leaves no handle behind."""

import subprocess
import time

from mount_support import acquire_leases, wait_for_causes
from writer_support import wait_until_blocked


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
