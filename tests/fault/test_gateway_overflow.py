"""A release mount with only a channel grant, behind a site with a slow link."""

import os
import random
from pathlib import Path

import pytest

HOST, SITE_HOST, GATEWAY_HOST = range(3)
FILE_BYTES = 8 << 20
TILE_BYTES = 32 << 10


@pytest.fixture
def cluster(create_networked_cluster):
    host_indexes = {f"{role}-{index}": GATEWAY_HOST + 1 + index for role in ("meta", "store") for index in range(3)}
    cluster = create_networked_cluster(host_indexes | {"site-0": SITE_HOST, "gateway-0": GATEWAY_HOST}, 6)
    cluster.run("volume", "create", "assets")
    cluster.run("access", "issue", "farm", cluster.root / "farm")
    cluster.run("access", "grant", "farm", "--channel", "assets")
    return cluster


def count_sent_bytes(cluster, host_index):
    table = Path(f"/proc/{cluster.network.hosts[host_index].pid}/net/dev").read_text()
    return int(table.partition("eth0:")[2].split()[8])


def measure_gateway_share(cluster, *options):
    """Returns the part of a new file that the gateway sends while a new mount reads it in random order."""
    content = random.randbytes(FILE_BYTES)
    cluster.command_prefix = cluster.network.hosts[HOST].command_prefix
    (cluster.mount("assets").path / "wood.tx").write_bytes(content)
    cluster.run("release", "publish", "assets")
    mount = cluster.mount_release("assets", *options, config=cluster.root / "farm/client.toml")
    cluster.network.hosts[SITE_HOST].limit_egress(1)
    initial_bytes = count_sent_bytes(cluster, GATEWAY_HOST)
    with (mount.path / "current/assets/wood.tx").open("rb") as texture:
        for offset in random.sample(range(0, FILE_BYTES, TILE_BYTES), FILE_BYTES // TILE_BYTES):
            assert os.pread(texture.fileno(), TILE_BYTES, offset) == content[offset:offset + TILE_BYTES]
    return (count_sent_bytes(cluster, GATEWAY_HOST) - initial_bytes) / FILE_BYTES


def test_gateway_takes_reads_from_a_slow_site(cluster):
    assert measure_gateway_share(cluster, "--no-prefetch") > 0.5


def test_option_keeps_reads_on_the_site(cluster):
    assert measure_gateway_share(cluster, "--no-prefetch", "--no-gateway-reads") < 0.2
