# export-8: a file that an NFS client had saved stayed open

- **Found by:** an independent model-run test.
- **How it showed:** Every publish of its volume failed, also after the client had unmounted.
- **Cause:** A COMMIT or a SETATTR has no state id, so Ganesha opens the file once more. It closes such descriptors only above a low-water mark.
- **Fix:** The shipped configuration sets that mark to 0, and runs the reaper every second.
- **Cost:** The server opens a file again after an idle second. A configuration that was copied from 0.5 needs the two lines.
- **Test:** `test_file_is_finished_after_a_commit_and_a_close`.
