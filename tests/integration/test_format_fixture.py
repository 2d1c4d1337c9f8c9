"""A cluster directory that format version 1 wrote must open in every later version.

To write the archive: PYTHONPATH=tools /usr/bin/python3 tests/integration/test_format_fixture.py
"""

import os
import random
import shutil
import subprocess
from pathlib import Path

from harness import Cluster
from mount_support import requires_root

ARCHIVE_PATH = Path(__file__).with_name("format-1.tar.xz")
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
        for path in cluster.directory.glob("nodes/*/log"):
            path.unlink()
        # Certificates expire, so the test issues its own.
        for path in cluster.directory.rglob("tls"):
            shutil.rmtree(path)
        subprocess.run(["tar", "--sparse", "--owner=0", "--group=0", "-cJf", ARCHIVE_PATH, "-C", cluster.root,
                        "cluster"], check=True)
    finally:
        cluster.destroy()


def extract_archive(cluster, donor):
    subprocess.run(["tar", "-xf", ARCHIVE_PATH, "-C", cluster.root], check=True)
    for directory in (cluster.directory, *cluster.directory.glob("nodes/*")):
        shutil.copytree(donor.directory / directory.relative_to(cluster.directory) / "tls", directory / "tls")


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
    cluster.run("fsck")


@requires_root
def test_cluster_of_format_version_1_opens(create_cluster, fuse):
    cluster = create_cluster(is_started=False)
    extract_archive(cluster, donor=create_cluster("--stores", 3, "--gateways", 1, "--sites", 1))
    with subprocess.Popen(NAMESPACE_COMMAND, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as namespace:
        assert namespace.stdout.readline()
        cluster.command_prefix = ["nsenter", f"--net=/proc/{namespace.pid}/ns/net"]
        cluster.run("cluster", "up", cluster.directory)
        check_content(cluster)


if __name__ == "__main__":
    write_archive()
