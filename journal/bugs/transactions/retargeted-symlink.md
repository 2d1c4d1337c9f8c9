# retargeted-symlink: `transaction run` wrote to the live volume through a retargeted symlink

**Found by** an independent model-run test.

**Showed as** live changes and exit status 0, after another host had retargeted the symlink that `run` was given.

**Cause.** The view covers the directory that the symlink led to, and only that directory's own path was watched.

**Fix.** The command lists the symlinks that it has followed. The mount fails a job's lookup of one whose target has changed, and the
command reads them all again before the commit.

**Cost.** One more query for each such lookup.

**Test.** `test_job_does_not_commit_after_its_symlink_is_retargeted`.

**Still possible.** The mount sees no lookup of a symlink on another file system. Writes by such a path reach the live volume, and only
the commit is refused.
The expected failure is `test_job_changes_no_live_file_through_a_retargeted_local_symlink`.
