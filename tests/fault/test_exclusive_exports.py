"""`rowan nbd --exclusive` fences other writers for good if it succeeds, and not at all if it fails."""

import os
import signal

import nbd
import pytest

from harness import CommandError, wait_until


def connect(server):
    connection = nbd.NBD()
    connection.connect_uri(server.uri)
    return connection


def test_refused_exclusive_export_fences_nobody(create_cluster):
    cluster = create_cluster("--stores", 3, "--gateways", 1)
    cluster.run("volume", "create", "shots")
    cluster.run("volume", "create", "disk", "--block", "1M")
    mount, connection = cluster.mount("shots"), connect(cluster.serve_nbd("disk"))
    with pytest.raises(CommandError, match="is a file volume"):
        cluster.serve_nbd("shots", "--exclusive")
    with pytest.raises(CommandError, match="cannot listen"):
        cluster.run("nbd", "disk", "--exclusive", "--socket", cluster.root / "absent/socket",
                    "--state-directory", cluster.root / "state")
    (mount.path / "frame").write_text("saved")
    connection.pwrite(b"saved", 0)
    assert connection.pread(5, 0) == b"saved"


def test_fence_outlasts_the_fenced_session(create_cluster):
    cluster = create_cluster("--stores", 3, "--gateways", 1, "--set", "meta.session_timeout=10s")
    cluster.run("volume", "create", "disk", "--block", "1M")
    fenced_server = cluster.serve_nbd("disk")
    fenced_connection = connect(fenced_server)
    fenced_server_pid = fenced_server.get_pid()
    os.kill(fenced_server_pid, signal.SIGSTOP)
    exclusive_server = cluster.serve_nbd("disk", "--exclusive")
    connect(exclusive_server).pwrite(b"new", 0)
    exclusive_server.stop()
    later_server = cluster.serve_nbd("disk")
    later_connection = connect(later_server)
    os.kill(later_server.get_pid(), signal.SIGSTOP)
    wait_until(lambda: cluster.run_json("volume", "show", "disk")["session_count"] == 0, "all sessions have expired")
    for pid in (fenced_server_pid, later_server.get_pid()):
        os.kill(pid, signal.SIGCONT)

    with pytest.raises(nbd.Error, match="not permitted"):
        fenced_connection.pwrite(b"old", 0)
    later_connection.pwrite(b"er", 3)
    assert fenced_connection.pread(5, 0) == b"newer"
