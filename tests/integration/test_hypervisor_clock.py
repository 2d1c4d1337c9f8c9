"""A mount in a paused virtual machine does not use a lease that has expired by the hypervisor's clock."""

import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from harness import wait_until
from mount_support import run

# A preloaded mock of a KVM guest. It has the PTP device DIRECTORY/ptp/null, which is /dev/null, and its CLOCK_BOOTTIME
# stands still while DIRECTORY/paused exists.
MOCK_GUEST_SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

#define CALL_NEXT(name, ...) ((typeof(name)*)dlsym(RTLD_NEXT, #name))(__VA_ARGS__)

static const char* redirect_path(const char* path) {
  if (strcmp(path, "/proc/cpuinfo") == 0) return DIRECTORY "/cpuinfo";
  if (strcmp(path, "/sys/class/ptp") == 0) return DIRECTORY "/ptp";
  return strcmp(path, "/sys/class/ptp/null/clock_name") == 0 ? DIRECTORY "/ptp/null/clock_name" : path;
}
int openat(int directory, const char* path, int flags, int mode) {
  return CALL_NEXT(openat, directory, redirect_path(path), flags, mode);
}
FILE* fopen64(const char* path, const char* mode) { return CALL_NEXT(fopen64, redirect_path(path), mode); }

int clock_gettime(clockid_t clock, struct timespec* time) {
  static __thread struct timespec last_boot_time;
  const int is_device = clock < 0 && (clock & 7) == 3;
  // dlsym allocates memory, and a sanitizer's allocator reads the clock.
  const int result = syscall(SYS_clock_gettime, is_device ? CLOCK_REALTIME : clock, time);
  if (clock != CLOCK_BOOTTIME) return result;
  if (last_boot_time.tv_sec == 0 || access(DIRECTORY "/paused", F_OK) != 0) last_boot_time = *time;
  *time = last_boot_time;
  return result;
}
"""


def build_mock_guest(directory, clock_name):
    (directory / "ptp/null").mkdir(parents=True)
    (directory / "ptp/null/clock_name").write_text(f"{clock_name}\n")
    (directory / "cpuinfo").write_text("flags\t\t: fpu hypervisor\n")
    run("gcc", "-shared", "-fPIC", f'-DDIRECTORY="{directory}"', "-o", directory / "guest.so", "-xc", "-",
        input=MOCK_GUEST_SOURCE, text=True)


@pytest.mark.parametrize("clock_name, options, expected_count", [
    ("another clock", [], 1), ("another clock", ["--no-leases"], 0), ("hyperv", [], 0)])
def test_status_counts_virtual_hosts_that_use_leases_without_a_clock(shots_cluster, tmp_path, monkeypatch, clock_name,
                                                                     options, expected_count):
    build_mock_guest(tmp_path, clock_name)
    with monkeypatch.context() as patch:
        patch.setenv("LD_PRELOAD", str(tmp_path / "guest.so"))
        mount = shots_cluster.mount("shots", *options)
    (mount.path / "file").touch()
    wait_until(lambda: len(shots_cluster.run_json("status")["hosts_without_clock"]) == expected_count)
    assert ("without a hypervisor's clock: 1" in shots_cluster.run("status").stdout) == (expected_count == 1)


@pytest.mark.parametrize("clock_name", ["KVM virtual PTP", "hyperv", pytest.param(
    "another clock", marks=pytest.mark.xfail(
        reason="KB18: a paused guest without a hypervisor's clock uses an expired lease", raises=AssertionError))])
def test_lease_expires_while_the_machine_is_paused(shots_cluster, tmp_path, monkeypatch, clock_name):
    build_mock_guest(tmp_path, clock_name)
    writer = shots_cluster.mount("shots", "--gateway", "gateway-1")
    with monkeypatch.context() as patch:
        patch.setenv("LD_PRELOAD", str(tmp_path / "guest.so"))
        reader = shots_cluster.mount("shots", "--gateway", "gateway-0", "--no-failover")
    # On a busy machine, the lease of one round can have expired before the pause.
    for _ in range(3):
        (writer.path / "file").write_text("old")
        # Longer than the longest quiet period, so that the reader has a lease.
        for _ in range(50):
            time.sleep(0.05)
            assert (reader.path / "file").read_text() == "old"

        (tmp_path / "paused").touch()
        shots_cluster.pause_node("gateway-0")  # No revocation reaches a paused machine.
        (writer.path / "file").write_text("new")
        with ThreadPoolExecutor() as executor:
            read = executor.submit((reader.path / "file").read_text)
            wait([read], timeout=1)  # Only a cached answer can arrive.
            (tmp_path / "paused").unlink()
            shots_cluster.resume_node("gateway-0")
            assert read.result() == "new"
    assert "hypervisor's clock" in (reader.state_directory / "log").read_text()
