# A caller in another PID namespace got ESTALE for two renamed siblings

Found by an independent model-run test of live mounts, with a renamed symlink to a renamed file. The fix of lock3-2 covered only
a directory and its descendants.

Cause: Each renamed inode caused one refusal, but the kernel repeats a call only once.

Fix: Once a user's refused lookup has been sent again and answered, lookups from before the refusal cause no further one for that user.

Cost: The guard against two winners of one rename (KB15) misses a rename if both that refusal and its repetition, by another hidden
caller of the same user, fall between the reply to the rename's first lookup and the arrival of its second.

Test: `test_hidden_call_succeeds_with_two_names_that_another_host_has_renamed`.
