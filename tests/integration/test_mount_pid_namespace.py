"""A live mount in a PID namespace serves the processes in that namespace, and refuses all others."""

import errno
import os
import subprocess
import sys
from pathlib import Path

import pytest

from harness import ROWAN_BINARY, wait_until
from mount_support import expect_errno, requires_root, run, wait_for_causes

pytestmark = requires_root

# Its pages are written, and its file is released, by requests of the kernel that have the thread id 0.
MAPPER = """
import fcntl, mmap, os, sys
descriptor = os.open(sys.argv[1], os.O_RDWR | os.O_CREAT)
fcntl.flock(descriptor, fcntl.LOCK_EX)
os.write(descriptor, b"old")
mmap.mmap(descriptor, 3)[:] = b"new"
"""


@pytest.fixture
def container(shots_cluster):
    """The mount point, the mount's log, and the command prefix that enters its namespace."""
    path, log_path = shots_cluster.root / "contained.mount", shots_cluster.root / "contained.log"
    path.mkdir()
    options = ["--foreground", "--config", shots_cluster.config, "--state-directory", path.with_suffix(".state")]
    command = ["unshare", "--pid", "--kill-child", ROWAN_BINARY, "mount", "shots", path, *options]
    with log_path.open("w") as log, subprocess.Popen(command, stderr=log) as process:
        try:
            wait_until(lambda: os.path.ismount(path), f"{path} is mounted")
            yield path, log_path, ["nsenter", f"--pid=/proc/{process.pid}/ns/pid_for_children"]
        finally:
            subprocess.run(["fusermount3", "-uzq", path], check=False)
            process.kill()


def test_calls_from_outside_are_refused_with_the_remedy(shots_cluster, container):
    root, log_path, _ = container
    other = shots_cluster.mount("shots").path
    (other / "queued").write_text("job")
    for call in (lambda: (root / "queued").rename(root / "claimed"), (root / "queued").read_text, (root / "new").touch,
                 lambda: os.listdir(root), lambda: root.chmod(0o700)):
        with expect_errno(errno.EACCES):
            call()
    assert os.listdir(other) == ["queued"]
    assert log_path.read_text().count("mount in the host's PID namespace") == 1


def test_process_inside_writes_maps_and_closes_a_file(shots_cluster, container):
    root, _, prefix = container
    run(*prefix, sys.executable, "-c", MAPPER, root / "index-shm")
    wait_for_causes(shots_cluster, {}, "shots")
    other = shots_cluster.mount("shots").path
    wait_until(lambda: subprocess.run(["flock", "-n", other / "index-shm", "true"], check=False).returncode == 0)
    assert (other / "index-shm").read_bytes() == b"new"


def test_refused_lookup_leaves_a_working_directory_inside_intact(container):
    root, _, prefix = container
    script = "import os, sys; os.mkdir(sys.argv[1]); os.chdir(sys.argv[1]); print(flush=True); input(); "
    script += "print(os.getcwd())"
    with subprocess.Popen([*prefix, sys.executable, "-c", script, root / "shot"], stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE, text=True) as process:
        process.stdout.readline()
        with pytest.raises(OSError):
            (root / "shot").stat()
        assert Path(process.communicate("\n")[0].strip()) == root / "shot"
