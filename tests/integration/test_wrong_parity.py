"""A host that computes wrong parity must not leave its writes without redundancy."""

import os
import subprocess
from pathlib import Path

from harness import wait_until


def test_writes_of_a_faulty_host_survive_the_loss_of_two_stores(shots_cluster, tmp_path):
    mock_path = tmp_path / "mock.so"
    subprocess.run(["gcc", "-shared", "-fPIC", "-o", mock_path, Path(__file__).with_name("mock_wrong_parity.c")],
                   check=True)
    reader = shots_cluster.mount("shots", "--io-timeout", 10).path
    shots_cluster.command_prefix = ["env", f"LD_PRELOAD={mock_path}"]
    writer = shots_cluster.mount("shots")
    content = os.urandom(4 << 20)

    # The direct path begins once the mount has connected to the stores.
    def write_and_check_log():
        (writer.path / "frame").write_bytes(content)
        return "wrong parity" in (writer.state_directory / "log").read_text()

    wait_until(write_and_check_log, "the mount has found its fault", 30)
    shots_cluster.kill_nodes("store-0", "store-3")
    assert (reader / "frame").read_bytes() == content
