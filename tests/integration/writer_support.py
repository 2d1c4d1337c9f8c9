"""Shared by the tests of unfinished files and drains."""

import os
import signal
import subprocess
import sys
import time
from pathlib import Path

from harness import wait_until
from mount_support import run, start_python
from release_support import repeat_in_threads

PRELUDE = """import ctypes, mmap, os, signal, sys, threading, time
descriptor = os.open(sys.argv[1], os.O_RDWR | os.O_CREAT)
"""
MAPPING_SCRIPT = """os.ftruncate(descriptor, 8192)
libc = ctypes.CDLL(None); libc.mmap.restype = ctypes.c_void_p
address = ctypes.c_void_p(libc.mmap(None, 8192, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, descriptor, 0))
os.close(descriptor)
worker = threading.Thread(target=ctypes.memset, args=(address, 1, 4096)); worker.start(); worker.join()
"""
KILL_STATEMENT = "os.kill(os.getpid(), signal.SIGKILL)"


def run_writer(path, script, *command_prefix):
    subprocess.run([*command_prefix, sys.executable, "-c", PRELUDE + script, path], timeout=60)


def check_causes(cluster, expected_causes):
    """Waits until no file is open, and compares the remaining marks."""
    def get_causes():
        return {entry["path"]: entry["cause"] for entry in cluster.run_json("volume", "unfinished", "assets")}

    wait_until(lambda: "open" not in get_causes().values(), "all files are closed")
    assert get_causes() == expected_causes


def wait_until_blocked(process):
    def is_blocked():
        with open(f"/proc/{process.pid}/wchan") as file:
            return file.read() == "request_wait_answer"

    wait_until(is_blocked, f"process {process.pid} waits for the mount")


def use_old_pidfds(cluster, tmp_path, *compiler_options):
    run("gcc", "-shared", "-fPIC", *compiler_options, "-o", tmp_path / "mock.so",
        Path(__file__).with_name("mock_linux_6_12.c"))
    cluster.command_prefix = ["env", f"LD_PRELOAD={tmp_path}/mock.so"]


def kill_mapper_without_dirty_pages(mount, signal_number=signal.SIGKILL):
    writer = start_python(PRELUDE + MAPPING_SCRIPT + "libc.msync(address, 8192, 4); print(flush=True); input()",
                          mount.path / "texture-shm")
    assert writer.stdout.readline()
    # The writer is reaped before the mount reads the RELEASE.
    mount_process_id = mount.get_pid()
    os.kill(mount_process_id, signal.SIGSTOP)
    try:
        writer.send_signal(signal_number)
        writer.wait(60)
    finally:
        os.kill(mount_process_id, signal.SIGCONT)


def make_handler_script(handler):
    return f"""signal.signal(signal.SIGTERM, lambda *_: {handler})
os.write(descriptor, b'half'); os.kill(os.getpid(), signal.SIGTERM); time.sleep(60)"""


def start_long_drain(cluster):
    """Returns a publisher whose last drain has begun, which lasts for 21 s. The one before it has lasted for 4 s.

    The caller has the file `frame` open for writing.
    """
    path = cluster.mount("assets").path / "probe"

    def measure_truncation():
        start_time = time.monotonic()
        path.write_text("probe")
        return time.monotonic() - start_time

    # A publish would wait for an idle file without a drain.
    def touch_frame():
        os.utime(path.with_name("frame"))

    path.write_text("probe")
    time.sleep(2)  # In the first 2 s of a catalog's leader, the first drain is as long as the second.
    publisher = cluster.spawn("release", "publish", "assets")
    with repeat_in_threads(touch_frame):
        wait_until(lambda: measure_truncation() > 3, "the second drain has ended")
    time.sleep(1.5)  # The pause.
    return publisher
