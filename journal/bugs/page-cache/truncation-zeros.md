# truncation-zeros: `sendfile` copies zeros from a file that this host truncates and rewrites (open)

- **Symptom:** `test_copies_of_a_file_that_this_host_truncates_have_no_zeros` saw 4 to 69 copies with zeros in one run. It needs an overloaded
  machine: with 24 copies of the test at once, and a load of about 150 on 32 cores, 1 of 24 and 4 of 72 runs failed. 0.4 failed none of 24, so
  this may be a regression.
- **Wrong guess:** That the search for preempted splices missed a process that it took for idle. The 4 of 72 are after the revert of that change.
- **Suspect, not tried:** Since 7952da2f, `HasOutdatedPages` no longer exempts this host's own commits, so a writer's host drops its pages and
  raises its size from more places.
- **Test:** That one. It passes at an ordinary load, so it cannot be a strict expected failure, and it is unchanged.
