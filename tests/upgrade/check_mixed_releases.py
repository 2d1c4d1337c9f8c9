"""Single faults and calls while two releases run."""

import contextlib
import errno
import fcntl
import mmap
import os
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from cut_support import CONTENT, OVERLAPPING_WRITER, run_writer
from harness import wait_until
from harness.network import Network
from mount_support import expect_errno
from upgrade_support import (NEW_RELEASE, SMALL_CLUSTER, iterate_upgrade_phases, mount_with_each_release, restart_node,
                             run_task)

NODE_HOSTS = {"meta-0": 0, "meta-1": 1, "meta-2": 2, "store-0": 0, "store-1": 1, "store-2": 2, "gateway-0": 3}
CLIENT_HOST = 4
QUOTA_BYTES = 32 << 20


@pytest.fixture
def old_cluster(create_old_cluster):
    cluster = create_old_cluster(*SMALL_CLUSTER)
    cluster.run("volume", "create", "assets")
    cluster.run("volume", "create", "limited", "--quota", QUOTA_BYTES)
    return cluster


@pytest.mark.parametrize("upgraded_names", [("meta-1", "meta-2"), ("meta-0",)], ids=["old-leader", "old-relays"])
def test_calls_are_relayed_between_releases(create_cluster, old_release, request, upgraded_names):
    network = Network(CLIENT_HOST + 1)
    request.addfinalizer(network.destroy)
    cluster = create_cluster(is_started=False)
    request.addfinalizer(lambda: cluster.kill_nodes(*filter(cluster.find_pid, cluster.list_nodes())))
    cluster.command_prefix = old_release
    cluster.create_nodes({name: (network.get_address(index), (*network.hosts[index].command_prefix, *old_release))
                          for name, index in NODE_HOSTS.items()})
    for name in NODE_HOSTS:
        cluster.start_node(name)
    cluster.command_prefix = network.hosts[CLIENT_HOST].command_prefix
    cluster.wait_until_healthy()
    cluster.run("volume", "create", "shots")
    for name in upgraded_names:
        cluster.stop_node(name)
        cluster.node_command_prefixes[name] = network.hosts[NODE_HOSTS[name]].command_prefix
        cluster.start_node(name)
        cluster.wait_until_healthy()
    wait_until(lambda: cluster.get_leader("shots") == "meta-0")
    path = cluster.mount("shots").path / "frame"
    with network.cut_links([(NODE_HOSTS["gateway-0"], NODE_HOSTS["meta-0"])]):
        for index in range(20):
            path.write_text(str(index))
            assert path.read_text() == str(index)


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


def test_audit_trail_has_the_calls_of_both_releases(old_cluster, old_release):
    mounts = mount_with_each_release(old_cluster, old_release, "assets")
    expected = []
    for phase in iterate_upgrade_phases(old_cluster):
        for mount in mounts:
            (mount / phase).touch()
            (mount / phase).unlink()
            expected.append((f"/{phase}", os.getuid()))
    records = old_cluster.run_json("volume", "audit", "assets")["records"]
    assert [(record["path"], record["user_id"]) for record in records] == expected
    assert all(record["client"] and record["host"] for record in records)


def test_locks_exclude_hosts_of_both_releases(old_cluster, old_release):
    paths = [mount / "scene" for mount in mount_with_each_release(old_cluster, old_release, "assets")]
    for _ in iterate_upgrade_phases(old_cluster):
        for holder_path, other_path in (paths, paths[::-1]):
            with holder_path.open("w") as holder, other_path.open("w") as other:
                fcntl.flock(holder, fcntl.LOCK_EX)
                with expect_errno(errno.EAGAIN):
                    fcntl.flock(other, fcntl.LOCK_EX | fcntl.LOCK_NB)
                with ThreadPoolExecutor(1) as executor:
                    wait = executor.submit(fcntl.flock, other, fcntl.LOCK_EX)
                    with pytest.raises(TimeoutError):
                        wait.result(timeout=0.5)
                    fcntl.flock(holder, fcntl.LOCK_UN)
                    wait.result()


@pytest.mark.parametrize("first_role", ["meta", "gateway"])
def test_writes_reach_the_mappings_of_both_releases(old_cluster, old_release, first_role):
    mounts = [*mount_with_each_release(old_cluster, old_release, "assets"),
              *mount_with_each_release(old_cluster, old_release, "assets")]

    def check_writes(name):
        (mounts[0] / name).write_bytes(b"0")
        with contextlib.ExitStack() as stack:
            files = [stack.enter_context((mount / name).open("r+b", buffering=0)) for mount in mounts]
            mappings = [stack.enter_context(mmap.mmap(file.fileno(), 1, mmap.MAP_PRIVATE, mmap.PROT_READ))
                        for file in files]
            for value, file in enumerate(2 * files):
                os.pwrite(file.fileno(), bytes([value]), 0)
                assert [mapping[0] for mapping in mappings] == len(mappings) * [value]

    for name in old_cluster.list_nodes(first_role):
        restart_node(old_cluster, name, NEW_RELEASE)
    check_writes("mixed-servers")
    for phase in iterate_upgrade_phases(old_cluster):
        if phase == "confirmed":
            check_writes(phase)


