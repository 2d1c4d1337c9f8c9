# A resumed import left temporary names

**Found by.** An independent model-run test of backups, mirrors and copies.

**Symptom.** After several kills and a success, the volume had `.rowan-` entries.

**Cause.** A temporary file was removed only when its name was needed again.

**Fix.** A run lists the temporary files of each existing directory. It removes those of the names that it visits, and
others after 10 minutes without a change, since a run with another source may own them.

**Cost.** One more listing of each existing directory of the target.

**Test.** `test_next_run_removes_temporary_file_of_an_unchanged_name` in `tests/integration/test_transfer_fidelity.py`.
