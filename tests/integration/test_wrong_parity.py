"""A host that computes wrong parity must not leave its writes without redundancy."""

import contextlib
import os
import re
import subprocess
from pathlib import Path

import pytest

from harness import wait_until


def build_mock(source_name, output_directory):
    mock_path = output_directory / "mock.so"
    subprocess.run(["gcc", "-shared", "-fPIC", "-o", mock_path, Path(__file__).with_name(source_name)], check=True)
    return mock_path


def test_writes_of_a_faulty_host_survive_the_loss_of_two_stores(shots_cluster, tmp_path):
    mock_path = build_mock("mock_wrong_parity.c", tmp_path)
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


def test_gateway_refuses_the_uploads_of_a_host_with_another_code(shots_cluster, tmp_path):
    reader = shots_cluster.mount("shots").path
    shots_cluster.command_prefix = ["env", f"LD_PRELOAD={build_mock('mock_other_code.c', tmp_path)}"]
    writer = shots_cluster.mount("shots").path
    content = os.urandom(4 << 20)

    def write_and_check_logs():
        (writer / "frame").write_bytes(content)
        logs = shots_cluster.read_logs().values()
        return any("has uploaded wrong parity" in line for lines in logs for line in lines)

    wait_until(write_and_check_logs, "a gateway has found the fault", 30)
    wait_until(lambda: shots_cluster.try_json("fsck").get("under_replicated_object_count") == 0, "all fragments exist")
    shots_cluster.kill_nodes("store-0", "store-3")
    is_intact = (reader / "frame").read_bytes() == content
    assert is_intact


@pytest.mark.xfail(reason="KB31: a host can forge parity with the right digest", raises=AssertionError)
def test_writes_of_a_modified_host_survive_the_loss_of_two_stores(shots_cluster, tmp_path):
    reader = shots_cluster.mount("shots", "--io-timeout", 3).path
    shots_cluster.command_prefix = ["env", f"LD_PRELOAD={build_mock('mock_forged_parity.c', tmp_path)}"]
    writer = shots_cluster.mount("shots")
    shots_cluster.command_prefix = []
    content = os.urandom(16 << 20)

    def count_forged_bytes():
        return sum(map(int, re.findall(r"forged (\d+)\n", (writer.state_directory / "log").read_text())))

    # The direct path begins once the mount has connected to the stores, and pauses after a failure.
    def write_directly(name):
        start_count = count_forged_bytes()
        (writer.path / name).write_bytes(content)
        return count_forged_bytes() - start_count > len(content) // 2

    # A stream's data fragments are on the same 4 of the 7 stores, and so on those of at least two of these pairs.
    for index in range(3):
        name, stores = f"frame-{index}", [f"store-{index}", f"store-{index + 3}"]
        wait_until(lambda: write_directly(name), "a file has taken the direct path", 120)
        shots_cluster.kill_nodes(*stores)
        is_intact = False
        with contextlib.suppress(OSError):
            is_intact = (reader / name).read_bytes() == content
        assert is_intact
        for store in stores:
            shots_cluster.start_node(store)
