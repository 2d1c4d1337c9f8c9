# tsan-1: a supervisor forked while its log thread was exiting

**Found by** the mount tests under TSan, in 23 restarts of a server. They reported no data race.

**Showed as** a server that TSan ended at its first new thread, and that the supervisor restarted. Other builds showed no effect.

**Cause.** The log's thread was detached, so it could still exist at the fork that followed a line.

**Fix.** The writer joins the thread once the queue is empty.

**Test.** `test_changes_apply_once_across_restarts`, with `BUILD_TYPE=tsan`.
