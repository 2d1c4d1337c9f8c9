"""A call that waits for a publish must not block the writers for which that publish waits."""

import collections
import errno
import os
import select
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from harness import wait_until
from harness.samba import share_directory
from harness.smb_session import DELETE, FILE_DELETE_ON_CLOSE, FILE_OPEN, SmbSession
from mount_support import requires_root
from test_interrupted_writers import namespaced_root  # noqa: F401

CALLS = {
    "creation": lambda root: (root / "new").write_text("whole"),
    "unlink": lambda root: (root / "old").unlink(),
    "rename": lambda root: (root / "old").rename(root / "new"),
}


@pytest.fixture
def assets_cluster(create_cluster, fuse):
    cluster = create_cluster("--sites", 1, "--gateways", 1, "--stores", 3)
    cluster.run("volume", "create", "assets")
    return cluster


def start_long_drain(cluster):
    """Returns a publisher whose last drain has begun, which lasts for 21 s. The one before it has lasted for 4 s."""
    path = cluster.mount("assets").path / "probe"

    def measure_truncation():
        start_time = time.monotonic()
        path.write_text("probe")
        return time.monotonic() - start_time

    path.write_text("probe")
    time.sleep(2)  # In the first 2 s of a catalog's leader, the first drain is as long as the second.
    publisher = cluster.spawn("release", "publish", "assets")
    wait_until(lambda: measure_truncation() > 3, "the second drain has ended")
    time.sleep(1.5)  # The pause.
    return publisher


@pytest.mark.parametrize("call", CALLS)
def test_directory_stays_readable_while_a_call_in_it_waits(assets_cluster, call):
    root = assets_cluster.mount("assets").path
    other_root = assets_cluster.mount("assets").path
    (root / "old").write_text("old")
    (other_root / "plate").write_text("plate")
    with ThreadPoolExecutor() as executor:
        with open(root / "frame", "wb", buffering=0) as frame:
            publisher = start_long_drain(assets_cluster)
            waiter = executor.submit(CALLS[call], root)
            time.sleep(0.3)
            frame.write((root / "plate").read_bytes())
            assert sorted(os.listdir(root)) == ["frame", "old", "plate", "probe"]
            assert not waiter.done()
        assert publisher.wait(60) == 0
        waiter.result(60)
    assert (root / "new").exists() == (call != "unlink")


@requires_root
def test_creation_below_a_moved_directory_waits_beside_a_deferred_rename(assets_cluster):
    root, other_root = (assets_cluster.mount("assets").path for _ in range(2))
    for name in ("incoming/shot", "approved", "temporary", "final"):
        (root / name).mkdir(parents=True)
    (root / "temporary/unrelated").touch()
    (other_root / "incoming/shot").rename(other_root / "approved/shot")
    with ThreadPoolExecutor() as executor:
        with open(other_root / "frame", "wb"):
            publisher = start_long_drain(assets_cluster)
            # The rename has the kernel's rename mutex, so the first path walk of the creation cannot move the entry.
            rename = executor.submit(os.rename, root / "temporary/unrelated", root / "final/unrelated")
            time.sleep(0.2)
            creation = executor.submit((root / "approved/shot/new").write_text, "new")
            wait([creation], timeout=1)
            assert not rename.done()
        assert publisher.wait(60) == 0
        rename.result(60)
        creation.result(60)


def test_directory_stays_readable_in_a_drain_after_a_restart_of_the_mount(assets_cluster):
    mount = assets_cluster.mount("assets")
    mount.kill_server()
    with ThreadPoolExecutor() as executor:
        with open(mount.path / "frame", "wb"):
            publisher = start_long_drain(assets_cluster)
            waiter = executor.submit(CALLS["creation"], mount.path)
            time.sleep(1)
            finished_listings, _ = wait([executor.submit(os.listdir, mount.path)], timeout=3)
            assert not waiter.done()
            mount.kill_server()  # The successor must not ask the kernel for another repetition.
            time.sleep(1)
        publisher.wait(60)
        waiter.result(60)
    assert finished_listings


