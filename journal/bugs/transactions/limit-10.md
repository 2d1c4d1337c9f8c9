# limit-10: commands fail and report an outage during a large commit (open)

- **Found by:** an independent model-run test.
- **Symptom:** While a transaction of 300,000 to 400,000 files was merged, for about 50 s, `snapshot create` and `volume clone` called the shard or the catalog
  unavailable, and `release publish` failed after 30 s.
- **Cause:** The `kVolumeHeld` of `CheckNotMerging` is retried like an outage, within the 15 s of a command and the timeout of a publish.
- **Possible fix:** Wait while the merge makes progress, and say so.
- **Test:** None. Only a large run shows it: the merge must outlast the command's timeout on a healthy shard.
