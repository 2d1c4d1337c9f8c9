"""Space and quotas in `volume list`, `volume usage` and the dashboard."""

import errno
import json
import os
import re
import signal

import pytest

from harness import CommandError, wait_until
from monitoring_support import fetch, fetch_metrics
from mount_support import requires_root

MIB = 1 << 20
SPACE_KEYS = ("size_bytes", "used_bytes", "quota_bytes", "snapshot_bytes")


def get_spaces(volumes):
    return {volume["name"]: tuple(volume[key] for key in SPACE_KEYS) for volume in volumes}


def test_space_is_listed_and_is_unknown_without_a_quorum(create_cluster):
    cluster = create_cluster("--cells", 2, "--stores", 3, "--gateways", 1, "--sites", 0)
    cluster.run("volume", "create", "shots", "--quota", "8M")
    cluster.run("volume", "create", "disk", "--block", "64M")
    shards_by_cell = {group["cell"]: group["name"] for group in cluster.run_json("status")["groups"]}
    for cell, name in enumerate(("shots", "disk")):
        if cluster.run_json("volume", "show", name)["shard"] != shards_by_cell[cell]:
            cluster.run("volume", "move", name, shards_by_cell[cell])
    for size in (3 * MIB, MIB):
        (cluster.root / "frame").write_bytes(os.urandom(size))
        cluster.run("import", cluster.root / "frame", "shots")
        cluster.run("snapshot", "create", "shots", f"size-{size}")
    url = re.search(r"http://\S+/", cluster.spawn("dashboard", "--listen", "127.0.0.1:0").stdout.readline().decode())[0]

    def wait_for_spaces(expected):
        wait_until(lambda: get_spaces(cluster.run_json("volume", "list")) == expected, "the list has the space")
        wait_until(lambda: get_spaces(json.loads(fetch(url + "state.json")[1])["volumes"]) == expected)
        expected_series = {f'rowan_volume_{key}{{volume="{name}"}}': value for name, values in expected.items()
                           for key, value in zip(SPACE_KEYS, values)}
        wait_until(lambda: list(map(fetch_metrics(url).get, expected_series)) == list(expected_series.values()))

    shots_space = (None, MIB, 8 * MIB, 3 * MIB)
    wait_for_spaces({"shots": shots_space, "disk": (64 * MIB, 0, 0, 0)})
    cluster.kill_nodes("meta-3", "meta-4")
    wait_for_spaces({"shots": shots_space, "disk": (None,) * 4})


def test_quota_returns_at_removal_while_a_silent_host_may_use_the_data(shots_cluster):
    shots_cluster.run("volume", "resize", "shots", "--quota", "4M")
    writer, reader, killed = (shots_cluster.mount("shots") for _ in range(3))
    killed.stop(signal.SIGKILL)
    content = os.urandom(4 * MIB)
    (writer.path / "first").write_bytes(content)
    with (reader.path / "first").open("rb") as file:
        (writer.path / "first").unlink()
        (writer.path / "second").write_bytes(content)
        with pytest.raises(OSError) as error:
            (writer.path / "third").write_bytes(b"1")
        assert error.value.errno == errno.EDQUOT
        shots_cluster.run("gc")
        assert file.read() == content


@requires_root
def test_usage_per_user_survives_a_failover(shots_cluster):
    shots_cluster.run("volume", "create", "assets")
    shots_cluster.run("volume", "create", "disk", "--block", "1M")
    for volume, user_id, size in (("shots", 5001, 100), ("shots", 5002, 300), ("assets", 5001, 400)):
        path = shots_cluster.root / f"{volume}-{user_id}"
        path.write_bytes(os.urandom(size))
        os.chown(path, user_id, 0)
        shots_cluster.run("import", path, volume)
    shots_cluster.kill_nodes(shots_cluster.get_leader("shots"))
    wait_until(lambda: shots_cluster.try_json("status"), "the catalog has a leader")

    def list_usage(*names):
        return [(row["user_id"], row["used_bytes"]) for row in shots_cluster.run_json("volume", "usage", *names)]

    assert list_usage("shots") == [(5002, 300), (5001, 100), (0, 0)]
    assert list_usage() == [(5001, 500), (5002, 300), (0, 0)]
    for name, message in (("disk", "block volume"), ("absent", "does not exist")):
        with pytest.raises(CommandError, match=message):
            list_usage(name)
