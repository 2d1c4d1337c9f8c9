# Space and quotas

A removed file counted towards the quota until every session had reported it unused (I14): about 10 s, and 60 s after a host
was killed. `volume list` showed no space at all. Only the chosen options were built; the others lost by reasoning.

| Question | Chosen | Rejected |
|---|---|---|
| When quota returns | At the last unlink. The inode records the refund, so growth of an open, unlinked file still counts, and a revert charges it again. Unlink and write at a full quota: 22 ms at 20 and at 200 MiB. | Only if no writer has it open: the kernel sends RELEASE after `close` returns, so `dd; rm; dd` would fail at random. Asking every session at once: one silent host still delays it. |
| Snapshot space | The smaller of two totals that the header already has, less the live bytes. It needs no scan and works for volumes of 0.1, but is an upper bound. | An exact counter needs a second reference count for each byte range, on the write path. |
| Usage per user | A paged scan of the inodes: 180 ms for 50,000 files, 1,259 ms (1,172 to 5,693) for 500,000. | Counters per user cost every write a lookup, and old volumes would need the scan anyway. So there is no metric per user. |

A test showed that a snapshot also keeps the files that were removed just before it and not yet reclaimed. They appear as
snapshot space, although no path leads to them.

Of three attempts to create 2,000 volumes, the first failed at 1,319: the catalog had no leader for 15 s, at a load average of
178 on 32 cores. Its logs were not kept, so the cause is unknown. The other two had no election.
