#!/bin/sh
# Usage: busy_host_experiment.sh ARGUMENT... Runs benchmark_busy_host.py with 256 pages.
echo 256 >/dev/shm/page-limit-$$
export TMPDIR=/dev/shm
unshare --mount --net sh -ec "ip link set lo up
  [ ! -e /proc/sys/fs/fuse/max_pages_limit ] || mount --bind -o ro /dev/shm/page-limit-$$ /proc/sys/fs/fuse/max_pages_limit
  /usr/bin/python3 tools/benchmark_busy_host.py $*"
rm /dev/shm/page-limit-$$
