# core7-2: a volume created in a cell without a quorum kept its name

**Found by** an independent model-run test of the core.

**Showed as** a `volume create` that failed within 3 s of a cell's loss, or while its servers ran with empty disks. `volume
delete` then refused the name.

**Cause.** The catalog chooses a shard by heartbeats, which cannot show a quorum at the instant of the creation, and nothing
ended a creation.

**Fix.** `volume delete` cancels the creation, which frees the name. The purge removes the volume if the shard returns. The
creation itself still fails, with a clear error.

**Test.** `test_creation_in_a_cell_without_a_quorum_can_be_cancelled`.
