# A routine signal disturbed a call that waited for a publish

- **Found by:** an independent model-run test of the clients, as client7-2 and client7-3. The fix of connector-9 had caused the latter.
- **Symptom:** after SIGCHLD or a stop, the call blocked reads in its directory. With `--kernel-cache`, SIGALRM could fail it with EINTR.
- **Cause:** any INTERRUPT moved the wait into the mutation, which has the directory's lock. A wait in a LOOKUP had the interrupt
  policy of a query.
- **Fix:** the wait has the policy of a mutation, and nothing else ends it.
- **Limit:** if a repeated path walk fails, the thread's next deferred call waits with the lock. Forgetting the repetition after a
  timeout would give a slow walk a second ESTALE, and the kernel does not report the end of a walk. The expected failure is
  `test_directory_stays_readable_after_an_earlier_call_of_the_waiting_thread_has_failed`.
- **Test:** `test_routine_signals_neither_end_a_waiting_call_nor_block_its_directory`.
