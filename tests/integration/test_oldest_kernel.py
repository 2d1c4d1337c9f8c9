"""All processes work with only the system calls and FUSE features of Linux 4.18 (mock_linux_4_18.c)."""

import fcntl
import mmap
import os
import shutil
import subprocess
from pathlib import Path

import pytest

from harness import ROWAN_BINARY, run_rowan
from mapping_support import (NUMPY_READER_SCRIPT, NUMPY_SUM_LINE, NUMPY_WRITER_SCRIPT, check_lmdb, check_sqlite,
                             run_python)
from mount_support import MIB, requires_root, run, run_concurrently

pytestmark = requires_root


@pytest.fixture
def old_cluster(create_cluster, fuse, tmp_path):
    """A cluster with the volume "shots", whose nodes, clients and commands all run under the mock."""
    run("gcc", "-shared", "-fPIC", f'-DBLOCKED_READS_PATH="{tmp_path}/blocked_reads"', "-o", tmp_path / "mock.so",
        Path(__file__).with_name("mock_linux_4_18.c"))
    (tmp_path / "blocked_reads").touch()
    cluster = create_cluster(is_started=False)
    cluster.command_prefix = ["env", f"LD_PRELOAD={tmp_path}/mock.so"]
    run_rowan("cluster", "up", cluster.directory, "--stores", 3, "--gateways", 1, "--sites", 1,
              "--set", "cache_size=128M", command_prefix=cluster.command_prefix)
    cluster.run("volume", "create", "shots")
    return cluster


def test_release_and_snapshot_mounts_list_and_read(old_cluster):
    root = old_cluster.mount("shots").path
    (root / "comp").mkdir()
    (root / "comp/first").write_text("1")
    old_cluster.run("snapshot", "create", "shots", "monday")
    old_cluster.run("release", "publish", "shots")
    release = old_cluster.mount_release("shots")
    for directory in (release.path / "current/shots", old_cluster.mount("shots@monday").path,
                      root / ".snapshots/monday"):
        assert os.listdir(directory / "comp") == ["first"]
        assert (directory / "comp/first").read_text() == "1"
    assert os.listdir(release.path / "releases") == ["1"]

    (root / "comp/first").rename(root / "comp/second")
    release.kill_server()
    old_cluster.run("release", "publish", "shots")
    assert os.listdir(release.path / "current/shots/comp") == ["second"]
    assert sorted(os.listdir(release.path / "releases")) == ["1", "2"]
    listing = old_cluster.run("release", "exec", release.path, "--release", 1, "--",
                              "ls", release.path / "current/shots/comp")
    assert listing.stdout == "first\n"


@pytest.mark.parametrize("options", [(), ("--write-back", "--kernel-cache")], ids=["default", "cached"])
def test_live_mount_notifies_the_kernel_and_is_replaced(old_cluster, options):
    writer, reader = (old_cluster.mount("shots", *options) for _ in range(2))
    data = os.urandom(MIB + 100)
    (writer.path / "frame").write_bytes(data)
    with open(reader.path / "frame", "rb", buffering=0) as file:
        with mmap.mmap(file.fileno(), 0, mmap.MAP_PRIVATE, mmap.PROT_READ) as mapping:
            assert mapping[:] == data
            fcntl.flock(file, fcntl.LOCK_SH)
        for replace_server in (reader.kill_server, reader.start):
            replace_server()
            with open(writer.path / "frame", "ab") as appender:
                appender.write(b"more")
            data += b"more"
            assert (reader.path / "frame").stat().st_size == len(data)
            assert os.pread(file.fileno(), 2 * MIB, 0) == data


@pytest.mark.parametrize("options", [(), ("--no-leases",)], ids=["default", "no-leases"])
def test_execve_does_not_wait_for_its_own_lock(old_cluster, tmp_path, options):
    mount = old_cluster.mount("shots", *options)
    (mount.path / "tools/1/bin").mkdir(parents=True)
    program = shutil.copy("/bin/true", mount.path / "tools/1/bin")
    run(program)
    mount.start()
    run_concurrently(*[lambda: run(program)] * 80)
    assert (tmp_path / "blocked_reads").read_text() == ""


def test_programs_with_shared_mappings_work(old_cluster):
    local, remote = (old_cluster.mount("shots", "--mappable-files", "*-shm,*.mdb,*.npy").path for _ in range(2))
    check_sqlite(local, remote)
    check_lmdb(local, remote, uses_writable_map=True)
    run_python(NUMPY_WRITER_SCRIPT, local / "points.npy")
    assert run_python(NUMPY_READER_SCRIPT, remote / "points.npy") == NUMPY_SUM_LINE


def test_import_export_and_shutdown(old_cluster, tmp_path):
    (tmp_path / "source").mkdir()
    (tmp_path / "source/frame").write_bytes(os.urandom(5 * MIB))
    (tmp_path / "source/link").symlink_to("frame")
    old_cluster.run("import", tmp_path / "source", "shots:comp")
    old_cluster.run("export", "shots:comp", tmp_path / "copy")
    run("diff", "--recursive", "--no-dereference", tmp_path / "source", tmp_path / "copy")
    run_rowan("cluster", "down", old_cluster.directory, command_prefix=old_cluster.command_prefix)
    assert not any(map(old_cluster.find_pid, old_cluster.list_nodes()))


def test_export_reports_an_error_of_write_back(old_cluster, tmp_path):
    (old_cluster.mount("shots").path / "frame").write_bytes(os.urandom(16 * MIB))
    # The file system accepts the data, but its sparse image cannot grow beyond 8 MiB.
    script = """mkdir small disk; mount -t tmpfs -o size=8M none small
        mkfs.ext4 -q -O ^has_journal -N 64 small/image 64M >/dev/null; mount -o loop small/image disk
        echo old >disk/frame; sync disk/frame
        "$@" >&2 || head -c 4 disk/frame"""
    result = subprocess.run(["unshare", "--mount", "sh", "-ec", script, "sh", *old_cluster.command_prefix, ROWAN_BINARY,
                             "--config", old_cluster.config, "export", "shots:frame", "disk/frame"],
                            cwd=tmp_path, capture_output=True)
    assert b"cannot flush" in result.stderr and result.stdout == b"old\n"


def test_mount_of_all_volumes_is_refused(old_cluster, tmp_path):
    result = old_cluster.run("mount", "--all", tmp_path, check=False)
    assert result.returncode == 1
    assert "--all needs Linux 5.14 or later" in result.stderr
