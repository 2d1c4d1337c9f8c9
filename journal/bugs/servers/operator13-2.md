# operator13-2: `node remove` discarded the only copy of a clone's data

- **Found by:** an independent model-run test.
- **How it showed:** A stopped store had the only copies of a purged volume's objects, which a clone still read. `node remove` accepted it without `--force`.
- **Cause:** The check listed active and deleted volumes. A purged source is neither, and its objects are not in its clones' tables.
- **Fix:** It checks `ListVolumesWithObjects`, which adds all ancestors of those volumes.
- **Cost:** One more request to the catalog.
- **Tests:** `test_stopped_store_is_not_removed_while_a_peer_refills_from_it`, with a purged source.
