# Replaying what a job has read

## Problem

A cold `testtex` waits for 1,700 reads of tiles, and the next frame of its shot reads nearly the same ones. The site's advice (`cold-hosts.md`) names whole MiB, four times
the bytes, must first infer the shot from a host's reads, and is lost with a restart.

## Design

`release exec --job NAME` names the job. The mount attributes each READ to a job by the caller's pin, and reports the pages by path once a second. The site keeps
a count for each page.

| Question | Options | Choice |
|---|---|---|
| What a site keeps | The last few traces; counts | Counts. A warm host reports only the little that is new to it, so its traces would displace the complete ones. The counts are halved at 32. |
| What a host fetches | All; what most hosts have read | The majority's pages in the order of their first reads, and then those of a quarter |
| How far ahead | All at once; a window | The prefetch credit is the window. It refills as the task reads, so a wrong trace costs 9 MiB. |
| The key of a file | Directory inode and name, as for advice; the path | The path, which also survives a directory that is replaced |
| Where the pages go | The kernel, by `FUSE_NOTIFY_STORE`; the mount | The mount. The kernel would hide the reads that earn credit and renew the counts. |

## Results

`tools/benchmark.py cold-tasks`, three frames with slightly different texture coordinates, each on a new host, 2 ms from a restarted site. The first frame has no trace.
The machine was busy, so only the counts are reliable.

| Task | | MB | Packets with requests | Site's CPU, ms |
|---|---|---|---|---|
| `testtex` | Without `--job` | 30, 28, 28 | 374, 388, 387 | 219, 179, 208 |
| | With it | 29, 20, 20 | 370, 146, 163 | 198, 128, 152 |
| Wave | Without | 42, 42, 43 | 724, 664, 639 | 364, 320, 401 |
| | With | 44, 42, 40 | 678, 663, 612 | 430, 338, 370 |

`testtex` needs 19 MB. The wave gains nothing, as expected: another task's random tiles cover a sixth of its own. It loses nothing either, because the replay stops with the credit.
Hosts that all start at once gain nothing from a job's first wave.
