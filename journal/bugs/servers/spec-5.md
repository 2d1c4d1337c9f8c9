# spec-5: a gateway that had not saved its topology served a deleted volume

- **Found by:** an independent model-run test.
- **How it showed:** A cell was down and a gateway's disk was full while a volume's name was reused. After a restart without the catalog, the gateway confirmed the name for the old
  volume, and a `mount --all` saved a file there.
- **Cause:** The catalog took a version that a gateway had reported from memory as saved one second later.
- **Fix:** A heartbeat reports the version that is on disk, and `ReleaseName` requires that one. Refusing only while `is_disk_unwritable` is set would have left every other
  failed or slow save.
- **Cost:** One field of the heartbeat. A gateway of 0.5 proves nothing, so while one runs, the name of a volume in an unreachable shard cannot be reused.
- **Tests:** `test_name_is_refused_while_a_gateway_cannot_save_the_deletion`.
