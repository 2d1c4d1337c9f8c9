# An S3 bucket as a storage class

## Problem

Finished shows should leave the cluster's disks. A bucket charges per request, answers in 40 ms or more, belongs to somebody else, and may be shared with
another cluster or with a restored copy of this one.

## An object in a bucket is a large forward target

Objects on the stores have at most 4 MiB, and the goal was 32 MiB on average. A separate pack layer would need its own index, reference counts and compaction.
But a forward already names a range of a target with a 32-bit offset, so a target of 64 MiB needs nothing new: deletion, repacking, recall and the orphan check (I13)
are those of the stores.

Only stores talk to the bucket. Reading from gateways would save a hop of under 1 ms, but would give the key to every gateway and site, and fetch a hot object once
for each. All nodes rank the stores by a hash of the object, so one store's cache serves everybody.

| Choice | Why |
|---|---|
| Segments of 256 KiB, each with its own GCM tag | A range can be authenticated alone, and one request brings about eight files of 32 KiB |
| A random nonce, not the segment's index | A restored cluster uses object ids again for other bytes |
| One PUT, no multipart upload | An abandoned multipart upload is billed, and needs a listing of its own |
| libcurl's easy interface on up to 64 threads | The pool for disk calls must not hang with the bucket |
| A deletion is only queued | The shard deletes dead objects in one list, so a bucket that is down would have kept garbage on the stores |
| The shards' audits skip the bucket | They would send up to 32,768 requests every 30 s |

libcurl 7.88 signs the path and the query as they are, and does not add `x-amz-content-sha256`, but signs it if it is given. So URLs are restricted to characters
that need no encoding, and the listing's parameters are sorted and encoded by hand. A test lists a second page from radosgw, whose token needs that.

## The owner marker

A random directory separates clusters, but a restored copy has the same directory, and takes the original's later objects for orphans. A cluster id or a log index
in the bucket does not help: the copy has the same id, and its index catches up. Only a random value that keeps changing does. Changing it only before a put was
rejected, because an idle original would never do so. A copy that starts within 10 s of its backup would still win the race, so a store that has just started waits.

The marker first had no checksum. One flipped bit then looked like another cluster, and the store dropped its queue of deletions.

## Hot data beside a hanging bucket

A failed read made its host change the gateway, use the shared retry budget, and keep its share of the transfer window for a minute. `kColdClassDown` ends all three.
With a fixed wait of 500 ms at the store, a hot read of the same host still waited that long once. A fixed 50 ms would make retries the normal path, so the wait is four times the mean
duration of a request. With 32 readers stuck on one host, its hot write and read took 27 ms at p99 instead of 21, and 228 ms at most (one run, busy machine).

## Speed

Shares of the link at 40 ms, from `tools/benchmark.py bucket`. These are single runs on a machine with a load of 30 to 120 on 32 cores, through a proxy in Python.

| Change | Link, data | Archive | Stream | Recall |
|---|---|---|---|---|
| Six puts, each followed by its read-back | 500 Mbit/s, 768 MiB | 48% | 86% | 98% |
| Four uploads beside two read-backs | The same | 55% | 87% | 98% |
| Four beside four | 500 Mbit/s, 2 GiB | 80% | 88% | 97% |
| The same, two runs | 1 Gbit/s, 3 GiB | 60%, 71% | 78%, 80% | 96%, 95% |
| Uploads start one after the other (archive); no read-ahead while requests take twice the fastest one (stream) | The same | 84%, 79% | 86%, 80% | 93%, 96% |

Transfers that share a link finish together, and so stay in step: all upload, and then all are read back. The last read-back overlaps nothing, which costs a small archive most.
3,000 files of 32 KiB made two objects of 47 MiB, and were read one after the other at 64% of 500 Mbit/s. Faster links were not measured.

## What the first version got wrong

| Mistake | Change |
|---|---|
| A new URL needed only a marker, so a copy without the latest objects passed | The marker must be seen to change there |
| A damaged segment looked like a slow bucket, because its retries outlast every reader. It stopped the mirror of its volume. | The store keeps the verdict, and two stores make it `kDataLost` |
| A recall made its objects sparse, so the archiver put their remains again | No pass starts during a recall |
| A put in flight could commit after its class had been removed | The leader checks the class after the read-back, and the command lists the bucket again |
| The mock flipped the same bit in a put and in a get, so a damaged object passed its read-back | They flip different bits. No read-back can detect the former. |
