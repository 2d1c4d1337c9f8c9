# One lost object stopped a volume's mirror

**Found by.** It was a documented limit.

**Symptom.** No new file reached the mirror until the damaged one was restored or deleted. Also, `promote` always
printed `--allow-unfinished`.

**Cause.** A round could finish only with all of its data.

**Fix.** The mirror records such a file (`MarkLostData`), and the round finishes. The file then gives EIO, as in the
source, and is unfinished. Every later round probes it, and copies all of it once it is readable. The mirror's previous
version becomes a snapshot, since it may have the only intact copy. Zeros or the old content under an unfinished mark
were rejected: readers do not look at marks. `promote` prints the option only if a snapshot has unfinished files.

A block volume would be unreadable as a whole, and the list of files is limited to 256. In those cases the mirror maps
the piece that failed to an object that no store has (`MarkLostRange`), which is the source's own state: reads of it fail,
`fsck` reports it, and a write replaces it. Later rounds probe these ranges and copy those that have become readable.

**Cost.** Each round waits 15 s for the probes. One lost block makes the whole file unreadable in the mirror, or up to the
aligned MiB around it. A file whose data returns stays unfinished until it changes or is accepted. More than 16,384 ranges,
or a target before feature version 4, still stop the mirror.

**Test.** `tests/integration/test_mirror_lost_data.py`, and `FileWithLostDataIsUnreadableUntilItIsTruncatedToZero` in
`tests/unit/volume/resync_test.cc`.
