# late-watched-reads: mappings and splices on a slow host missed an acknowledged change (fixed)

Five of six histories under overlapping faults, on 4 or 5 cores or beside a load average above 100, had 17 to 146 `sendfile` calls or loads that missed
an acknowledged write. `test_revert_refreshes_many_mappings` failed in 1 of 60 runs, and once on a slow build machine. No `read` was stale.

The first guess was the documented exception for a starved mount. But the mounts were running, and had given up on their own:

| Cause | Fix | Test (`SlowKernelTest`) |
|---|---|---|
| A host acknowledged 0.5 s after a revocation, however many of its refreshes were left. | It waits for 5 s, and for a stuck refresh once. | `RevertEndsAfterThePagesAreDropped`, `StuckKernelDelaysWritersOnce` |
| Gateway and leader waited only until the expiry time that the holder had at the change. | Renewals extend that wait. | The same, and `WriteWaitsForAHostThatPausesBrieflyAtItsNotice` |
| Every wait beyond 10 ms drew on a budget of a twentieth of the time, and a starved host used it up. | Only the search for preempted splices does, and it gets a quarter. | `EachWriteReturnsAfterThePagesAreDropped` |
| A close acknowledged a change whose refresh had not begun. If a slow growth kept the record of the pages until the next open, that open took the new version for this host's own. The pages stayed until the next change. | Pages that are older than an open's cover are outdated. | `OpenDropsThePagesThatAnEarlierHandleHasLeftOutdated` |
| A host acknowledged without a new watch after 7 ms of refused grants. | It retries as an open does, for 255 ms. | None |

[Watches](../../watches.md#slow-hosts) has the design and the measurements. The records of the five histories no longer exist, so it is not known which
cause each of their late reads had.
