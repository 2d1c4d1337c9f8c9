"""One meta server with a wrong wall clock does not shorten the day in which a deleted volume can be restored."""

import subprocess
import time

import pytest

from harness import wait_until

CLOCK_SOURCE = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <time.h>
int clock_gettime(clockid_t id, struct timespec* value) {
  static int (*read_clock)(clockid_t, struct timespec*);
  if (!read_clock) read_clock = dlsym(RTLD_NEXT, "clock_gettime");
  const int status = read_clock(id, value);
  if (id == CLOCK_REALTIME) value->tv_sec += OFFSET_SECONDS;
  return status;
}
"""
OFFSET_SECONDS = 30 * 3600


def restart_as_leader(cluster, name, offset_seconds):
    library = cluster.root / f"clock{offset_seconds}.so"
    subprocess.run(["gcc", "-shared", "-fPIC", f"-DOFFSET_SECONDS={offset_seconds}", "-o", library, "-xc", "-"],
                   input=CLOCK_SOURCE, text=True, check=True)
    cluster.stop_node(name)
    cluster.node_command_prefixes[name] = ["env", f"LD_PRELOAD={library}"]
    cluster.start_node(name)
    wait_until(lambda: cluster.get_leader() == name, f"{name} leads the catalog again")


@pytest.mark.parametrize("offsets", [(0, OFFSET_SECONDS), (-OFFSET_SECONDS, 0)], ids=["fast_later", "slow_at_deletion"])
def test_deleted_volume_outlasts_a_wrong_clock_of_the_leader(create_cluster, offsets):
    cluster = create_cluster("--stores", 3, "--gateways", 1)
    cluster.run("volume", "create", "shots")
    leader = cluster.get_leader()
    if offsets[0]:
        restart_as_leader(cluster, leader, offsets[0])
    cluster.run("volume", "delete", "shots")
    restart_as_leader(cluster, leader, offsets[1])
    time.sleep(1)  # A new leader starts its purges at once.
    cluster.run("volume", "restore", "shots")
