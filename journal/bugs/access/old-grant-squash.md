# A gateway's old grant squashed root for good

- **Found by:** a reading of the fix of KB32; a test then reproduced it.
- **Symptom:** A gateway was down while `--root-squash` was lifted, and restarted without the catalog. A mount that failed over to
  it squashed root, and went on doing so after the outage.
- **Cause:** A mount adopted any gateway's squash, and never lifted one. Likewise, a new mount or a takeover could take an old grant,
  with or without a squash, from a gateway whose lookup had reached the catalog before its heartbeat.
- **Fix:** A squash from a gateway without contact with the catalog lasts only until one with contact denies it. A gateway finds a
  volume by name for a client only with current grants; that lookup needs the catalog anyway.
- **Cost:** Just after an outage, a new mount can wait for one heartbeat.
- **Test:** `test_root_squash_of_an_old_grant_ends_when_the_gateway_reaches_the_catalog`, `FindsNoVolumeWithAnOldGrant`.
- **What remains:** While it is cut off, the gateway applies its old grant ([KB29](KB29-revoked-server-keeps-serving.md)). A
  mount whose process restarts meanwhile keeps the squash until a takeover.
