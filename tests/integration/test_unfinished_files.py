"""No release contains a file whose writing was cut short (I17)."""

import contextlib
import errno
import os
import signal
import socket
import subprocess
import time
from pathlib import Path

import pytest

from harness import wait_until
from mount_support import MIB, expect_errno, requires_root, run, start_python, wait_for_causes

# Each script overwrites the first half of "oldold", reports that, and waits with the file open.
WRITER_SCRIPTS = {
    "write": "os.write(descriptor, b'NEW')",
    "duplicate": "os.write(descriptor, b'NEW'); os.close(os.dup(descriptor))",
    "thread": """thread = threading.Thread(target=os.write, args=(descriptor, b'NEW')); thread.start(); thread.join()
threading.Thread(target=time.sleep, args=(600,)).start()""",
    "map-shm": """libc = ctypes.CDLL(None); libc.mmap.restype = ctypes.c_void_p
address = libc.mmap(None, 6, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, descriptor, 0)
os.close(descriptor); ctypes.memmove(address, b'NEW', 3)""",
}


@pytest.fixture
def assets_cluster(create_cluster, fuse):
    cluster = create_cluster("--sites", 1, "--gateways", 1)
    cluster.run("volume", "create", "assets", "--quota", "4M")
    return cluster


def start_writer(path, kind="write"):
    path.write_bytes(b"oldold")
    writer = start_python(f"""import ctypes, mmap, os, sys, threading, time
descriptor = os.open(sys.argv[1], os.O_RDWR)
{WRITER_SCRIPTS[kind]}
print(flush=True); input()""", path)
    assert writer.stdout.readline()
    return writer


def get_publish_error(cluster, *arguments):
    result = cluster.run("release", "publish", "assets", *arguments, "--file-timeout", 1, check=False)
    assert result.returncode != 0, "a half-written file was released"
    return result.stderr


@pytest.mark.parametrize("options", [(), ("--write-back",)], ids=["default", "write-back"])
def test_files_of_killed_writers_are_not_released(assets_cluster, options):
    root = assets_cluster.mount("assets", *options).path
    for kind in WRITER_SCRIPTS:
        writer = start_writer(root / kind, kind)
        writer.send_signal(signal.SIGTERM if kind == "duplicate" else signal.SIGKILL)
        writer.wait()
    assert "a signal killed" in get_publish_error(assets_cluster)
    with open(root / "write", "ab") as file:
        file.write(b" and another writer's close")
    wait_for_causes(assets_cluster, {f"/{kind}": "writer-killed" for kind in WRITER_SCRIPTS})

    (root / "write").write_bytes(b"whole")
    (root / "thread").unlink()
    os.link(root / "map-shm", root / "newer link")
    refusal = assets_cluster.run("volume", "unfinished", "assets", "--accept", "map-shm", "--accept", "absent",
                                 check=False)
    assert refusal.returncode == 1 and "absent" in refusal.stderr
    assets_cluster.run("volume", "unfinished", "assets", "--accept", "map-shm", "--accept", "/duplicate")
    assets_cluster.run("release", "publish", "assets")
    released = assets_cluster.mount_release("assets").path / "current/assets"
    assert [(released / name).read_bytes() for name in ("write", "duplicate")] == [b"whole", b"NEWold"]


def test_replaced_link_of_an_unfinished_file_is_neither_listed_nor_accepted(assets_cluster):
    root = assets_cluster.mount("assets").path
    (root / "versions").mkdir()
    writer = start_writer(root / "versions/half")
    writer.kill()
    writer.wait()
    wait_for_causes(assets_cluster, {"/versions/half": "writer-killed"})
    os.link(root / "versions/half", root / "latest")
    (root / "temporary").write_text("whole")
    (root / "temporary").rename(root / "latest")
    assert assets_cluster.run("volume", "unfinished", "assets", "--accept", "latest", check=False).returncode == 1
    wait_for_causes(assets_cluster, {"/versions/half": "writer-killed"})
    label = f"inode:{(root / 'versions/half').stat().st_ino}"
    assert '"/versions/half"' in get_publish_error(assets_cluster)
    assert assets_cluster.run_json("volume", "unfinished", "assets", "--accept", label) == []


