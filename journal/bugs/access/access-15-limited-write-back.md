# A limited write-back user stalled other hosts

An independent model-run test of access control found it. `ls -l` on another host took 55 s, and snapshots failed.

**Cause.** The buffer was sized by the link's rate, which a short burst or another user had set.

**Fix.** Dirty bytes are counted per user, and bounded by 1 MiB plus what that user has sent in about the last second. The rate
alone would not do, because a limit lets the first burst pass at full speed.

**Cost.** After an idle period, a burst of writes waits for its first commits while the bound doubles. A limit that is set amid a
fast stream still meets a full buffer once.

**Test.** `tests/integration/test_user_limits.py`.
