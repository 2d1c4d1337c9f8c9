"""Gateways, sites and stores with several threads. tests/simulation/workers_test.cc covers the moves between them."""

import contextlib
import json
import os
from pathlib import Path

from mount_support import run_concurrently

WORKER_COUNT = 3


def count_additional_workers(cluster, name):
    count = 0
    for thread in Path(f"/proc/{cluster.get_pid(name)}/task").iterdir():
        # The kernel's I/O threads come and go.
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            count += (thread / "comm").read_text().startswith("worker-")
    return count


def test_idle_nodes_start_no_workers(cluster):
    assert not any(count_additional_workers(cluster, name) for name in cluster.list_nodes())


def test_every_worker_gives_right_answers_and_stops_cleanly(create_cluster, fuse):
    cluster = create_cluster("--gateways", 1, "--sites", 1, "--stores", 3, "--set", f"min_workers={WORKER_COUNT}")
    report = json.loads(cluster.run("bench", "load", "--json", "--size", "8M", "--threads", 2, "--sessions", 6,
                                    "--connection-per-session", "--depth", 32, "--warmup", 0, "--duration", 2).stdout)
    assert report["reads_per_second"] > 0 and (report["wrong_answers"], report["errors"]) == (0, 0)

    cluster.run("volume", "create", "assets")
    mounts = [cluster.mount("assets").path for _ in range(WORKER_COUNT)]
    for mount in mounts:
        content = os.urandom(3 << 20)
        (mount / "texture").write_bytes(content)
        assert all((other / "texture").read_bytes() == content for other in mounts)
    cluster.run("release", "publish", "assets")
    paths = [cluster.mount_release("assets").path / "current/assets/texture" for _ in range(WORKER_COUNT)]
    assert run_concurrently(*[path.read_bytes for path in paths]) == [content] * WORKER_COUNT

    for name in ("gateway-0", "site-0", "store-0"):
        assert count_additional_workers(cluster, name) == WORKER_COUNT - 1
        cluster.stop_node(name)


def test_contradictory_worker_counts_are_refused(create_cluster):
    cluster = create_cluster(is_started=False)
    result = cluster.run("cluster", "up", cluster.directory, "--set", "max_workers=2", "--set", "min_workers=4",
                         check=False)
    assert result.returncode != 0 and "max_workers 2 is not between min_workers 4 and 64" in result.stderr
