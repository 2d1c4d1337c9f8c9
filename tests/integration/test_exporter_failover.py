"""The pairs of NFS and Samba servers of docs/nfs.md and docs/samba.md."""

import contextlib
import os
import platform
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import pytest

from exporter_client import (ASSETS_ADDRESS, FAILOVER_COUNT, SHOTS_ADDRESS, STEP_PREFIX, TEXTURE_BLOCK_COUNT,
                             make_blocks, try_lock)
from harness import wait_until
from harness.failover import FAILOVER_SCRIPT, FailoverService, configure_ganesha
from harness.guest import start_guest
from harness.network import Network
from harness.samba import configure_server
from mount_support import requires_root, run, wait_for_causes

pytestmark = requires_root

# An emulated guest is as slow as the machine is busy.
STEP_TIMEOUT_SECONDS = 800


@pytest.fixture
def network():
    """Two exporters and a client."""
    network = Network(3)
    yield network
    network.destroy()


class Exporter:
    """A host with its own mounts of the volume "shots" and the channel "assets"."""

    def __init__(self, cluster, host, protocol):
        self.cluster, self.host, self.protocol = cluster, host, protocol
        self.mounts = [cluster.mount("shots", "--io-timeout", 0), cluster.mount_release("assets", "--io-timeout", 0)]
        self.services = []

    def start(self):
        shots, assets = (mount.path for mount in self.mounts)
        directories = [Path(tempfile.mkdtemp(dir=self.cluster.root, prefix="server-")) for _ in range(2)]
        if self.protocol == "nfs":
            servers = [(address, configure_ganesha(directory, address, name, path), directory)
                       for address, name, path, directory in zip((SHOTS_ADDRESS, ASSETS_ADDRESS), ("shots", "assets"),
                                                                 (shots, assets), directories)]
        else:
            command = configure_server(directories[0], f"{SHOTS_ADDRESS}/24", 445, {"shots": shots, "assets": assets})
            servers = [(SHOTS_ADDRESS, command, directories[0])]
        self.services = [FailoverService(self.host, address, [shots, assets], command, directory)
                         for address, command, directory in servers]

    def wait_until_active(self):
        wait_until(lambda: all(service.is_listening() for service in self.services), "the servers listen")

    def kill_servers(self):
        for service in self.services:
            service.signal_server(signal.SIGKILL)
        for service in self.services:
            assert service.process.wait() == 1 and not service.has_address()

    def reboot(self):
        for mount in self.mounts:
            mount.stop()
            mount.start()
        self.start()

    def stop(self):
        for service in self.services:
            service.destroy()
            for path in service.log_path.parent.glob("*log*"):
                print(path, path.read_text(errors="replace")[-3000:], sep="\n")


@contextlib.contextmanager
def run_step(guest, step):
    """The guest's main thread waits during the context."""
    message = f"{STEP_PREFIX}{step}."
    wait_until(lambda: message in guest.read_console() or guest.process.poll() is not None, message,
               STEP_TIMEOUT_SECONDS)
    assert message in guest.read_console()
    yield
    guest.process.stdin.write(b"\n")


def create_files(cluster):
    """Returns a directory of "shots", and the root of "assets", which has a release."""
    for volume in ("shots", "assets"):
        cluster.run("volume", "create", volume)
    shot, assets = cluster.mount("shots").path / "shot", cluster.mount("assets").path
    for directory in (shot, assets / "textures"):
        directory.mkdir()
    for path, content in {shot / "notes": b"first", shot / "scene": b"scene", assets / "version": b"1",
                          assets / "textures/wood": make_blocks(TEXTURE_BLOCK_COUNT)}.items():
        path.write_bytes(content)
    # The NFS client's root is squashed.
    for path in (shot, shot / "scene"):
        path.chmod(0o777)
    cluster.run("release", "publish", "assets")
    return shot, assets


