# A bounded wait for staged payload

A first release of 100 TB would stage for four days at `site.staging_rate`, although a site with the maps alone can serve it from the
stores. So a site records a release as staged after `site.staging_timeout`, and copies the rest, the volume's *backlog*, afterwards.
All figures are from the simulator, and `test_release_roll.py` repeats the timeout with real processes. No release of that size has been staged.

A first draft (`504c274`) had a background job per release. Its defects, found by review:

| Defect | Now |
|---|---|
| Each later publish waited for the whole timeout, because its objects sort behind the backlog | It copies only the objects that its own map added. With 160 files of backlog, a release of 3 files stages fewer than 12. |
| The jobs of two releases waited for one volume's lock, and the second showed no progress | One job per volume; a release's progress is the sum over its volumes |
| Each publish restarted the job's scan of all pending objects (25 million for 100 TB), which could starve the copying | The count runs beside the copying, without the lock |
| After a restart, an interrupted release could not be told from a backlog | A key in the map store marks a backlog. Version 0.2 ignores it. |

**Hot files first.** The read advisor already knows the regions that hosts read, by directory and name, so a lookup in the new map
finds their new versions. Ordering always by heat was rejected: a site follows its source only if both use one order, and otherwise
all 40 sites read the hot objects from the stores. So a site reorders only when the payload may time out or may not fit, and then does
not wait for a peer that lacks a hot object.

**Payload that did not fit.** The map store has a key for each object that did not fit or was evicted, until a repair brings it or no release names it. A flag per
volume could never be cleared, and comparing the maps with the log costs a scan of both. The keys are per volume, because an object does not know its snapshots. Only objects
that were evicted as superseded are known not to concern the newest release.

Not built: a backlog's sources are lost in a restart, after which it is read from the stores.
