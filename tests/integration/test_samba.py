"""The re-export of docs/samba.md: smbclient on one side, and a second mount on the other."""

import fcntl
import os
import re
import signal
import struct
import subprocess

import pytest

from harness import wait_until
from harness.samba import share_directory
from harness.smb_session import ECHO, LOGOFF, TREE_DISCONNECT, SmbSession
from mount_support import MIB, requires_root, try_lock, wait_for_causes

pytestmark = requires_root


def test_changes_are_visible_in_both_directions(shots_cluster):
    exported, other = shots_cluster.mount("shots", "--gateway", "gateway-0"), shots_cluster.mount("shots").path
    data = os.urandom(9 * MIB)
    with share_directory(shots_cluster, exported.path) as client:
        client.run("mkdir comp")
        client.write_file("comp/plate 1.exr", data)
        assert (other / "comp/plate 1.exr").read_bytes() == data
        shots_cluster.run("snapshot", "create", "shots", "monday")
        (other / "comp/plate 1.exr").write_bytes(b"second")
        assert client.read_file("COMP/Plate 1.exr") == b"second"
        assert client.read_file("comp/.snapshots/monday/plate 1.exr") == data
        exported.kill_server()
        shots_cluster.kill_nodes("gateway-0")
        client.run('rename "comp/plate 1.exr" final.exr; rmdir comp')
        assert os.listdir(other) == ["final.exr"]
        (other / "final.exr").unlink()
        assert "final.exr" not in client.run("ls")


def test_lock_of_another_host_stops_reads_and_writes(shots_cluster, mounts):
    with share_directory(shots_cluster, mounts[0]) as client:
        client.write_file("scene", b"first")
        with open(mounts[1] / "scene", "r+b") as file:
            fcntl.lockf(file, fcntl.LOCK_EX)
            assert "NT_STATUS_FILE_LOCK_CONFLICT" in client.try_run("get scene download").stdout
            assert "NT_STATUS_SHARING_VIOLATION" in client.try_run("put upload scene").stdout
            assert os.pread(file.fileno(), 100, 0) == b"first"
            # An empty file needs no truncation, so smbd itself refuses the write.
            file.truncate(0)
            assert "NT_STATUS_FILE_LOCK_CONFLICT" in client.try_run("put upload scene").stdout
        client.write_file("scene", b"second")
        assert (mounts[1] / "scene").read_bytes() == b"second"


def test_lock_of_an_smb_client_excludes_other_hosts(shots_cluster, mounts):
    (mounts[1] / "scene").write_bytes(bytes(32))
    # smbclient can lock only through the POSIX extensions of SMB1.
    with share_directory(shots_cluster, mounts[0], "server min protocol = NT1", "client min protocol = NT1") as client:
        command = ["stdbuf", "-i0", "-oL", *client.command, "--max-protocol", "NT1"]
        with open(mounts[1] / "scene", "r+b") as file:
            def is_locked(offset):
                file.seek(offset)
                try:
                    return not try_lock(os.lockf, file.fileno(), os.F_TEST, 1)
                except PermissionError:
                    return True

            with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as shell:
                print("posix\nposix_open scene 0644", file=shell.stdin, flush=True)
                handle = next(match[1] for line in shell.stdout if (match := re.search(r"fnum (\d+)", line)))
                print(f"lock {handle} w 0 8", file=shell.stdin, flush=True)
                wait_until(lambda: is_locked(7), "the second mount sees the lock")
                assert not is_locked(8)
            wait_until(lambda: not is_locked(7), "the disconnection has ended the lock")


def test_current_leads_to_the_newest_release(cluster, fuse):
    cluster.run("volume", "create", "assets")
    texture = cluster.mount("assets").path / "texture"
    texture.write_text("first")
    cluster.run("release", "publish", "assets")
    with share_directory(cluster, cluster.mount_release("assets").path) as client:
        assert client.read_file("current/assets/texture") == b"first"
        texture.write_text("second")
        cluster.run("release", "publish", "assets")
        assert client.read_file("current/assets/texture") == b"second"
        assert client.read_file("releases/1/assets/texture") == b"first"
        assert "NT_STATUS_MEDIA_WRITE_PROTECTED" in client.try_run("put download current/assets/new").stdout