@requires_root
@pytest.mark.xfail(reason="connector-9: a caller without a thread id waits with the directory's lock held",
                   raises=AssertionError, strict=False)
def test_directory_stays_readable_while_a_hidden_call_in_it_waits(assets_cluster, namespaced_root):  # noqa: F811
    with ThreadPoolExecutor() as executor:
        with open(assets_cluster.mount("assets").path / "frame", "wb"):
            publisher = start_long_drain(assets_cluster)
            waiter = executor.submit(CALLS["creation"], namespaced_root)
            time.sleep(1)
            finished_listings, _ = wait([executor.submit(os.listdir, namespaced_root)], timeout=3)
        publisher.wait(60)
        waiter.result(60)
    assert finished_listings


@requires_root
@pytest.mark.parametrize("name", ["new", "old"])
def test_smb_client_closes_a_file_while_its_other_open_waits(assets_cluster, name):
    root = assets_cluster.mount("assets").path
    (root / "old").write_text("old")
    with share_directory(assets_cluster, root) as client:
        session = SmbSession(client.port, os.urandom(16))
        with session.connection:
            session.write_file(file_id := session.create_file("frame"), b"whole")
            publisher = start_long_drain(assets_cluster)
            session.start_create(name)
            session.start_close(file_id)
            assert len(session.receive_reply()) == 60, "the reply to the CLOSE must come first"
            assert publisher.wait(60) == 0
            session.write_file(file_id := session.receive_reply()[64:80], b"second")
            session.close_file(file_id)
    assert (root / name).read_text() == "second"
    assert (assets_cluster.mount_release("assets").path / "current/assets/old").read_text() == "old"


@requires_root
@pytest.mark.xfail(reason="connector-8: a deferred unlink blocks the only thread of smbd", raises=AssertionError,
                   strict=False)
def test_smb_client_closes_a_file_while_its_deletion_waits(assets_cluster):
    root = assets_cluster.mount("assets").path
    (root / "old").write_text("old")
    with share_directory(assets_cluster, root) as client:
        session = SmbSession(client.port, os.urandom(16))
        with session.connection:
            session.write_file(file_id := session.create_file("frame"), b"whole")
            publisher = start_long_drain(assets_cluster)
            session.start_create("old", DELETE, FILE_OPEN, FILE_DELETE_ON_CLOSE)
            session.start_close(session.receive_reply()[64:80])
            session.start_close(file_id)
            has_reply = bool(select.select([session.connection], [], [], 3)[0])
            assets_cluster.run("release", "cancel", "assets", check=False)
            publisher.wait(60)
    assert has_reply


def test_losers_of_a_deferred_rename_get_enoent(assets_cluster):
    host_count, job_count, round_count = 6, 60, 3
    roots = [assets_cluster.mount("assets").path for _ in range(host_count)]
    barrier = threading.Barrier(host_count * job_count)

    def claim_job(directory):
        barrier.wait()
        try:
            os.rename(directory / "queued", directory / "running")
        except OSError as error:
            return error.errno
        return 0

    for round_index in range(round_count):
        names = [f"{round_index}-{index}" for index in range(job_count)]
        for name in names:
            (roots[0] / name).mkdir()
            (roots[0] / name / "queued").touch()
        with ThreadPoolExecutor(barrier.parties) as executor:
            # The delays only make the race likely: every order has the same results.
            with open(roots[0] / "frame", "w"):
                publisher = assets_cluster.spawn("release", "publish", "assets")
                time.sleep(0.4)
                claims = [executor.submit(claim_job, root / name) for name in names for root in roots]
                time.sleep(1.1)
            results = collections.Counter(claim.result(60) for claim in claims)
        assert publisher.wait(60) == 0
        assert results == {0: job_count, errno.ENOENT: job_count * (host_count - 1)}
