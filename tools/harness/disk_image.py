"""An ext4 file system in a file, which can fill up, stall, or lose what has not been flushed, as at a power failure."""

import contextlib
import fcntl
import os
import struct
import subprocess
from collections.abc import Iterator
from pathlib import Path

from harness.processes import wait_until

EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2
IMAGE_SIZE = 10 << 30


class DiskImage:
    def __init__(self, mount_point: Path) -> None:
        self._mount_point = mount_point
        self._image_path = mount_point.with_suffix(".image")
        mount_point.mkdir()
        with self._image_path.open("wb") as image:
            image.truncate(IMAGE_SIZE)
        subprocess.run(["mkfs.ext4", "-q", self._image_path], check=True)
        self._mount()

    def flush(self) -> None:
        subprocess.run(["sync", "--file-system", self._mount_point], check=True)

    @contextlib.contextmanager
    def freeze(self) -> Iterator[None]:
        """Blocks every write until the context ends."""
        # The child thaws the file system when its input ends, and so also if this process is killed.
        script = 'fsfreeze --freeze "$0" && echo && read -r line; fsfreeze --unfreeze "$0"'
        with subprocess.Popen(["sh", "-c", script, self._mount_point], stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                              start_new_session=True) as child:
            assert child.stdout is not None and child.stdout.readline(), "fsfreeze has failed"
            yield

    @contextlib.contextmanager
    def fill(self) -> Iterator[None]:
        """Takes all free space until the context ends."""
        path = self._mount_point / "filler"
        with path.open("wb") as filler:
            step_bytes = IMAGE_SIZE
            while step_bytes >= 1024:
                try:
                    os.posix_fallocate(filler.fileno(), path.stat().st_size, step_bytes)
                except OSError:
                    step_bytes //= 2
        try:
            yield
        finally:
            path.unlink()

    def drop_unflushed_writes(self) -> None:
        """No process may have a file open."""
        descriptor = os.open(self._mount_point, os.O_RDONLY)
        try:
            fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
        finally:
            os.close(descriptor)
        wait_until(lambda: subprocess.run(["umount", self._mount_point], capture_output=True).returncode == 0,
                   "the kernel has closed the files of the killed processes")
        # Otherwise `mount` would reuse the loop device, whose file system is still shut down.
        wait_until(lambda: not subprocess.check_output(["losetup", "--associated", self._image_path]),
                   "no other mount namespace has the image mounted")
        self._mount()

    def unmount(self) -> None:
        subprocess.run(["umount", "--lazy", self._mount_point], check=False)

    def _mount(self) -> None:
        # With `discard`, the image occupies only as much as its files. The journal is committed only by a flush.
        subprocess.run(["mount", "-o", "loop,discard,commit=600", self._image_path, self._mount_point], check=True)
