"""Mounts of VOLUME[@SNAPSHOT]:PATH."""

import errno
import mmap
import os
import subprocess

import pytest

from harness import ROWAN_BINARY, CommandError, wait_until
from mount_support import requires_root


@pytest.fixture
def whole(shots_cluster):
    root = shots_cluster.mount("shots").path
    (root / "assets/a: b").mkdir(parents=True)
    (root / "assets/a: b/file").write_text("old\n")
    shots_cluster.run("snapshot", "create", "shots", "monday")
    (root / "assets/a: b/file").write_text("new\n")
    return root


def test_mount_keeps_its_directory_across_renames_and_restarts(shots_cluster, whole):
    live, snapshot = (shots_cluster.mount(source) for source in ("shots:/assets/a: b", "shots@monday:assets//a: b/"))
    with open(live.path / "file") as file, mmap.mmap(file.fileno(), 0, mmap.MAP_PRIVATE, mmap.PROT_READ) as mapping:
        assert mapping[:] == b"new\n"
        (whole / "assets/a: b").rename(whole / "moved")
        (whole / "assets/a: b").mkdir()
        for client in (live, snapshot):
            client.kill_server()
            client.start()
        assert mapping[:] == b"new\n"
    (live.path / "directory").mkdir()
    (live.path / "file").rename(live.path / "directory/file")
    os.link(live.path / "directory/file", live.path / "link")
    assert sorted(os.listdir(whole / "moved")) == ["directory", "link"]
    assert (snapshot.path / "file").read_text() == (live.path / ".snapshots/monday/file").read_text() == "old\n"


def test_removed_directory_is_not_replaced_by_its_namesake(shots_cluster, whole):
    (whole / "empty").mkdir()
    root = shots_cluster.mount("shots:/empty").path
    (whole / "empty").rmdir()
    (whole / "empty").mkdir()
    with pytest.raises(OSError) as raised:
        (root / "file").touch()
    assert raised.value.errno in (errno.ENOENT, errno.ESTALE) and os.listdir(whole / "empty") == []


def test_repeated_mount_of_a_removed_directory_is_refused(shots_cluster, whole):
    (whole / "shot").mkdir()
    client = shots_cluster.mount("shots:/shot")
    with open(client.path / "file", "wb", 0) as file:
        (whole / "shot/file").rename(whole / "file")
        (whole / "shot").rmdir()
        (whole / "shot").mkdir()
        with pytest.raises(CommandError, match="has been removed; unmount it first"):
            client.start()
        file.write(b"still served")
    assert (whole / "file").read_bytes() == b"still served"


@pytest.mark.parametrize("source, subject", [("shots", "volume"), ("shots@monday", "snapshot")])
def test_repeated_mount_of_a_replaced_source_is_refused(shots_cluster, source, subject):
    shots_cluster.run("snapshot", "create", "shots", "monday")
    client = shots_cluster.mount(source)
    (shots_cluster.mount("shots").path / "file").touch()
    shots_cluster.run(subject, "delete", *source.split("@"), *(["--force"] if subject == "volume" else []))
    shots_cluster.run(subject, "create", *source.split("@"))
    with pytest.raises(CommandError, match=f"the {subject} that .* has been removed; unmount it first"):
        client.start()


def test_wrong_path_is_refused(shots_cluster, whole):
    (whole / "link").symlink_to("assets")
    for source, message in [("shots:/absent", '"/absent": not found'), ("shots@monday:/link", "not found"),
                            ("shots:/assets/a: b/file", "not a directory"), ("shots:/link", "symbolic link"),
                            ("shots:", "is empty"), (":/assets", "invalid volume name")]:
        with pytest.raises(CommandError, match=message):
            shots_cluster.mount(source)
        assert not shots_cluster.clients[-1].path.is_mount()
    wait_until(lambda: shots_cluster.run_json("volume", "show", "shots")["session_count"] == 1, timeout=30)


@requires_root
def test_fstab_mounts_a_subdirectory_and_all_volumes(shots_cluster, whole):
    root, options = shots_cluster.root, f"config={shots_cluster.config}"
    for name in ("sbin", "live", "monday", "all"):
        (root / name).mkdir()
    (root / "sbin/mount.rowan").symlink_to(ROWAN_BINARY.resolve())
    (root / "fstab").write_text(f"shots:/assets {root}/live rowan {options} 0 0\n* {root}/all rowan {options} 0 0\n")
    script = f"""
        mount --bind sbin /sbin
        trap 'umount -q live monday all' EXIT
        mount --fstab fstab --all >&2
        mount -t rowan -o {options} shots@monday:/assets monday >&2
        cat live/*/file monday/*/file all/shots/assets/*/file
        grep "$PWD/live " /proc/mounts | cut -d' ' -f1"""
    result = subprocess.run(["unshare", "--mount", "sh", "-ec", script], capture_output=True, text=True, timeout=120,
                            cwd=root, env={**os.environ, "XDG_STATE_HOME": root})
    assert result.stdout.split() == ["new", "old", "new", "shots:/assets"], result.stderr
