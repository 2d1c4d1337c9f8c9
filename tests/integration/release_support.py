"""A small cluster with one channel, which the tests of releases share."""

import contextlib
import errno
import itertools
import os
import signal
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

from harness import ROWAN_BINARY, wait_until

STALE_MESSAGE = os.strerror(errno.ESTALE)


class SmallChannel:
    """The channel "assets", whose volume has the file `version`. It has no release at first."""

    def __init__(self, create_cluster, *options):
        self.cluster = create_cluster("--stores", 3, "--gateways", 1, "--sites", 1, *options)
        self.cluster.run("volume", "create", "assets")
        self.source = self.cluster.mount("assets").path

    def publish(self, text):
        (self.source / "version").write_text(text)
        self.cluster.run("release", "publish", "assets", timeout=60)

    def list_releases(self):
        return [entry["release"] for entry in self.cluster.run_json("release", "list", "assets")]

    def wait_until_retired(self, number):
        wait_until(lambda: number not in self.list_releases(), f"release {number} is retired", 120)

    def mount(self, *options, **arguments):
        return self.cluster.mount_release("assets", *options, **arguments)


def start_job(mount_points, script, *options):
    """Runs `script` with a pin on each of `mount_points`, and waits for its first line, which must be "started".

    The job has no mount namespace, so the mounts themselves must keep its pins.
    """
    prefix = [word for path in mount_points
              for word in (ROWAN_BINARY, "release", "exec", path, "--no-namespace", *options, "--")]
    job = subprocess.Popen([*prefix, "bash", "-c", script], stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                           stderr=subprocess.STDOUT, text=True, bufsize=1)
    # Unbuffered, because `communicate` does not return what `readline` has read ahead.
    assert os.read(job.stdout.fileno(), len("started\n")) == b"started\n"
    return job


def kill_supervisors(job, count):
    """Kills the first `count` processes of the chain that starts at `job`, so that none of them can react."""
    pids = [job.pid]
    while len(pids) < count:
        with open(f"/proc/{pids[-1]}/task/{pids[-1]}/children") as children:
            pids.append(int(children.read()))
    for signal_number, pid in itertools.product([signal.SIGSTOP, signal.SIGKILL], reversed(pids)):
        os.kill(pid, signal_number)
    job.wait(60)


def format_orphan_script(path):
    """The subshell outlives its parent, and reads `path` after a line of input."""
    return f"exec 3<&0; (echo started; read line <&3; cat {path}) & wait"


@contextlib.contextmanager
def repeat_in_threads(*steps):
    """Calls each of `steps` repeatedly until the block ends, and then raises the first failure."""
    stop_event = threading.Event()

    def repeat_step(step):
        while not stop_event.wait(0.02):
            step()
        step()

    with ThreadPoolExecutor(len(steps)) as executor:
        futures = [executor.submit(repeat_step, step) for step in steps]
        try:
            yield
        finally:
            stop_event.set()
        for future in futures:
            future.result()


@contextlib.contextmanager
def freeze_disk(directory):
    subprocess.run(["fsfreeze", "--freeze", directory], check=True)
    try:
        yield
    finally:
        subprocess.run(["fsfreeze", "--unfreeze", directory], check=True)
