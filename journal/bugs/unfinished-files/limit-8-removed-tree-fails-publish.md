# limit-8: a removed tree failed a publish

- **Found by:** an independent model-run test.
- **Symptom:** After `tree remove`, a publish failed at once for a file with a hidden path.
- **Cause:** The removal ends only the first 256 marks of the volume, and the others counted as abandoned.
- **Fix:** A publish waits for marks in a removed tree, as for open files. Ending all of them in the removal's entry would be unbounded work.
- **Cost:** The publish waits for the background unlinks, up to `--file-timeout`.
- **Test:** `PublishWaitsForTheUnfinishedFilesOfARemovedTree`.
