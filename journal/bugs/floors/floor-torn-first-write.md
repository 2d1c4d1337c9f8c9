# floor-torn-first-write: a torn first save could lower a host's floor

Found by an independent model-run review of the journal, which had accepted it. It was never observed.

Cause: `StateFile` overwrites its two copies in turn, but each new process began with the first. If that was the newer one and a crash tore the write,
the floor fell back by one save, and the host accepted a restore to a version in that gap.

Fix: The first write replaces the copy with the lower floor, or a damaged one.

Cost: After a takeover or a restart of the serving process, the first save reads both copies.

Test: `StateFileTest.FirstSaveOfAProcessKeepsTheNewestCopy`.
