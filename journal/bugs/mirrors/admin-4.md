# admin-4: a promoted mirror hid hard-linked files from a path grant

**Found by** an independent model-run test.

**Showed as** `EPERM` for each file of the granted tree that had a newer name elsewhere.

**Cause.** `MirroredInode` lacked the inode's earlier link names.

**Fix.** It has them from feature version 6. A mirror records whether all its inodes have arrived with all fields. If not, the first round at which both clusters have
that version also sends each inode that has a quota or earlier links.

**Cost.** That round scans the source's inode records once. Snapshots that the mirror has already taken keep the old records.
A mirror that was promoted before that round is not repaired. `fsck` names such a volume, but not its files.

**Test.** `MirrorFieldsTest.PromotedRecordsEqualThoseOfTheSource`.
