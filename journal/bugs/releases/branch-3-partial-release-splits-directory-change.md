# branch-3: a partial release had half of a transaction that changed a directory

- **Found by:** an independent model-run test.
- **Symptom:** After an unrelated `--only` had added a file to a directory, a later one released a transaction's file without its xattr of that
  directory, or its `chmod` without the file.
- **Cause:** The check took a high content version for proof that the release had the change, and the earlier release had raised that version itself.
- **Fix:** Permissions and xattrs are compared: [the comparison](../../partial-releases.md#not-splitting-a-transaction).
- **Cost:** None beyond that of branch-5.
- **Test:** `XattrOfADirectoryThatAnEarlierPartialReleaseHasChangedIsNotSplit`, `CloneModelTest.PartialReleaseHasAllOrNothingOfEachTransaction`.
