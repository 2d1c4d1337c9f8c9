# KB47: cache groups collapse behind a slow site

**Found by** the simulations in [cache groups](../../cache-groups.md). **Open.**

**Shows** in the simulator with sites of 4 Mbit/s: they send a release at least twice, and the hosts' reads take 13 s.

**Cause.** A reader asks a block's owner three times. If the site's queue outlasts those attempts, each reader asks the site too.

**Failed attempts.** 9 attempts, then 34 with a fetch timeout of 20 s, then also a silence timeout of 10 s. The sites still sent 30 to 32
copies to 32 hosts. The full link also cuts a site off from the catalog, so that memberships expire and hosts fail over.

**Test.** `CacheGroupTest.ReadersDoNotRepeatAFetchThatQueuesForSecondsAtTheSite`, an expected failure.

The slow start of [240 stores](../../many-stores.md) was not reproduced. In one run of `rowan cluster up --stores 240` without polling, the cluster was
healthy after 26 s, at a load average that rose from about 100 to 331.
