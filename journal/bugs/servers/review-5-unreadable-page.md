# review-5: an unreadable sector is never repaired

**Found by** an independent model-run review of the handling of disk errors.

**Showed as** a meta server that never opened again, and an index that was reopened at each lookup, after EIO for one page.

**Cause.** Only a wrong checksum led to a repair.

**Fix.** A page that gives EIO before and after its disk has written and read another one counts as corrupt: a file reads zeros
there, which no checksum accepts, and RocksDB's error becomes `kCorrupt`. Counting every repeated EIO was rejected, because an
outage of a disk would then discard an intact Raft log. A full disk fails the probe, so there the page stays an error.

**Test.** `test_unreadable_page_is_repaired`, on Btrfs, for a log, tables, a segment and a record file.
