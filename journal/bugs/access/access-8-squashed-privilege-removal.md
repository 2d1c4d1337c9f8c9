# A squashed host could not remove privileges

An independent model-run test of access control found it. `cp` over a file with capabilities failed, and a write kept setgid.

**Cause.** The shard allowed these removals only to root or the owner.

**Fix.** From feature version 4, whoever may write a file may remove its capabilities, setuid and setgid.

**Cost.** None.

**Test.** `tests/integration/test_grant_changes.py`.
