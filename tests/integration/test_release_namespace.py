"""`release exec` makes `current` a symlink in the job's own mount namespace, which still follows the host's mounts."""

import contextlib
import os
import shlex
import shutil
import signal
import subprocess
from itertools import takewhile

import pytest

from harness import ROWAN_BINARY, wait_until
from mount_support import requires_root, run
from release_support import STALE_MESSAGE, SmallChannel, format_orphan_script, kill_supervisors

pytestmark = requires_root

END_MARKER = "end-of-output"
AS_USER = ["setpriv", "--reuid=1000", "--regid=1000", "--clear-groups"]
AS_RESTRICTED_ROOT = ["setpriv", "--bounding-set=-sys_admin"]
IN_CONTAINER = ["unshare", "--mount", "--propagation=private"]


@pytest.fixture
def channel(create_cluster, fuse):
    """The file `version` of releases 1 and 2 has their number."""
    if subprocess.run([*AS_USER, "unshare", "--map-root-user", "--mount", "true"]).returncode != 0:
        pytest.skip("the jobs need user namespaces")
    channel = SmallChannel(create_cluster)
    for number in "12":
        channel.publish(number + "\n")
    root = channel.cluster.root
    run("mount", "--bind", "--make-private", root, root)
    # uid 1000 may be unable to reach the build directory.
    channel.program = shutil.copy(f"{ROWAN_BINARY}-exec", root / "rowan-exec")
    yield channel
    run("umount", "--lazy", root)


@contextlib.contextmanager
def start_shell(channel, client, *prefix):
    """Yields a function that runs a command in a shell that is pinned to release 1, and returns its output."""
    with subprocess.Popen([*prefix, channel.program, client.path, "--release", "1", "--", "sh"], text=True, cwd="/",
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, bufsize=1) as shell:
        def run_command(command):
            shell.stdin.write(f"timeout --signal=KILL 60 {command} || echo failed; echo {END_MARKER}\n")
            # Waits for the command's exit, so that none of its output is attributed to the next command.
            return "".join(takewhile(lambda line: line.strip() != END_MARKER, shell.stdout)).strip()

        yield run_command


def check_walk_sends_no_request(client, run_command):
    path = client.path / "current/assets/version"
    assert run_command(f"realpath {path}") == f"{client.path}/releases/1/assets/version"
    assert [run_command(f"cat {path}") for _ in range(2)] == ["1", "1"]
    assert path.read_text() == "2\n"
    os.kill(client.get_pid(), signal.SIGSTOP)
    try:
        assert run_command(f"cat {path}") == "1"
    finally:
        os.kill(client.get_pid(), signal.SIGCONT)


def check_job_continues_on_next_mount(client, run_command):
    client.stop()
    assert run_command(f"stat -f -c %T {client.path}/releases 2>/dev/null") == "failed"
    wait_until(lambda: run_command(f"readlink {client.path}/current") == "failed", "the job has seen the unmount")
    client.start()
    assert run_command(f"cat {client.path}/current/assets/version") == "1"
    assert (client.path / "current/assets/version").read_text() == "2\n"


@pytest.mark.parametrize("prefix", [[], AS_USER, AS_RESTRICTED_ROOT], ids=["root", "user", "root without SYS_ADMIN"])
def test_job_sends_no_request_nests_and_survives_a_remount(channel, prefix):
    run("mount", "--make-shared", channel.cluster.root)
    client = channel.mount()
    with start_shell(channel, client, *prefix) as run_command:
        check_walk_sends_no_request(client, run_command)
        capabilities_command = "grep -E ^(Uid|Gid|CapEff) /proc/self/status".split()
        expected_text = subprocess.check_output([*prefix, *capabilities_command], text=True).strip()
        assert run_command(shlex.join(capabilities_command)) == expected_text
        template = f"{channel.program} {client.path} {{}} -- cat {client.path}/current/assets/version"
        assert [run_command(template.format(option)) for option in ("--release 2", "")] == ["2", "1"]
        assert "an enclosing job" in run_command(template.format("--release 2 --no-namespace"))
        with start_shell(channel, client, *prefix, channel.program, client.path, "--") as run_nested_command:
            check_walk_sends_no_request(client, run_nested_command)
            check_job_continues_on_next_mount(client, run_command)
            wait_until(lambda: run_nested_command(f"cat {client.path}/current/assets/version") == "1",
                       "the nested job reads again")


