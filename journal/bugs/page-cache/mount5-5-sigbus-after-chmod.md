# After another host's `chmod`, a running program died of SIGBUS in an outage

**Found by** an independent model-run test of live mounts, also with `touch` and `link`. A regression of the fix of history4-2.

**Cause.** Any new version counted as a change of the data, and guarded the file until it was closed. A guarded file loses its
pages with its watch.

**Fix.** Only a new size, or a new modification time with the same access time, guards a file, and only for 5 s. Attributes cannot
tell `touch -m` from a write.

**Cost.** A file whose data has not changed for 5 s keeps its pages without a watch, as in 0.3 (KB12).

A file that only `execve` has open is never guarded: `test_running_program_outlasts_an_outage_directly_after_another_hosts_append`.

**Left.** For other mappings, if an outage begins within those 5 s, a fault waits, and gets SIGBUS at the I/O timeout. A host that
is cut off cannot know whether its page is current, and a load can only return it, wait or raise SIGBUS. Returning it was
history4-2, and waiting is `--io-timeout 0`.
Expected failure: `test_mapping_keeps_its_pages_in_an_outage_directly_after_another_hosts_append`.

**Test.** `test_running_programs_outlast_an_outage_after_another_hosts_changes`.

**Closed in 0.5.** The guard is deleted, so every mapping keeps its pages in an outage, and that test passes. Such pages can be stale, which
`docs/guarantees.md` states as a limit (KB12).
