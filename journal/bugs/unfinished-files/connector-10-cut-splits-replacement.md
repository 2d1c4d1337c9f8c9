# A cut fell between the removal and the replacement of a file

- **Found by:** independent model-run tests of the connectors and of releases.
- **Symptom:** a release lacked a file that was saved by two renames, or unlinked while open and created again.
- **Cause:** only creations could follow a removal, and only one from before the drain.
- **Fix:** the leader remembers each removed name for 0.3 s, admits whatever binds it, and refuses the hold meanwhile.
  Chains of renames end after 1 s, and an open name is replaced once per drain, so that no loop prevents the hold. The
  first version counted that across publishes, and split the replacement in back-to-back ones.
- **Cost:** up to 0.3 s per removal during a drain.
- **Test:** `PublishDoesNotCutBetweenTwoRenames` and `PublishDoesNotCutBetweenTheUnlinkOfAnOpenFileAndItsCreate` in
  `tests/simulation/cut_test.cc`, and `VolumeDrainsTest`.
