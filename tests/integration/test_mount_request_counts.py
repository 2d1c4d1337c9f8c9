"""What calls cost, in FUSE requests and in round trips to the metadata quorum."""

import itertools
import os
import re
import statistics
import subprocess
import urllib.request
from functools import partial

import pytest

from harness import wait_until
from mount_support import acquire_leases, requires_root, run_as_user

pytestmark = requires_root

ROUND_COUNT = 15
CREATION_FLAGS = os.O_CREAT | os.O_TRUNC | os.O_WRONLY


@pytest.fixture
def shots_cluster(create_cluster, fuse):
    cluster = create_cluster("--sites", 0, "--set", "http_address=127.0.0.1:0")
    cluster.run("volume", "create", "shots")
    return cluster


@pytest.fixture
def mounts(shots_cluster):
    return [shots_cluster.mount("shots", "--gateway", f"gateway-{index}").path for index in range(2)]


def read_counters(metrics_url, prefix):
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(metrics_url) as response:
        return {name: float(value)
                for name, value in re.findall(rf"^rowan_{prefix}_(\w+)_total (\S+)", response.read().decode(), re.M)}


def count_round_trips(metrics_url):
    """Returns how many queries a gateway has had to validate, and how many mutations it has committed."""
    counts = read_counters(metrics_url, "gateway")
    return counts["queries"] - counts["leased_answers"], counts["metadata_mutations"] + counts["writes"]


def test_calls_in_a_shared_directory_need_at_most_two_validations_and_one_commit(shots_cluster, mounts):
    metrics_url = re.search(r"http://\S+/metrics", "\n".join(shots_cluster.read_logs()["gateway-0"]))[0]
    directory, other_host_directory = (mount / "shot/frames" for mount in mounts)
    other_host_directory.mkdir(parents=True)
    (other_host_directory / "log").touch()
    acquire_leases((directory / "log").stat)
    descriptors = []
    # The expected validations and commits. The descriptors stay open, because the commit of a close is asynchronous.
    calls = {"create": (lambda: descriptors.append(os.open(directory / "new", CREATION_FLAGS)), (1, 1)),
             "write": (lambda: os.write(descriptors[-1], b"pixels"), (0, 1)),
             "fsync": (lambda: os.fsync(descriptors[-1]), (0, 0)),
             "rename": (lambda: os.rename(directory / "new", directory / "frame"), (1, 1)),
             "stat": (lambda: os.stat(directory / "log"), (1, 0)),
             "stat of a new file": (lambda: os.stat(directory / "other"), (2, 0)),
             "open of a replaced file": (lambda: os.close(os.open(directory / "other", os.O_RDONLY)), (2, 0)),
             "unlink": (lambda: os.unlink(directory / "frame"), (0, 1)),
             "unlink of another host's file": (lambda: os.unlink(directory / "other"), (1, 1)),
             "rename of another host's file": (lambda: os.rename(directory / "other", directory / f"{descriptors[-1]}"),
                                               (2, 1)),
             "open": (lambda: descriptors.append(os.open(directory / "log", os.O_APPEND | os.O_WRONLY)), (1, 0)),
             "append": (lambda: os.write(descriptors[-1], b"line"), (0, 1))}
    samples = {name: [] for name in calls}
    with open(other_host_directory / "log", "ab", 0) as other_host_log:
        for _ in range(ROUND_COUNT):
            for name, (call, _) in calls.items():
                other_host_log.write(b"line")
                os.mknod(other_host_directory / "temporary")
                os.rename(other_host_directory / "temporary", other_host_directory / "other")
                old_counts = count_round_trips(metrics_url)
                call()
                samples[name].append([new - old for new, old in zip(count_round_trips(metrics_url), old_counts)])
    for descriptor in descriptors:
        os.close(descriptor)
    # The median, because a lease lapses whenever its renewal is late.
    for name, (_, (max_validation_count, commit_count)) in calls.items():
        medians = [statistics.median(counts) for counts in zip(*samples[name])]
        assert medians[0] <= max_validation_count and medians[1] == commit_count, (name, samples)


