"""Expected failures: a mount under a resource limit."""

import contextlib
import os
import resource
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness import wait_until
from harness.processes import find_pid_file_owner
from test_client_limits import list_request_slot_sizes
from workload import MIB

WRITE_COUNT = 200
WRITE_BYTES = 256 << 10
# Five times the data of all writes.
HEADROOM_BYTES = 250 * MIB


def get_address_space_bytes(pid):
    return int(Path(f"/proc/{pid}/statm").read_text().split()[0]) * resource.getpagesize()


@pytest.mark.xfail(reason="stress-13: each write in progress takes a slot of 4 MiB", raises=AssertionError)
@pytest.mark.parametrize("limit", [resource.RLIMIT_AS, resource.RLIMIT_FSIZE], ids=["address space", "file size"])
def test_mount_survives_many_writes_under_a_resource_limit(create_cluster, limit):
    cluster = create_cluster("--stores", 3, "--gateways", 1)
    cluster.run("volume", "create", "files")
    mount = cluster.mount("files")
    pid = mount.get_pid()
    with contextlib.ExitStack() as stack, ThreadPoolExecutor(WRITE_COUNT) as executor:
        files = [stack.enter_context(open(mount.path / str(index), "wb", buffering=0)) for index in range(WRITE_COUNT)]
        for file in files:
            file.write(b"x")
        # Only the serving process has the limit, so its successor completes the writes.
        limit_bytes = HEADROOM_BYTES + (get_address_space_bytes(pid) if limit == resource.RLIMIT_AS else 0)
        resource.prlimit(pid, resource.RLIMIT_CORE, (0, 0))
        resource.prlimit(pid, limit, (limit_bytes, limit_bytes))

        def has_ended_or_holds_all_writes():
            with contextlib.suppress(OSError):
                return find_pid_file_owner(mount.pid_file) != pid or len(list_request_slot_sizes(pid)) > WRITE_COUNT
            return True

        cluster.pause_node("gateway-0")
        try:
            writes = [executor.submit(os.write, file.fileno(), bytes(WRITE_BYTES)) for file in files]
            with contextlib.suppress(TimeoutError):
                wait_until(has_ended_or_holds_all_writes, timeout=20)
        finally:
            cluster.resume_node("gateway-0")
        for write in writes:
            write.result()
    # The crash is this test's result, and must not fail the teardown as well.
    log_path = mount.state_directory / "log"
    log_text = log_path.read_text(errors="replace")
    log_path.write_text("")
    assert mount.get_pid() == pid, log_text
