# branch-5: a partial release had half of a transaction with hard links

- **Found by:** an independent model-run test.
- **Symptom:** A transaction renamed files that also had a link at the named path, and changed a manifest there. The release had the new manifest and
  the old names.
- **Cause:** A changed name counted as included if its inode had any link at the paths.
- **Fix:** Names are compared in the finished snapshot: [the comparison](../../partial-releases.md#not-splitting-a-transaction).
- **Cost:** A composite snapshot records up to 16,384 transaction numbers (feature version 6).
- **Test:** `RenameOfAFileWithALinkInsideThePathsIsNotSplit`, `CloneModelTest.PartialReleaseHasAllOrNothingOfEachTransaction`.