def test_new_names_need_no_validation_while_another_host_only_removes_names(shots_cluster, mounts):
    metrics_url = re.search(r"http://\S+/metrics", "\n".join(shots_cluster.read_logs()["gateway-0"]))[0]
    directory, other_host_directory = (mount / "frames" for mount in mounts)
    other_host_directory.mkdir()
    acquire_leases(directory.stat)
    frame_names = (f"frame-{index}" for index in itertools.count())

    def count_validations_of_frame():
        name = next(frame_names)
        old_count, _ = count_round_trips(metrics_url)
        os.mknod(directory / f"{name}.tmp")
        os.rename(directory / f"{name}.tmp", directory / name)
        new_count, _ = count_round_trips(metrics_url)
        os.unlink(other_host_directory / name)
        assert not os.path.lexists(directory / name)
        return new_count - old_count

    counts = [count_validations_of_frame() for _ in range(ROUND_COUNT)]
    assert statistics.median(counts) == 0, counts

    source = mounts[1] / "source"
    source.touch()
    additions = {"file": os.mknod, "directory": os.mkdir, "symlink": partial(os.symlink, "target"),
                 "link": partial(os.link, source), "renamed": partial(os.rename, source)}
    for name, add_name in additions.items():
        wait_until(lambda: count_validations_of_frame() == 0, "the names are leased")
        add_name(other_host_directory / name)
        assert os.path.lexists(directory / name)


def test_first_open_of_a_changing_file_by_another_user_needs_two_validations(shots_cluster, mounts):
    """The kernel asks for the name, the attributes, the ACL and the handle."""
    metrics_url = re.search(r"http://\S+/metrics", "\n".join(shots_cluster.read_logs()["gateway-0"]))[0]
    acquire_leases(mounts[0].stat)
    validation_counts = []
    for index in range(ROUND_COUNT):
        with open(mounts[1] / f"log-{index}", "ab", 0) as other_host_log:
            os.fchown(other_host_log.fileno(), 1001, 1001)
            old_count, _ = count_round_trips(metrics_url)
            other_host_log.write(b"line")
            os.close(os.open(mounts[0] / f"log-{index}", os.O_RDONLY))
            validation_counts.append(count_round_trips(metrics_url)[0] - old_count)
    assert statistics.median(validation_counts) <= 2, validation_counts


def test_path_walk_costs_three_requests_per_component(shots_cluster, tmp_path):
    mount = shots_cluster.mount("shots")
    (mount.path / "a/b/c").mkdir(parents=True)
    (mount.path / "a/b/c/f").touch()
    walk_count = 100
    tracer = subprocess.Popen(["strace", "-f", "-e", "trace=write,writev", "-P", "/dev/fuse",
                               "-o", tmp_path / "replies", "-p", str(mount.get_pid())],
                              stderr=subprocess.PIPE, text=True)
    assert "attached" in tracer.stderr.readline()
    assert run_as_user(f"for index in $(seq {walk_count}); do test -f a/b/c/f || exit; done", mount.path)
    tracer.terminate()
    tracer.communicate()
    trace = (tmp_path / "replies").read_text()
    # FUSE_NOTIFY_INVAL_INODE has the length 40 and the code 2. One precedes each reply with an ACL.
    notification_count = trace.count(r'"(\0\0\0\2\0\0\0')
    assert round(notification_count / walk_count) == 4
    assert round((len(re.findall(r"writev?\(", trace)) - notification_count) / walk_count) == 13


@pytest.mark.parametrize("options", [[], ["--no-direct-path"]])
def test_frames_bypass_the_gateway_by_default(shots_cluster, options):
    metrics_url = re.search(r"http://\S+/metrics", "\n".join(shots_cluster.read_logs()["gateway-0"]))[0]
    writer, reader = (shots_cluster.mount("shots", "--gateway", "gateway-0", "--no-failover", *options).path
                      for _ in range(2))

    def does_frame_bypass_gateway():
        frame = os.urandom(3_000_000)
        initial_bytes = read_counters(metrics_url, "rpc")["bytes_sent"]
        (writer / "frame").write_bytes(frame)
        assert (reader / "frame").read_bytes() == frame
        return read_counters(metrics_url, "rpc")["bytes_sent"] - initial_bytes < len(frame) / 4

    if options:
        assert not any(does_frame_bypass_gateway() for _ in range(5))
    else:
        wait_until(does_frame_bypass_gateway, "the mounts have links to the stores")
