# A failback was refused for good after a new copy

**Found by.** An independent model-run test of backups, mirrors and copies.

**Symptom.** `--resync` named the other direction, which was refused too.

**Cause.** The order of promotions is read from inode numbers, but a new mirror learned only those of the files that it
received.

**Fix.** A round passes the source's last inode number. The order is compared only between two volumes that were
promoted from each other.

**Cost.** One more request per round, and a field that needs feature version 4. Without it, the resync needs `--force`.

**Test.** `test_failback_works_after_a_new_copy` in `tests/integration/test_mirror_fidelity.py`.
