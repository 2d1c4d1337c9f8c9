# bucket-copy-takes-over: a copy got the bucket of a stopped original without `--take-over`

**Found by** reading; 0.5 documented it.

**Showed as** deletions by a copy whose backup was newer than the original's last token.

**Cause, fix, cost and test.** Those of [tier-1](tier-1.md).
