"""NFS-Ganesha with the shipped configuration, and a client without a cache (docs/nfs.md)."""

import contextlib
import ctypes
import itertools
import os
import random
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import wait_until
from harness.failover import configure_ganesha
from harness.network import Network
from harness.nfs_session import NfsError, NfsSession
from mount_support import requires_root, run, wait_for_causes
from transaction_support import begin_transaction

pytestmark = requires_root

ADDRESS = "127.0.0.1"
CLONE_NEWNET = 0x40000000
NFS4ERR_NOENT, NFS4ERR_ACCESS = 2, 13
OWNER_ID, GROUP_ID = 2000, 2000


@pytest.fixture
def shots_cluster(create_cluster, fuse):
    cluster = create_cluster("--stores", 3, "--gateways", 1, "--sites", 1)
    cluster.run("volume", "create", "shots")
    return cluster


@pytest.fixture
def export(shots_cluster):
    """Returns a function that exports a path as /shots. Its result connects a user."""
    network = Network(1)
    host = network.hosts[0]

    def connect_in_namespace(user_id, group_id):
        with open(f"/proc/{host.pid}/ns/net") as namespace:
            assert ctypes.CDLL(None).setns(namespace.fileno(), CLONE_NEWNET) == 0
        return NfsSession(ADDRESS, user_id, group_id)

    def connect(user_id=1000, group_id=1000):
        with ThreadPoolExecutor(1) as executor:
            return executor.submit(connect_in_namespace, user_id, group_id).result()

    def is_serving():
        with contextlib.suppress(OSError):
            return connect().look_up_path("shots")

    def start_server(path):
        command = configure_ganesha(shots_cluster.root, ADDRESS, "shots", path)
        config_path = shots_cluster.root / "ganesha.conf"
        config_path.write_text(config_path.read_text().replace("192.0.2.0/24", ADDRESS))
        environment = {**os.environ, "DBUS_SYSTEM_BUS_ADDRESS": f"unix:path={shots_cluster.root}/no-bus"}
        server = stack.enter_context(subprocess.Popen([*host.command_prefix, *command], env=environment))
        stack.callback(server.kill)
        wait_until(is_serving, "the server answers")
        return connect

    with contextlib.ExitStack() as stack:
        stack.callback(network.destroy)
        yield start_server


def can_read(session, *names):
    try:
        session.close_file(session.open_file(session.look_up_path("shots", *names[:-1]), names[-1], creates=False))
    except NfsError as error:
        assert error.errno == NFS4ERR_ACCESS
        return False
    return True


def create_files_with_random_acls(directory):
    """Each of the paths is such a file, or a public file in such a directory."""
    generator = random.Random(1)
    paths = []
    for index in range(40):
        path = directory / str(index)
        if index % 2:
            path.mkdir()
        paths.append(path / "public" if index % 2 else path)
        paths[-1].write_bytes(b"secret")
        paths[-1].chmod(0o644)
        os.chown(path, OWNER_ID, GROUP_ID)
        subjects = ["g:", "o:", *generator.sample(["u:1000", "u:1001", "g:1000", "m:"], generator.randint(1, 3))]
        run("setfacl", "-m", ",".join(f"{subject}:{generator.choice(['-', 'rx', 'rx'])}" for subject in subjects), path)
    return [path.relative_to(directory).parts for path in paths]


@pytest.mark.parametrize("is_release", [False, True], ids=["live", "release"])
def test_client_reads_nothing_that_an_acl_denies(shots_cluster, export, is_release):
    mount = shots_cluster.mount("shots")
    paths = create_files_with_random_acls(mount.path)
    (mount.path / "tagged").write_bytes(b"public")
    os.setxattr(mount.path / "tagged", "user.color", b"red")
    prefix = ()
    if is_release:
        shots_cluster.run("release", "publish", "shots")
        mount, prefix = shots_cluster.mount_release("shots"), ("releases", "1", "shots")
    # The kernel has cached the modes before the server starts.
    modes = [mount.path.joinpath(*prefix, path[0]).stat().st_mode for path in paths]
    connect = export(mount.path)

    def check_users():
        for user_id, group_id in itertools.product((1000, 1001, 1002), (1000, GROUP_ID)):
            session = connect(user_id, group_id)
            readable_paths = [path for path in paths if can_read(session, *prefix, *path)]
            assert readable_paths and can_read(session, *prefix, "tagged")
            subprocess.run(["cat", *(os.path.join(*prefix, *path) for path in readable_paths)], cwd=mount.path,
                           user=user_id, group=group_id, extra_groups=[], check=True, stdout=subprocess.DEVNULL)
        assert all(can_read(connect(OWNER_ID, GROUP_ID), *prefix, *path) for path in paths[:4])
        assert [mount.path.joinpath(*prefix, path[0]).stat().st_mode for path in paths] == modes

    check_users()
    mount.kill_server()
    check_users()