def test_status_names_the_file_that_would_block_the_next_publish(assets_cluster):
    root = assets_cluster.mount("assets").path
    assets_cluster.run("release", "publish", "assets")
    writer = start_writer(root / "texture")
    assert "/texture" not in assets_cluster.run("status").stdout
    writer.kill()
    writer.wait()
    wait_for_causes(assets_cluster, {"/texture": "writer-killed"})
    assert "/texture" in assets_cluster.run("status").stdout
    assets_cluster.run("volume", "unfinished", "assets", "--accept", "texture")
    assert "/texture" not in assets_cluster.run("status").stdout


def test_normal_exits_and_killed_processes_that_did_not_write_finish_a_file(assets_cluster):
    root = assets_cluster.mount("assets").path
    run("sh", "-c", "exec > exit; echo whole; exit 0", cwd=root)
    assert subprocess.run(["sh", "-c", "exec > failure; echo whole; exit 9"], cwd=root).returncode == 9
    with open(root / "inherited", "wb", buffering=0) as file:
        file.write(b"first half")
        child = subprocess.Popen(["sleep", "600"], stdout=file)
        child.kill()
        child.wait()
        file.write(b", second half")
    assets_cluster.run("release", "publish", "assets")


@requires_root
@pytest.mark.parametrize("mode", ["regular", "lazy", "write-back", "forced", pytest.param(
    "detached", marks=pytest.mark.xfail(reason="spec-6: the mount cannot hold its superblock", strict=False))])
def test_close_that_a_stopped_mount_has_not_read_at_its_unmount(assets_cluster, mode):
    """A mapping delays the RELEASE beyond the FLUSH, until the mount is stopped."""
    mount = assets_cluster.mount("assets", *["--write-back"] * (mode == "write-back"))
    writer = start_python("""import ctypes, mmap, os, sys
os.chdir(sys.argv[1])
if sys.argv[2] == 'detached':
    assert os.system(f'umount --lazy {sys.argv[1]}') == 0
descriptor = os.open('wood.tx', os.O_RDWR | os.O_CREAT)
os.write(descriptor, b'whole')
libc = ctypes.CDLL(None); libc.mmap.restype = ctypes.c_void_p
assert libc.mmap(None, 5, mmap.PROT_READ, mmap.MAP_PRIVATE, descriptor, 0) != 2**64 - 1
os.close(descriptor); print(flush=True); input()""", mount.path, mode)
    assert writer.stdout.readline()
    unmount = ["umount", "--no-canonicalize", "--internal-only", mount.path]
    pid = mount.get_pid()
    os.kill(pid, signal.SIGSTOP)
    try:
        if mode in ("lazy", "forced"):
            run(*unmount, "--lazy", *["--force"] * (mode == "forced"))
        writer.communicate("\n", 60)
        # That of a block mount waits for the server.
        unmounter = subprocess.Popen(unmount if mode in ("regular", "write-back") else ["true"])
        wait_until(lambda: str(mount.path) not in Path("/proc/self/mounts").read_text(), "the mount is detached")
    finally:
        os.kill(pid, signal.SIGCONT)
    assert unmounter.wait(60) == 0
    wait_until(lambda: assets_cluster.run_json("volume", "show", "assets")["session_count"] == 0, "the mount has ended")
    causes = [entry["cause"] for entry in assets_cluster.run_json("volume", "unfinished", "assets")]
    assert causes == ["session-ended"] * (mode == "forced")


@requires_root
def test_stopped_mount_above_the_mount_point_blocks_at_most_one_thread(assets_cluster):
    outer = assets_cluster.mount("assets")
    assets_cluster.run("volume", "create", "shots")
    inner_path, pid_path = outer.path / "inner", assets_cluster.root / "inner.pid"
    inner_path.mkdir()
    assets_cluster.run("mount", "shots", inner_path, "--pid-file", pid_path,
                       "--state-directory", assets_cluster.root / "inner")
    directory, outer_pid = os.open(inner_path, os.O_PATH), outer.get_pid()
    os.kill(outer_pid, signal.SIGSTOP)
    try:
        for index in range(5):
            os.close(os.open(str(index), os.O_CREAT | os.O_WRONLY, dir_fd=directory))
            time.sleep(0.1)
        wait_states = [path.read_text() for path in Path(f"/proc/{int(pid_path.read_text())}/task").glob("*/wchan")]
        assert wait_states.count("request_wait_answer") == 1, wait_states
    finally:
        os.kill(outer_pid, signal.SIGCONT)
        os.close(directory)
        run("umount", "--lazy", inner_path)


