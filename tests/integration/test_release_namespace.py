"""`release exec` as root, on a host whose mounts propagate: `current` is then a symlink in the job's own namespace."""

import os
import signal
import subprocess
from itertools import takewhile

import pytest

from harness import ROWAN_BINARY, wait_until
from mount_support import requires_root, run

pytestmark = requires_root

END_MARKER = "end-of-output"


@pytest.fixture
def client(create_cluster, fuse):
    """A release mount below a shared mount. The file `number` of releases 1 and 2 has their number."""
    cluster = create_cluster("--gateways", 1, "--sites", 1)
    cluster.run("volume", "create", "assets")
    source = cluster.mount("assets").path
    for number in "12":
        (source / "number").write_text(number + "\n")
        cluster.run("release", "publish", "assets")
    run("mount", "--bind", "--make-shared", cluster.root, cluster.root)
    yield cluster.mount_release("assets")
    run("umount", "--lazy", cluster.root)


def start_job(client):
    """Returns a function that runs a command in a shell that is pinned to release 1, and returns its output."""
    shell = subprocess.Popen([ROWAN_BINARY, "release", "exec", client.path, "--release", "1", "--", "sh"], text=True,
                             stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, bufsize=1)

    def run_command(command):
        shell.stdin.write(f"timeout --signal=KILL 60 {command} || echo failed; echo {END_MARKER}\n")
        # Waits for the command's exit, so that none of its output is attributed to the next command.
        return "".join(takewhile(lambda line: line.strip() != END_MARKER, shell.stdout)).strip()

    return run_command


def test_walk_through_current_sends_no_request(client):
    run_command = start_job(client)
    path = client.path / "current/assets/number"
    assert run_command(f"realpath {path}") == f"{client.path}/releases/1/assets/number"
    assert [run_command(f"cat {path}") for _ in range(2)] == ["1", "1"]
    assert path.read_text() == "2\n"
    os.kill(client.get_pid(), signal.SIGSTOP)
    try:
        assert run_command(f"cat {path}") == "1"
    finally:
        os.kill(client.get_pid(), signal.SIGCONT)


def test_job_continues_on_the_next_mount(client):
    run_command = start_job(client)
    command = f"cat {client.path}/current/assets/number"
    assert run_command(command) == "1"
    client.stop()
    assert run_command(f"stat -f -c %T {client.path}/releases 2>/dev/null") == "failed"
    wait_until(lambda: run_command(f"readlink {client.path}/current") == "failed",
               "the job has seen the unmount")
    client.start()
    assert run_command(command) == "1"


def test_nested_job_gets_its_own_release_or_an_error(client):
    run_command = start_job(client)
    template = f"{ROWAN_BINARY} release exec {client.path} {{}} -- cat {client.path}/current/assets/number"
    unprivileged_template = "setpriv --bounding-set=-sys_admin " + template
    assert run_command(template.format("--release 2")) == "2"
    assert run_command(template.format("")) == run_command(unprivileged_template.format("")) == "1"
    assert "an enclosing job" in run_command(unprivileged_template.format("--release 2"))
