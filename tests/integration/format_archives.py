"""Writes and starts the archived clusters of earlier releases.

To write the archives of format version N, set ROWAN_BINARY to version 0.N.0, and run:
PYTHONPATH=tools /usr/bin/python3 tests/integration/format_archives.py N
"""

import contextlib
import fcntl
import mmap
import os
import random
import shutil
import signal
import subprocess
import sys
from pathlib import Path

from harness import Cluster, run_rowan, wait_until

TEXTURE = random.Random(1).randbytes(10_000)
LEASED_NAMES = ("saved", "buffered")
# Long enough to be erasure-coded, and compressible.
FRAME = random.Random(2).randbytes(251) * 4000
ARTIST_ID = 1234
# Each round overwrites a part, so the versions of one chunk share the rest.
PATCHES = {"first": 100, "second": 5000}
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


def populate_format_3(cluster):
    """Adds a user quota, audit records, snapshots that share references, and a demoted volume."""
    cluster.run("volume", "create", "shots")
    cluster.run("volume", "quota", "shots", "--user", ARTIST_ID, "64K")
    mount = cluster.mount("shots").path
    (mount / "texture").write_bytes(TEXTURE)
    os.chown(mount / "texture", ARTIST_ID, ARTIST_ID)
    for name, offset in PATCHES.items():
        with (mount / "texture").open("r+b") as file:
            os.pwrite(file.fileno(), name.encode(), offset)
        cluster.run("snapshot", "create", "shots", name)
    (mount / "removed").touch()
    (mount / "removed").unlink()
    cluster.run("volume", "create", "demoted")
    cluster.run("import", cluster.root / "texture", "demoted:texture")
    cluster.run("volume", "demote", "demoted")


def populate_format_4(cluster):
    """Adds the names of hard links, a moved and a restored volume, and a channel that has been rolled back."""
    cluster.run("volume", "create", "linked")
    mount = cluster.mount("linked").path
    (mount / "first").write_bytes(TEXTURE)
    os.link(mount / "first", mount / "second")
    (mount / "first").unlink()
    cluster.run("release", "publish", "linked")
    (mount / "withdrawn").write_bytes(TEXTURE)
    cluster.run("release", "publish", "linked")
    cluster.run("release", "rollback", "linked")
    shard = cluster.run_json("volume", "show", "linked")["shard"]
    other_shards = {group["name"] for group in cluster.run_json("status")["groups"]} - {"catalog", shard}
    cluster.run("volume", "move", "linked", min(other_shards))
    cluster.run("volume", "create", "restored")
    cluster.run("import", cluster.root / "texture", "restored:texture")
    cluster.run("volume", "delete", "restored", "--yes")
    cluster.run("volume", "restore", "restored")


def populate_format_5(cluster):
    """Adds a transaction, a partial release, a directory quota, a tree copy, a clone and a candidate."""
    cluster.run("volume", "create", "library")
    mount = cluster.mount("library").path
    for name in ("chair", "table"):
        (mount / name).mkdir()
        (mount / name / "texture").write_bytes(b"old")
    cluster.run("release", "publish", "library")
    for name in ("chair", "table"):
        cluster.run("transaction", "run", mount / name, "--", "cp", cluster.root / "texture", mount / name)
    cluster.run("release", "publish", "library", "--only", "library:chair")
    cluster.run("tree", "copy", mount / "chair", mount / "stool")
    cluster.run("tree", "quota", "library:stool", "64K")
    cluster.run("volume", "clone", "library", "variant")
    cluster.run("release", "publish", "library", "--candidate")


def write_format(version, is_crashed):
    """For version 2 and later. Each has the content of the earlier ones."""
    cluster, other_cluster = Cluster(), Cluster()
    try:
        cluster.start("--stores", 5, "--gateways", 1, "--sites", 1, "--set", "cache_size=32M")
        other_cluster.start("--stores", 3, "--gateways", 1, "--sites", 1, "--set", "cache_size=32M")
        mount = populate_format_2(cluster, other_cluster)
        for populate in (populate_format_3, populate_format_4, populate_format_5)[:version - 2]:
            populate(cluster)
        if is_crashed:
            crash_with_write_leases(cluster, mount)
        else:
            for client in cluster.clients:
                client.stop()
            cluster.stop()
        pack_archive(cluster, f"format-{version}-crashed" if is_crashed else f"format-{version}")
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
def start_archived_cluster(create_cluster, name, node_command_prefix=()):
    cluster = create_cluster(is_started=False)
    subprocess.run(["tar", "-xf", get_archive_path(name), "-C", cluster.root], check=True)
    donor = create_cluster("--stores", len(cluster.list_nodes("store")), "--gateways", 1, "--sites", 1)
    for directory in (cluster.directory, *cluster.directory.glob("nodes/*")):
        shutil.copytree(donor.directory / directory.relative_to(cluster.directory) / "tls", directory / "tls")
    with subprocess.Popen(NAMESPACE_COMMAND, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as namespace:
        assert namespace.stdout.readline()
        cluster.command_prefix = ["nsenter", f"--net=/proc/{namespace.pid}/ns/net"]
        run_rowan("cluster", "up", cluster.directory, command_prefix=[*cluster.command_prefix, *node_command_prefix])
        yield cluster


if __name__ == "__main__":
    if sys.argv[1] == "1":
        write_format_1()
        write_crashed_format_1()
    else:
        write_format(int(sys.argv[1]), is_crashed=False)
        write_format(int(sys.argv[1]), is_crashed=True)
