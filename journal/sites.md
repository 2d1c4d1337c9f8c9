# Staging and serving releases at sites

The problem: bring a change to 40 sites in seconds, with work proportional to the change, while the stores send at most
3x the changed bytes; and never let a crash or a bad disk make a site announce what it does not have.

All figures are from one 32-core VM that ran all 50 nodes and unrelated compilations (load average in brackets), so they
are upper bounds. "The change" is 100 files of 256 KiB; the other files are empty, 100 to a directory.

## First result (measured)

| `release publish` to 40 sites | Three runs |
|---|---|
| 100 of 10,000 files | 1.06, 0.82, 1.19 s (34); 1.37, 1.66, 1.34 s (110) |
| 100 of 100,000 files | 1.25, 0.93, 0.72 s (39) |
| 100 of 1,000,000 files | 1.43, 1.51, 1.80 s (83) |
| The same with one of the two root sites killed beforehand | 1.17, 0.86, 1.18 s (145) |
| First release of 1,000,000 files (one run) | 61 s; 14 s at a root |
| `release diff` of 1,000,000 files (one run) | 15 s |

These runs predate the change to hedging below. After it, 100 of 10,000 files took 0.72, 0.75 and 0.73 s (88).

docs/performance.md has the figures of an idle machine, after all the changes below. On the loaded one (142), the first
release of 1,000,000 files then took 38 s instead of 61 s (one run each, at different loads), and its `release diff` 0.27
to 0.43 s. The earlier runs with a dead site killed it in advance; one that dies just before the publish costs the 3 s
liveness timeout.

## Hedged reads doubled the stores' traffic (measured; a wrong guess)

Two sites read from the stores, so I expected 2x, and the site's own counter and the simulator both said exactly that.
The stores' TCP counters (`ss -ti`) said 3.99x, 4.46x and 4.34x (160). Staging used the hosts' read policy, which asks a
second store after 150 ms; a window of 32 MiB queues for longer than that, and the counter sees only the winning copy.
Staging now has its own policy: it asks another store after 700 ms of silence or 10 s of waiting. The stores then sent
2.007x in each of three runs (88). The hosts' 1.8 s timeout would also have failed a full window on any link below 18 MiB/s.

## Map first, then payload (reasoned, not compared)

Fetching each page's payload before the next page would need no further state. But an object that packs many small
files spans pages, and would be fetched in pieces; the total would be unknown until the end; and a child could not start
before its parent had finished both. So a page records its objects as *pending*, in the same atomic write as its
records. That one table gives resumption, the progress total, and the condition for announcing a release. All sites
drain it in the same order, and a parent holds a child's request while the object is pending, so payload moves down the
tree object by object. At first maps did not: each level waited for its parent's complete map, which is why the first
release of a million files took 61 s at the leaves and 14 s at a root. A difference from the empty volume arrives in key
order, so the records below a partial map's cursor are final, and a parent now serves them while it receives the rest.
A difference between two snapshots has no such order, and still moves level by level.

## A staged copy is a prefix of its object (reasoned)

| Option | Against it |
|---|---|
| Whole objects | A map does not record an object's size, which the window and the capacity need in advance |
| Exact ranges, with zeros between and a list of valid ranges in the maps | If the object log falls back to an older copy, zeros with good checksums become file content |
| Exact ranges as separate log records | Needs a second index and a search per read |
| The prefix up to the last named block (chosen) | Fetches dead bytes before that block |

A prefix keeps the writer's block checksums from the gateway to the host's read, and whatever its length, it is either
right or too short. The cost: a mostly overwritten object, as in a block volume with small random writes, is transferred
nearly whole, which can exceed the 3x bound. Measured later, on a block volume whose 4 KiB blocks were each overwritten about
five times in random order: the stores sent 6.45x, 6.56x and 6.23x the volume's size.

So an object of which less than 80% of the prefix is named now becomes a *sparse copy*: a bitmap and the named blocks,
stored as one object of the log. The blocks keep the writer's checksums inside it, which removes the objection to the
second option: a copy that does not match its bitmap fails them. The same workload then gave 2.06x.

## A snapshot has records that nobody can read (found by a test)

A test cancelled a throttled publish, truncated its large file and published again, and the second publish staged the
large file too. Truncation and unlinking only mark the inode; the chunks are deleted later, so a snapshot that follows at
once still has them. Leaving those records out of the difference looked simplest, but is wrong: a later difference back
to an older snapshot omits a chunk that is equal in both, and the site would read zeros. So the records are staged, and a
pending object is dropped unless a planned snapshot can read it through one of the chunks that named it. The same test
showed that the rate limiter kept the cancelled object's debt, which delayed the next release by a minute.

## Damage is handled by discarding (reasoned; tested in simulation)

Everything on a site can be staged again, so there is no repair of maps. A corrupt map store is deleted. So is one whose
payload index was rebuilt, because nothing else lists which objects should be present. Staging skips objects that it
has, so this costs the map transfer only; for that reason orphans are swept only after the plan is fully staged.

A site that lacks space for a release first evicts the objects that only replaced records name, oldest first: an object
qualifies when those records account for all its referenced bytes. That scan is proportional to the retained changes,
whereas marking what the newest map names would read the whole map. Evicting by age alone would drop the unchanged files,
which are the oldest and the most read. What still does not fit is read through. When space returns, a read that misses
stages its object.

## Two hazards found by reading and testing

- A difference cursor contains the source's local snapshot numbers. I first tied it to an id stored with the peer's
  maps. But a peer serves a map before flushing it, so after a crash it can have the same id and other numbers, and a
  resumed cursor could skip records silently. The id is now drawn at each opening, and every page request carries it.
- "This view is in no release" is ESTALE, a final error, and a site's plan may simply be old. The catalog's answer "plan
  unchanged" is not a quorum read either. So a site says ESTALE only after a full plan that it requested after the
  host's request arrived, and otherwise makes the host fail over.

## Comparing releases

The first `release diff` walked both trees, in 15 s for a million files. Building paths from the record difference alone
fails for hard links, since an inode records only its latest link, and a renamed directory needs a walk anyway. So the
difference now only prunes the walk: it yields the directories above each changed inode, and the walk enters no other
directory that both sides share. A changed file whose recorded link is not its only one turns the pruning off.
