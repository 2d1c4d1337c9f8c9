"""Shared by the tests of `import` and `export`."""

import hashlib
import os
import random
import socket
import stat
import subprocess

from harness import CommandError, wait_until

MIB = 1 << 20


def describe_tree(root):
    """Returns everything that a copy must preserve, by relative path."""
    root = os.fsencode(root)
    paths = [root]
    for directory, directory_names, file_names in os.walk(root):
        paths += [os.path.join(directory, name) for name in directory_names + file_names]
    description = {}
    first_links = {}
    for path in sorted(paths):
        status = os.lstat(path)
        relative_path = os.path.relpath(path, root)
        content = os.readlink(path) if stat.S_ISLNK(status.st_mode) else None
        if stat.S_ISREG(status.st_mode):
            with open(path, "rb") as file:
                content = hashlib.file_digest(file, "sha1").hexdigest()
        xattrs = {name: os.getxattr(path, name, follow_symlinks=False)
                  for name in os.listxattr(path, follow_symlinks=False)}
        description[relative_path] = (status.st_mode, status.st_uid, status.st_gid, status.st_mtime_ns, status.st_rdev,
                                      content, xattrs, first_links.setdefault(status.st_ino, relative_path))
    return description


def create_varied_tree(root):
    generator = random.Random(1)
    for size in (0, 1, 4096, MIB, 5 * MIB + 3):
        (root / f"size-{size}").write_bytes(generator.randbytes(size))
    for name in (b"\xff\xfe", b"line\nbreak", b"n" * 255, b"-", b"a:b@c"):
        (root / os.fsdecode(name)).write_bytes(name)
    (root / "a/b/empty").mkdir(parents=True)
    (root / "a/b/texture").write_bytes(b"texture")
    os.link(root / "a/b/texture", root / "link-1")
    os.link(root / "a/b/texture", root / "a/link-2")
    os.symlink("/nonexistent/target", root / "dangling")
    os.symlink("a", root / "directory-symlink")
    os.mkfifo(root / "fifo")
    with socket.socket(socket.AF_UNIX) as unix_socket:
        unix_socket.bind(str(root / "socket"))
    with (root / "sparse").open("wb") as file:
        file.seek(20 * MIB)
        file.write(b"data")
        file.truncate(64 * MIB)
    os.setxattr(root / "size-1", "user.colour", b"\0\xffred")
    os.setxattr(root / "a", "user.empty", b"")
    subprocess.run(["setfacl", "-m", "u:1234:r", root / "size-4096"], check=True)
    subprocess.run(["setfacl", "-d", "-m", "g:77:rwx", root / "a"], check=True)
    if os.geteuid() == 0:
        os.mknod(root / "device", stat.S_IFCHR | 0o640, os.makedev(1, 3))
        os.chown(root / "size-1", 1234, 5678)
        os.chown(root / "dangling", 11, 22, follow_symlinks=False)
    (root / "size-1").chmod(0o6755)
    (root / "a").chmod(0o3775)
    os.utime(root / "size-0", ns=(1, -1_234_567_891))
    os.utime(root / "dangling", ns=(5, 1_000_000_007), follow_symlinks=False)
    os.utime(root / "a/b", ns=(0, 1_600_000_000_123_456_789))


def create_many_files(root, file_count, content_size=2000):
    for index in range(file_count):
        directory = root / str(index % 37)
        directory.mkdir(exist_ok=True)
        (directory / str(index)).write_bytes(os.urandom(content_size))


def create_files(root, *paths):
    for path in paths:
        (root / path).parent.mkdir(parents=True, exist_ok=True)
        (root / path).write_text(path)


def list_files(root):
    return sorted(str(path.relative_to(root)) for path in root.rglob("*") if not path.is_dir())


def start_damaged_cluster(cluster):
    """A store may find the damage at once. The cluster is then never healthy, but must have no other problem."""
    try:
        cluster.start("--timeout", 10)
    except CommandError as error:
        assert "is not healthy" in str(error)

        def has_only_damage():
            findings = cluster.try_json("status").get("findings")
            return findings is not None and all(" objects " in finding["description"] for finding in findings)

        wait_until(has_only_damage, "the damage is the only problem")


def damage_file(cluster, marker):
    """Corrupts every copy of the data that contains `marker`."""
    wait_until(lambda: cluster.run_json("fsck")["under_replicated_object_count"] == 0, "all copies are stored")
    cluster.stop()
    for path in cluster.directory.glob("nodes/store-*/data/objects/segments/*"):
        with path.open("r+b") as file:
            if (offset := file.read().find(marker)) >= 0:
                os.pwrite(file.fileno(), bytes(len(marker)), offset)
    start_damaged_cluster(cluster)
