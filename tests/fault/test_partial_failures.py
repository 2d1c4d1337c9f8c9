"""One cut link, full disk or stalled disk at a time: none may cost a client more than 3 s, or cause an error."""

import itertools
import time

import pytest

from harness import wait_until
from workload import IS_LONG_RUN, TIMEOUT, WAIT_FOREVER, Workload, create_volumes, start_clients

MAX_STALL_SECONDS = 3
NODE_COUNTS = {"meta": 3, "store": 3, "gateway": 2, "site": 3}
NODE_NAMES = [f"{role}-{index}" for role, count in NODE_COUNTS.items() for index in range(count)]
# Each node has a host of its own. The clients and the administrator share the last.
HOST_INDEXES = {name: index for index, name in enumerate([*NODE_NAMES, "client"])}


class Farm:
    """Recorded reads and writes through FUSE and NBD, and a channel that is published and read on request."""

    def __init__(self, create_networked_cluster, disk_names=()):
        host_indexes = {name: HOST_INDEXES[name] for name in NODE_NAMES}
        self.cluster = create_networked_cluster(host_indexes, len(HOST_INDEXES), disk_names)
        create_volumes(self.cluster)
        self.cluster.run("volume", "create", "assets")
        self.live_path = self.cluster.mount("assets", "--gateway", "gateway-0").path / "texture"
        self.cluster.run("release", "publish", "assets")
        release_mount = self.cluster.mount_release("assets", "--site", "site-0")
        self.released_path = release_mount.path / "current/assets/texture"
        self.workload = Workload(self.cluster, start_clients(self.cluster, "gateway-0", *WAIT_FOREVER))
        self.editions = itertools.count()

    def cut_links(self, *links):
        return self.cluster.network.cut_links([(HOST_INDEXES[first], HOST_INDEXES[second]) for first, second in links])

    def measure_stalls(self, fault):
        """Returns the longest duration of each kind of call while the context manager `fault` is active."""
        durations = {}

        def measure(kind, function, *arguments):
            start_time = time.monotonic()
            result = function(*arguments)
            durations[kind] = max(durations.get(kind, 0), time.monotonic() - start_time)
            return result

        # Includes the recorded calls that are in progress when the fault begins.
        start_time = time.monotonic() - 1
        with fault:
            # A call that waited for the end of the fault would exceed the limit.
            end_time = time.monotonic() + MAX_STALL_SECONDS
            while time.monotonic() < end_time:
                content = f"edition {next(self.editions)}"
                measure("rewrite", self.live_path.write_text, content)
                measure("publish", self.cluster.run, "release", "publish", "assets")
                assert measure("release read", self.released_path.read_text) == content
                time.sleep(0.2)
            self.workload.wait_for_progress()
        self.workload.wait_for_progress()
        for call in self.workload.recorder.list_calls(start_time):
            durations[call.kind] = max(durations.get(call.kind, 0), call.end_time - call.start_time)
        return durations

    def check_faults(self, faults):
        """Applies each of `faults`, a dictionary of context managers by name, to a healthy cluster."""
        long_stalls = {}
        for name, fault in faults.items():
            durations = self.measure_stalls(fault)
            print(name, {kind: round(seconds, 2) for kind, seconds in durations.items()})
            if max(durations.values()) > MAX_STALL_SECONDS:
                long_stalls[name] = durations
            self.cluster.wait_until_healthy(TIMEOUT)
        self.workload.verify()
        assert not long_stalls


@pytest.mark.parametrize("role", NODE_COUNTS)
def test_any_single_cut_link(create_networked_cluster, role):
    farm = Farm(create_networked_cluster)
    # The short form has every meta server, and only as many other nodes as each kind of link needs.
    names = HOST_INDEXES if IS_LONG_RUN else ["meta-0", "meta-1", "meta-2", "store-0", "gateway-0", "site-0", "client"]
    links = {*itertools.combinations(names, 2), ("store-0", "store-1"), ("site-0", "site-2")}
    farm.check_faults({link: farm.cut_links(link) for link in sorted(links) if link[0].startswith(role)})


@pytest.mark.parametrize("fault_name", ["fill", "freeze"])
def test_any_single_full_or_stalled_disk(create_networked_cluster, fault_name):
    names = NODE_NAMES if IS_LONG_RUN else ["meta-0", "meta-1", "meta-2", "store-0", "gateway-0", "site-0"]
    farm = Farm(create_networked_cluster, names)
    farm.check_faults({name: getattr(disk, fault_name)() for name, disk in farm.cluster.disks.items()})


def test_leader_that_no_gateway_or_site_reaches_hands_over_until_it_is_reachable(create_networked_cluster):
    farm = Farm(create_networked_cluster)
    leader = farm.cluster.get_leader("files")
    links = [(leader, name) for name in NODE_NAMES if name.startswith(("gateway", "site"))]
    with farm.cut_links(*links):
        assert max(farm.measure_stalls(farm.cut_links()).values()) <= MAX_STALL_SECONDS
        wait_until(lambda: farm.cluster.get_leader("files") != leader, "the leader has handed over", TIMEOUT)
        assert f"cannot reach {leader}" in farm.cluster.run("status").stdout
    wait_until(lambda: farm.cluster.get_leader("files") == leader, "leadership has returned", TIMEOUT)
    farm.workload.verify()
