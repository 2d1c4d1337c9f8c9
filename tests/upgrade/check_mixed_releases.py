"""Single faults and calls while two releases run."""

import errno
import fcntl
import mmap
import os
import shutil
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import wait_until
from harness.network import Network
from lock_support import FileUser, can_lock
from mount_support import MIB, expect_errno, requires_root
from page_cache_support import append_bytes, write_with_repetition
from system_call_support import IOCB_CMD_PWRITEV, create_asynchronous_call
from writer_support import start_long_drain, wait_until_blocked

NODE_HOSTS = {"meta-0": 0, "meta-1": 1, "meta-2": 2, "store-0": 0, "store-1": 1, "store-2": 2, "gateway-0": 3}
CLIENT_HOST = 4

# Forbids every truncation, and exits with 0 only if that refuses the open.
LANDLOCK_SCRIPT = """import ctypes, os, sys
CREATE_RULESET, RESTRICT_SELF, SET_NO_NEW_PRIVILEGES, ACCESS_TRUNCATE = 444, 446, 38, 1 << 14
libc = ctypes.CDLL(None)
ruleset = libc.syscall(CREATE_RULESET, ctypes.byref(ctypes.c_uint64(ACCESS_TRUNCATE)), 8, 0)
assert libc.prctl(SET_NO_NEW_PRIVILEGES, 1, 0, 0, 0) == 0 and libc.syscall(RESTRICT_SELF, ruleset, 0) == 0
try:
    os.open(sys.argv[1], os.O_WRONLY | os.O_TRUNC)
except PermissionError:
    sys.exit(0)
sys.exit(1)
"""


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


@pytest.fixture
def atomic_truncation_root(old_feature_version, request):
    """The root of a mount that 0.2 has created and this build serves. Only its kernel sends O_TRUNC with an open."""
    if old_feature_version != 2:
        pytest.skip("needs PREVIOUS_RELEASE=375f99c")
    client = request.getfixturevalue("old_client")
    client.start()
    return client.path


@pytest.mark.parametrize("is_open", [False, pytest.param(True, marks=pytest.mark.xfail(
    reason="KB9: an open file is truncated before Landlock refuses that", raises=AssertionError))])
def test_open_that_landlock_refuses_keeps_the_file_after_a_takeover(atomic_truncation_root, shots_cluster, is_open):
    path = atomic_truncation_root / "scene"
    (shots_cluster.mount("shots").path / "scene").write_text("saved")
    with open(path if is_open else os.devnull):
        subprocess.run([sys.executable, "-c", LANDLOCK_SCRIPT, path], check=True)
    assert path.read_text() == "saved"


@pytest.mark.parametrize("content", ["", "new"])
def test_open_without_new_privileges_truncates_after_a_takeover(atomic_truncation_root, shots_cluster, content):
    other_path = shots_cluster.mount("shots").path / "scene"
    other_path.write_text("old content")
    script = 'exec 3>"$0"; test ! -s "$1" && printf %s "$2" >&3'
    subprocess.run(["setpriv", "--no-new-privs", "sh", "-c", script, atomic_truncation_root / "scene", other_path,
                    content], check=True)
    assert other_path.read_text() == content


@pytest.mark.parametrize("signal_name, expected_content", [("SIGALRM", "new"), ("SIGTERM", "old content")])
def test_signal_during_a_truncation_does_not_mix_contents_after_a_takeover(
        create_cluster, old_release, old_feature_version, signal_name, expected_content):
    if old_feature_version != 2:
        pytest.skip("needs PREVIOUS_RELEASE=375f99c")
    cluster = create_cluster("--sites", 1, "--gateways", 1, "--stores", 3)
    cluster.run("volume", "create", "assets")
    cluster.command_prefix = old_release
    client = cluster.mount("assets")
    client.command_prefix = cluster.command_prefix = ()
    client.start()
    other_root = cluster.mount("assets").path
    (other_root / "scene").write_text("old content")
    script = f"""import os, signal, sys
signal.signal(signal.{signal_name}, lambda *_: None)
os.write(os.open(sys.argv[1], os.O_WRONLY | os.O_TRUNC), b"new")"""
    with open(other_root / "busy", "w"):
        publisher = start_long_drain(cluster)
        writer = subprocess.Popen(["setpriv", "--no-new-privs", sys.executable, "-c", script, client.path / "scene"])
        wait_until_blocked(writer)
        time.sleep(1)  # The requests before the truncation.
        writer.send_signal(getattr(signal, signal_name))
        time.sleep(4)  # A signal ends only a request that is 3 s old.
    assert (writer.wait(60) == 0, (other_root / "scene").read_text()) == (expected_content == "new", expected_content)
    publisher.wait(60)


