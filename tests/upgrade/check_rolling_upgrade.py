"""Two releases in one cluster, under load, as docs/upgrading.md describes it."""

import contextlib
import fcntl
import itertools
import mmap
import os
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import run_rowan, wait_until
from workload import TIMEOUT, Workload, create_volumes, generate_data, start_clients, wait_until_consistent

NEW_RELEASE = ()


@pytest.fixture
def old_cluster(create_cluster, old_release):
    """Its commands and new clients are the previous release's too, until `command_prefix` changes."""
    cluster = create_cluster(is_started=False)
    cluster.command_prefix = old_release
    cluster.run("cluster", "up", cluster.directory, "--stores", 5, "--gateways", 2, "--sites", 2, "--set",
                "cache_size=128M")
    create_volumes(cluster)
    cluster.run("volume", "create", "assets")
    yield cluster
    # The harness finds only the processes of this build by itself.
    cluster.kill_nodes(*filter(cluster.find_pid, cluster.list_nodes()))


def restart_node(cluster, name, release):
    cluster.stop_node(name)
    cluster.node_command_prefixes[name] = release
    cluster.start_node(name)
    cluster.wait_until_healthy(TIMEOUT)


def run_task(writer, reader, name):
    """Uses every kind of mutation through one mount, and checks the result through another."""
    content = generate_data(name, 300_000)
    (writer / name).mkdir()
    with (writer / name / "partial").open("w+b", buffering=0) as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        file.write(content + b"excess")
        file.truncate(len(content))
        with mmap.mmap(file.fileno(), 4096) as mapping:
            mapping[:6] = b"header"
            mapping.flush()
    os.setxattr(writer / name / "partial", "user.task", name.encode())
    (writer / name / "partial").rename(writer / name / "frame")
    (writer / name / "link").symlink_to("frame")
    assert (reader / name / "link").read_bytes() == b"header" + content[6:]
    assert os.getxattr(reader / name / "frame", "user.task") == name.encode()
    assert sorted(os.listdir(reader / name)) == ["frame", "link"]
    for path in (writer / name / "link", reader / name / "frame"):
        path.unlink()
    (reader / name).rmdir()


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
    """A host of each release, with default options and the credentials that the previous release issued."""

    def __init__(self, cluster, old_release):
        self.cluster = cluster
        self.release_count = 0
        self.release_mounts = []
        cluster.run("access", "issue", "render", cluster.root / "render")
        cluster.run("access", "grant", "render", "--channel", "assets")
        self.publish_release()
        clients = []
        for index, release in enumerate((old_release, NEW_RELEASE)):
            cluster.command_prefix = release
            clients += start_clients(cluster, f"gateway-{index}")
            self.release_mounts.append(cluster.mount_release("assets", config=cluster.root / "render/client.toml").path)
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
        run_task(self.mounts[index % 2], self.mounts[1 - index % 2], f"task-{index}")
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
        assert cluster.run_json("status")["feature_version"] == 1
        farm.restart_nodes(names, old_release)
        # This order mixes the releases within every role.
        farm.restart_nodes(sorted(names, key=lambda name: name[::-1]), NEW_RELEASE)
        assert cluster.run_json("cluster", "upgrade") == {"previous_feature_version": 1, "feature_version": 2}
        cluster.run("volume", "set", "files", "--redundancy", "auto")
        farm.restart_nodes(["gateway-0", "gateway-1", "site-0", "meta-0"], NEW_RELEASE)
    # The old hosts come back as new ones, with their state directories.
    for client in cluster.clients:
        client.command_prefix = NEW_RELEASE
    farm.workload.verify()
    wait_until_consistent(cluster)


def test_upgrade_needs_every_node_and_is_final(old_cluster, old_release):
    cluster = old_cluster
    cluster.command_prefix = NEW_RELEASE
    assert "the catalog's leader runs an older version" in cluster.run("cluster", "upgrade", check=False).stderr
    cluster.stop()
    cluster.start()
    restart_node(cluster, "store-1", old_release)
    status = cluster.run_json("status")
    assert [node["name"] for node in status["nodes"] if node["max_feature_version"] == 1] == ["store-1"]
    assert "store-1" in cluster.run("cluster", "upgrade", check=False).stderr
    assert cluster.run_json("status")["feature_version"] == 1

    restart_node(cluster, "store-1", NEW_RELEASE)
    assert "rowan cluster upgrade" in cluster.run("status").stdout
    cluster.run("cluster", "upgrade")
    wait_until(lambda: any("format version 2" in line for line in cluster.read_logs()["store-1"]), "store-1 knows")
    cluster.stop_node("store-1")
    result = run_rowan("serve", cluster.get_node_directory("store-1") / "node.toml", check=False,
                       command_prefix=old_release)
    assert "the data directory has format version 2" in result.stderr
    result = run_rowan("gc", config=cluster.config, check=False, command_prefix=old_release)
    assert "needs a newer rowan" in result.stderr
