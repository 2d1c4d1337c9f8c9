"""Two releases in one cluster, under load, as docs/upgrading.md describes it."""

import contextlib
import errno
import fcntl
import itertools
import mmap
import os
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from cut_support import CONTENT, OVERLAPPING_WRITER, run_writer
from harness import ROWAN_BINARY, run_rowan, wait_until
from mount_support import expect_errno
from workload import TIMEOUT, Workload, create_volumes, generate_data, start_clients, wait_until_consistent

NEW_RELEASE = ()
NEW_FEATURE_VERSION = 4
QUOTA_BYTES = 32 << 20


@pytest.fixture
def old_cluster(create_cluster, old_release):
    """Its commands and new clients are the previous release's too, until `command_prefix` changes."""
    cluster = create_cluster(is_started=False)
    cluster.command_prefix = old_release
    cluster.run("cluster", "up", cluster.directory, "--stores", 5, "--gateways", 2, "--sites", 2, "--set",
                "cache_size=128M")
    create_volumes(cluster)
    cluster.run("volume", "create", "assets")
    cluster.run("volume", "create", "buffered")
    cluster.run("volume", "create", "limited", "--quota", QUOTA_BYTES)
    yield cluster
    # The harness finds only the processes of this build by itself.
    cluster.kill_nodes(*filter(cluster.find_pid, cluster.list_nodes()))


def restart_node(cluster, name, release):
    cluster.stop_node(name)
    cluster.node_command_prefixes[name] = release
    cluster.start_node(name)
    cluster.wait_until_healthy(TIMEOUT)


def iterate_upgrade_phases(cluster):
    """Yields with old servers, with new ones, and after the confirmation. Commands are those of the new release."""
    cluster.command_prefix = NEW_RELEASE
    yield "old"
    for name in cluster.list_nodes():
        restart_node(cluster, name, NEW_RELEASE)
    yield "unconfirmed"
    cluster.run("cluster", "upgrade")
    yield "confirmed"


def mount_with_each_release(cluster, old_release, volume, *options):
    mounts = []
    for release in (old_release, NEW_RELEASE):
        cluster.command_prefix = release
        mounts.append(cluster.mount(volume, *options).path)
    return mounts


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


