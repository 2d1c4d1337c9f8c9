"""A gateway flushes each commit's position, so a slow disk delays the writes of its hosts."""

import statistics
import threading
import time

import pytest

FREEZE_SECONDS = 0.12


def measure_median_write_seconds(path, duration_seconds):
    write_durations = []
    with open(path, "wb", buffering=0) as file:
        deadline = time.monotonic() + duration_seconds
        while (start_time := time.monotonic()) < deadline:
            file.write(bytes(4096))
            write_durations.append(time.monotonic() - start_time)
    return statistics.median(write_durations)


# On a loaded machine, the flushes can take so long that the gateway treats its disk as stalled and does not wait.
@pytest.mark.xfail(reason="gate10-4: hosts stay at a gateway with a slow disk, and status does not report it",
                   raises=AssertionError, strict=False)
def test_gateway_with_a_slow_disk_is_bypassed_or_reported(create_networked_cluster):
    names = [f"{role}-{index}" for role in ("meta", "store") for index in range(3)] + ["gateway-0", "gateway-1"]
    cluster = create_networked_cluster({name: int(name[-1]) for name in names}, 4, ["gateway-0"])
    cluster.run("volume", "create", "files")
    path = cluster.mount("files", "--gateway", "gateway-0").path / "frame"
    normal_seconds = measure_median_write_seconds(path, 1)
    has_ended = threading.Event()

    def freeze_disk_repeatedly():
        while not has_ended.is_set():
            with cluster.disks["gateway-0"].freeze():
                has_ended.wait(FREEZE_SECONDS)

    thread = threading.Thread(target=freeze_disk_repeatedly)
    thread.start()
    try:
        measure_median_write_seconds(path, 6)
        slow_seconds = measure_median_write_seconds(path, 3)
        is_reported = cluster.run("status", "--check", check=False).returncode != 0
    finally:
        has_ended.set()
        thread.join()
    assert is_reported or slow_seconds < normal_seconds + FREEZE_SECONDS / 2
