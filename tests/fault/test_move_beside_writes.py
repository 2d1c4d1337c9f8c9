"""The effect of `volume move` on the other volumes of the target shard."""

import os
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.processes import is_true_within

PAUSED_STORES = ("store-1", "store-2")


@pytest.mark.xfail(reason="shard-4: a volume that has moved before detaches all gateways of its new shard",
                   raises=AssertionError, strict=False)  # The move may end after the stores have resumed.
def test_move_of_another_volume_does_not_fail_a_write_without_failover(create_cluster):
    cluster = create_cluster("--stores", 3, "--gateways", 1, "--set", "meta.shards_per_cell=2")
    for name in ("files", "idle"):
        cluster.run("volume", "create", name)
    shards = {volume["name"]: volume["shard"] for volume in cluster.run_json("volume", "list")}
    for name in ("files", "idle"):
        cluster.run("volume", "move", "idle", shards[name])
    path = cluster.mount("files", "--no-failover").path / "file"
    data = os.urandom(256 * 1024)
    with path.open("wb", buffering=0) as file, ThreadPoolExecutor() as executor:
        file.write(data)
        try:
            for name in PAUSED_STORES:
                cluster.pause_node(name)
            write = executor.submit(os.pwrite, file.fileno(), data, 0)
            time.sleep(1)  # The client repeats a write that is refused at once.
            move = cluster.spawn("volume", "move", "idle", shards["files"])
            is_true_within(lambda: move.poll() is not None, 2)
        finally:
            for name in PAUSED_STORES:
                cluster.resume_node(name)
        assert write.exception() is None
