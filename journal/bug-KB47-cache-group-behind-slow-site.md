# KB47: cache groups collapse behind a slow site

**Found by** the simulations in [cache groups](cache-groups.md). **Open.**

**Shows** in the simulator with sites of 4 Mbit/s: they send a release at least twice, and the hosts' reads take 13 s.

**Cause.** A reader asks a block's owner three times. If the site's queue outlasts those attempts, each reader asks the site too. No fix was tried.

**Test.** `CacheGroupTest.ReadersDoNotRepeatAFetchThatQueuesForSecondsAtTheSite`, an expected failure.

The slow start of [240 stores](many-stores.md) was not reproduced. In one run of `rowan cluster up --stores 240` without polling, the cluster was
healthy after 26 s, at a load average that rose from about 100 to 331.
