"""Expected failures: killed writers that leave no mark, and an orphaned job that loses its pin."""

import os
import subprocess

import pytest

from harness import ROWAN_BINARY, wait_until
from mount_support import requires_root
from release_support import SmallChannel, kill_supervisors, start_job
from test_interrupted_writers import KILL_STATEMENT, MAPPING_SCRIPT, check_causes, make_handler_script, run_writer
from test_release_jobs import STALE_MESSAGE, format_orphan_script


@pytest.fixture
def assets_cluster(create_cluster, fuse):
    cluster = create_cluster("--sites", 0, "--gateways", 1, "--stores", 3)
    cluster.run("volume", "create", "assets")
    return cluster


@pytest.mark.xfail(reason="KB16: a handler that exits with 0 looks like a finished program", raises=AssertionError)
def test_writer_whose_signal_handler_exits_with_zero_marks_its_file(assets_cluster):
    run_writer(assets_cluster.mount("assets").path / "half", make_handler_script("os._exit(0)"))
    check_causes(assets_cluster, {"/half": "writer-killed"})


@requires_root
@pytest.mark.xfail(reason="KB16: the exit status needs the ptrace permission", raises=AssertionError)
def test_untraceable_writer_that_exits_from_a_signal_handler_marks_its_file(assets_cluster):
    assets_cluster.command_prefix = ["setpriv", "--bounding-set=-sys_ptrace"]
    root = assets_cluster.mount("assets").path
    root.chmod(0o777)
    run_writer(root / "half", make_handler_script("os._exit(143)"),
               "setpriv", "--reuid=1000", "--regid=1000", "--clear-groups")
    (root / "half").stat()
    check_causes(assets_cluster, {"/half": "writer-killed"})


@requires_root
@pytest.mark.xfail(reason="KB16: a writer without a process id or a descriptor is not observed", raises=AssertionError)
def test_killed_mapper_outside_the_pid_namespace_marks_its_file(assets_cluster):
    root = assets_cluster.root / "namespaced.mount"
    root.mkdir()
    options = ["--foreground", "--config", assets_cluster.config, "--state-directory", root.with_suffix(".state")]
    with subprocess.Popen(["unshare", "--pid", "--kill-child", ROWAN_BINARY, "mount", "assets", root,
                           *options]) as mount:
        try:
            wait_until(lambda: os.path.ismount(root), f"{root} is mounted")
            run_writer(root / "half", MAPPING_SCRIPT + KILL_STATEMENT)
            (root / "half").stat()
            check_causes(assets_cluster, {"/half": "writer-killed"})
        finally:
            subprocess.run(["fusermount3", "-uzq", root], check=False)
            mount.kill()


@pytest.mark.xfail(reason="KB16: a restarted mount does not observe the children that inherit an open file",
                   raises=AssertionError)
def test_killed_child_marks_an_empty_file_after_a_restart_of_the_mount(assets_cluster):
    mount = assets_cluster.mount("assets")
    with open(mount.path / "empty", "wb", buffering=0) as file:
        mount.kill_server()
        child = subprocess.Popen(["sleep", "600"], stdout=file)
        child.kill()
        child.wait()
    check_causes(assets_cluster, {"/empty": "writer-killed"})


@pytest.mark.xfail(reason="KB20: setting the hard RLIMIT_LOCKS removes the job's tag", raises=AssertionError)
def test_orphaned_job_that_sets_its_hard_lock_limit_keeps_its_tag(create_cluster, fuse):
    channel = SmallChannel(create_cluster)
    channel.publish("one")
    root = channel.mount().path
    job = start_job([root], "ulimit -x 100;" + format_orphan_script(root / "current/assets/version"))
    kill_supervisors(job, 2)
    channel.publish("two")
    assert STALE_MESSAGE in job.communicate("\n", 60)[0]
