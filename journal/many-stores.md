# The direct path with 240 stores

A cold read of 1 GiB that was written through a gateway sent 99% of its bytes through gateways. The table had 64 links and
evicted none that was used within a second. Its refusal counted as a failure, which suspended all direct reads.

Three changes were made together; their separate gains were not measured.

- The table has 256 links and always evicts the least recently used. With 64, a file that is spread over all stores would need a
  handshake for most reads.
- A gateway that lacks one store's permit key fetches all keys, at most every 10 s. Otherwise the first read from each store
  passes the gateway.
- With more than 16 stores, a gateway keeps a healthy coded group for 32 MiB or 4 s, in place of 2 MiB or 250 ms.

| 240 stores on one busy machine | Share through the gateway | MiB/s on 8 cores |
|---|---|---|
| 0.2, two runs | 0.99, 0.99 | 667, 647 |
| Now, two runs | 0.01, 0.01 | 1,044; 971 in a run that was not pinned |

In three more runs, one of them with 0.2, the cluster did not become healthy within 60 s. The machine's load average was about 150
when the series began.

Not done: recoding and compaction still choose a group for each object.

## 6,400 links on one store

Four processes of `store_link_benchmark` opened 1,600 links each at once. Each link then uploaded 32 KiB about every 10 s. One run, on
a machine with 32 cores and a load average of 115, so the times are upper bounds; the link counts over time are those of one process.

| | |
|---|---|
| The store's memory: idle; with all links | 44 MB; 440 to 490 MB, or 70 KB per link |
| Until the links worked | About 20 s and 14 s of the store's CPU time. Many first attempts timed out after 1 s. |
| After SIGKILL and a restart | No probe failed after 6 s, and all 6,400 links worked at the end |

The memory was not returned within 5 s of the links' end. A store needs a file descriptor limit above the number of hosts.
