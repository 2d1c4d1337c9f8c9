# operator13-5: the mirror's copy of a partial release had the live volume's unfinished marks

**Found by** an independent model-run test.

**Showed as** marks for files that the release does not contain, and a needless `--allow-unfinished` in the printed command.

**Cause.** A snapshot that is taken while changes are staged gets the list of the visible version.

**Fix.** From feature version 6, the snapshot of a passed version lists the staged marks. It costs nothing.

**Test.** `test_copy_of_a_partial_release_changes_no_open_file_and_has_its_own_marks`.