@pytest.mark.parametrize("options", [(), ("--write-back",)], ids=["default", "write-back"])
def test_publish_drains_writers_of_both_releases(old_cluster, old_release, options):
    cluster = old_cluster
    mounts = mount_with_each_release(cluster, old_release, "assets", *options)
    with contextlib.ExitStack() as writers:
        for index, mount in enumerate(mounts):
            (mount / str(index)).mkdir()
            writers.enter_context(run_writer(OVERLAPPING_WRITER, mount / str(index)))
        for _ in iterate_upgrade_phases(cluster):
            cluster.run("release", "publish", "assets")
    releases = cluster.mount_release("assets").path
    for index in range(len(mounts)):
        assert {path.read_bytes() for path in releases.glob(f"releases/*/assets/{index}/*")} == {CONTENT}


def test_old_host_cannot_change_a_file_that_a_new_host_has_mapped(create_cluster, old_release):
    cluster = create_cluster(*SMALL_CLUSTER)
    cluster.run("volume", "create", "assets")
    new_path = cluster.mount("assets").path / "index-shm"
    cluster.command_prefix = old_release
    old_path = cluster.mount("assets", "--mappable-files", "*.npy").path / "index-shm"
    new_path.write_bytes(bytes(4096))
    with (old_path.open("r+b", buffering=0) as old_file, new_path.open("r+b", buffering=0) as new_file,
          mmap.mmap(new_file.fileno(), 0) as mapping):
        mapping[:3] = b"new"
        mapping.flush()
        assert os.pread(old_file.fileno(), 3, 0) == b"new"
        fcntl.lockf(old_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        with expect_errno(errno.EBUSY):
            old_file.write(b"old")
        assert mapping[:3] == b"new"


def test_old_host_sees_a_transaction_at_its_commit_and_cannot_bypass_it(old_cluster):
    cluster = old_cluster
    old_mount = cluster.mount("assets").path
    (old_mount / "wood").mkdir()
    (old_mount / "wood/tile").write_text("old")
    cluster.run("volume", "set", "assets", "--transactions", "required")
    list(iterate_upgrade_phases(cluster))
    view = Path(cluster.run("transaction", "begin", cluster.mount("assets").path / "wood").stdout.strip())
    (view / "tile").write_text("new")
    (view / "added").write_text("new")
    assert {path.name: path.read_text() for path in (old_mount / "wood").iterdir()} == {"tile": "old"}
    cluster.run("transaction", "commit", view)
    assert {path.name: path.read_text() for path in (old_mount / "wood").iterdir()} == {"tile": "new", "added": "new"}
    with expect_errno(errno.EROFS):
        (old_mount / "wood/tile").write_text("bypass")


@pytest.mark.xfail(reason="check3-5: a partial release of 0.5 does not record its transactions", raises=AssertionError)
def test_partial_release_ignores_a_transaction_that_was_released_before_the_upgrade(old_cluster):
    cluster = old_cluster

    def commit_files(text, *names):
        mount = cluster.mount("assets")
        cluster.run("transaction", "run", mount.path, "--", "sh", "-c",
                    f"cd {mount.path} && echo {text} | tee {' '.join(names)}")
        mount.stop()

    commit_files("first", "chair", "table")
    cluster.run("release", "publish", "assets")
    commit_files("second", "chair", "table")
    cluster.run("release", "publish", "assets", "--only", "assets:chair", "assets:table")
    list(iterate_upgrade_phases(cluster))
    commit_files("third", "chair")
    commit_files("third", "table")
    result = cluster.run("release", "publish", "assets", "--only", "assets:chair", check=False)
    assert result.returncode == 0, result.stderr


@pytest.mark.xfail(reason="check3-6: the upgrade trusts a volume that requires transactions", raises=AssertionError)
def test_plain_change_from_before_the_upgrade_is_refused(old_cluster, monkeypatch):
    monkeypatch.delenv("ROWAN_ALLOW_UNCOMMITTED")
    cluster = old_cluster
    mount = cluster.mount("assets")
    cluster.run("release", "publish", "assets")
    (mount.path / "tile").write_text("first of two")
    mount.stop()
    cluster.run("volume", "set", "assets", "--transactions", "required")
    list(iterate_upgrade_phases(cluster))
    result = cluster.run("release", "publish", "assets", check=False)
    assert "--allow-uncommitted" in result.stderr, result.stdout


def test_old_programs_work_on_a_cluster_that_this_build_has_created(create_cluster, old_release, tmp_path):
    cluster = create_cluster(*SMALL_CLUSTER)
    cluster.run("volume", "create", "assets")
    old_mount, new_mount = mount_with_each_release(cluster, old_release, "assets")
    run_task(old_mount, new_mount, "old")
    run_task(new_mount, old_mount, "new")
    (tmp_path / "texture").write_bytes(CONTENT)
    cluster.run("access", "issue", "host", cluster.root / "host")
    cluster.run("access", "grant", "host", "--volume", "assets", "--write")
    cluster.run("access", "grant", "host", "--channel", "assets")
    config = cluster.root / "host/client.toml"
    cluster.command_prefix = old_release
    cluster.run("--config", config, "import", tmp_path / "texture", "assets:texture")
    cluster.run("--config", config, "export", "assets:texture", tmp_path / "copy")
    assert (tmp_path / "copy").read_bytes() == CONTENT
    cluster.command_prefix = ()
    cluster.run("release", "publish", "assets")
    cluster.command_prefix = old_release
    assert (cluster.mount_release("assets", config=config).path / "current/assets/texture").read_bytes() == CONTENT
