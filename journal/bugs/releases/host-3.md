# host-3: a process outside a job stayed on an old release

**Found by** an independent model-run test.

**Showed as** a background service that read release 2, then 1, and still 1 after the job had ended, once its shell had run `exec rowan
release exec`.

**Cause.** The outer supervisor pinned itself with its earlier children. The answer was then cached for the thread's lifetime.

**Fix.** A caller that has children forks another outer supervisor, and pins nothing itself. A cached binding holds its pin, and ends
with it. See [membership](../../pinned-namespaces.md#who-belongs-to-a-job).

**Cost.** One more process for such a job, and one more system call for a pinned lookup without a namespace.

**Test.** `test_member_reads_its_release_and_every_other_process_the_newest`, in which two of three seeds fail on 0.5.
