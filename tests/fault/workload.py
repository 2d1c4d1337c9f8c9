"""The load that runs during a fault, and the checks that follow it."""

import os
import random
import shutil

from harness import Recorder, wait_until

MIB = 1 << 20
# Bytes on disk per byte of a large object, with the 4+2 fragments of the default cluster.
CODING_OVERHEAD = 1.5
# Long enough for a slow machine; only a hang reaches it.
TIMEOUT = 240
# ROWAN_LONG_FAULTS=1 selects the long form of the tests that have one.
IS_LONG_RUN = os.environ.get("ROWAN_LONG_FAULTS") == "1"
# With this option a call waits for as long as a fault lasts, so that an error never comes from a slow machine.
WAIT_FOREVER = ("--io-timeout", 0)
FSCK_PROBLEM_KEYS = ("unreachable_object_count", "under_replicated_object_count", "damaged_copy_count")


def generate_data(seed, size):
    return random.Random(str(seed)).randbytes(size)


def write_files(directory, count, size=MIB, seed=""):
    """Returns the contents by file name."""
    contents = {f"file-{index}": generate_data((seed, index), size) for index in range(count)}
    for name, content in contents.items():
        (directory / name).write_bytes(content)
    return contents


def find_wrong_files(directory, contents):
    return [name for name, content in contents.items() if (directory / name).read_bytes() != content]


def count_log_lines(cluster, text, role=""):
    return sum(text in line for name, lines in cluster.read_logs().items() if name.startswith(role) for line in lines)


def restart_nodes(cluster, *names):
    cluster.kill_nodes(*names)
    for name in names:
        cluster.start_node(name)


def clear_caches(cluster):
    """Restarts the gateways, so that a new client's reads reach the stores."""
    restart_nodes(cluster, *filter(cluster.find_pid, cluster.list_nodes("gateway")))


def get_status(cluster):
    """Retries while the catalog has no leader."""
    return wait_until(lambda: cluster.try_json("status"), "the catalog answers", TIMEOUT)


def wait_until_consistent(cluster):
    """Waits until every object has all its copies or fragments, and they are intact."""
    def is_consistent():
        report = cluster.try_json("fsck")
        assert not report.get("lost_object_count"), report
        return report and not any(report[key] for key in FSCK_PROBLEM_KEYS)

    wait_until(is_consistent, "fsck finds no problem", TIMEOUT)


def destroy_nodes(cluster, *names):
    cluster.kill_nodes(*names)
    for name in names:
        cluster.wipe_node(name)


def wait_until_replaced(cluster, store_name):
    def is_replaced():
        status = get_status(cluster)
        store = next(node for node in status["nodes"] if node["name"] == store_name)
        return store["placement_group_count"] == 0 and status["changing_placement_group_count"] == 0

    wait_until(is_replaced, f"{store_name} is replaced", TIMEOUT)


def copy_disk(cluster, name):
    """Returns a function that rolls the node's disk back to its present state. The node must not run for either."""
    directory = cluster.get_node_directory(name)
    shutil.copytree(directory / "data", directory / "backup")

    def roll_back():
        cluster.wipe_node(name)
        (directory / "backup").rename(directory / "data")

    return roll_back


def flip_bits(directory, pattern, count):
    """Flips `count` bits in the written part of each matching file."""
    generator = random.Random(1)
    paths = [path for path in sorted(directory.glob(pattern)) if path.read_bytes().strip(b"\0")]
    assert paths, f"no file below {directory} matches {pattern}"
    for path in paths:
        content = path.read_bytes().rstrip(b"\0")
        with path.open("r+b") as file:
            for offset in generator.sample(range(len(content)), min(count, len(content))):
                file.seek(offset)
                file.write(bytes([content[offset] ^ 1 << generator.randrange(8)]))


class Workload:
    """Recorded reads and writes of `clients`, beside files that are written once."""

    def __init__(self, cluster, clients, *recorder_options):
        self.cluster = cluster
        self.clients = clients
        self.mount = next(client for client in clients if client.is_mount)
        self.files = write_files(self.mount.path, 12)
        self.recorder = Recorder(cluster, clients, "--size=8M", "--interval=50ms")
        self.recorder.start(*recorder_options)

    def wait_for_progress(self, clients=()):
        self.recorder.wait_for_progress(clients)

    def verify(self, allows_errors=False):
        """Ends the load, reads everything again with empty caches, and checks the history."""
        self.wait_for_progress()
        report = self.recorder.stop()
        assert allows_errors or report["errors"] == 0, report
        clear_caches(self.cluster)
        for client in self.clients:
            client.stop()
            client.start()
        assert self.recorder.record_final_reads()["errors"] == 0
        assert self.recorder.find_violations() == []
        assert find_wrong_files(self.mount.path, self.files) == []


def create_volumes(cluster):
    cluster.run("volume", "create", "files")
    cluster.run("volume", "create", "disk", "--block", "16M")


def start_clients(cluster, gateway, *options):
    """Returns a mount of "files" and an NBD server of "disk"."""
    return [cluster.mount("files", "--gateway", gateway, *options),
            cluster.serve_nbd("disk", "--gateway", gateway, *options)]


def start_workload(cluster):
    create_volumes(cluster)
    return Workload(cluster, [*start_clients(cluster, "gateway-0", *WAIT_FOREVER),
                              *start_clients(cluster, "gateway-1", *WAIT_FOREVER)])
