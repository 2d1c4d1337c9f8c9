# Watches and lock waiters at the farm's size

## Problem

6,400 hosts keep 1,000 files open each. With a few hundred real mounts, release 0.4 already showed these costs:

| Observation | Cause |
|---|---|
| An append with 1,000 watchers took 182 ms, and the gateway's cost per watcher grew from 85 to 151 µs | Each session had its own key. Each watcher got a revocation, queried the leader and acknowledged. A revocation visited all holders, and an acknowledgement all pending revocations. |
| A paused watcher delayed writes to other volumes by over 500 ms | A commit was answered as a whole, and a gateway acknowledged all keys of an update together |
| After a quota change of another volume, 320,000 open files caused 25,000 to 50,000 queries per second for ever | The change revoked all leases of the shard. The watches that replaced them exceeded the limit per holder, and each refusal evicted 1,024 others. |
| With one distant reader, a write-back append took twice as long as a default one | Each write asked for a write lease, which revoked the watches once more |
| A lock waiter sent 9.9 queries per second | It polled |

## Decisions

### One key per gateway, and notices

A *shared* watch has one key for all sessions. A change sends a notice with the new attributes through the same numbered
queue as revocations, and the watch stays. A host delays its next poll by up to 10 ms so that it carries the acknowledgement.

| Question | Options | Choice |
|---|---|---|
| How do hosts and gateways of 0.4 fit in? | A gateway translates between the shared key and each session's; or the host asks for the kind of watch. | The host asks. A server of 0.4 drops the field, and the grant then has the old key, so nothing translates and no feature version is needed. |
| A writer that has its own file open must not pay a round trip per write | The writer's gateway notifies its own hosts; or the leader remembers a gateway's only session. | The leader remembers. The first option loses the notice with a lost reply, and large writes use other gateways. A gateway that is left with only the writer says so in its acknowledgement, numbered as a return, so that a crossing grant is refused. |
| How does a kept watch end? | At the close; or at the next notice. | At the next notice, whose acknowledgement returns it. Most files never change again. |
| May the host use the notice's attributes? | Always; or only at or above its floor. | Only at or above its floor. Otherwise it queries, as before. |
| Should quiet files return to shared leases? | In a sweep; or when all covers are lost. | When all are lost. A shared watch costs the leader no more than a lease, and makes the next write cheaper. A lease matters after a failover, when a gateway answers all its hosts from one query. |
| Coalesce a holder's unsent notices? | | No. Replacing an entry in place lets a grant with the same number carry older attributes. The long poll already joins them into one message. |

A holder used to refuse a grant if *any* revocation had crossed it. With a busy log that would be most grants, so it now looks
at the keys. `specs/read_leases.pml` has the new rule, and `specs/shared_watches.pml` the notices: 129,121 states, and six
safeguards whose removal it detects.

### Deferred mutations

The leader keeps no state for a commit. Mutations whose keys are still leased are left out of the entry, and the gateway sends
them again, grouped by what they wait for. Applied ones whose watchers have not acknowledged are listed in the reply, and the
gateway awaits each group with one request. If that fails, it waits for a lease's duration itself.

The alternative was a task per group at the leader, and a ticket. It saves a round trip that overlaps the revocation anyway, and
needs a rule for tickets of an ended term. Deferral begins at feature version 5, because a commit cannot say what its sender knows.

### Scopes instead of "all keys"

Keys are hashes that hosts of 0.4 compute too, so they cannot contain the volume. The grantor records each key's scope instead,
and revokes a volume key by key, 2,048 leases per turn of the loop. A quota change revokes nothing: no leased answer depends on it.

### Backing off

When a host loses all covers, it refreshes one file until a grant succeeds, and then the rest, by lease where it can.
Queries per open file in the simulator, with 3 hosts and 300 files (`WatchEventTest`):

| Event | Notices and leases first | With the sample as well |
|---|---|---|
| The leader loses power | At most 2 | 1.00 |
| The leader stops | 15.7 | 1.02 |
| The gateway loses power | 6.9 | 1.06 |
| The hosts pause for 7 s | 7.8 | 1.05 |

The first version started another sample query after 0.5 s. It went to the same silent gateway, waited for its own 0.7 s, and
ended 2.03 s after the failure. A silent gateway remains the slowest event: a lease expires (0.64 s), the sweep notices (up to
0.4 s), and a query fails over (0.7 s).

The leader asks a file's watchers whether they still have it open at most every 2 s. In between, it refuses the write lease
without a message. Doing this at the leader also helps hosts of 0.4.

### Slow hosts

A read lease protects itself: it expires. A page does not, so a change must wait for a host that is slow but running
([late-watched-reads](bugs/page-cache/late-watched-reads.md)). A renewal names the first revocation that its holder is still handling, and extends the wait for
it. That works at both levels, because a gateway renews whenever its hosts do. It counts on arrival, so a slow quorum does not make a host look silent.

| Question | Options | Choice |
|---|---|---|
| How long? | Without a limit; 5 s | 5 s, and once per stuck refresh. A caller that never runs again can hold a refresh, and a client's attempt lasts 10 s. |
| Can two hosts wait for each other? | | Yes: a short read holds its page until this host's truncation returns, and a refresh recalls a write lease whose flush waits for that refresh. These keep the 0.5 s. |
| The search for preempted splices | Always wait; a budget | A budget. A search takes up to 140 ms, so one `sendfile` loop would limit a log to 7 appends per second. Holding page reads meanwhile would leave only the size late, but the drop waits for those reads. |
| Wait less for a silent host, to stall writers less? | | No. It is the same timeout after which a starved host's pages are stale. |

### Idle hosts and late renewals

