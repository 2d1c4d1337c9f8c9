# record-5: a commit ignored a file that another host had opened but not written

**Found by** an independent model-run test.

**Showed as** a commit with the first tile new and the second old, whose writer then got ESTALE. On the writer's host the same commit
was refused.

**Cause.** Only the committing mount checked its own descriptors. The servers learned of a writer at its first change.

**Fix.** At a writable open in a view, `PendingHandle::Reply` sends an `AllocateRange` of length 0, which from
feature version 6 marks the file without a new content version. The validator refuses an unchanged file that has such a mark of a live
session, and its close has no event. A mount of 0.5 sends no such mark.

**Cost.** One commit for each writable open of an existing file in a view, and one more at its close if it was not written. Opens outside
a view, such as all those of the render wave, and creations send nothing new. Medians of 200 opens in ms, from three alternating runs at a load average of about 80:

| Open | Before | After |
|---|---|---|
| Live, `O_RDWR` | 0.55, 0.79, 0.68 | 0.94, 1.18, 0.77 |
| Live, `O_TRUNC` | 3.9, 4.8, 5.5 | 4.9, 5.3, 5.5 |
| Live, `O_CREAT` | 3.4, 3.8, 4.3 | 4.4, 3.4, 4.8 |
| View, `O_RDWR` | 0.89, 0.68, 1.3 | 5.1, 3.4, 4.8 |
| View, `O_TRUNC` | 5.8, 5.4, 5.3 | 10.9, 8.5, 11.5 |
| View, `O_CREAT` | 7.3, 4.3, 5.4 | 4.5, 4.3, 5.5 |

The earlier program also lacked other fixes, and the render wave itself was not timed. By reasoning, a host that dies with such a file open refuses the commit until its
session expires, and the file counts as unfinished if it is then changed without a truncation.

**Tests.** `test_file_that_another_host_has_opened_for_writing_refuses_the_commit_but_is_no_change`, and
`test_process_that_is_killed_before_its_first_write_does_not_refuse_the_commit` against a false refusal.

**Rejected.** A mark that counts as a change would make a reader with `O_RDWR` conflict. A lock would interfere with delegations and
mappings. Skipping the mark of a file that this host believes marked would let a second open return before the first one's commit.
