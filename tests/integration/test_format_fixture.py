"""A cluster directory that format version 1 wrote must open in every later version.

To write the archives, set ROWAN_BINARY to version 0.1.0, and run:
PYTHONPATH=tools /usr/bin/python3 tests/integration/test_format_fixture.py
"""

import contextlib
import fcntl
import mmap
import os
import random
import shutil
import signal
import subprocess
from pathlib import Path

from harness import Cluster
from mount_support import requires_root

ARCHIVE_PATH = Path(__file__).with_name("format-1.tar.xz")
CRASH_ARCHIVE_PATH = Path(__file__).with_name("format-1-crashed.tar.xz")
TEXTURE = random.Random(1).randbytes(10_000)
# The cluster's ports were free when it was written. In a namespace of its own they still are.
NAMESPACE_COMMAND = ["unshare", "--net", "sh", "-c", "ip link set lo up && echo && exec cat"]


def write_archive():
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
        pack_archive(cluster, ARCHIVE_PATH)
    finally:
        cluster.destroy()


def write_crash_archive():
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
        pack_archive(cluster, CRASH_ARCHIVE_PATH)
    finally:
        cluster.destroy()


def pack_archive(cluster, path):
    # Certificates expire, so the test issues its own.
    subprocess.run(["tar", "--sparse", "--owner=0", "--group=0", "--exclude=tls", "--no-wildcards-match-slash",
                    "--exclude=nodes/*/log", "--exclude=client-*/log", "-cJf", path, "-C", cluster.root, "cluster",
                    *(client.state_directory.name for client in cluster.clients)], check=True)


@contextlib.contextmanager
def start_archived_cluster(create_cluster, path):
    cluster = create_cluster(is_started=False)
    donor = create_cluster("--stores", 3, "--gateways", 1, "--sites", 1)
    subprocess.run(["tar", "-xf", path, "-C", cluster.root], check=True)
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
    for options in ([], ["--purge"]):
        cluster.run("snapshot", "delete", "assets", "new", *options)
    assert cluster.run_json("snapshot", "list", "assets", "--deleted") == []
    cluster.run("fsck")


@requires_root
def test_cluster_of_format_version_1_opens(create_cluster, fuse):
    with start_archived_cluster(create_cluster, ARCHIVE_PATH) as cluster:
        check_content(cluster)


@requires_root
def test_log_entries_and_client_state_of_format_version_1_keep_their_meaning(create_cluster, fuse):
    expected = TEXTURE[:10] + b"one" + TEXTURE[13:20] + b"two" + TEXTURE[23:]
    with start_archived_cluster(create_cluster, CRASH_ARCHIVE_PATH) as cluster:
        mount, releases = cluster.mount("assets").path, cluster.mount_release("assets").path
        assert sorted(os.listdir(mount)) == ["only-in-the-log", "open"]
        # The lock is free at once only if the mount has found its predecessor's session in the state directory.
        with (mount / "open").open("rb") as file:
            fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
        assert cluster.run_json("cluster", "upgrade") == {"previous_feature_version": 2, "feature_version": 3}
        assert "open" in cluster.run("volume", "unfinished", "assets").stdout
        for directory in (mount, releases / "current/assets"):
            assert (directory / "only-in-the-log").read_bytes() == expected
        cluster.run("fsck")


if __name__ == "__main__":
    write_archive()
    write_crash_archive()
