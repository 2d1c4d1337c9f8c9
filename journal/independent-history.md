# An independent history of 0.5

## Problem

The [soak test](soak.md) predates transactions, clones, tree commands, path grants, the change feed, file handles and storage classes, and it runs on
small, warm maps. So a model that had written none of the code listed the promises from the documents, and built a second history test from that list.
Its scripts are not in the repository. Each bug that it found was shown by a script that passes without its trigger.

## The cluster

| Part | Set-up |
|---|---|
| Servers | 3 meta servers with 2 shards, 7 stores (4+2), 8 gateways, 3 sites, 5 stores of a cold class and a mock S3 server. Each has its own network namespace, and each node its own tmpfs. |
| Size | 1,005,000 files, whose map takes about 300 MB on each meta server. The stores are 65 to 72% full. Servers have 32 MiB of cache, and mounts 16 MiB. |
| Threads | Each gateway has 4 workers, and two meta servers have `min_workers = 3`, so query loops answer whatever the load. The third has the default minimum. |
| Clients | 13 live mounts on 7 hosts, with and without `--write-back`, `--kernel-cache` and `--all`; 3 release mounts, 2 NBD exports, 2 NFS exporters, and `bench load` at 1,000 operations per second. One host has a grant for one directory. |
| Shortened times | `meta.session_timeout` 15 s, `meta.store_replacement_timeout` 20 s, `meta.recoding_age` 15 s, `--cold-after` 0 to 20 s. `--io-timeout` is 3 s on two hosts, 0 on the exporters and 120 s elsewhere. |

Eleven threads inject faults, each at its own pace, so faults overlap. Only lost disks take turns: the next waits until the last one is repaired, and
a repair that takes over 15 s suspends new faults of stores and meta servers. At the end all nodes are killed, and new mounts read everything but the million small files, which are sampled.

| Kind | Faults |
|---|---|
| Processes | Kill, terminate or pause a node, a leader or a whole role; a gateway for 30 s |
| Mounts | Kill the server, or the server and its supervisor; pause for up to 18 s; take over |
| Network | Partitions, also one-way and around a leader; resets; 20% loss; a link of 8 or 30 Mbit/s; a host's links to stores; 11 to 21 s of silence, mostly for a lock's holder |
| Disks | An empty, old or full disk on a meta server, store, cold store or site |
| Administration | Volume moves, `gc`, fences, maintenance, a change of redundancy, a site's channels, recalls (also interrupted), a change of the cold class |
| Bucket | Errors, delays, flipped bits, truncated replies, lost replies, changes that are acknowledged and dropped or that apply up to 40 s late, a cut link |
| NFS | The active exporter is stopped, paused or cut off |

## The promises

*History* means that the checker decides it from the recorded calls. *Model* is a random sequence of features on a small cluster, with kills, after
which every volume, snapshot, view and recent release must equal a copy in memory. *Script* is a directed case.

