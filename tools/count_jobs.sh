#!/bin/sh
# Prints how many compiler or test processes to run at once: one per core, and at most one per GiB of memory.
set -eu

jobs=$(nproc)
memory_bytes=$(($(getconf _PHYS_PAGES) * $(getconf PAGE_SIZE)))
for limit_bytes in "$memory_bytes" "$(cat /sys/fs/cgroup/memory.max 2>/dev/null || echo max)"; do
  if [ "$limit_bytes" != max ] && [ $((limit_bytes >> 30)) -lt "$jobs" ]; then jobs=$((limit_bytes >> 30)); fi
done
echo $((jobs > 0 ? jobs : 1))