@pytest.mark.parametrize("change", ["rename", "unlink", "rmdir"])
def test_listing_is_whole_while_another_host_removes_names(shots_cluster, export, change):
    directory = shots_cluster.mount("shots").path
    old_names = {f"beauty.{index}" for index in range(40)}
    for name in old_names:
        (directory / name).mkdir() if name.endswith("1") else (directory / name).touch()
    session = export(shots_cluster.mount("shots").path)()
    handle = session.look_up_path("shots")
    is_stopping = threading.Event()

    def change_names():
        for index in itertools.count():
            path = directory / f"frame.{index}"
            path.mkdir() if change == "rmdir" else path.touch()
            os.chown(path, OWNER_ID, GROUP_ID)
            if is_stopping.wait(0.01):
                return
            getattr(path, change)(*[directory / "preview"] * (change == "rename"))

    with ThreadPoolExecutor(1) as executor:
        changes = executor.submit(change_names)
        try:
            for _ in range(50):
                assert old_names <= set(session.list_directory(handle))
        finally:
            is_stopping.set()
    changes.result()
    (directory / "beauty.0").unlink()
    with pytest.raises(NfsError) as error:
        session.look_up_path("shots", "beauty.0")
    assert error.value.errno == NFS4ERR_NOENT


def test_listing_does_not_move_a_renamed_working_directory_back(shots_cluster, export):
    root = shots_cluster.mount("shots").path
    for name in ("incoming", "done", *(f"incoming/{index}" for index in range(30))):
        (root / name).mkdir()
    session = export(root)()
    handle = session.look_up_path("shots", "incoming")
    with ThreadPoolExecutor(1) as executor:
        for index in range(30):
            directory = os.open(root / f"incoming/{index}", os.O_PATH)
            listing = executor.submit(session.list_directory, handle)
            time.sleep(0.001 * (index % 10))
            os.rename(root / f"incoming/{index}", root / f"done/{index}")
            listing.result()
            # Any lookup of the old name that overlaps a rename can make the kernel drop the entry.
            assert os.readlink(f"/proc/self/fd/{directory}").removesuffix(" (deleted)") == str(root / f"done/{index}")
            os.close(directory)


def test_file_is_finished_after_a_commit_and_a_close(shots_cluster, export):
    root = shots_cluster.mount("shots").path
    root.chmod(0o777)
    session = export(root)()
    for _ in range(2):
        file = session.open_file(session.look_up_path("shots"), "texture", creates=True)
        session.write_range(file, 0, b"whole")
        session.commit_file(file)
        session.close_file(file)
        wait_for_causes(shots_cluster, {}, "shots")


def test_current_is_fresh_after_slow_resolutions(shots_cluster, export):
    shots_cluster.run("release", "publish", "shots")
    session = export(shots_cluster.mount_release("shots", "--no-leases").path)()
    for number in (2, 3):
        shots_cluster.run("release", "publish", "shots")
        with ThreadPoolExecutor(1) as executor:
            site_pid, target = shots_cluster.get_pid("site-0"), None
            # The server resolves the name several times.
            while target is None or not target.done():
                os.kill(site_pid, signal.SIGSTOP)
                target = target or executor.submit(lambda: session.read_link(session.look_up_path("shots", "current")))
                time.sleep(0.4)
                os.kill(site_pid, signal.SIGCONT)
                time.sleep(0.001)
        assert target.result() == f"releases/{number}".encode()


def test_client_cannot_enter_a_transaction(shots_cluster, export):
    root = shots_cluster.mount("shots").path
    view = begin_transaction(root)
    (view / "draft").write_bytes(b"secret")
    session = export(root)()
    with pytest.raises(NfsError):
        session.look_up_path("shots", *view.relative_to(root).parts, "draft")
