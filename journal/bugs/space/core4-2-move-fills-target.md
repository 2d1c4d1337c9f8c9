# A move filled the disks of its target

**Found by** an independent model-run test of the core.

**Showed as** EIO for every change, `unlink` included, in the other volumes of the target's cell, after `volume move` of a map that
did not fit. The move could not be undone, and the servers did not restart.

**Cause.** Arriving pages were proposed without any test of space, and a move had no end but its completion. The test that commits
use would not do: it leaves 16 MiB, and is up to 3 s old.

**Fix.** The source asks each member of the target for its free space every 50 ms. It pauses while one has less than 64 MiB plus the
copied bytes (at most 1 GiB). After 15 s it has the target delete the copy; cancelling at once failed 5 seeds of `KeepsEveryPromise`,
in which a disk is full only briefly. It then records the cancellation in its own log, so that no later
leader or delayed request resumes the move, and the catalog follows. A record only on the target was rejected: a delayed request
could then thaw a volume that a later move had frozen.

**Cost.** A move that would just fit is cancelled. Before the upgrade is confirmed, it is retried every 26 s instead, and members of
an earlier release are not watched. A `volume move` command of an earlier release keeps waiting after a cancellation.

**Test.** `tests/fault/test_move_space.py` and `MoveCancellationTest`.