After 5 s without a cached answer or a revocation, a host's interval grows from 0.2 to 0.5 s. The grantor adds the growth that it observes to its timeout, so
an idle host may be as late as an active one, and no message changes. The price is a wait of up to 1.1 s instead of 0.8 s for an idle host that has stopped.

That leaves 0.14 s for a late renewal, so an expiry had to become cheap first. It used to cost a query for each of 256 open files, and four for each notice.
But a watch that is still held brings its notices whether or not the leases have expired. So a refresh now uses it, and for 2 s a sweep queries one file.

### Constants

| Constant | Was | Is |
|---|---|---|
| Unapplied commits beside which a writer gets leases | 16, whose keys were listed again for each grant | Any number. Their keys are counted, and listed again only after a commit of the same name. |
| History slots | 65,521 | From 65,536 to 4 million, doubling with the rate of changes. A fixed 4 million would be 96 MB for every idle shard. |
| Leases of a leader | 4 million keys | 4 million pairs of key and holder, or one per KiB of `cache_size` |
| Leases of one holder | 262,144 | A quarter of that |
| Home gateways | The shard's share | At least one per 50 sessions of the volume. Load alone would not do: idle watchers have none, and a range that follows the load shrinks as soon as it has worked. |

### Lock waiters

A waiter holds a long poll of 2 s in a queue at the leader. An unlock gives a *turn* to the first waiters that conflict neither with the
locks nor with each other. The turn is only a hint, and `SetLock` still decides, so the queue needs no log entry and no recovery. An unused turn
ends after 0.1 s and allows one more at once, so a run of killed waiters costs logarithmic time.

## Measurements

All real runs shared 32 cores with a load average of 140 to 240, so only the counts mean much. Each is one run.

| | Before | After |
|---|---|---|
| Requests per append, 200 watchers, with their renewals | 713 | 290 |
| The same without renewals, per watcher | 3 | 1 (simulator) |
| Gateway CPU per watcher and append, 50 and 200 watchers | 259, 222 µs | 149, 111 µs |
| Append p50, 50 and 200 watchers | 45, 88 ms | 31, 62 ms |
| Writes to another volume over 500 ms, while a watcher is paused each second | 24 of 61,000 | 0 of 18,227, with 40 watchers |
| 320,000 open files, 10 to 20 s after a quota change | 25,000 to 50,000 queries/s | 0 |
| Requests for the lock, per waiter and second | 9.9 | 0.5 |
| Queries per handover, 600 waiters | 42 to 71 | Under 2.5; 0 in the simulator |

The first four rows compare two builds on the same machine within minutes. The others' left column is from a quieter machine.

### Slow hosts

Three mounts and their cluster shared two cores with 16 or 32 busy loops for 25 s, on a machine with a load average of 50 to 160. Six writers overwrote and extended six
files, and six readers compared `sendfile` and loads with the last acknowledged write.

| Late reads | Before | After |
|---|---|---|
| 16 loops | 374 of 22,314; 378 of 20,038 | 0 of 25,532; 0 of 18,990 |
| 32 loops | 962 of 17,590 | 0 of 23,566 |
| Reverts of 300 mapped files, on a mount that runs for 4 ms in every 154 | 6 of 6 | 2 of 6, then 0 of 6 |

The first version still failed the last row. A trace of the gateway showed no renewal for 0.9 s while the mount started its updates. So a turn of the loop now starts at most 8,
and a renewal also extends a revocation that it has crossed. The two were not measured singly.

Writers now pay for a slow reader: the tests with 2,000 rewrites beside four `sendfile` loops took 152 s instead of 62 s at a load average of 150.

### 1,000 mounts on one idle machine of 32 cores

Three runs each, before the reuse of the notification thread.

| | Before the changes for slow and idle hosts | After |
|---|---|---|
| Requests per idle host and second | 6.0 | 3.0 |
| Append p50, 100 watchers, ms | 4.8, 5.0, 5.1 | 5.6, 4.8, 5.2 |
| Append p50, 1,000 watchers on one gateway thread, ms | 119, 120, 125 | 139, 133, 142 |
| The same on 8 gateways, ms | 135, 125, 129 | 132, 144, 135 |

A wrong guess: that the gateway was the limit. Eight were no faster, so the limit is what the mounts share. Each notice cost a mount about 0.6 ms of CPU time,
because its notification created a thread and cloned the FUSE device, which takes locks of the whole kernel. That thread now stays for 1 s. On a busy machine, with 50 and 200
watchers, a notice then cost 284 and 363 µs instead of 492 and 637. The loop cannot send the notification itself, because a page that it locks may be waiting for the loop.

## What is left

- **An append with 1,000 watchers misses its goal of 20 ms.** With the reuse of the notification thread it took 52 ms, on a machine with three runnable processes per core, and 20 ms with 400.
  One gateway thread is now the limit: it needs 39 to 49 µs per watcher, of which 62% is in the kernel, and 28% wakes the receiving mount on the same machine. On the farm a gateway has about 53 watchers, and each has its own machine.
- **A writer still waits for every reader of a growing file,** so a host that dies each second stalls it for about 70% of the time (73% and 70% measured).
  A reader's kernel answers `copy_file_range` and asynchronous reads from its own size, so none can be left out. An overwrite within the size
  could skip hosts without cached pages, if a host upgraded its watch before its first page read; that is not built. Giving up on a silent host
  before its leases expire is unsafe: after its pause it would take a lock and trust its watch.
- **An idle host with open files sends 3 requests per second.** It must renew more often than every 0.64 s, or it would notice a silent gateway later.
- A file that is closed and never changes keeps its watch until an eviction, as it keeps its leases.
