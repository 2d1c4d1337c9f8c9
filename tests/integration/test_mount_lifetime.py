"""Unmounting, and mounting a path again while its previous mount is still in use."""

import os
import signal

from harness import stop_process
from mount_support import run


def test_stopping_a_lazily_unmounted_process_leaves_its_successor_mounted(shots_cluster):
    old_client = shots_cluster.mount("shots")
    path = old_client.path / "frame"
    path.write_text("content")
    descriptor = os.open(old_client.path, os.O_PATH)
    try:
        run("fusermount3", "-uz", old_client.path)
        shots_cluster.run(*old_client.arguments, "--state-directory", shots_cluster.root / "successor")
        stop_process(old_client.get_pid(), signal.SIGTERM)
        assert path.read_text() == "content"
    finally:
        os.close(descriptor)