@pytest.mark.parametrize("prefix", [[], AS_USER], ids=["root", "user"])
def test_job_without_propagation_has_a_namespace_only_in_a_container(channel, prefix):
    """The namespace could not follow a remount, which a container does not see in any case."""
    client = channel.mount()
    with start_shell(channel, client, *IN_CONTAINER, *prefix) as run_command:
        check_walk_sends_no_request(client, run_command)
    with start_shell(channel, client, *prefix) as run_command:
        assert run_command("readlink /proc/self/ns/mnt") == os.readlink("/proc/self/ns/mnt")
        check_job_continues_on_next_mount(client, run_command)


def test_job_without_user_namespaces_stays_pinned(channel):
    run("mount", "--make-shared", channel.cluster.root)
    client = channel.mount()
    script = 'echo 0 > /proc/sys/user/max_user_namespaces && exec "$@"'
    prefix = ["unshare", "--map-root-user", "sh", "-c", script, "sh", *AS_RESTRICTED_ROOT]
    with start_shell(channel, client, *prefix) as run_command:
        assert run_command(f"stat -f -c %T {client.path}") != "tmpfs"
        assert run_command(f"cat {client.path}/current/assets/version") == "1"


@pytest.mark.parametrize("prefix", [[], AS_USER], ids=["root", "user"])
@pytest.mark.parametrize("limits", [[], ["prlimit", "--locks=100"]], ids=["first limit", "second limit"])
def test_orphaned_job_without_a_namespace_cannot_overwrite_its_tag(channel, prefix, limits):
    root = channel.mount().path
    script = "ulimit -x 100 -m 1000000 -R 1000000 || exit; echo 50000 > /proc/$$/timerslack_ns;"
    command = [*limits, *prefix, channel.program, root, "--", "bash", "-c",
               script + format_orphan_script(root / "current/assets/version")]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True,
                          cwd="/") as job:
        assert os.read(job.stdout.fileno(), 100) == b"started\n"
        kill_supervisors(job, 2)
        assert STALE_MESSAGE in job.communicate("\n", 60)[0]


def test_job_without_a_namespace_gets_no_uninitialized_limit(channel):
    with start_shell(channel, channel.mount()) as run_command:
        template = "/usr/bin/python3 -c 'import resource; print(resource.prlimit(0, 10{}))'"
        assert "failed" not in run_command(template.format(""))
        assert "PermissionError" in run_command(template.format(", (5, 5)"))


def test_job_without_a_namespace_contains_another_release_only_in_one(channel):
    client = channel.mount()
    template = f"{channel.program} {client.path} {{}} -- cat {client.path}/current/assets/version"
    with start_shell(channel, client) as run_command:
        assert "an enclosing job" in run_command(template.format("--release 2 --no-namespace"))
        assert [run_command(template.format(option)) for option in ("--release 2", "--no-namespace")] == ["2", "1"]


@pytest.mark.parametrize("prefix", [
    [], pytest.param(AS_USER, marks=pytest.mark.xfail(reason="host-1: in a user namespace it gets EACCES",
                                                      raises=AssertionError))], ids=["root", "user"])
def test_working_directory_in_the_mount_point_survives_a_remount(channel, prefix):
    run("mount", "--make-shared", channel.cluster.root)
    client = channel.mount()
    with start_shell(channel, client, *prefix) as run_command:
        assert run_command(f"true; cd {client.path}; cat current/assets/version") == "1"
        check_job_continues_on_next_mount(client, run_command)
        assert run_command("cat current/assets/version") == "1"


def test_job_sees_a_mount_below_its_release(channel, tmp_path):
    run("mount", "--make-shared", channel.cluster.root)
    client = channel.mount()
    (tmp_path / "version").write_text("override\n")
    run("mount", "--bind", tmp_path, client.path / "releases/1/assets")
    try:
        with start_shell(channel, client) as run_command:
            assert run_command(f"cat {client.path}/current/assets/version") == "override"
    finally:
        run("umount", client.path / "releases/1/assets")


def test_exec_program_names_a_bad_argument():
    for arguments, message in [(["/mnt"], "COMMAND are required"), (["/mnt", "--release", "x", "--", "true"], '"x"'),
                               (["/mnt", "render", "--fast"], '"render"'), (["/mnt", "--job=", "--", "true"], "--job")]:
        result = subprocess.run([f"{ROWAN_BINARY}-exec", *arguments], capture_output=True, text=True, timeout=60)
        assert result.returncode != 0 and message in result.stderr
