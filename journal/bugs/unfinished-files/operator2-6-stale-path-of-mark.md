# A mark was listed and accepted under the name of another file

- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** a second link of a half-written file was replaced by a whole file. The list named that link, and
  accepting it released the other file.
- **Cause:** an inode records only its newest link, and `--accept` matched that text.
- **Fix:** `--accept` matches files by inode. The shard answers `inode:NUMBER` if the link is gone, and the command
  searches for another. The list in a snapshot is a stored record and keeps the old path, which the command corrects in
  the same way.
- **Cost:** one path lookup for each listed file.
- **Test:** `test_replaced_link_of_an_unfinished_file_is_neither_listed_nor_accepted` in
  `tests/integration/test_unfinished_files.py`.
