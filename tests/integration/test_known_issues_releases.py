"""Expected failures: killed writers that leave no mark, and an orphaned job that loses its pin."""

import os
import signal
import subprocess

import pytest

from harness import ROWAN_BINARY, wait_until
from mount_support import requires_root
from release_support import STALE_MESSAGE, SmallChannel, format_orphan_script, kill_supervisors, start_job
from writer_support import (KILL_STATEMENT, MAPPING_SCRIPT, check_causes, kill_mapper_without_dirty_pages, run_writer,
                            use_old_pidfds)


@pytest.fixture
def assets_cluster(create_cluster, fuse):
    cluster = create_cluster("--sites", 0, "--gateways", 1, "--stores", 3)
    cluster.run("volume", "create", "assets")
    return cluster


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
            run_writer(root / "half-shm", MAPPING_SCRIPT + KILL_STATEMENT)
            (root / "half-shm").stat()
            check_causes(assets_cluster, {"/half-shm": "writer-killed"})
        finally:
            subprocess.run(["fusermount3", "-uzq", root], check=False)
            mount.kill()


@pytest.mark.xfail(reason="KB20: setting two hard limits and the timer slack removes the job's tag",
                   raises=AssertionError)
def test_orphaned_job_that_sets_its_hard_limits_and_timer_slack_keeps_its_tag(create_cluster, fuse):
    channel = SmallChannel(create_cluster)
    channel.publish("one")
    root = channel.mount().path
    prologue = "ulimit -x 100 -R 1000000; echo 50000 > /proc/$$/timerslack_ns;"
    job = start_job([root], prologue + format_orphan_script(root / "current/assets/version"))
    kill_supervisors(job, 2)
    channel.publish("two")
    assert STALE_MESSAGE in job.communicate("\n", 60)[0]


@requires_root
@pytest.mark.xfail(reason="release-3: the process connector exists only in the host's network namespace",
                   raises=AssertionError)
def test_terminated_mapper_is_noticed_without_pidfd_status_in_a_network_namespace(assets_cluster, tmp_path):
    # Such a mount could not reach the cluster, so only its netlink sockets are refused.
    use_old_pidfds(assets_cluster, tmp_path, "-DREFUSES_CONNECTOR")
    kill_mapper_without_dirty_pages(assets_cluster.mount("assets"), signal.SIGTERM)
    check_causes(assets_cluster, {"/texture-shm": "writer-killed"})
