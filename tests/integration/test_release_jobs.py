"""`release exec`: a job reads its own release or gets an error, and keeps its signals and output."""

import os
import signal
import subprocess
from pathlib import Path

import pytest

from harness import ROWAN_BINARY
from mount_support import requires_root
from release_support import STALE_MESSAGE, SmallChannel, format_orphan_script, kill_supervisors, start_job


@pytest.fixture
def channel(create_cluster, fuse):
    channel = SmallChannel(create_cluster)
    channel.publish("one")
    return channel


def test_pin_does_not_apply_to_another_channel_on_the_same_path(channel):
    client = channel.mount()
    (channel.source / "version").write_text("other")
    channel.cluster.run("release", "publish", "approved", "assets")
    job = start_job([client.path], f"echo started; read line; cat {client.path}/current/assets/version")
    client.stop()
    client.arguments = ["release", "mount", "approved", client.path]
    client.start()
    assert STALE_MESSAGE in job.communicate("\n", 60)[0]


@pytest.mark.parametrize("mount_count, prologue", [
    (1, "ulimit -S -x 100;"), (1, "ulimit -x 100;"), (4, ""),
    pytest.param(1, "ulimit -x 100 -R 1000000;", marks=requires_root),
], ids=["soft limit", "hard limit", "four pins", "both hard limits"])
def test_orphaned_job_keeps_its_tag(channel, mount_count, prologue):
    roots = [channel.mount().path for _ in range(mount_count)]
    paths = " ".join(f"{root}/current/assets/version" for root in roots)
    job = start_job(roots, prologue + format_orphan_script(paths))
    kill_supervisors(job, 2 * mount_count)
    channel.publish("two")
    assert job.communicate("\n", 60)[0].count(STALE_MESSAGE) == mount_count


@requires_root
def test_timer_slack_identifies_a_job_whose_limits_are_reset(channel):
    """Raising a limit needs CAP_SYS_RESOURCE, so another process gets the job's timer slack instead."""
    root = channel.mount().path
    timer_slack = subprocess.check_output([ROWAN_BINARY, "release", "exec", root, "--", "cat",
                                           "/proc/self/timerslack_ns"], text=True, timeout=60).strip()
    script = f"echo {timer_slack} > /proc/$$/timerslack_ns; cat {root}/current/assets/version"
    assert STALE_MESSAGE in subprocess.run(["bash", "-c", script], capture_output=True, text=True, timeout=60).stderr
    assert (root / "current/assets/version").read_text() == "one"


@requires_root
def test_process_keeps_its_pin_if_its_parent_exits_during_its_first_lookup(channel, tmp_path):
    subprocess.run(["gcc", "-o", tmp_path / "reader", Path(__file__).with_name("orphaned_reader.c")], check=True)
    root = channel.mount().path
    # Without the pinned mount namespace, each lookup of `current` reaches the mount.
    command = [ROWAN_BINARY, "release", "exec", root, "--no-namespace", "--", tmp_path / "reader", root / "current",
               "12"]
    jobs = [subprocess.Popen(command, stdout=subprocess.PIPE, text=True) for _ in range(3)]
    assert [(job.communicate(timeout=90)[0], job.returncode) for job in jobs] == [("", 0)] * len(jobs)


def test_job_that_cannot_be_tagged_does_not_start(channel):
    command = ["prlimit", "--locks=100", "--rss=1000000000", ROWAN_BINARY, "release", "exec", channel.mount().path]
    result = subprocess.run([*command, "--", "echo", "started"], capture_output=True, text=True, timeout=60)
    assert result.stdout == "" and "cannot tag the job" in result.stderr


def test_orphaned_job_does_not_see_retired_files_as_absent(channel):
    root = channel.mount().path
    job = start_job([root], format_orphan_script(root / "releases/1/assets/version"))
    kill_supervisors(job, 2)
    channel.publish("two")
    assert os.readlink(root / "current") == "releases/2"
    channel.cluster.run("release", "retain", "assets", 1)
    channel.wait_until_retired(1)
    assert STALE_MESSAGE in job.communicate("\n", 60)[0]


