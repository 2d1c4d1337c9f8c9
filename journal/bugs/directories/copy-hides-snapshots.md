# `tree copy` could create `.snapshots`

**Showed as** a directory whose snapshots could not be reached. `mkdir` refuses that name only because its lookup finds the list, and a copy sends no lookup.

**Fix.** The shard refuses it as a copy's name. A stored `.snapshots` inside the source is still copied.

**Test.** `test_copy_restores_a_shot_and_survives_its_source`.