| Promise | Check |
|---|---|
| An acknowledged write is saved, and any later read returns it or a newer one | History: each range, name, xattr and exchanged directory is a linearizable register, also in the final read. `bench verify` and `fsck`. |
| A read of up to 1 MiB is whole | History: every byte of unaligned ranges from 100 bytes to 1 MiB |
| A failed write applies at most once, and never after a later call of its client | History |
| No client goes back in time, across gateways, sites and restarts | History: the registers; `current` is at least the last that any host has seen or a publish has returned |
| A fenced gateway's writes do not appear later, and a minority gives no wrong answer | History, by linearizability. It does not check that a minority's calls fail, or `--no-failover`. |
| Old, empty and full disks, and maintenance, lose nothing | History. Power loss, corrupt disks and several old disks at once were not tested. |
| Calls fail only for a documented cause | History: each error needs a recorded fault that allows that error on that mount |
| Write-back: other hosts read a returned write, and a loss is reported | History: visible from `write` if it was saved within the lease, and otherwise from `fsync` or `close` |
| Appends apply once, in order; an exclusive creation has one winner | History |
| A lock has one holder, and a host that has lost one changes nothing | History: two holders need a recorded kill of the first, or a recorded fault of its host and a session timeout since its last change. No update is lost. Script: after a restart or takeover too, and for tree and transaction commands. |
| A transaction is visible whole or never; conflicts are refused; `--transactions required` | History: each asset of five files is one register, views and releases are uniform, no two commits have one parent, aborted values never appear. Model. |
| A release is fresh, immutable and equal on all hosts | History, also with rollbacks. Drains, unfinished files, `release exec` and cache groups were not checked. |
| `--only` changes only its paths; a candidate is not current before its activation | History. Model. |
| Snapshots and clones have the content of their creation, and are independent; a revert is visible when it returns | History. Model, also with clones of clones and of purged sources. |
| `tree copy` and `tree remove` are atomic; `tree usage` does not drift | History: no file is absent between two sightings of its tree; totals equal a walk at the end. Model. |
| A directory's quota is exact, also with write-back | History: the acknowledged bytes never exceed it. Volume and user quotas were not checked. |
| A path grant confines its host | History: 14 kinds of call through old descriptors, `..`, symlinks, handles of outside files and `.snapshots`. None returns what was written after a move out, and none but a snapshot's listing succeeds after it. Only the unchanged mount was used, no forged requests. |
| The change feed lists each change once and in order | History: a restarted follower equals a later listing, which has each acknowledged call and replays to the directory |
| A handle opens its file on every host, until it is removed | History, for live and release mounts |
| After an NFS failover, handles stay valid and no delayed write follows the successor's | History, with NFS-Ganesha and a minimal client. Samba and a kernel's NFS client were not tested. |
| Archived data stays readable, and a failure at any step loses nothing | History. Model. Script: concurrent `gc`, moves, recalls and restores in two cells. |
| A recall covers snapshots, releases, views, clones and open files, and its data stays; a class with data cannot be removed | Script |
| A cold class or bucket that fails delays no other data | Script |
| A bucket's wrong bytes reach nobody; a restored copy deletes nothing; secrets stay in the catalog | History for the first, scripts for all. The S3 server was a mock, without TLS or signature checks. |
| A limited site drops other channels without an error, and a channel keeps a site | History. Script. |
| Mirrors | Only with damaged objects in a bucket |
| Mappable files, permissions, root squash, the audit trail, rate limits, upgrades, any latency | Not checked |

Each check has at least one forged record, 47 in all, and the checker rejected every one. Among them are two lock holders 30 s apart without a recorded
fault: a long gap alone excuses nothing. No safeguard was removed from the programs for this test.

## Finds

The first five are fixed, and each script was repeated afterwards.

| Find | By | Now |
|---|---|---|
| In an outage, the handle of an existing file gave ESTALE | History | ENOMEM |
| The handle of a removed file opened it for writing, for 10 to 20 s, on any host that had cached it. `7f5f480d` did not. | History | ESTALE, since `72655590` |
| `storage-class set --s3` followed a copy of a bucket that lacked the newest objects, and `status` said healthy | Script | Refused while the old bucket answers |
| One flipped byte in a bucket stopped the whole volume's mirror and `export --keep-going`. A missing object took over 8,000 requests. | Script | Counts as lost data, since `23c66ff8`. After the bucket is repaired, the mirror and all reads recover. |
| `rowan-failover` did not serve a volume that requires transactions, and called a `--write-back` mount no Rowan mount | Script | It serves once the lock file exists, and names the option |
| A mount whose server and supervisor had been killed gave ESTALE for the handle of an existing file | History | [Open](bugs/mounts/dead-mount-handle.md) |

Not changed: `volume recall` of a symlink to a directory recalls nothing, and says that all its data is in the default class. `status` can go on naming a bucket's
missing object for over 20 s after it is back.

## Runs

