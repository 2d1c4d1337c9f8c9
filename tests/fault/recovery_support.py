"""Shared by the tests of restored clusters."""

import shutil
import subprocess


def back_up_cluster(cluster):
    cluster.stop()
    subprocess.run(["cp", "-a", "--sparse=always", cluster.directory / "nodes", cluster.root / "backup"], check=True)
    cluster.start()


def restore_cluster(cluster):
    cluster.stop()
    shutil.rmtree(cluster.directory / "nodes")
    (cluster.root / "backup").rename(cluster.directory / "nodes")
    cluster.start()
