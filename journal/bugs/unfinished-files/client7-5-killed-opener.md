# A killed script left no mark on an existing file that its children had changed

- **Found by:** an independent model-run test of the clients.
- **Symptom:** `{ tool; render; } >> file` was killed between two commands, and the partial file was released.
- **Cause:** an opener became a writer only by a creation or a truncation.
- **Fix:** it also becomes one with the first change through its handle.
- **Cost:** the appended log of a killed job is marked, like one that it has opened with `>`.
- **Second case:** that fix missed an opener whose `O_CREAT` lost a race with another host, because it gets no OPEN. Its CREATE now
  records it: `test_killed_script_marks_a_file_whose_creation_another_host_has_won`.
- **Test:** `test_killed_script_marks_the_existing_file_that_its_children_have_changed`.