@pytest.mark.skipif(platform.machine() != "x86_64", reason="the guest is an x86-64 machine")
@pytest.mark.long_running
@pytest.mark.timeout(3600)
@pytest.mark.parametrize("protocol", ["nfs", "smb"])
def test_kernel_client_continues_while_each_exporter_is_killed(create_cluster, fuse, network, tmp_path, protocol):
    cluster = create_cluster("--stores", 3, "--gateways", 1, "--sites", 1)
    command = [sys.executable, "-B", "exporter_client.py", protocol]
    with contextlib.ExitStack() as stack:
        guest = stack.enter_context(start_guest("linux-image-amd64", command, Path(__file__).resolve().parent, {},
                                                tmp_path / "console", network.hosts[2]))
        stack.callback(lambda: print(guest.read_console()))
        shot, assets = create_files(cluster)
        active, standby = (Exporter(cluster, host, protocol) for host in network.hosts[:2])
        for exporter in (active, standby):
            stack.callback(exporter.stop)
        with run_step(guest, "servers"):
            active.start()
            active.wait_until_active()
            standby.start()
        with run_step(guest, "changes"):
            assert (shot / "saved").read_bytes() == make_blocks(3)
            # The client's close reaches the server after its call has returned.
            wait_for_causes(cluster, {}, "shots")
            (shot / "saved").unlink()
            (shot / "added").write_bytes(b"added")
            with open(shot / "notes", "r+b") as notes:
                notes.write(b"other")
        scene = stack.enter_context(open(shot / "scene", "r+b", buffering=0))
        with run_step(guest, "locks"):
            assert not try_lock(scene, 0) and try_lock(scene, 1)

        for index in range(FAILOVER_COUNT):
            with run_step(guest, f"failover {index}"):
                assert not any(service.has_address() for service in standby.services)
                active.kill_servers()
                standby.wait_until_active()
                active.reboot()
                active, standby = standby, active
        with run_step(guest, "results"):
            assert (shot / "frame").read_bytes() == make_blocks(int((shot / "block-count").read_text()))
            wait_for_causes(cluster, {"/shot/frame": "writer-killed"}, "shots")
            assert try_lock(scene, 0)
            (assets / "version").write_text("2")
            cluster.run("release", "publish", "assets")
        with run_step(guest, "new locks"):
            assert not try_lock(scene, 2) and scene.read() == b"scene"
        assert guest.wait_for_exit() == 0


@contextlib.contextmanager
def pause_mount(mount):
    pids = [mount.find_supervisor_pid(), mount.get_pid()]
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    try:
        yield
    finally:
        for pid in reversed(pids):
            os.kill(pid, signal.SIGCONT)


def test_paused_exporter_writes_nothing_after_its_successor(create_cluster, fuse, network):
    cluster = create_cluster("--stores", 3, "--gateways", 1, "--sites", 0, "--set", "meta.session_timeout=10s")
    cluster.run("volume", "create", "shots")
    mounts = [cluster.mount("shots", "--io-timeout", 0) for _ in range(2)]
    script = 'while :; do echo "$0" >> "$1/log" || touch "$2/refused"; sleep 0.1; done'
    with contextlib.ExitStack() as stack:
        def start_service(index):
            directory = Path(tempfile.mkdtemp(dir=cluster.root))
            command = ["sh", "-c", script, str(index), mounts[index].path, directory]
            service = FailoverService(network.hosts[index], SHOTS_ADDRESS, [mounts[index].path], command, directory)
            stack.callback(service.destroy)
            return service

        def read_log():
            return (mounts[1].path / "log").read_text().split() if (mounts[1].path / "log").exists() else []

        paused = start_service(0)
        wait_until(read_log, "the first server writes")
        successor = start_service(1)
        os.killpg(paused.process.pid, signal.SIGSTOP)
        with pause_mount(mounts[0]):
            wait_until(lambda: "1" in read_log(), "the second server writes")
        # Until its script runs again, only the mount can stop the first server.
        wait_until((paused.log_path.parent / "refused").exists, "a write of the first server fails")
        os.killpg(paused.process.pid, signal.SIGCONT)
        assert paused.process.wait() == 1 and not paused.has_address() and successor.has_address()
        assert (log := read_log()) == sorted(log)
        successor.process.terminate()
        assert successor.process.wait() == 0 and not successor.has_address()


