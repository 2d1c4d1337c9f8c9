# A drain blocked reads in a directory

- **Found by:** independent model-run tests of the connectors and of releases.
- **Symptom:** while one program waited to create a file, another could not read its input from that directory, never
  closed its frame, and failed the publish.
- **Cause:** the deferred request waited with the kernel holding the lock of the directory.
- **Fix:** the request fails with ESTALE, the kernel repeats the call, and the first request of that path walk waits
  without a lock (`DeferredCalls`). Admitting the creation and omitting the file from the snapshot was rejected: a
  release could then have a later file without an earlier one.
- **Cost:** the directory is still locked for 30 ms by a creation, and for 0.6 s by an unlink or rename. The call has
  no second repetition, so an ESTALE with another cause in that same call reaches the program. Calls that are being repeated
  are in retained memory, so a successor asks for no second repetition.
- **Open:** callers without a thread id wait as before. Their second path walk cannot be told from the calls of the
  writers for which the drain waits: LOOKUP and GETATTR have no lock owner. Delaying those would block these writers.
  A build let hidden creations and changes of names bypass the drain while their host had a changed file open. Two overlapping
  writers outside the namespace then failed a publish that succeeds without it, and a host without such a file still blocked.
- **Test:** `test_directory_stays_readable_while_a_call_in_it_waits` in `tests/integration/test_drain_waits.py`, and the
  test after it.
  `test_directory_stays_readable_while_a_hidden_call_in_it_waits` is the expected failure.
