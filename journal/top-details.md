# Jobs and directories in `rowan top`

## Problem

`top` named the host and the user. On a farm every task has the same user, and a host runs several jobs. The options below were reasoned
about; only the bold ones were built.

## Jobs

| Option | Verdict |
|---|---|
| A job id in each request | The frame header is full, and the mount would have to know a process's job before its first request. |
| Count FUSE requests | One hook, but a Python start has 430,000 of them that never leave the host. |
| **The mount counts its requests to servers by thread, and reports each second** | A FUSE request costs one store into a ring, and a request to a server one hash lookup. A worker reads `/proc/TID/environ` once a second for each thread that has caused such a request. A mount without named jobs sends nothing. |

`release exec --job` sets `ROWAN_JOB`, so one mechanism also covers the job's writes to live volumes. A report has its own duration:
with cumulative counters, `top`'s interval of one second would see zero or two reports.

## Directories

A gateway sees inodes, and a render wave touches too many for a table, or for a sketch of the most frequent: the busy directory is the
one with 5,000 frames that are each read once. **Each loop keeps one random request of every 4 ms, with their count**, and `top` asks the
shards for the directories of those inodes. Nothing is resolved while nobody watches. A loop yields up to 250 samples a second, so a
directory with 10% of its requests has a standard error of about a fifth of its rate.

## Cost

In one profile of a mount under a loop of `cat` and small writes, the job meter had 11 of 9,000 samples. The sampler had none of the 658
samples of that nearly idle gateway; it has not been profiled under full load.
