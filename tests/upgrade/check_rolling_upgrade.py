"""Two releases in one cluster, under load, as docs/upgrading.md describes it."""

import contextlib
import itertools
import os
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from format_archives import FRAME, start_archived_cluster
from harness import run_rowan, wait_until
from upgrade_support import NEW_FEATURE_VERSION, NEW_RELEASE, OLD_FEATURE_VERSION, restart_node, run_task
from workload import Workload, count_log_lines, create_volumes, generate_data, start_clients, wait_until_consistent

QUOTA_BYTES = 32 << 20


@pytest.fixture
def old_cluster(create_old_cluster):
    cluster = create_old_cluster("--stores", 5, "--gateways", 2, "--sites", 2)
    create_volumes(cluster)
    cluster.run("volume", "create", "assets")
    cluster.run("volume", "create", "buffered")
    cluster.run("volume", "create", "limited", "--quota", QUOTA_BYTES)
    return cluster


@contextlib.contextmanager
def repeat_in_background(action):
    """Raises the first exception of `action` at the end."""
    should_stop = threading.Event()

    def repeat_action():
        for index in itertools.takewhile(lambda _: not should_stop.wait(0.05), itertools.count()):
            action(index)

    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(repeat_action)
        try:
            yield
        finally:
            should_stop.set()
        future.result()


class Farm:
    """Hosts of each release, with and without write-back, and with credentials that the previous release issued."""

    def __init__(self, cluster, old_release):
        self.cluster = cluster
        self.release_count = 0
        self.release_mounts = []
        self.write_back_mounts = {"buffered": [], "limited": []}
        cluster.run("access", "issue", "render", cluster.root / "render")
        cluster.run("access", "grant", "render", "--channel", "assets")
        self.publish_release()
        clients = []
        for index, release in enumerate((old_release, NEW_RELEASE)):
            cluster.command_prefix = release
            clients += start_clients(cluster, f"gateway-{index}")
            self.release_mounts.append(cluster.mount_release("assets", config=cluster.root / "render/client.toml").path)
            for volume, mounts in self.write_back_mounts.items():
                mounts.append(cluster.mount(volume, "--write-back").path)
        self.mounts = [client.path for client in clients if client.is_mount]
        self.workload = Workload(cluster, clients)

    def publish_release(self):
        content = generate_data(self.release_count + 1, 200_000)
        (self.cluster.root / "texture").write_bytes(content)
        self.cluster.run("import", self.cluster.root / "texture", "assets:texture")
        self.cluster.run("release", "publish", "assets")
        self.release_count += 1
        assert all((mount / "current/assets/texture").read_bytes() == content for mount in self.release_mounts)

    def run_task(self, index):
        for mounts in (self.mounts, *self.write_back_mounts.values()):
            run_task(mounts[index % 2], mounts[1 - index % 2], f"task-{index}")
        number = self.release_count
        texture = (self.release_mounts[index % 2] / "current/assets/texture").read_bytes()
        assert texture in (generate_data(later, 200_000) for later in range(number, self.release_count + 2))

    def restart_nodes(self, names, release):
        for name in names:
            restart_node(self.cluster, name, release)
            self.workload.wait_for_progress()
            self.publish_release()


def test_rolling_upgrade_and_downgrade_give_no_error(old_cluster, old_release):
    cluster = old_cluster
    farm = Farm(cluster, old_release)
    names = cluster.list_nodes()
    with repeat_in_background(farm.run_task):
        farm.restart_nodes(names, NEW_RELEASE)
        assert cluster.run_json("status")["feature_version"] == OLD_FEATURE_VERSION
        farm.restart_nodes(names, old_release)
        # This order mixes the releases within every role.
        farm.restart_nodes(sorted(names, key=lambda name: name[::-1]), NEW_RELEASE)
        assert cluster.run_json("cluster", "upgrade") == {"previous_feature_version": OLD_FEATURE_VERSION,
                                                          "feature_version": NEW_FEATURE_VERSION}
        # Both releases have applied the same entries to the replicas that each shard now compares.
        message = f"the replicas are equal at feature version {NEW_FEATURE_VERSION}"
        shard_count = len(cluster.run_json("status")["groups"]) - 1
        wait_until(lambda: count_log_lines(cluster, message) >= shard_count, "every shard has compared its replicas")
        assert count_log_lines(cluster, "rebuilding the replicas") == 0
        cluster.run("volume", "quota", "limited", "--user", os.getuid(), QUOTA_BYTES // 2)
        farm.restart_nodes(["gateway-0", "gateway-1", "site-0", "meta-0"], NEW_RELEASE)
    # The old hosts come back as new ones, with their state directories.
    for client in cluster.clients:
        client.command_prefix = NEW_RELEASE
    farm.workload.verify()
    wait_until_consistent(cluster)


def test_upgrade_needs_every_node_and_is_final(old_cluster, old_release):
    cluster = old_cluster
    cluster.command_prefix = NEW_RELEASE
    assert f"too old for feature version {NEW_FEATURE_VERSION}" in cluster.run("cluster", "upgrade", check=False).stderr
    cluster.stop()
    cluster.start()
    restart_node(cluster, "store-1", old_release)
    status = cluster.run_json("status")
    old_names = [node["name"] for node in status["nodes"] if node["max_feature_version"] == OLD_FEATURE_VERSION]
    assert old_names == ["store-1"]
    assert "store-1" in cluster.run("cluster", "upgrade", check=False).stderr
    assert cluster.run_json("status")["feature_version"] == OLD_FEATURE_VERSION

    restart_node(cluster, "store-1", NEW_RELEASE)
    assert "rowan cluster upgrade" in cluster.run("status").stdout
    cluster.run("cluster", "upgrade")
    new_format = f"format version {NEW_FEATURE_VERSION}"
    wait_until(lambda: any(new_format in line for line in cluster.read_logs()["store-1"]), "store-1 knows")
    cluster.stop_node("store-1")
    result = run_rowan("serve", cluster.get_node_directory("store-1") / "node.toml", check=False,
                       command_prefix=old_release)
    assert f"the data directory has {new_format}" in result.stderr
    result = run_rowan("gc", config=cluster.config, check=False, command_prefix=old_release)
    assert "needs a newer rowan" in result.stderr


def test_cluster_whose_previous_upgrade_is_unconfirmed_goes_on(create_cluster, old_release):
    with start_archived_cluster(create_cluster, "format-4", old_release) as cluster:
        namespace = cluster.command_prefix
        try:
            for name in cluster.list_nodes():
                restart_node(cluster, name, namespace)
            assert cluster.run_json("cluster", "upgrade") == {"previous_feature_version": 4,
                                                              "feature_version": NEW_FEATURE_VERSION}
            assert (cluster.mount("frames").path / "coded").read_bytes() == FRAME
        finally:
            cluster.kill_nodes(*filter(cluster.find_pid, cluster.list_nodes()))
