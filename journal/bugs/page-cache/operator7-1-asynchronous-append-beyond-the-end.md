# An asynchronous RWF_APPEND landed beyond the end of a shortened file

Found by an independent model-run test of the operator's tools, first by its history checker.

Cause: A hidden write at the kernel's size fell back to the condition that it replaces no data, which also holds beyond the end and in a hole. It did so if
the call had several parts, which the kernel sends at once. Before feature version 4 it compared the size first, but a revert shows the old size while
it defers the write.

Fix: `AppendParts` runs the parts of a possible append in order, and refuses all with the first. Before feature version 4, a deferred write waits
without effect, and then compares the size again.

Cost: The 4 MiB parts of an asynchronous write at the end of a file commit one after another.

Limits, by reading: before feature version 4, a truncation between the comparison and the write is still missed. A successor that repeats such a write
uses the weaker condition.

Tests: `test_large_asynchronous_append_follows_another_hosts_size`, and in `tests/upgrade`
`test_asynchronous_append_during_a_revert_follows_the_restored_content`.
