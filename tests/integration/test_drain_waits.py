"""A call that waits for a publish must not block the writers for which that publish waits."""

import collections
import errno
import os
import struct
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from harness import wait_until
from harness.samba import share_directory
from harness.smb_session import DELETE, FILE_DELETE_ON_CLOSE, FILE_OPEN, GENERIC_WRITE, HEADER, SmbSession
from monitoring_support import fetch_metrics
from mount_support import requires_root, start_python
from release_support import repeat_in_threads
from writer_support import start_long_drain

SET_INFO, FILE_RENAME_INFORMATION, FILE_END_OF_FILE_INFORMATION = 17, 10, 20
CALLS = {
    "creation": lambda root: (root / "new").write_text("whole"),
    "unlink": lambda root: (root / "old").unlink(),
    "rename": lambda root: (root / "old").rename(root / "new"),
}


@pytest.fixture
def assets_cluster(create_cluster, fuse):
    cluster = create_cluster("--sites", 1, "--gateways", 1, "--stores", 3, "--set", "http_address=127.0.0.1:0")
    cluster.run("volume", "create", "assets")
    return cluster


def count_deferrals(cluster):
    return sum(fetch_metrics(f"http://{node['http_address']}/").get("rowan_shard_drain_deferrals_total", 0)
               for node in cluster.run_json("status")["nodes"] if node["role"] == "meta")


def set_smb_information(session, file_id, information_class, data):
    fields = struct.pack("<HBBIH6x16s", 33, 1, information_class, len(data), HEADER.size + 32, file_id)
    session.send_request(SET_INFO, fields + data)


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


def test_routine_signals_neither_end_a_waiting_call_nor_block_its_directory(assets_cluster):
    root = assets_cluster.mount("assets", "--kernel-cache").path
    script = """import ctypes, os, signal, sys
signal.signal(signal.SIGALRM, lambda *_: None); signal.setitimer(signal.ITIMER_REAL, float(sys.argv[2]), 0.2)
descriptor = ctypes.CDLL(None).open(sys.argv[1].encode(), os.O_CREAT | os.O_WRONLY, 0o644)
os._exit(descriptor < 0)"""
    # With the root's attributes in the kernel's cache, a repeated path walk begins with a LOOKUP.
    with ThreadPoolExecutor() as executor, repeat_in_threads(root.stat, root.stat):
        with open(root / "frame", "wb"):
            publisher = start_long_drain(assets_cluster)
            waiters = [start_python(script, root / str(index), str(delay))
                       for index, delay in enumerate((1, 4, 4.2, 4.4))]
            time.sleep(6)
            finished_listings, _ = wait([executor.submit(os.listdir, root)], timeout=5)
        publisher.wait(60)
    assert [waiter.wait(60) for waiter in waiters] == [0] * len(waiters)
    assert finished_listings


@pytest.mark.xfail(reason="client7-2: after a repeated path walk has failed, the next call waits with the lock held",
                   raises=AssertionError, strict=False)