@requires_root
def test_file_that_is_open_at_a_forced_unmount_is_not_released_even_from_a_snapshot(assets_cluster):
    root = assets_cluster.mount("assets").path
    writer = start_writer(root / "wood.tx", "duplicate")
    subprocess.run(["umount", "-f", root], capture_output=True)
    wait_until(lambda: assets_cluster.run_json("volume", "show", "assets")["session_count"] == 0, "the mount has ended")
    writer.communicate("\n", 60)
    assert f'host "{socket.gethostname()}" lost its session while writing "/wood.tx"' in get_publish_error(
        assets_cluster)

    assets_cluster.run("snapshot", "create", "assets", "half")
    assets_cluster.run("volume", "unfinished", "assets", "--accept", "wood.tx")
    wait_for_causes(assets_cluster, {"/wood.tx": "session-ended"}, "assets@half")
    assert "--allow-unfinished" in get_publish_error(assets_cluster, "assets@half")
    assets_cluster.run("release", "publish", "assets", "assets@half", "--allow-unfinished")


def test_file_that_exceeded_the_quota_is_not_released(assets_cluster):
    root = assets_cluster.mount("assets").path
    with expect_errno(errno.EDQUOT):
        (root / "large").write_bytes(bytes(8 * MIB))
    assert '"/large" failed' in get_publish_error(assets_cluster)


@pytest.mark.parametrize("is_closed_first", [False, True], ids=["open", "closed"])
def test_file_whose_buffered_writes_failed_does_not_replace_a_good_one(shots_cluster, is_closed_first):
    writer = shots_cluster.mount("shots", "--write-back", "--gateway", "gateway-0", "--no-failover")
    other = shots_cluster.mount("shots", "--gateway", "gateway-1")
    root = writer.path
    good_content = b"g" * 4096
    (root / "good").write_bytes(good_content)
    file = open(root / "temporary", "wb", buffering=0)
    file.write(b"header")
    os.fsync(file)
    # The buffered write fails because another host changes the file while the writer is silent.
    os.kill(shots_cluster.get_pid("gateway-0"), signal.SIGSTOP)
    file.write(bytes(8192))
    os.kill(writer.get_pid(), signal.SIGSTOP)
    try:
        os.truncate(other.path / "temporary", 1)
    finally:
        os.kill(writer.get_pid(), signal.SIGCONT)
        os.kill(shots_cluster.get_pid("gateway-0"), signal.SIGCONT)
    if is_closed_first:
        with expect_errno(errno.EIO):
            file.close()
        wait_for_causes(shots_cluster, {"/temporary": "write-back-failed"}, "shots")
    with pytest.raises(OSError):
        os.rename(root / "temporary", root / "good")
    with pytest.raises(OSError):
        os.link(root / "temporary", root / "link")
    with contextlib.suppress(OSError):
        file.close()
    assert (root / "good").read_bytes() == good_content


def test_failed_import_is_listed_and_can_be_accepted(assets_cluster, tmp_path):
    (tmp_path / "large").write_bytes(b"x" * 8 * MIB)
    assert assets_cluster.run("import", tmp_path, "assets:/textures", check=False).returncode == 1
    wait_for_causes(assets_cluster, {"/textures": "session-ended"})
    assets_cluster.run("snapshot", "create", "assets", "half")
    assert 'importing "/textures"' in get_publish_error(assets_cluster, "assets@half")
    assert assets_cluster.run_json("volume", "unfinished", "assets", "--accept", "textures/") == []
    assets_cluster.run("release", "publish", "assets")
