"""Shared by the tests of transactions."""

import contextlib
import os
import subprocess
from pathlib import Path

from harness import ROWAN_BINARY, run_rowan, wait_until


def create_asset(directory):
    directory.mkdir()
    (directory / "model").write_text("old")
    return directory


def read_tree(directory):
    return {str(path.relative_to(directory)): path.read_text() for path in directory.rglob("*") if path.is_file()}


def begin_transaction(directory):
    return Path(run_rowan("transaction", "begin", directory).stdout.rstrip("\n"))


def commit_transaction(view, check=True):
    return run_rowan("transaction", "commit", view, check=check)


def list_transactions(cluster):
    return cluster.run_json("transaction", "list", "shots")


def wait_until_no_transactions(cluster, timeout=60):
    wait_until(lambda: not list_transactions(cluster), "every transaction has ended", timeout)


def run_script(directory, script, **arguments):
    return subprocess.run([ROWAN_BINARY, "transaction", "run", directory, "--", "bash", "-ec", script],
                          capture_output=True, text=True, timeout=120, **arguments)


@contextlib.contextmanager
def start_script(directory, before, after=""):
    """Runs the script `before` in `transaction run`, and then `after` once the job's standard input has ended."""
    script = f"cd {directory}; {before}\necho started; cat; {after}"
    with subprocess.Popen([ROWAN_BINARY, "transaction", "run", directory, "--", "bash", "-ec", script], text=True,
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as job:
        try:
            assert os.read(job.stdout.fileno(), len("started\n")) == b"started\n", job.stderr.read()
            yield job
        finally:
            job.kill()


def finish_script(job):
    """Returns the exit status and the standard error."""
    _, error_text = job.communicate(timeout=120)
    return job.returncode, error_text
