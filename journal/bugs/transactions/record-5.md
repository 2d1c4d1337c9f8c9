# record-5: a commit ignores a file that another host has opened but not written

**Found by** an independent model-run test.

**Showed as** a commit with the first tile new and the second old, whose writer then got ESTALE. On the writer's host the same commit
is refused.

**Cause.** Only the committing mount checks its own descriptors. The servers learn of a writer at its first change.

**Fix.** None yet. The plan: at a writable open in a view, `PendingHandle::Reply` sends an `AllocateRange` of length 0, which from
feature version 6 marks the file without a new content version. The validator refuses an unchanged file that has such a mark of a live
session, and its close has no event. The shard's part compiled, but nothing of it was run or committed.

**Cost.** It would add two commits to each writable open of an existing file that is not written, and one otherwise.

**Test.** The expected failure is `test_file_that_another_host_has_opened_for_writing_refuses_the_commit_but_is_no_change`.

**Rejected.** A mark that counts as a change would make a reader with `O_RDWR` conflict. A lock would interfere with delegations and
mappings.
