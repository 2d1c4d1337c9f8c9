# spec-14: a hangup aborted `nohup rowan transaction run`

**Found by** an independent model-run test.

**Showed as** exit status 129 and lost work, once the command had left that to a background process.

**Cause.** Linux queues a blocked signal although it is ignored, and the supervisor counted it as the end of the job.

**Fix.** After the command's exit, an ignored termination signal is dropped. Before it, the signal is still passed on, because the
command may have a handler.

**Cost.** None.

**Test.** `test_ignored_hangup_does_not_abort_a_job`.