def test_directory_stays_readable_after_an_earlier_call_of_the_waiting_thread_has_failed(assets_cluster):
    root = assets_cluster.mount("assets").path
    (root / "shot").mkdir()
    # The path leaves the mount after the lookup in which it waits, so the link can go in the meantime.
    link = root.parent / "link"
    link.symlink_to(root)
    with ThreadPoolExecutor(1) as waiter, ThreadPoolExecutor(1) as reader:
        with open(root / "frame", "wb"):
            publisher = start_long_drain(assets_cluster)
            call = waiter.submit(CALLS["creation"], root / "shot/../../link")
            time.sleep(1)
            link.unlink()
        publisher.wait(60)
        call.exception(60)
        with open(root / "frame", "wb"):
            publisher = start_long_drain(assets_cluster)
            call = waiter.submit(CALLS["creation"], root)
            time.sleep(1)
            finished_listings, _ = wait([reader.submit(os.listdir, root)], timeout=3)
        publisher.wait(60)
        call.result(60)
    assert finished_listings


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
@pytest.mark.parametrize("call", ["deletion", "rename", "truncation"])
def test_smb_client_closes_a_file_after_its_change_of_another(assets_cluster, call):
    root = assets_cluster.mount("assets").path
    (root / "old").write_text("old")
    new_name = "new".encode("utf-16-le")
    with share_directory(assets_cluster, root) as client:
        session = SmbSession(client.port, os.urandom(16))
        with session.connection:
            session.write_file(file_id := session.create_file("frame"), b"whole")
            if call != "deletion":
                # An open for writing would wait for the drain.
                session.start_create("old", DELETE | GENERIC_WRITE, FILE_OPEN, 0)
                other_file_id = session.receive_reply()[64:80]
            publisher = start_long_drain(assets_cluster)
            deferral_count = count_deferrals(assets_cluster)
            assert deferral_count > 0  # Those of the probe.
            start_time = time.monotonic()
            if call == "deletion":
                session.start_create("old", DELETE, FILE_OPEN, FILE_DELETE_ON_CLOSE)
                other_file_id = session.receive_reply()[64:80]
            elif call == "rename":
                set_smb_information(session, other_file_id, FILE_RENAME_INFORMATION,
                                    struct.pack("<16xI", len(new_name)) + new_name)
            elif call == "truncation":
                set_smb_information(session, other_file_id, FILE_END_OF_FILE_INFORMATION, struct.pack("<Q", 1))
            session.close_file(other_file_id)
            assert time.monotonic() - start_time < 15, "the change has waited until the drain ended"
            # The mount asks for the bypass after the first refusal.
            assert count_deferrals(assets_cluster) <= deferral_count + 1, "the change has waited for the drain"
            session.close_file(file_id)
            assert publisher.wait(60) == 0
    release = assets_cluster.mount_release("assets").path / "current/assets"
    expected_files = {"deletion": {}, "rename": {"new": "old"}, "truncation": {"old": "o"}}[call]
    assert {path.name: path.read_text() for path in release.iterdir() if path.name != "probe"} == {
        "frame": "whole", **expected_files}


def test_job_can_open_its_log_while_a_publish_waits_for_it(assets_cluster):
    root = assets_cluster.mount("assets").path
    (root / "log").write_text("old")
    with ThreadPoolExecutor() as executor, open(root / "frame", "wb"):
        publisher = start_long_drain(assets_cluster)
        finished_opens, _ = wait([executor.submit(lambda: open(root / "log", "ab").close())], timeout=12)
    publisher.wait(60)
    assert finished_opens


@pytest.mark.xfail(reason="client7-6: a deferred write has the lock of its inode", raises=AssertionError, strict=False)
def test_attributes_of_a_file_can_change_while_its_first_write_waits(assets_cluster):
    root = assets_cluster.mount("assets").path
    (root / "log").write_text("old")
    with ThreadPoolExecutor() as executor, open(root / "log", "ab", buffering=0) as log:
        with open(root / "frame", "wb"):
            publisher = start_long_drain(assets_cluster)
            waiter = executor.submit(log.write, b"new")
            time.sleep(1)
            finished_changes, _ = wait([executor.submit(os.chmod, root / "log", 0o600)], timeout=3)
        publisher.wait(60)
        waiter.result(60)
    assert finished_changes


@pytest.mark.xfail(reason="client7-1: the next journal replaces the last, and a file is open at all other times",
                   raises=AssertionError, strict=False)
def test_publish_succeeds_beside_transactions_with_a_journal(assets_cluster):
    root = assets_cluster.mount("assets").path

    def run_transaction():
        with open(root / "database", "ab", buffering=0) as database:
            with open(root / "journal", "wb"):
                database.write(b"row")
                time.sleep(0.2)
            (root / "journal").unlink()

    with repeat_in_threads(run_transaction):
        wait_until((root / "database").exists, "the first transaction has begun")
        result = assets_cluster.run("release", "publish", "assets", "--file-timeout", 8, check=False)
    assert result.returncode == 0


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
