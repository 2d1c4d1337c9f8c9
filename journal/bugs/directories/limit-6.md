# limit-6: a very deep tree takes the meta servers' memory and stalls its shard (open)

- **Found by:** an independent model-run test.
- **Symptom:** After 20,000 levels of `mkdir`, a `tree copy` of 4,000 empty directories to the bottom and a `tree remove`, each meta server had taken 2.1 GiB
  instead of 168 MiB. Writes of another volume waited 8 to 12 s, and the shard had 5 to 9 leaders.
- **Cause:** Depth has no limit. `FlushPendingDifferences` walks to the root for each of up to 4,096 pending accounts, and collects every step in one entry.
  Each `rmdir` walks to the root too, which the unlink budget ignores.
- **Possible fix:** Limit the depth to 2,048, or propagate the differences level by level.
- **Test:** None. Only a large run shows it: at 5,000 levels, a meta server needed a minute to grow by 256 MiB, and the stalls can fail a test's own commands.
