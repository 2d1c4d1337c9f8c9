"""With --kernel-cache, the kernel caches the names of directories. No host may miss a change because of that."""

import concurrent.futures
import contextlib
import itertools
import os
import signal
import stat
import threading
import time

import pytest

from lock_support import pause_mount
from mount_support import acquire_leases, requires_root, run, run_as_user

WALK_COUNT = 200


@pytest.fixture
def clients(shots_cluster):
    return [shots_cluster.mount("shots", "--gateway", f"gateway-{index}", "--kernel-cache") for index in range(2)]


@pytest.fixture
def mounts(clients):
    return [client.path for client in clients]


def walk_repeatedly(path):
    for _ in range(WALK_COUNT):
        os.stat(path)


def make_cached(path):
    acquire_leases(lambda: walk_repeatedly(path))
    walk_repeatedly(path)


@contextlib.contextmanager
def keep_walking(paths):
    """Keeps the kernel's timeouts running while the test changes the directories."""
    stop_event = threading.Event()

    def walk_until_stopped():
        for path in itertools.cycle(paths):
            if stop_event.is_set():
                return
            os.path.exists(path)

    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        executor.submit(walk_until_stopped)
        try:
            yield
        finally:
            stop_event.set()


def count_replies(client):
    with open(f"/proc/{client.get_pid()}/io") as file:
        return int(dict(line.split(": ") for line in file)["syscw"])


@pytest.mark.parametrize("options, is_cached", [(["--kernel-cache"], True), ([], False)])
def test_walk_sends_no_lookup_per_component(shots_cluster, options, is_cached):
    client = shots_cluster.mount("shots", *options)
    depth = 16
    path = client.path.joinpath(*["level"] * depth)
    path.mkdir(parents=True)
    make_cached(path)
    reply_counts = []
    for _ in range(WALK_COUNT):
        start_count = count_replies(client)
        os.stat(path)
        reply_counts.append(count_replies(client) - start_count)
    assert (min(reply_counts) < 2 * depth) == is_cached


@pytest.mark.parametrize("writer_index", [0, 1])
def test_changes_of_cached_directories_are_seen_at_once(mounts, writer_index):
    writer, reader = mounts[writer_index], mounts[1]
    names = [f"directory-{index}" for index in range(12)]
    for name in names:
        (writer / name).mkdir()
        (writer / name / "file").write_text("old")
    acquire_leases(lambda: [walk_repeatedly(reader / name / "file") for name in names])
    for index, name in enumerate(names):
        walk_repeatedly(reader / name / "file")
        with keep_walking([reader / name / "file"]):
            if index % 3 == 0:
                (writer / name).chmod(0o711)
                assert stat.S_IMODE((reader / name).stat().st_mode) == 0o711
            elif index % 3 == 1:
                (writer / name / "child").mkdir()
                assert (reader / name).stat().st_nlink == 3
            else:
                (writer / name).rename(writer / f"{name}.old")
                assert not (reader / name / "file").exists()
                assert (reader / f"{name}.old/file").read_text() == "old"


@requires_root
def test_cached_directory_loses_its_permissions_at_once(mounts):
    first, second = mounts
    (first / "directory").mkdir(0o755)
    (first / "directory/file").touch()
    make_cached(second / "directory/file")
    with keep_walking([second / "directory/file"]):
        assert run_as_user("cat directory/file", second)
        (first / "directory").chmod(0o700)
        assert not run_as_user("cat directory/file", second)


def test_paused_mount_does_not_answer_from_the_kernel(clients):
    writer, reader = clients
    for index in range(3):
        name = f"directory-{index}"
        (writer.path / name).mkdir()
        make_cached(reader.path / name)
        with keep_walking([reader.path / name]), concurrent.futures.ThreadPoolExecutor(1) as executor:
            os.kill(reader.get_pid(), signal.SIGSTOP)
            try:
                (writer.path / name).rename(writer.path / f"{name}.old")
                exists = executor.submit(os.path.exists, reader.path / name)
                concurrent.futures.wait([exists], timeout=0.2)
            finally:
                os.kill(reader.get_pid(), signal.SIGCONT)
            assert not exists.result()
            assert not (reader.path / name).exists()


def test_paused_mount_shows_no_attributes_through_a_descriptor(clients):
    """No timeout would be safe: the kernel starts it when the caller runs, and stops it during a suspend."""
    reader = clients[0]
    (reader.path / "directory").mkdir()
    descriptor = os.open(reader.path / "directory", os.O_PATH)
    time.sleep(1)  # Only a quiet directory gets the longest timeout.
    acquire_leases(lambda: os.fstat(descriptor))
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        executor.submit(os.fstat, descriptor).result()
        with pause_mount(reader):
            assert not concurrent.futures.wait([executor.submit(os.fstat, descriptor)], timeout=0.3).done
    os.close(descriptor)


def try_rename(root, index):
    try:
        os.rename(f"{root}/queued-{index}", f"{root}/claimed-{index}")
    except FileNotFoundError:
        return False
    return True


def test_only_one_host_wins_the_rename_of_a_cached_directory(clients):
    other, client = clients
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        for index in range(5):
            (other.path / f"queued-{index}").mkdir()
            make_cached(client.path / f"queued-{index}")
            process_id = client.get_pid()
            time.sleep(0.225)
            executor.submit(os.stat, client.path / f"queued-{index}").result()  # Starts new timeouts.
            os.kill(process_id, signal.SIGSTOP)
            try:
                has_won = executor.submit(try_rename, client.path, index)
                concurrent.futures.wait([has_won], timeout=0.05)
                has_other_won = try_rename(other.path, index)
            finally:
                os.kill(process_id, signal.SIGCONT)
            assert has_won.result() != has_other_won


@requires_root
def test_paused_mount_shows_no_old_acl_through_a_descriptor(clients):
    writer, reader = clients
    (writer.path / "directory").mkdir()
    run("setfacl", "-m", "u:1000:rx", writer.path / "directory")
    descriptor = os.open(reader.path / "directory", os.O_RDONLY)
    try:
        def read_acl():
            return os.getxattr(descriptor, "system.posix_acl_access")

        acquire_leases(lambda: (os.fstat(descriptor), read_acl()))
        old_acl = read_acl()
        with concurrent.futures.ThreadPoolExecutor(1) as executor:
            with pause_mount(reader):
                run("setfacl", "-m", "u:1000:-", writer.path / "directory")
                acl = executor.submit(read_acl)
                concurrent.futures.wait([acl], timeout=0.2)
            assert acl.result() != old_acl
    finally:
        os.close(descriptor)
