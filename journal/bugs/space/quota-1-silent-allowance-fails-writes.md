# A write that fits its quota gets EIO beside a silent host

**Found by** seed 583 of `KeepsEveryPromise`, the only failure among seeds 301 to 1,000 of that build.

**Cause.** Since the fix of KB10, a silent host keeps its allowance until its session expires, so that its buffered writes
still have room. `CheckGrowth` refuses a call that needs those bytes, although it may fit once the host has returned.

**Fix.** Such a call gets `kRecallNeeded`, which has no recorded result, so its host repeats it until the silent host has saved its
writes or its session has expired. A buffered write still cannot wait, because a recall may be waiting for it.

**Failed attempt.** The call first waited until the session had expired. It then took the room, and the host's returned writes
were lost if it came back. That failed the script of KB10, which resumes its host only after the other writer's error.

**Open.** The wait therefore ends after 20 s, with EIO. A write that fits still fails beside a host that is silent for longer, until
that host's session expires. The shard cannot know how much of the allowance the host has used.

**Tests.** `test_quota_can_be_filled_while_a_buffering_host_is_paused`, `test_late_write_of_a_paused_host_keeps_its_room` and
`test_waiting_write_does_not_take_the_room_of_a_paused_host`. The expected failure is
`test_write_beside_a_long_paused_host_fails_only_at_the_quota`.

**Since 0.5** the wait ends with EDQUOT, which is true of reserved bytes, and that test passes. The wait itself stays. Without it a pause of 6 s
would fail writes that fit, and a wait for `--io-timeout` is the failed attempt above.