def test_rolling_upgrade_and_downgrade_give_no_error(old_cluster, old_release, old_feature_version):
    cluster = old_cluster
    farm = Farm(cluster, old_release)
    names = cluster.list_nodes()
    with repeat_in_background(farm.run_task):
        farm.restart_nodes(names, NEW_RELEASE)
        assert cluster.run_json("status")["feature_version"] == old_feature_version
        farm.restart_nodes(names, old_release)
        # This order mixes the releases within every role.
        farm.restart_nodes(sorted(names, key=lambda name: name[::-1]), NEW_RELEASE)
        assert cluster.run_json("cluster", "upgrade") == {"previous_feature_version": old_feature_version,
                                                          "feature_version": NEW_FEATURE_VERSION}
        cluster.run("volume", "quota", "limited", "--user", os.getuid(), QUOTA_BYTES // 2)
        farm.restart_nodes(["gateway-0", "gateway-1", "site-0", "meta-0"], NEW_RELEASE)
    # The old hosts come back as new ones, with their state directories.
    for client in cluster.clients:
        client.command_prefix = NEW_RELEASE
    farm.workload.verify()
    wait_until_consistent(cluster)


def test_upgrade_needs_every_node_and_is_final(old_cluster, old_release, old_feature_version):
    cluster = old_cluster
    cluster.command_prefix = NEW_RELEASE
    assert f"too old for feature version {NEW_FEATURE_VERSION}" in cluster.run("cluster", "upgrade", check=False).stderr
    cluster.stop()
    cluster.start()
    restart_node(cluster, "store-1", old_release)
    status = cluster.run_json("status")
    old_names = [node["name"] for node in status["nodes"] if node["max_feature_version"] == old_feature_version]
    assert old_names == ["store-1"]
    result = cluster.run("volume", "quota", "limited", "--default-user", "1M", check=False)
    assert ("needs feature version 3, but the cluster has 2" in result.stderr) == (old_feature_version == 2)
    assert "store-1" in cluster.run("cluster", "upgrade", check=False).stderr
    assert cluster.run_json("status")["feature_version"] == old_feature_version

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


def fill_quota(mount, quota_bytes):
    """Checks that exactly `quota_bytes` fit, and frees them again."""
    (mount / "full").write_bytes(b"x" * quota_bytes)
    with expect_errno(errno.EDQUOT):
        (mount / "excess").write_bytes(b"x" * 4096)
    for name in ("full", "excess"):
        (mount / name).unlink()


def test_quotas_bind_write_back_hosts_of_both_releases(old_cluster, old_release):
    mounts = mount_with_each_release(old_cluster, old_release, "limited", "--write-back")
    for _ in iterate_upgrade_phases(old_cluster):
        for mount in mounts:
            fill_quota(mount, QUOTA_BYTES)
    old_cluster.run("volume", "quota", "limited", "--user", os.getuid(), QUOTA_BYTES // 4)
    wait_until(lambda: not old_cluster.run_json("volume", "quota", "limited")["is_counting"], "the files are counted")
    # A running mount learns of the confirmation with a delay, and a new one at once.
    for mount in mounts + mount_with_each_release(old_cluster, old_release, "limited", "--write-back"):
        fill_quota(mount, QUOTA_BYTES // 4)


def test_audit_trail_begins_with_feature_version_3_for_hosts_of_both_releases(old_cluster, old_release,
                                                                              old_feature_version):
    def remove_new_file(path):
        path.touch()
        path.unlink()

    mounts = mount_with_each_release(old_cluster, old_release, "assets")
    for phase in iterate_upgrade_phases(old_cluster):
        if phase != "confirmed":
            error = old_cluster.run("volume", "audit", "assets", check=False).stderr
            assert ("needs feature version 3" in error) == (old_feature_version == 2)
            for mount in mounts:
                remove_new_file(mount / phase)
    remove_new_file(mounts[0] / "old-host")
    remove_new_file(old_cluster.mount("assets").path / "new-host")
    records = old_cluster.run_json("volume", "audit", "assets")["records"]
    expected = [(f"/{name}", os.getuid()) for name in ("old", "old", "unconfirmed", "unconfirmed", "old-host")]
    if old_feature_version == 2:
        expected = [("/old-host", None)]
    assert [(record["path"], record["user_id"]) for record in records] == [*expected, ("/new-host", os.getuid())]
    assert all(record["client"] and record["host"] for record in records)


@pytest.mark.parametrize("options", [(), ("--write-back",)], ids=["default", "write-back"])
def test_publish_drains_writers_of_both_releases(old_cluster, old_release, old_feature_version, options):
    cluster = old_cluster
    mounts = mount_with_each_release(cluster, old_release, "assets", *options)
    with contextlib.ExitStack() as writers:
        for index, mount in enumerate(mounts):
            (mount / str(index)).mkdir()
            writers.enter_context(run_writer(OVERLAPPING_WRITER, mount / str(index)))
        for phase in iterate_upgrade_phases(cluster):
            if phase != "confirmed":
                # Without a drain, a publish succeeds only if the writers happen to pause.
                result = cluster.run("release", "publish", "assets", "--file-timeout", 1, check=False)
                assert result.returncode == 0 or "frame" in result.stderr, result.stderr
                if old_feature_version >= 3:
                    cluster.run("release", "publish", "assets")
        cluster.run("release", "publish", "assets")
    releases = cluster.mount_release("assets").path
    for index in range(len(mounts)):
        assert {path.read_bytes() for path in releases.glob(f"releases/*/assets/{index}/*")} == {CONTENT}


@pytest.mark.parametrize("options", [(), ("--write-back",), ("--kernel-cache",)], ids=str)
def test_new_release_takes_over_mounts_in_use(old_cluster, old_release, options):
    cluster = old_cluster
    observer = cluster.mount("buffered").path
    content = generate_data("takeover", 300_000)
    (cluster.mount("assets").path / "texture").write_bytes(content)
    cluster.run("release", "publish", "assets")
    cluster.run("snapshot", "create", "assets", "approved")
    for phase in iterate_upgrade_phases(cluster):
        cluster.command_prefix = old_release
        live, snapshot = cluster.mount("buffered", *options), cluster.mount("assets@approved")
        release = cluster.mount_release("assets")
        cluster.command_prefix = NEW_RELEASE
        with contextlib.ExitStack() as stack:
            readers = [stack.enter_context(path.open("rb", buffering=0))
                       for path in (snapshot.path / "texture", release.path / "current/assets/texture")]
            file = stack.enter_context((live.path / phase).open("w+b", buffering=0))
            unlinked = stack.enter_context((live.path / "unlinked").open("w+b", buffering=0))
            fcntl.flock(file, fcntl.LOCK_EX)
            file.write(content)
            unlinked.write(content)
            (live.path / "unlinked").unlink()
            mapping = stack.enter_context(mmap.mmap(file.fileno(), 4096))
            mapping[:3] = b"old"
            for client in (live, snapshot, release):
                client.command_prefix = NEW_RELEASE
                client.start()
                assert ROWAN_BINARY.samefile(f"/proc/{client.get_pid()}/exe")
            mapping[3:6] = b"new"
            mapping.flush()
            file.write(b"appended")
            assert [reader.read() for reader in readers] == [content, content]
            assert os.pread(unlinked.fileno(), len(content), 0) == content
            with (observer / phase).open("rb") as observed:
                assert observed.read() == b"oldnew" + content[6:] + b"appended"
                with expect_errno(errno.EAGAIN):
                    fcntl.flock(observed, fcntl.LOCK_SH | fcntl.LOCK_NB)
        run_task(live.path, observer, f"task-{phase}")
        wait_until(lambda: cluster.run_json("volume", "unfinished", "buffered") == [], "the files are finished")
