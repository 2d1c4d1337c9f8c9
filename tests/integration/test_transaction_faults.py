"""Transactions across restarts of their mount, lost hosts and outages."""

import os
import random
import signal
import time

import pytest

from harness import run_rowan, wait_until
from harness.texture_set import TileUpdate, read_tile_versions
from release_support import repeat_in_threads
from takeover_support import RESTARTS
from transaction_support import (begin_transaction, commit_transaction, create_asset, finish_script, list_transactions,
                                 read_tree, start_script, wait_until_no_transactions)


@RESTARTS
@pytest.mark.parametrize("options", [["shots"], ["--all"]], ids=["volume", "all"])
def test_transactions_continue_in_the_next_process(shots_cluster, restart, options):
    client = shots_cluster.mount(*options)
    asset = create_asset((client.path / "shots" if options == ["--all"] else client.path) / "asset")
    view = begin_transaction(asset)
    with (open(view / "notes", "wb", buffering=0) as notes, start_script(asset, "printf lost >lost") as killed_job,
          start_script(asset, "exec 3>model; printf ne >&3", "printf w >&3") as job):
        notes.write(b"first")
        restart(client)
        notes.write(b" second")
        assert read_tree(asset) == {"model": "old"}
        assert finish_script(job) == (0, "")
        killed_job.kill()
    commit_transaction(view)
    wait_until_no_transactions(shots_cluster)
    assert read_tree(asset) == {"model": "new", "notes": "first second"}


def test_runs_beside_crashes_of_the_mount_commit_once(shots_cluster, asset_paths):
    local, remote = asset_paths
    delays = random.Random(1)

    def crash_mount():
        for _ in range(3):
            time.sleep(delays.uniform(0, 0.1))
            shots_cluster.clients[0].kill_server()
        time.sleep(1 + delays.uniform(0, 0.2))  # No change commits until the leases of the last process have expired.

    with repeat_in_threads(crash_mount):
        for _ in range(30):
            run_rowan("transaction", "run", local, "--", "sh", "-c", f"printf + >>{local}/model")
    assert read_tree(remote) == {"model": "old" + "+" * 30} and not list_transactions(shots_cluster)


def test_begun_transaction_outlives_its_mount(shots_cluster, asset_paths):
    view = begin_transaction(asset_paths[0])
    (view / "model").write_text("new")
    shots_cluster.clients[0].stop()
    shots_cluster.clients[0].start()
    assert read_tree(view) == {"model": "new"}
    commit_transaction(view)
    assert read_tree(asset_paths[1]) == {"model": "new"}


def test_lost_host_aborts_only_its_run(create_cluster, fuse):
    cluster = create_cluster("--stores", 3, "--gateways", 1, "--sites", 0, "--set", "meta.session_timeout=10s")
    cluster.run("volume", "create", "shots")
    local, remote = create_asset(cluster.mount("shots").path / "asset"), cluster.mount("shots").path / "asset"
    view = begin_transaction(local)
    (view / "notes").write_text("kept")
    mount_pid = cluster.clients[0].get_pid()
    with start_script(local, "printf new >model") as job:
        os.kill(mount_pid, signal.SIGSTOP)
        try:
            wait_until(lambda: len(list_transactions(cluster)) == 1, "the run is aborted")
        finally:
            os.kill(mount_pid, signal.SIGCONT)
        status, error_text = finish_script(job)
    assert status == 1 and "aborted" in error_text
    commit_transaction(view)
    assert read_tree(remote) == {"model": "old", "notes": "kept"}


def test_commit_during_an_outage_reports_what_is_known(shots_cluster):
    asset = create_asset(shots_cluster.mount("shots", "--io-timeout", 5).path / "asset")
    with start_script(asset, "printf new >model") as job:
        view = asset.parent / list_transactions(shots_cluster)[0]["name"]
        wait_until(lambda: read_tree(view) == {"model": "new"})
        for name in shots_cluster.list_nodes("meta"):
            shots_cluster.pause_node(name)
        status, error_text = finish_script(job)
    for name in shots_cluster.list_nodes("meta"):
        shots_cluster.resume_node(name)
    assert status == 1 and view.name in error_text
    wait_until(lambda: commit_transaction(view, check=False).returncode == 0, "the commit has applied")
    assert read_tree(asset) == {"model": "new"}


def test_runs_beside_failovers_commit_whole(shots_cluster, asset_paths):
    local, remote = asset_paths
    for version, name in enumerate(["gateway-0", shots_cluster.get_leader("shots")]):
        update = TileUpdate(local, version)
        shots_cluster.kill_nodes(name)
        update.finish()
        assert set(read_tile_versions(remote)) == {version}
