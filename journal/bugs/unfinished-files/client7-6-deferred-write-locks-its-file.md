# A first write that waits for a publish blocks `tail` and `chmod` of its file (open)

- **Found by:** an independent model-run test of the clients.
- **Cause:** the kernel holds the inode's lock during the WRITE or SETATTR, and repeats neither `write` nor `ftruncate` after ESTALE.
- **Failed attempt:** a write-only open was made to wait for the drain, without a lock. `tail` and `chmod` then continued beside `>>` and `>`, but
  not beside a descriptor from before the drain. And a job that only opens its log stopped, although the publish waited for that job:
  `test_job_can_open_its_log_while_a_publish_waits_for_it` failed. It was undone. A wait only for `O_TRUNC`, at a commit for each such open, was not built.
- **Expected failure:** `test_attributes_of_a_file_can_change_while_its_first_write_waits`.
