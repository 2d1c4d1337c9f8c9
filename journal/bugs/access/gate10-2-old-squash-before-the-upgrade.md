# gate10-2: before `cluster upgrade`, an old grant still squashed root for good

- **Found by:** an independent model-run test of [the earlier fix](old-grant-squash.md).
- **Symptom:** Root got EACCES for its own file after the outage had ended.
- **Cause:** Below feature version 4, a gateway without the catalog did not set `is_name_uncacheable`, so its grant passed for current.
- **Fix:** It sets the field at any feature version.
- **Cost:** `mount --all` caches no volume name from such a gateway. A gateway of 0.3 lifts a squash that no current grant has confirmed,
  until the mount asks a newer one.
- **Test:** `test_root_squash_of_an_old_grant_ends_before_the_upgrade_is_confirmed`.
