"""The guest's side of test_exporter_failover.py: a kernel NFS or SMB client. Its argument is "nfs" or "smb"."""

import errno
import fcntl
import itertools
import os
import random
import subprocess
import sys
import threading
import time
from pathlib import Path

SHOTS_ADDRESS, ASSETS_ADDRESS = "192.0.2.50", "192.0.2.51"
STEP_PREFIX = "the guest waits for "
BLOCK_BYTES = 100_003
TEXTURE_BLOCK_COUNT = 30
FAILOVER_COUNT = 2
MAX_SMB_FAILURE_COUNT = 200
# The options of docs/nfs.md and docs/samba.md.
NFS_OPTIONS = "vers=4.1,hard,actimeo=0,lookupcache=none"
SMB_OPTIONS = "vers=3.0,hard,cache=none,actimeo=0,username=root,password=password"


def make_block(index):
    return random.Random(index).randbytes(BLOCK_BYTES)


def make_blocks(count):
    return b"".join(map(make_block, range(count)))


def try_lock(descriptor, offset):
    try:
        fcntl.lockf(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, offset)
    except (BlockingIOError, PermissionError):
        return False
    return True


def wait_for_host(step):
    """Returns once the test has run its side of `step`."""
    print(f"{STEP_PREFIX}{step}.", flush=True)
    with open("/dev/console") as console:
        console.readline()


def mount_exports(protocol):
    paths = [Path(os.environ["TMPDIR"], name) for name in ("shots", "assets")]
    for path, address in zip(paths, (SHOTS_ADDRESS, ASSETS_ADDRESS)):
        path.mkdir()
        arguments = (["nfs", "-o", NFS_OPTIONS, f"{address}:/{path.name}"] if protocol == "nfs" else
                     ["cifs", "-i", "-o", SMB_OPTIONS, f"//{SHOTS_ADDRESS}/{path.name}"])
        subprocess.run(["mount", "-t", *arguments, path], check=True)
    return paths


class SharedFile:
    """Over NFS no call may fail. Over SMB one may at a failover, and the program then opens the file again."""

    def __init__(self, protocol, path, flags):
        self.path, self.flags, self.descriptor = path, flags, os.open(path, flags)
        self.max_failure_count = 0 if protocol == "nfs" else MAX_SMB_FAILURE_COUNT

    def call(self, function, *arguments):
        for failure_count in itertools.count():
            try:
                if failure_count > 0:
                    previous_descriptor, self.descriptor = self.descriptor, os.open(self.path, self.flags)
                    os.close(previous_descriptor)
                return function(self.descriptor, *arguments)
            except OSError as error:
                print(f"{function.__name__} of {self.path} failed: {error}")
                if failure_count == self.max_failure_count:
                    raise
                time.sleep(0.5)


class FrameWriter(threading.Thread):
    """Appends blocks to one open file until it is stopped."""

    def __init__(self, protocol, path):
        super().__init__(daemon=True)
        self.file = SharedFile(protocol, path, os.O_WRONLY | os.O_CREAT)
        self.block_count, self.is_stopped, self.progress = 0, False, threading.Condition()

    def run(self):
        while not self.is_stopped:
            block = make_block(self.block_count)
            assert self.file.call(os.pwrite, block, self.block_count * BLOCK_BYTES) == BLOCK_BYTES
            with self.progress:
                self.block_count += 1
                self.progress.notify()
            if self.block_count % 4 == 0:
                self.file.call(os.fsync)

    def wait_for_blocks(self, count):
        with self.progress:
            final_count = self.block_count + count
            while self.block_count < final_count:
                assert self.is_alive()
                self.progress.wait(1)

    def close(self):
        self.is_stopped = True
        self.join()
        os.close(self.file.descriptor)


def check_visibility(protocol, shots):
    with open(shots / "notes", "rb", buffering=0) as notes:
        assert notes.read() == b"first" and sorted(os.listdir(shots)) == ["notes", "scene"]
        # Linux's SMB client remembers an absent name for a second, whatever its options.
        assert protocol == "smb" or not (shots / "added").exists()
        (shots / "saved").write_bytes(make_blocks(3))
        wait_for_host("changes")
        assert os.pread(notes.fileno(), 100, 0) == b"other"
    assert (shots / "added").read_bytes() == b"added" and sorted(os.listdir(shots)) == ["added", "notes", "scene"]


def check_lost_lock(protocol, scene):
    """The host has taken the lock at offset 0."""
    try:
        os.pwrite(scene, b"x", 0)
        os.fsync(scene)
        raise AssertionError("a write succeeded after the loss of its lock")
    except OSError as error:
        assert error.errno == (errno.EIO if protocol == "nfs" else errno.EACCES), error
    try:
        os.close(scene)
    except OSError as error:
        assert error.errno == errno.EIO, error


def main(protocol):
    wait_for_host("servers")
    root, assets = mount_exports(protocol)
    shots = root / "shot"
    check_visibility(protocol, shots)
    scene = os.open(shots / "scene", os.O_RDWR)
    assert try_lock(scene, 0)
    wait_for_host("locks")
    assert not try_lock(scene, 1)

    # O_DIRECT makes each read a request with the handle from before the failovers.
    texture = SharedFile(protocol, assets / "current/assets/textures/wood", os.O_RDONLY | os.O_DIRECT)
    textures = os.open(assets / "current/assets/textures", os.O_RDONLY)
    writer = FrameWriter(protocol, shots / "frame")
    writer.start()
    for index in range(FAILOVER_COUNT):
        writer.wait_for_blocks(10)
        wait_for_host(f"failover {index}")
        writer.wait_for_blocks(5)
        for block_index in range(TEXTURE_BLOCK_COUNT):
            assert texture.call(os.pread, BLOCK_BYTES, block_index * BLOCK_BYTES) == make_block(block_index)
        if protocol == "nfs":
            assert os.listdir(textures) == ["wood"]
    writer.wait_for_blocks(10)
    writer.close()
    assert (shots / "frame").read_bytes() == make_blocks(writer.block_count)
    (shots / "block-count").write_text(str(writer.block_count))

    wait_for_host("results")
    check_lost_lock(protocol, scene)
    assert (assets / "current/assets/version").read_text() == "2"
    scene = os.open(shots / "scene", os.O_RDWR)
    assert not try_lock(scene, 0) and try_lock(scene, 2)
    wait_for_host("new locks")


if __name__ == "__main__":
    main(sys.argv[1])
