"""A cluster directory that a release wrote must open in every later version.

To write the archives of format version N, set ROWAN_BINARY to version 0.N.0, and run:
PYTHONPATH=tools /usr/bin/python3 tests/integration/test_format_fixture.py N
"""

import contextlib
import errno
import fcntl
import mmap
import os
import random
import shutil
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from harness import Cluster, wait_until
from mount_support import expect_errno, requires_root

TEXTURE = random.Random(1).randbytes(10_000)
LEASED_NAMES = ("saved", "buffered")
# Long enough to be erasure-coded, and compressible.
FRAME = random.Random(2).randbytes(251) * 4000
# The cluster's ports were free when it was written. In a namespace of its own they still are.
NAMESPACE_COMMAND = ["unshare", "--net", "sh", "-c", "ip link set lo up && echo && exec cat"]


def write_format_1():
    cluster = Cluster()
    try:
        cluster.start("--stores", 3, "--gateways", 1, "--sites", 1, "--set", "cache_size=32M")
        source = cluster.root / "source"
        (source / "textures").mkdir(parents=True)
        (source / "textures/wood").write_bytes(TEXTURE)
        os.setxattr(source / "textures/wood", "user.color", b"brown")
        (source / "link").symlink_to("textures/wood")
        cluster.run("volume", "create", "assets")
        cluster.run("volume", "create", "disk", "--block", "1M")
        cluster.run("import", source / "textures/wood", "disk")
        cluster.run("access", "grant", "render", "--channel", "assets")
        for version in ("old", "new"):
            (source / "version").write_text(version)
            cluster.run("import", source, "assets")
            cluster.run("snapshot", "create", "assets", version)
            cluster.run("release", "publish", "assets")
        cluster.stop()
        pack_archive(cluster, "format-1")
    finally:
        cluster.destroy()


