# Mirrors

## Problem

A second cluster must always have one whole version of each volume, with work that follows the change, across a link with a
round trip of 40 ms.

## Options

Only the last was built; the others were rejected by reasoning.

| Option | Verdict |
|---|---|
| `export` and `import` (`src/transfer`) | Walks the whole tree, copies a renamed or slightly changed file in full, and shows half-copied states |
| Copy records and objects as a site does | An object id contains a generation and a placement group of its cluster. The second cluster would need a forward for every object, for ever. |
| Copy the stored records as a volume move does | The same ids, and it has no increments |
| Translate the snapshot difference into inodes, entries and byte ranges, and write the data through a gateway | Chosen. It uses the difference index, and the target packs, codes and collects the data like any other. |

The source's shard does the translation, because it has both snapshots: it compares the extents of a changed chunk, so a write of
100 bytes sends 100 bytes and not 256 KiB. Equal chunks can still mean different data, if a large truncation is pending in either
snapshot or an unlinked file has got a name. Such ranges are cleared and copied whole.

The mirror keeps the source's inode numbers, so hard links and renames need no code, and every change says "make this equal to
the source". Pages can therefore be repeated, and data can arrive before its inode.

A promotion in the middle of a round is a revert to the visible snapshot (`revert.md`). The volume is created as a mirror by one
request: creating and then marking it would leave an ordinary volume after a crash, which could not be told from an unrelated one.

The lag is exported by the second cluster. A metric of the mirror process or of the source would vanish when it is needed.

Grants and channels are kept as command lines, and not applied. The second cluster has its own authority, where a client's name
may belong to someone else. The snapshots of releases are mirrored, because the live volume may hold work that was never released.

## Figures

`tools/benchmark_backup.py`, on 32 cores with a load average above 100. The kernel has no netem, and a TCP proxy would hide the
delay from TCP, so two TUN devices and a delay line form the link: 40 ms, 1 Gbit/s, packets of 60,000 bytes, no loss.

| Data | First mirror | At the link's rate |
|---|---|---|
| 100 MiB | 2.66 s | 0.84 s |
| 500 MiB | 6.08 s | 4.19 s |
| 1,000 MiB | 10.38 s | 8.39 s |
| 10,000 files of 1 kB | 3.01 and 4.06 s | 0.1 s |
| 100,000 files of 1 kB | 26.1 s | 1 s |

Bulk data fills the link, with a window of 64 MiB. A run costs 1.2 to 1.6 s even without a change, for its connections and serial
calls. Small files do not fill the link: 4,000 per second. Each page of 2,048 records is read, sent and committed before the next,
which is about 150 serial steps for 100,000 files, and each file's data is a read and a write of its own. This was not profiled.

The last step of each round revokes all read leases of the target's shard, also those of its other volumes.

## What the simulation found

Seed 918: a process read the mirror's status while its predecessor's last request was still in flight, and began the finished
round again. When it was interrupted too, no successor resumed a round of the version that the mirror already had. Finishing a
round now ends its epoch. Afterwards 517 runs of seeds with this workload passed.

Seed 72 was the workload's own error. A shard remembers `kVolumeMoved` as a request's outcome, so a retry with the same id fails
there even after the volume has arrived. A command gives up after 15 s in that case.

## Lost data in the source

An unfinished round had to end with its own version. If that version had lost an object, no repair of the live file helped, and
its hidden snapshot kept `fsck` failing. Only the last option was built.

| Option | Verdict |
|---|---|
| Copy zeros, and mark the file | The mirror would return wrong bytes, and replace what may be the last good copy |
| Discard the round by a revert | Loses all progress, which for a first copy is days |
| Go on to a later version without showing the damaged one | Chosen |

The round applies its remaining pages with data from a snapshot taken after the repair, and then the differences up to that
snapshot. A byte is either equal in both versions or replaced by one of those differences. The target's shard records the later
version before any such byte arrives, so a process that takes over cannot finish the round with mixed content.

A reader cannot tell lost data from an outage, since both end in a timeout. So the mirror passes a version only if the live range
can be read and the old one then fails again.

## Failback

A resync is a revert of the old source to the last common snapshot, after which it is an ordinary mirror. A demotion is a revert
to the volume's own content, because that already saves buffered writes and stops later ones. Neither needed a new copy path. In
the drill, 200,000 changed bytes of more than 20 MB sent exactly 200,000 bytes of data.
On the link, a resync of 1% costs 1.01% to 1.34% of a full copy (`docs/backup.md`). The first benchmark ran it after the old source
had deleted and restored all 100,000 files: the same 1.2% of the bytes, but 39 s instead of 2.7 s, because the revert follows the
unsent changes.

A mirror uses its source's inode numbers, and both sides allocate after they diverge. A host with an unsent file open would then
read another file. Only the last option was built.

| Option | Verdict |
|---|---|
| Require that the old volume has no session | A host whose session has expired reconnects and keeps its inodes |
| Give the old volume a new id | Every key has the id, so it copies all metadata |
| Skip 2^24 numbers at a promotion, and check that at the resync | Chosen. 2^40 would end `stat` in 32-bit programs at once. |

The first version did not pass the skipped range back. A second promotion without a new file in between then began at the same
number, and the check of the direction accepted a resync that it should refuse. The drill found that.

## The mirror grant

The grant goes through gateways, like `--snapshot`, so meta servers still accept no clients. A round's data are ordinary writes.
Relying on the mirror's session being read-only was not enough: a client whose write grant is replaced keeps its writing session.
So the gateway marks each such write, and the shard applies it only within a round.
