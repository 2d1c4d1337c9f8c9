"""Fixtures of the integration and fault tests. tools/harness has the operations on a cluster."""

import itertools
import os
import signal
import subprocess
import sys

import pytest
from xdist.scheduler import LoadScheduling

from harness import Cluster

LOG_TAIL_LINE_COUNT = 25
DEADLOCK_TIMEOUT_SECONDS = 300
# Many clusters share the machine, so each must not size its caches for all of its memory.
CACHE_OPTIONS = ("--set", "cache_size=128M")
VOLUME_INDEXES = itertools.count()
# Sleeps for argv[2] seconds, and then aborts the mounts below the directory argv[1].
WATCHDOG_SCRIPT = """
import subprocess, sys, time
time.sleep(float(sys.argv[2]))
for path in [line.split()[1] for line in open("/proc/mounts")]:
    if path.startswith(sys.argv[1] + "/"):
        subprocess.run(["umount", "--no-canonicalize", "--force", "--lazy", path])
"""


def pytest_configure():
    """Children inherit an ignored signal, as under `nohup`, but not a handler. Tests send them these signals."""
    for number in (signal.SIGHUP, signal.SIGINT, signal.SIGQUIT):
        if signal.getsignal(number) == signal.SIG_IGN:
            signal.signal(number, lambda *_: None)


@pytest.fixture
def create_cluster(request):
    """A function that takes options of `rowan cluster up` and returns a running cluster, destroyed after the test."""
    clusters = request.node.clusters = []

    def create(*options, is_started=True):
        cluster = Cluster()
        clusters.append(cluster)
        request.addfinalizer(lambda: destroy_cluster(cluster))
        if is_started:
            cluster.start(*CACHE_OPTIONS, *options)
        return cluster

    return create


@pytest.fixture
def cluster(create_cluster):
    """A running cluster of 3 meta servers, 7 stores, 3 gateways and 3 sites."""
    return create_cluster()


@pytest.fixture
def fuse():
    """Skips a test that mounts, if this machine cannot."""
    if not os.access("/dev/fuse", os.R_OK | os.W_OK):
        pytest.skip("/dev/fuse is missing or inaccessible")


@pytest.fixture
def shots_cluster(create_cluster, fuse):
    """A running cluster without sites, with the empty file volume "shots"."""
    cluster = create_cluster("--sites", 0)
    cluster.run("volume", "create", "shots")
    return cluster


@pytest.fixture(scope="session")
def shared_cluster():
    """As shots_cluster, but without a volume, and for all tests of this worker that cannot reach its nodes."""
    cluster = Cluster()
    try:
        cluster.start(*CACHE_OPTIONS, "--sites", 0)
        yield cluster
    finally:
        destroy_cluster(cluster)


def uses_shared_cluster(item):
    has_own_cluster = "create_cluster" in item.fixturenames or hasattr(item.module, "shots_cluster")
    return "mounts" in item.fixturenames and not has_own_cluster


@pytest.fixture
def mounts(request, fuse):
    """The paths of two mounts of an empty volume, on gateway-0 and gateway-1. In shots_cluster, that is "shots"."""
    if uses_shared_cluster(request.node):
        cluster, volume = request.getfixturevalue("shared_cluster"), f"shots-{next(VOLUME_INDEXES)}"
        request.node.clusters = [cluster]
        request.addfinalizer(lambda: remove_clients(cluster))
        cluster.run("volume", "create", volume)
    else:
        cluster, volume = request.getfixturevalue("shots_cluster"), "shots"
    return [cluster.mount(volume, "--gateway", f"gateway-{index}").path for index in range(2)]


@pytest.fixture
def deadlock_watchdog(shots_cluster):
    """Aborts the mounts of a test that hangs, because pytest's timeout cannot end an uninterruptible sleep."""
    arguments = (shots_cluster.root, str(DEADLOCK_TIMEOUT_SECONDS))
    with subprocess.Popen([sys.executable, "-c", WATCHDOG_SCRIPT, *arguments]) as watchdog:
        yield
        watchdog.kill()


def destroy_cluster(cluster):
    crashes = cluster.find_crashes()
    cluster.destroy()
    assert not crashes, "\n".join(crashes)


def remove_clients(cluster):
    crashes = cluster.find_crashes()
    cluster.remove_clients()
    assert not crashes, "\n".join(crashes)


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(items):
    """Leaves guest_only tests to the guest. The long tests run first, and the short ones of a shared cluster last."""
    if "ROWAN_IS_GUEST" not in os.environ:
        items[:] = [item for item in items if not item.get_closest_marker("guest_only")]
    items.sort(key=lambda item: 0 if item.get_closest_marker("long_running") else 1 + uses_shared_cluster(item))


class SingleTestScheduling(LoadScheduling):
    """Gives a worker only its current and its next test, so that none has a queue while the others are idle."""

    def schedule(self):
        if self.collection is None and self._check_nodes_have_same_collection():
            self.collection = next(iter(self.node2collection.values()))
            self.pending[:] = range(len(self.collection))
            # The first tests are the long ones. Each goes to a different worker, followed by one from the middle.
            for node in self.nodes:
                self._send_tests(node, 1)
            middle = slice(len(self.pending) // 2, len(self.pending) // 2 + len(self.nodes))
            next_indexes, self.pending[middle] = self.pending[middle], []
            self.pending[:0] = next_indexes
        for node in self.nodes:
            self.check_schedule(node)

    def check_schedule(self, node, duration=0):
        if node.shutting_down:
            return
        self._send_tests(node, 2 - len(self.node2pending[node]))
        if not self.pending:
            node.shutdown()


def pytest_xdist_make_scheduler(config, log):
    return SingleTestScheduling(config, log)


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item, call):
    """Attaches the end of every log to the report of a failed test."""
    report = (yield).get_result()
    if report.failed and call.when != "teardown":
        for cluster in getattr(item, "clusters", []):
            for name, lines in sorted(cluster.read_logs().items()):
                report.sections.append((f"log of {name}", "\n".join(lines[-LOG_TAIL_LINE_COUNT:])))
