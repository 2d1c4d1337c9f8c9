"""A mount whose serving process is killed again before the leases of the previous one have expired."""

import subprocess
import time

import pytest

KILL_COUNT = 30
KILL_INTERVAL_SECONDS = 0.05


@pytest.mark.xfail(reason="mount-crash-loop: each restart delays changes by a lease's duration", raises=AssertionError)
def test_appends_complete_between_frequent_crashes(shots_cluster):
    mount = shots_cluster.mount("shots")
    log = mount.path / "log"
    log.touch()
    script = f"for index in $(seq 20); do cat {log} {log} {log}; printf + >>{log}; done"
    for _ in range(3):  # A stall of this process can let one writer finish.
        with subprocess.Popen(["bash", "-ec", script], stdout=subprocess.DEVNULL) as writer:
            for _ in range(KILL_COUNT):
                mount.kill_server()
                time.sleep(KILL_INTERVAL_SECONDS)
            has_finished = writer.poll() is not None
        assert has_finished
