# A squashed host could not search a 0711 directory of a snapshot

An independent model-run test of access control found it. The owner of a file below it got EACCES.

**Cause.** Lookups in snapshots came from a listing, which the gateway refused.

**Fix.** After that refusal the mount looks the name up.

**Cost.** Two requests per lookup there.

**Test.** `tests/integration/test_grant_changes.py`.