All shared 32 cores with other work, at load averages of 50 to 140. Workloads and faults were added as the features arrived. *Small* runs have 700 files and
nearly empty stores. Minutes are those with faults, and calls do not include `bench load`.

| Commit | Cluster | Minutes | Recorded calls | Faults | Result |
|---|---|---|---|---|---|
| `7f5f480d` | Small | 1.5 | 65,757 | 31 | **1** false ESTALE |
| `7f5f480d` | 600,000 files | 8 | 259,923 | 186 | **4** false ESTALE |
| `7f5f480d` | Small; mostly locks, names and transactions | 4 | 62,697 | 130 | Passed |
| `91f65017` | Full, without bucket and NFS | 7 | 187,249 | 161 | **13** opens of removed files |
| `a642a801` | Full, without NFS | 10 | 493,001 | 278 | **78** opens of removed files |
| `a642a801` | Small; NFS and releases | 3 | 52,297 | 103 | Passed |
| `856a77d7` | Small; NFS | 4 | 15,943 | 74 | No violation, but the test's NFS clients crashed early |
| `23c66ff8` | Full | 9 | 296,316 | 240 | **19** opens of removed files, and the short read below |
| `2bcd0d20` | Small; the path grant and slow links | 3 | 75,207 | 84 | **16** opens of removed files |
| `59cef0e1` | Small, with both cold classes | 7 | 382,915 | 222 | Passed, after the checker's correction below |
| `fb564470` | Small, with both cold classes; the clients stopped after half of the time | 15 | 214,212 | 445 | **1** false ESTALE of a killed mount |
| `fb564470` | Full | 30 | 1,016,316 | 859 | No lost data and no wrong answer. **2** errors that the checker did not expect; see below. |

In the last run, the stores were 64 to 73% full. It had 61,883 register writes, 1,843 committed transactions, 652 publishes and rollbacks, 5,049 lock calls and 16 empty or
old disks. 8.1 GB were archived and 1.1 GB recalled, and query loops gave 1.8 million answers.

- Both errors were EIO on one mount, after all gateways had been down for 18 s. Its log shows that its session of 15 s had expired, which is a documented cause that the checker lacks.
- `bench load` had no wrong answer, but 182 errors, and so exited with 1. 88 followed that outage. 94 came while one meta disk was full and another meta server paused.
- For the first 9 minutes, one repair suspended the faults of stores and meta servers and the partitions between servers. `fsck --quick` took 131 s on the overloaded
  machine, and the test's timeout was 90 s. That timeout was lifted during the run.

The model ran for 16 minutes in all, on `7f5f480d`, `91f65017`, `41925755` and `59cef0e1`. It compared 6,128 files and found no difference.

## Wrong guesses

| The checker reported | Why it was no bug |
|---|---|
| A file without a `close` event | The kernel reports a close asynchronously, so it can follow the rename, and then has the new name. |
| A confined host listed a moved directory in `.snapshots` | It had cached that listing before the move. The servers refused the files' data. |
| ENOSPC while one meta disk was full | Another meta server was paused, so those with space were no majority. |
| ENOMEM instead of EIO in an outage | `transaction run` had a mount on a directory of that name. |
| A read of 16 MiB returned 9 MiB | Its mount was killed during the call, and only 4 MiB are atomic. The client now continues such a read. |
| A failed write had applied, and reads of it were stale | The checker had taken the client's calls out of order, and so ended that write before its start. |
| A handle opened a removed file | In the first runs that host had it open at the removal, as a local file system allows. The same report was later a bug. |

The first rule for failed writes gave them the end of their client's next call. A forged write that applied just after that call's own write passed it, so
the order of the two is now checked directly. Until `2bcd0d20`, the confined host tried handles of another mount's source, which fail anyway; it now puts outside inode numbers into
its own. The first runs lost few disks, because `fsck` never found the stores complete among other faults.

During about the first half of the final run, [fsx](audit.md#finds) dropped the machine's caches every few seconds, which could have hidden a stale kernel cache in that half.
