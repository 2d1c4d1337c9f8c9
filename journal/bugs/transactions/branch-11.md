# branch-11: nested jobs failed if their transactions had the same number

**Found by** an independent model-run test.

**Showed as** "cannot bind-mount: Stale file handle" from a `transaction run` inside another, on a second volume.

**Cause.** A job's tag was a hash of the view's name, and numbers are per volume.

**Fix.** The mount draws a random tag for each job. A volume's id would not do, because two clusters share those.

**Cost.** A view's retained record has new fields while its job runs. A mount of 0.5 cannot take over during that time.

**Test.** `test_nested_jobs_may_have_the_same_transaction_number`.