def write_crashed_format_1():
    """All processes are killed before a checkpoint, so that the later version has to apply the log entries."""
    cluster = Cluster()
    try:
        cluster.start("--stores", 3, "--gateways", 1, "--sites", 1, "--set", "cache_size=32M")
        cluster.run("volume", "create", "assets")
        mount = cluster.mount("assets").path
        (mount / "partial").write_bytes(TEXTURE)
        # The write-back of a mapped page is conditional on a checksum of the extents.
        with (mount / "partial").open("r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
            mapping[10:13], mapping[20:23] = b"one", b"two"
            mapping.flush()
        (mount / "partial").rename(mount / "only-in-the-log")
        cluster.run("release", "publish", "assets")
        assert (cluster.mount_release("assets").path / "current/assets/only-in-the-log").read_bytes()
        with contextlib.suppress(OSError), (mount / "open").open("wb", buffering=0) as file:
            fcntl.flock(file, fcntl.LOCK_EX)
            file.write(b"unfinished")
            cluster.kill_nodes(*cluster.list_nodes())
            for client in cluster.clients:
                client.stop(signal.SIGKILL)
        pack_archive(cluster, "format-1-crashed")
    finally:
        cluster.destroy()


def populate_format_2(cluster, other_cluster):
    """Returns a write-back mount of "frames". Each cluster gets a mirror of one volume of the other."""
    cluster.run("volume", "create", "frames")
    cluster.run("volume", "create", "limited", "--quota", "64K")
    mount = cluster.mount("frames", "--write-back").path
    (mount / "coded").write_bytes(FRAME)
    cluster.run("snapshot", "schedule", "frames", "--every", "1d", "--keep", 7)
    wait_until(lambda: cluster.run_json("snapshot", "list", "frames"), "the schedule has taken a snapshot")
    cluster.run("release", "publish", "frames")
    cluster.run("mirror", "frames", "--to", other_cluster.config)
    other_cluster.run("volume", "create", "mirrored")
    (cluster.root / "texture").write_bytes(TEXTURE)
    other_cluster.run("import", cluster.root / "texture", "mirrored:texture")
    other_cluster.run("snapshot", "create", "mirrored", "approved")
    other_cluster.run("access", "grant", "render", "--volume", "mirrored")
    other_cluster.run("mirror", "mirrored", "--to", cluster.config)
    with contextlib.suppress(OSError), (cluster.mount("limited").path / "failed").open("wb", buffering=0) as file:
        file.write(TEXTURE)
        file.write(FRAME)
    wait_until(lambda: get_unfinished_causes(cluster, "limited") == {"failed": "write-failed"}, "the file is marked")
    return mount


def crash_with_write_leases(cluster, mount):
    with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
        saved, buffered = (stack.enter_context((mount / name).open("wb", buffering=0)) for name in LEASED_NAMES)
        fcntl.flock(saved, fcntl.LOCK_EX)
        for file in (saved, buffered):
            file.write(TEXTURE)
            os.fsync(file.fileno())
        cluster.kill_nodes(*cluster.list_nodes("gateway"))
        # Without a write lease, this call would wait for a gateway.
        buffered.write(b"lost")
        cluster.kill_nodes(*filter(cluster.find_pid, cluster.list_nodes()))
        for client in cluster.clients:
            client.stop(signal.SIGKILL)


def write_format_2(is_crashed):
    cluster, other_cluster = Cluster(), Cluster()
    try:
        cluster.start("--stores", 5, "--gateways", 1, "--sites", 1, "--set", "cache_size=32M")
        other_cluster.start("--stores", 3, "--gateways", 1, "--sites", 1, "--set", "cache_size=32M")
        mount = populate_format_2(cluster, other_cluster)
        if is_crashed:
            crash_with_write_leases(cluster, mount)
        else:
            for client in cluster.clients:
                client.stop()
            cluster.stop()
        pack_archive(cluster, "format-2-crashed" if is_crashed else "format-2")
    finally:
        cluster.destroy()
        other_cluster.destroy()


def get_archive_path(name):
    return Path(__file__).with_name(f"{name}.tar.xz")


def get_unfinished_causes(cluster, volume):
    return {file["path"].lstrip("/"): file["cause"] for file in cluster.run_json("volume", "unfinished", volume)}


def pack_archive(cluster, name):
    # Certificates expire, so the test issues its own. A reserve is incompressible, and a node creates it again.
    subprocess.run(["tar", "--sparse", "--owner=0", "--group=0", "--exclude=tls", "--exclude=reserve",
                    "--exclude=reserve-startup",
                    "--no-wildcards-match-slash", "--exclude=nodes/*/log", "--exclude=client-*/log", "-cJf",
                    get_archive_path(name), "-C", cluster.root, "cluster",
                    *(client.state_directory.name for client in cluster.clients)], check=True)


@contextlib.contextmanager
def start_archived_cluster(create_cluster, name):
    cluster = create_cluster(is_started=False)
    subprocess.run(["tar", "-xf", get_archive_path(name), "-C", cluster.root], check=True)
    donor = create_cluster("--stores", len(cluster.list_nodes("store")), "--gateways", 1, "--sites", 1)
    for directory in (cluster.directory, *cluster.directory.glob("nodes/*")):
        shutil.copytree(donor.directory / directory.relative_to(cluster.directory) / "tls", directory / "tls")
    with subprocess.Popen(NAMESPACE_COMMAND, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as namespace:
        assert namespace.stdout.readline()
        cluster.command_prefix = ["nsenter", f"--net=/proc/{namespace.pid}/ns/net"]
        cluster.run("cluster", "up", cluster.directory)
        yield cluster


def check_content(cluster):
    copy = cluster.root / "copy"
    cluster.run("export", "assets", copy)
    assert (copy / "link").read_bytes() == TEXTURE
    assert os.getxattr(copy / "textures/wood", "user.color") == b"brown"
    cluster.run("export", "assets@old:version", copy / "old")
    assert [(copy / name).read_text() for name in ("old", "version")] == ["old", "new"]
    cluster.run("export", "disk", copy / "disk")
    assert (copy / "disk").read_bytes() == TEXTURE.ljust(1 << 20, b"\0")
    assert [grant["client"] for grant in cluster.run_json("access", "list")["grants"]] == ["render"]
    releases = cluster.mount_release("assets").path
    assert (releases / "releases/1/assets/version").read_text() == "old"
    cluster.run("import", copy / "old", "assets:added")
    cluster.run("release", "publish", "assets")
    assert (releases / "current").readlink() == Path("releases/3")
    assert (releases / "current/assets/added").read_text() == "old"
    for command in ("delete", "purge"):
        cluster.run("snapshot", command, "assets", "new")
    assert cluster.run_json("snapshot", "list", "assets", "--deleted") == []
    cluster.run("fsck")


@requires_root
def test_cluster_of_format_version_1_opens(create_cluster, fuse):
    with start_archived_cluster(create_cluster, "format-1") as cluster:
        check_content(cluster)


@requires_root
def test_log_entries_and_client_state_of_format_version_1_keep_their_meaning(create_cluster, fuse):
    expected = TEXTURE[:10] + b"one" + TEXTURE[13:20] + b"two" + TEXTURE[23:]
    with start_archived_cluster(create_cluster, "format-1-crashed") as cluster:
        mount, releases = cluster.mount("assets").path, cluster.mount_release("assets").path
        assert sorted(os.listdir(mount)) == ["only-in-the-log", "open"]
        # The lock is free at once only if the mount has found its predecessor's session in the state directory.
        with (mount / "open").open("rb") as file:
            fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
        assert cluster.run_json("cluster", "upgrade") == {"previous_feature_version": 2, "feature_version": 4}
        assert "open" in cluster.run("volume", "unfinished", "assets").stdout
        for directory in (mount, releases / "current/assets"):
            assert (directory / "only-in-the-log").read_bytes() == expected
        cluster.run("fsck")


def check_format_2_content(cluster, mount):
    assert (mount / "coded").read_bytes() == FRAME
    first_snapshot = min(snapshot["name"] for snapshot in cluster.run_json("snapshot", "list", "frames"))
    assert first_snapshot.startswith("auto-")
    assert (mount / ".snapshots" / first_snapshot / "coded").read_bytes() == FRAME
    schedule = cluster.run_json("snapshot", "schedule", "frames")
    assert (schedule["interval_seconds"], schedule["keep_count"]) == (86400, 7)
    assert (cluster.mount_release("frames").path / "current/frames/coded").read_bytes() == FRAME
    assert (cluster.mount("mirrored@approved").path / "texture").read_bytes() == TEXTURE
    assert cluster.run_json("volume", "show", "mirrored")["mirror"]["source_version"] > 0
    assert get_unfinished_causes(cluster, "limited") == {"failed": "write-failed"}
    cluster.run("fsck")


@requires_root
@pytest.mark.parametrize("name", ["format-2", "format-2-crashed"])
def test_cluster_of_format_version_2_opens_and_upgrades(create_cluster, fuse, name):
    with start_archived_cluster(create_cluster, name) as cluster:
        mount, limited = cluster.mount("frames", "--write-back").path, cluster.mount("limited").path
        if name == "format-2-crashed":
            assert [(mount / leased_name).read_bytes() for leased_name in LEASED_NAMES] == [TEXTURE, TEXTURE]
            assert get_unfinished_causes(cluster, "frames") == dict.fromkeys(LEASED_NAMES, "session-ended")
            with (mount / "saved").open("rb") as file:
                fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
        check_format_2_content(cluster, mount)
        assert cluster.run_json("cluster", "upgrade") == {"previous_feature_version": 2, "feature_version": 4}
        check_format_2_content(cluster, mount)

        with expect_errno(errno.EDQUOT):
            (limited / "large").write_bytes(FRAME)
        assert "access grant render" in cluster.run("volume", "promote", "mirrored").stdout
        (cluster.mount("mirrored").path / "added").write_bytes(TEXTURE)


if __name__ == "__main__":
    if sys.argv[1] == "1":
        write_format_1()
        write_crashed_format_1()
    else:
        write_format_2(is_crashed=False)
        write_format_2(is_crashed=True)
