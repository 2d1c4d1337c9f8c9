# On a polling mount, a read into the process's own mapping failed with EINTR

An independent model-run test of the page cache found it with one process and no fault. The fix of mount-1 had caused it.

Without a watch, every new version counted as another host's change. So each poll after an `msync` dropped all pages, and
`PinnedPages` refused the read that overlapped the drop.

Each commit has its own version of the volume, also on servers of 0.3. `OwnCommits` records the client's own, and the pages stay
if all versions since they were read are among them. A poll first waits up to 0.25 s for results that its answer has overtaken.
A failed or cancelled change voids the proof. Postponing the drop was rejected: no request shows when pages are pinned.

Any other commit in the volume between two own changes still causes one drop. Since the last fix of bug-mount-1, a drop no longer
fails a synchronous read.

Tests: `test_mount_polling.py` and `own_commits_test.cc`.
