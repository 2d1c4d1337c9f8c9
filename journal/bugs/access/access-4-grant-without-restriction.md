# `promote` printed wide grants without their restrictions

**Found by.** An independent model-run test of access control.

**Symptom.** After the printed commands, a client could write and publish what the source had refused.

**Cause.** Overrides were added only for volumes, and only if one pattern matched the other's text.

**Fix.** A pattern of either scope comes after every grant with precedence that shares any name with it.

**Cost.** None.

**Test.** `test_recovered_patterns_come_with_all_overlapping_restrictions` in
`tests/integration/test_mirror_fidelity.py`.
