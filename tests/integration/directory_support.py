"""Shared by the tests of renames and moved directories."""

import contextlib
import os
import threading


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


def mount_without_ptrace(cluster, *options):
    """Like a mount that root did not make, it can read neither the system calls nor the stacks of root's callers."""
    prefix = cluster.command_prefix
    cluster.command_prefix = [*prefix, "setpriv", "--bounding-set=-sys_ptrace"]
    try:
        return cluster.mount("shots", *options).path
    finally:
        cluster.command_prefix = prefix
