# A move continues under a new leader

Only the source's leader knew how far a move had copied, and which records had changed behind that point. Each failover started the copy again.

| Option | Result |
|---|---|
| The new leader compares hashes with the target, and sends the differences | Reasoned: it still reads everything on both sides in each term, only about three times faster than it copies. |
| Store the changed keys as replicated records | A write of a cached record reaches the store at different times on each replica, so the stores would differ. |
| Every replica tracks the changed keys in memory, and the leader logs its cursor | Chosen. No stored format changes. |

A progress record, every 16 pages, makes each replica flush its cache and start a new set of keys. The leader writes the next one only after it has
sent the previous set. So the target lacks at most the records from the cursor on, and the keys of the last two sets. A replica that has
restarted can resume after two such records, and one that has tracked a million keys without a record gives up.

The target may have records beyond the logged cursor, from pages after the last record. If such a key is deleted before the new scan reaches it,
the scan does not see it. So changes beyond the cursor are sent too.

Before any attempt that clears the target, the leader logs a reset. The comparison of both copies before the cutover is unchanged, and is repeated
in each term; a mismatch resets the progress.
