# A host's caches kept the zeros of a damaged site map

**Found by** an independent model-run test of the repair of damaged maps.

**Showed as** Wrong bytes in 40 of 100 files on an upgraded host, also in a later release, after its site had repaired the map.

**Cause.** A cache entry is named by inode, content version and change time, none of which the repair changes.

**Fix.** A mount asks its sites whether they have compared their maps. If it has used one that had not, or has content from a
process that had not asked, it then discards its disk cache, its memory and the kernel's pages. The first fix only changed the disk
cache's format version at the next start, which left running mounts, bug-core4-1 and bug-operator4-7. Refusing reads of holes at
the site was rejected, because a damaged map can also have old data.

**Cost.** Each host reads its working set once more after the confirmation, all at about the same time. One request per site
and start.

The mount asks even while it knows only an older feature version, which can be 10 s old; until the confirmation that costs one request
per second. It also discards its listings, and makes the kernel forget unused names by a remount. Invalidating `releases/N` was
rejected, because it breaks `getcwd` in running jobs.

**Limits.** A mount polls every second, and has the wrong bytes until then. Only root can remount, so other mounts keep their names.

**Tests.** `test_unverified_site_maps.py`, `test_next_mount_discards_what_was_cached_from_unverified_site_maps`.
`test_running_mount_discards_what_was_cached_from_unverified_site_maps` is the expected failure of the limit.

**Closed in 0.5** ([old versions](../../old-versions.md)). A site serves nobody until it has compared its maps, so the polling and its tests are deleted.
A mount deletes an unverified cache at its start, and does not take over a mount that has one. Tests: `SiteStagesADamagedMapAgainBeforeItServes`,
`test_disk_cache_is_kept_only_if_it_is_from_verified_maps`.
