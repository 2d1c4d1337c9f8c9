"""Expected failures: killed writers that leave no mark, and an orphaned job that loses its pin."""

import signal

import pytest

from mount_support import requires_root
from release_support import STALE_MESSAGE, SmallChannel, format_orphan_script, kill_supervisors, start_job
from writer_support import check_causes, kill_mapper_without_dirty_pages, use_old_pidfds


@pytest.fixture
def assets_cluster(create_cluster, fuse):
    cluster = create_cluster("--sites", 0, "--gateways", 1, "--stores", 3)
    cluster.run("volume", "create", "assets")
    return cluster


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
