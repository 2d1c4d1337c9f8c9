"""Expected failures of stores. The README's known issues describe each."""

import os
import shutil
import subprocess

import pytest

from harness.processes import ROWAN_BINARY, wait_until
from space_support import fill_file_system
from workload import write_files


@pytest.mark.skipif(os.geteuid() != 0, reason="mounting a small file system needs root")
@pytest.mark.xfail(reason="core7-5: a store cannot start without free space", raises=AssertionError, strict=False)
def test_store_starts_after_another_program_has_taken_its_reserve(request, tmp_path, create_cluster, fuse):
    cluster = create_cluster("--stores", 3, "--gateways", 1)
    cluster.stop()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200M", "tmpfs", tmp_path], check=True)
    request.addfinalizer(lambda: subprocess.run(["umount", "--lazy", tmp_path], check=True))
    node_directory = cluster.get_node_directory("store-2")
    shutil.move(node_directory / "data", tmp_path)
    (node_directory / "data").symlink_to(tmp_path / "data")
    cluster.start()
    cluster.run("volume", "create", "files")
    write_files(cluster.mount("files").path, 10)
    wait_until((tmp_path / "data/objects/reserve-inodes").exists, "store-2 has its reserve")
    cluster.stop_node("store-2")
    # As if the other program took the space of the reserve as soon as the store deletes it.
    (tmp_path / "data/objects/reserve").unlink()
    fill_file_system(tmp_path)
    log_path = cluster.root / "restart.log"
    with open(log_path, "w") as log, \
            subprocess.Popen([ROWAN_BINARY, "serve", node_directory / "node.toml"], stderr=log) as store:
        try:
            wait_until(lambda: store.poll() is not None or "serves on" in log_path.read_text(), "store-2 starts")
            assert store.poll() is None, log_path.read_text()
        finally:
            store.terminate()