@pytest.mark.parametrize("user, options", [("root", ()), ("daemon", ("--write-back",))])
def test_file_that_a_client_leaves_open_stays_unfinished(shots_cluster, user, options):
    mount = shots_cluster.mount("shots", *options)
    mount.path.chmod(0o777)
    with share_directory(shots_cluster, mount.path, f"force user = {user}") as client:
        server_id = int((client.directory / "smbd.pid").read_text())
        other_sessions = []

        def connect_again(previous_session_id=0):
            other_sessions.append(other := SmbSession(client.port, client_guid, previous_session_id))
            other.close_file(other.create_file("other"))

        endings = {
            "disconnection": lambda session: session.connection.close(),
            "tree disconnect": lambda session: session.send_request(TREE_DISCONNECT),
            "logoff": lambda session: session.send_request(LOGOFF),
            "reconnection": lambda session: connect_again(session.session_id),
            "reboot": lambda session: (connect_again(), session.connection.close()),
            "replaced mount": lambda session: (mount.start(), session.connection.close()),
            "server shutdown": lambda session: os.killpg(server_id, signal.SIGTERM)}
        expected_causes = {}
        for name, end_session in endings.items():
            (mount.path / f"{name}.empty").write_text("old")
            (mount.path / f"{name}.empty").chmod(0o666)
            client_guid = os.urandom(16)
            session = SmbSession(client.port, client_guid)
            with session.connection:
                session.create_file(f"{name}.empty")
                session.write_file(session.create_file(f"{name}.partial"), b"half")
                session.write_file(file_id := session.create_file(f"{name}.whole"), b"whole")
                session.close_file(file_id)
                end_session(session)
                expected_causes |= {f"/{name}.empty": "writer-killed", f"/{name}.partial": "writer-killed"}
                wait_for_causes(shots_cluster, expected_causes, "shots")
            while other_sessions:
                other_sessions.pop().connection.close()


def test_close_that_waits_for_a_write_finishes_the_file(shots_cluster):
    """smbd executes such a close with the credentials of its last request, which are root's for an ECHO."""
    with share_directory(shots_cluster, shots_cluster.mount("shots").path) as client:
        session = SmbSession(client.port, os.urandom(16))
        with session.connection:
            for index in range(10):
                session.start_write(file_id := session.create_file(str(index)), bytes(65536))
                session.start_close(file_id)
                session.start_request(ECHO)
                for _ in range(3):
                    session.receive_reply()
            wait_for_causes(shots_cluster, {}, "shots")


@pytest.mark.xfail(reason="KB16: the close of a crashed application is a regular SMB CLOSE", raises=AssertionError)
def test_file_of_a_crashed_application_is_not_released(cluster, fuse):
    cluster.run("volume", "create", "assets")
    with share_directory(cluster, cluster.mount("assets").path) as client:
        session = SmbSession(client.port, os.urandom(16))
        with session.connection:
            session.write_file(file_id := session.create_file("texture"), b"first half")
            session.close_file(file_id)  # What the client's operating system sends for the application.
            assert cluster.run("release", "publish", "assets", check=False).returncode != 0


@pytest.mark.parametrize("options", [[], ["--write-back"]], ids=["default", "write-back"])
def test_copy_that_ends_before_its_announced_size_stays_unfinished(cluster, fuse, options):
    set_info, end_of_file_class, chunk_bytes = 17, 20, 64 << 10
    cluster.run("volume", "create", "assets")
    with share_directory(cluster, cluster.mount("assets", *options).path) as client:
        session = SmbSession(client.port, os.urandom(16))

        def set_size(file_id, size):
            session.send_request(set_info, struct.pack("<HBBIH6x16sQ", 33, 1, end_of_file_class, 8, 96, file_id, size))

        with session.connection:
            for name, first_size, data_bytes, last_size in (
                    ("abandoned", MIB, chunk_bytes, None), ("whole", chunk_bytes, chunk_bytes, None),
                    ("shortened", MIB, chunk_bytes, chunk_bytes), ("extended", None, chunk_bytes, MIB),
                    ("reserved", MIB, 0, None), ("header", MIB, 4096, None)):
                file_id = session.create_file(name)
                if first_size:
                    set_size(file_id, first_size)
                if data_bytes:
                    session.write_file(file_id, bytes(data_bytes))
                if last_size:
                    set_size(file_id, last_size)
                session.close_file(file_id)
            wait_for_causes(cluster, {"/abandoned": "writer-killed"})


def close_share(client):
    subprocess.run(["smbcontrol", f"--configfile={client.directory}/smb.conf", "smbd", "close-share", "share"],
                   check=True)


def test_file_that_an_administrator_closes_stays_unfinished(shots_cluster):
    mount = shots_cluster.mount("shots")
    with share_directory(shots_cluster, mount.path, "rpc start on demand helpers = yes") as client:
        session = SmbSession(client.port, os.urandom(16))
        expected_causes = {}
        with session.connection:
            for index in range(3):
                # No return address that an earlier cleanup has left on smbd's stack may mark this file.
                session.write_file(file_id := session.create_file(f"{index}.whole"), b"whole")
                session.close_file(file_id)
                session.write_file(session.create_file(f"{index}.partial"), b"half")
                close_share(client)
                expected_causes[f"/{index}.partial"] = "writer-killed"
                wait_for_causes(shots_cluster, expected_causes, "shots")
                session.connect_tree()