def test_refused_open_keeps_a_running_program_after_a_takeover(atomic_truncation_root):
    program = shutil.copy("/bin/cat", atomic_truncation_root)
    with subprocess.Popen([program], stdin=subprocess.PIPE), expect_errno(errno.ETXTBSY):
        os.open(program, os.O_RDONLY | os.O_TRUNC)
    assert os.path.getsize(program) == os.path.getsize("/bin/cat")


@pytest.fixture
def old_client(shots_cluster, old_release):
    """A mount of the previous release. Its `start` method takes it over with this build."""
    shots_cluster.command_prefix = old_release
    client = shots_cluster.mount("shots")
    client.command_prefix = shots_cluster.command_prefix = ()
    return client


@requires_root
@pytest.mark.parametrize("prefix", [(), pytest.param(
    ("setpriv", "--bounding-set", "-sys_ptrace"),
    marks=pytest.mark.xfail(reason="page3-4: the first write of a hidden caller gets EINTR", raises=AssertionError),
)], ids=["root", "hidden"])
def test_asynchronous_overwrite_succeeds_after_a_takeover(old_client, prefix):
    old_client.command_prefix = prefix
    path = old_client.path / "image"
    path.write_bytes(b"x" * MIB)
    write_buffers = create_asynchronous_call(IOCB_CMD_PWRITEV)
    with open(os.open(path, os.O_RDWR | os.O_DIRECT), "r+b", 0) as file:
        old_client.start()
        assert write_buffers(file.fileno(), [bytearray(4096)]) == 4096
    assert path.read_bytes() == bytes(4096) + b"x" * (MIB - 4096)


@pytest.mark.parametrize("flags", [os.O_DIRECT, 0])
def test_asynchronous_append_overwrites_nothing_after_a_takeover(shots_cluster, old_client, flags):
    remote_path = shots_cluster.mount("shots").path / "log"
    with open(os.open(old_client.path / "log", os.O_WRONLY | os.O_CREAT | flags), "wb", 0) as file:
        file.write(b"first ")
        append_bytes(remote_path, b"second ")
        old_client.start()
        write_with_repetition(create_asynchronous_call(IOCB_CMD_PWRITEV, os.RWF_APPEND), file, b"third")
    assert remote_path.read_bytes() == b"first second third"


def test_read_into_a_mapping_is_saved_beside_stat_after_a_takeover(shots_cluster, old_client):
    old_client.start()
    record_bytes = 4096
    expected = os.urandom(500 * record_bytes)
    path = old_client.path / "target"
    path.write_bytes(bytes(len(expected)))
    path.with_name("source").write_bytes(expected)
    is_done = threading.Event()

    def repeat_stat():
        while not is_done.wait(0.002):
            path.stat()

    with (open(path.with_name("source"), "rb", 0) as source, open(path, "r+b", 0) as target,
          mmap.mmap(target.fileno(), 0) as mapping, ThreadPoolExecutor(1) as executor):
        stats = executor.submit(repeat_stat)
        try:
            for offset in range(0, len(expected), record_bytes):
                with memoryview(mapping)[offset:offset + record_bytes] as record:
                    assert os.preadv(source.fileno(), [record], offset) == record_bytes
                mapping.flush()
        finally:
            is_done.set()
        stats.result()
    assert (shots_cluster.mount("shots").path / "target").read_bytes() == expected


def test_unlock_of_the_last_lost_range_ends_errors_after_a_takeover(create_cluster, old_release):
    cluster = create_cluster("--sites", 0, "--stores", 3, "--gateways", 2, "--set", "meta.session_timeout=10s")
    cluster.run("volume", "create", "shots")
    remote_path = cluster.mount("shots").path / "data"
    cluster.command_prefix = old_release
    client = cluster.mount("shots")
    client.command_prefix = cluster.command_prefix = ()
    user = FileUser(client.path / "data")
    for offset in (100, 300):
        assert user.run_statement(f"fcntl.lockf(descriptor, fcntl.LOCK_EX, 20, {offset})") == 0
    client.start()
    # This call waits until the mount has learned the inherited ranges.
    assert user.run_statement("fcntl.lockf(descriptor, fcntl.LOCK_UN, 20, 500)") == 0
    os.kill(client.get_pid(), signal.SIGSTOP)
    try:
        wait_until(lambda: can_lock(remote_path, fcntl.lockf), "the session has expired")
    finally:
        os.kill(client.get_pid(), signal.SIGCONT)
    assert user.run_statement("fcntl.lockf(descriptor, fcntl.LOCK_UN, 20, 100)") == 0
    with expect_errno(errno.EIO):
        (client.path / "directory").mkdir()
    assert user.run_statement("fcntl.lockf(descriptor, fcntl.LOCK_UN, 20, 300)") == 0
    (client.path / "directory").mkdir()