def test_output_filter_of_calling_shell_outlives_job(channel):
    script = f"exec > >(sort); exec {ROWAN_BINARY} release exec {channel.mount().path} -- seq 100000"
    result = subprocess.run(["bash", "-c", script], capture_output=True, text=True, timeout=60, check=True)
    assert len(result.stdout.splitlines()) == 100000


def test_every_catchable_signal_reaches_command(channel):
    numbers = [signal.SIGXCPU, signal.SIGPWR, signal.SIGRTMIN, signal.SIGWINCH, signal.SIGTSTP, signal.SIGCONT]
    traps = "".join(f"trap 'echo {number:d}' {number:d}; " for number in numbers)
    job = start_job([channel.mount().path], traps + "echo started; for _ in {1..600}; do sleep 0.1; done")
    for number in numbers:
        job.send_signal(number)
        assert job.stdout.readline() == f"{number:d}\n"
    job.terminate()
    assert job.wait(60) == 128 + signal.SIGTERM


def test_many_short_processes_do_not_exhaust_descriptors(channel):
    channel.cluster.command_prefix = ["prlimit", "--nofile=256"]
    root = channel.mount().path
    job = start_job([root], f"echo started; for _ in {{1..400}}; do cat {root}/current/assets/version; done")
    assert job.communicate(timeout=120)[0] == "one" * 400


def test_pinned_job_reads_while_others_wait_for_catalog(channel):
    cluster = channel.cluster
    channel.publish("two")
    client = channel.mount("--io-timeout", 0)
    path = client.path / "current/assets/version"
    job = start_job([client.path], f"echo started; while read line; do timeout -s KILL 15 cat {path}; echo; done",
                    "--release", "1")
    # The kernel has no entry for `current` in the new mount, so the first walk through it starts a lookup.
    client.stop()
    client.start()
    assert (client.path / "releases/1/assets/version").read_text() == "one"
    cluster.kill_nodes("meta-0", "meta-1")
    with subprocess.Popen(["cat", path], stdout=subprocess.PIPE, text=True) as reader:
        try:
            with pytest.raises(subprocess.TimeoutExpired):
                reader.wait(1)
            assert job.communicate("\n", 60)[0] == "one\n"
        finally:
            cluster.start()
        assert reader.communicate(timeout=60)[0] == "two"


def test_walk_that_began_in_an_outage_reaches_current_release(channel):
    cluster = channel.cluster
    root = channel.mount("--io-timeout", 0).path
    for number, text in ((1, "one"), (2, "two")):
        if number > 1:
            channel.publish(text)
        cluster.pause_node("site-0")
        with subprocess.Popen(["cat", root / "current/assets/version"], stdout=subprocess.PIPE, text=True) as reader:
            try:
                assert subprocess.run(["timeout", "-s", "KILL", "1", "readlink", root / "current"]).returncode != 0
            finally:
                cluster.resume_node("site-0")
            assert reader.communicate(timeout=60)[0] == text


@pytest.mark.xfail(reason="KB20: with --no-namespace, two hard limits and the timer slack overwrite the tag",
                   raises=AssertionError, strict=True)
def test_orphaned_job_that_sets_its_hard_limits_and_timer_slack_keeps_its_tag(create_cluster, fuse):
    channel = SmallChannel(create_cluster)
    channel.publish("one")
    root = channel.mount().path
    prologue = "ulimit -x 100 -R 1000000; echo 50000 > /proc/$$/timerslack_ns;"
    job = start_job([root], prologue + format_orphan_script(root / "current/assets/version"))
    kill_supervisors(job, 2)
    channel.publish("two")
    assert STALE_MESSAGE in job.communicate("\n", 60)[0]
