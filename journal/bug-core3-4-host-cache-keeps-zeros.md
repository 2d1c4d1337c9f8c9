# A host's caches keep the zeros of a damaged site map

**Found by** an independent model-run test of the repair of damaged maps.

**Showed as** Wrong bytes in 40 of 100 files on an upgraded host, also in a later release, after its site had repaired the map.

**Cause.** A cache entry is named by inode, content version and change time, none of which the repair changes.

**Fix.** A mount that starts after the confirmation uses another format version of the disk cache, and so discards the earlier
entries. A new version from the first start of 0.4 would not do: such a host can still read from a site that has not compared its
maps. Open: a mount that keeps running, or starts before its site's comparison, keeps the zeros. That needs an epoch from the
site that also drops the kernel's pages, which has not been built.

**Test.** `test_next_mount_discards_what_was_cached_from_unverified_site_maps`; expected to fail:
`test_running_mount_discards_what_was_cached_from_unverified_site_maps`.
