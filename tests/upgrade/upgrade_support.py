"""Shared by the tests that run two releases."""

import fcntl
import mmap
import os

from workload import TIMEOUT, generate_data

NEW_RELEASE = ()
OLD_FEATURE_VERSION, NEW_FEATURE_VERSION = 5, 6
SMALL_CLUSTER = ("--stores", 3, "--gateways", 1, "--sites", 1)


def restart_node(cluster, name, release):
    cluster.stop_node(name)
    cluster.node_command_prefixes[name] = release
    cluster.start_node(name)
    cluster.wait_until_healthy(TIMEOUT)


def iterate_upgrade_phases(cluster):
    """Yields with old servers, with new ones, and after the confirmation. Commands are those of the new release."""
    cluster.command_prefix = NEW_RELEASE
    yield "old"
    for name in cluster.list_nodes():
        restart_node(cluster, name, NEW_RELEASE)
    yield "unconfirmed"
    cluster.run("cluster", "upgrade")
    yield "confirmed"


def mount_with_each_release(cluster, old_release, volume, *options):
    mounts = []
    for release in (old_release, NEW_RELEASE):
        cluster.command_prefix = release
        mounts.append(cluster.mount(volume, *options).path)
    return mounts


def run_task(writer, reader, name):
    """Uses every kind of mutation through one mount, and checks the result through another."""
    content = generate_data(name, 300_000)
    (writer / name).mkdir()
    # The name matches the default of --mappable-files.
    with (writer / name / "partial-shm").open("w+b", buffering=0) as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        file.write(content + b"excess")
        file.truncate(len(content))
        with mmap.mmap(file.fileno(), 4096) as mapping:
            mapping[:6] = b"header"
            mapping.flush()
    os.setxattr(writer / name / "partial-shm", "user.task", name.encode())
    (writer / name / "partial-shm").rename(writer / name / "frame")
    (writer / name / "link").symlink_to("frame")
    assert (reader / name / "link").read_bytes() == b"header" + content[6:]
    assert os.getxattr(reader / name / "frame", "user.task") == name.encode()
    assert sorted(os.listdir(reader / name)) == ["frame", "link"]
    for path in (writer / name / "link", reader / name / "frame"):
        path.unlink()
    (reader / name).rmdir()