def test_lost_lock_stops_the_server_of_a_volume_that_requires_transactions(create_cluster, fuse, network):
    cluster = create_cluster("--stores", 3, "--gateways", 1, "--sites", 0, "--set", "meta.session_timeout=10s")
    cluster.run("volume", "create", "shots")
    cluster.run("volume", "set", "shots", "--transactions", "required")
    mount, other_mount = (cluster.mount("shots", "--io-timeout", 0) for _ in range(2))
    lock_name = f".rowan-failover-{SHOTS_ADDRESS}"
    cluster.run("transaction", "run", mount.path, "--", "touch", mount.path / lock_name)
    service = FailoverService(network.hosts[0], SHOTS_ADDRESS, [mount.path], ["sleep", "infinity"], cluster.root)
    try:
        wait_until(service.has_address, "the server runs")
        with pause_mount(mount):
            subprocess.run(["flock", other_mount.path / lock_name, "true"], check=True)
        wait_until(lambda: not service.has_address(), "the server stops")
    finally:
        service.destroy()


@contextlib.contextmanager
def run_service(cluster, network, mount, *command):
    service = FailoverService(network.hosts[0], SHOTS_ADDRESS, [mount.path], command, cluster.root)
    try:
        wait_until(lambda: (cluster.root / "server-pid").exists(), "the server runs")
        yield service
    finally:
        service.destroy()


@pytest.mark.parametrize("is_added_later", [False, True], ids=["from-start", "by-takeover"])
def test_exported_mount_buffers_no_write(create_cluster, fuse, network, is_added_later):
    cluster = create_cluster("--stores", 3, "--gateways", 1, "--sites", 0)
    cluster.run("volume", "create", "shots")
    mount, other = cluster.mount("shots", *["--write-back"] * (not is_added_later)), cluster.mount("shots")
    with run_service(cluster, network, mount, "sleep", "infinity"), contextlib.ExitStack() as stack:
        if is_added_later:
            mount.arguments += ["--write-back", "--allow-unsafe-sync"]
            mount.start()
        stack.enter_context(contextlib.suppress(OSError))
        file = stack.enter_context(open(mount.path / "scene", "wb", buffering=0))
        file.write(b"answered")
        with pause_mount(mount):
            assert (other.path / "scene").read_bytes() == b"answered"


def test_probe_commits_nothing_that_a_revert_would_delay(create_cluster, fuse, network):
    cluster = create_cluster("--stores", 3, "--gateways", 1, "--sites", 0)
    cluster.run("volume", "create", "shots")
    mount = cluster.mount("shots")
    with run_service(cluster, network, mount, "sleep", "infinity") as service:
        path = mount.path / f".rowan-failover-{SHOTS_ADDRESS}"
        change_time = path.stat().st_ctime_ns
        time.sleep(3)
        assert path.stat().st_ctime_ns == change_time
        # A demoted volume refuses the same mutations that a revert delays.
        cluster.run("volume", "demote", "shots")
        time.sleep(3)
        assert service.process.poll() is None


def test_server_does_not_reach_the_directory_beneath_an_unmounted_volume(create_cluster, fuse, network):
    cluster = create_cluster("--stores", 3, "--gateways", 1, "--sites", 0)
    cluster.run("volume", "create", "shots")
    mount = cluster.mount("shots")
    script = 'read line < "$1/trigger"; echo saved > "$0/scene"; touch "$1/written"; exec sleep infinity'
    os.mkfifo(cluster.root / "trigger")
    with run_service(cluster, network, mount, "sh", "-c", script, mount.path, cluster.root) as service:
        os.killpg(service.process.pid, signal.SIGSTOP)
        run("umount", "--lazy", mount.path)
        (cluster.root / "trigger").write_text("\n")
        wait_until((cluster.root / "written").exists, "the server has written")
        assert os.listdir(mount.path) == []
        os.killpg(service.process.pid, signal.SIGCONT)
        assert service.process.wait() == 1


def test_bad_arguments_are_refused(network, tmp_path):
    for arguments, message in ((["192.0.2.50/24", "eth0", tmp_path, "true", "x"], "usage"),
                               (["192.0.2.50", "eth0", tmp_path, "--", "true"], "invalid address '192.0.2.50'"),
                               (["192.0.2.50/24", "eth9", tmp_path, "--", "true"], "no interface 'eth9'"),
                               (["192.0.2.50/24", "eth0", tmp_path, "--", "true"], "is not in a Rowan mount")):
        result = subprocess.run([*network.hosts[0].command_prefix, FAILOVER_SCRIPT, *arguments], capture_output=True)
        assert result.returncode == 1 and message in result.stderr.decode()
