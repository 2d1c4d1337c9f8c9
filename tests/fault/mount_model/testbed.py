"""A volume with two hosts, and the administrative commands and faults that the workloads share."""

import concurrent.futures
import contextlib
import time

from mount_model.hosts import History, Host

VOLUME = "shots"
KIB = 1024
ZERO_TO_ONE = bytes([1, *range(1, 256)])
# docs/mount-lifetime.md: calls may fail after repeated crashes, unless a server has served for 5 s in between.
CRASH_INTERVAL_SECONDS = 6
MAX_REPEATED_CRASH_COUNT = 2


class MountTestbed:
    def __init__(self, cluster, reference_directory, random):
        self.cluster = cluster
        self.reference_directory = reference_directory
        self.random = random
        self.history = History()
        self.hosts = []
        self._crash_times = []
        cluster.run("volume", "create", VOLUME)

    def add_host(self, *mount_options):
        index = len(self.hosts)
        administrator_prefix = self.cluster.command_prefix
        self.cluster.command_prefix = self.cluster.network.hosts[index].command_prefix
        client = self.cluster.mount(VOLUME, "--gateway", f"gateway-{index}", *mount_options)
        self.cluster.command_prefix = administrator_prefix
        self.hosts.append(Host(index, client, self.reference_directory, self.history))
        self._crash_times.append([])
        return self.hosts[-1]

    def get_other_host(self, host):
        return self.hosts[1 - host.index]

    def draw_data(self, length):
        """Returns random bytes other than zero."""
        return self.random.randbytes(length).translate(ZERO_TO_ONE)

    def run_command(self, *arguments):
        self.history.record_event(f"rowan {' '.join(map(str, arguments))}")
        self.cluster.run(*arguments)

    def limit_link(self, host, megabits_per_second):
        self.history.record_event(f"host {host.index}: link of {megabits_per_second} Mbit/s")
        self.cluster.network.limit_link_rate(host.index, megabits_per_second)

    @contextlib.contextmanager
    def run_in_background(self, description, function):
        """Yields the future of `function`, and waits for it at the end of the context."""
        self.history.record_event(f"start of {description}")
        with concurrent.futures.ThreadPoolExecutor(1) as executor:
            future = executor.submit(function)
            yield future
            future.result()
        self.history.record_event(f"end of {description}")

    def kill_server_in_background(self, host, delay_seconds=0):
        crash_times = self._crash_times[host.index]
        if len(crash_times) == MAX_REPEATED_CRASH_COUNT:
            time.sleep(max(crash_times[-1] + CRASH_INTERVAL_SECONDS - time.monotonic(), 0))
            crash_times.clear()

        def kill_server():
            time.sleep(delay_seconds)
            host.client.kill_server()
            crash_times.append(time.monotonic())

        return self.run_in_background(f"SIGKILL to the serving process of host {host.index}", kill_server)
