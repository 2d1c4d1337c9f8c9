"""Shared by the tests of renames and moved directories."""

import contextlib
import os
import subprocess
import threading

from harness import ROWAN_BINARY, wait_until


@contextlib.contextmanager
def mount_in_pid_namespace(cluster, name, *options):
    """Like a mount that root did not make, it cannot read the kernel stacks of its callers."""
    path = cluster.root / f"{name}.mount"
    path.mkdir()
    options = ["--foreground", "--config", cluster.config, "--state-directory", path.with_suffix(".state"), *options]
    with subprocess.Popen(["unshare", "--pid", "--kill-child", ROWAN_BINARY, "mount", "shots", path,
                           *options]) as process:
        try:
            wait_until(lambda: os.path.ismount(path), f"{path} is mounted")
            yield path
        finally:
            subprocess.run(["fusermount3", "-uzq", path], check=False)
            process.kill()


def has_rename_gap(rename_times):
    """Whether two successive renames took over 2 s, after which a mount without its caller's stack may give ESTALE."""
    return any(end_time - start_time > 2 for start_time, end_time in zip(rename_times, rename_times[2:]))


@contextlib.contextmanager
def rename_between_directories(root):
    """Keeps the kernel's rename lock of the mount at `root` busy."""
    for name in ("left/other", "right"):
        (root / name).mkdir(parents=True)
    is_finished = threading.Event()

    def rename_repeatedly():
        while not is_finished.is_set():
            os.rename(root / "left/other", root / "right/other")
            os.rename(root / "right/other", root / "left/other")

    os.rename(root / "left/other", root / "right/other")
    os.rename(root / "right/other", root / "left/other")
    renamer = threading.Thread(target=rename_repeatedly)
    renamer.start()
    try:
        yield
    finally:
        is_finished.set()
        renamer.join()
