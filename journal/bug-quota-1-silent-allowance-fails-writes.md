# A write that fits its quota gets EIO beside a silent host

**Found by** seed 583 of `KeepsEveryPromise`, the only failure among seeds 301 to 1,000 of that build.

**Cause.** Since the fix of KB10, a silent host keeps its allowance until its session expires, so that its buffered writes
still have room. `CheckGrowth` refuses a call that needs those bytes, although it may fit once the host has returned.

**Open.** No fix has been tried. The call should wait, as for a recall, without a recorded result. Undoing KB10's fix would
lose writes that have returned, which is worse. The simulation still reports this error.

**Test.** `test_quota_can_be_filled_while_a_buffering_host_is_paused` is the expected failure.
