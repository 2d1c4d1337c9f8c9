# tier-7: silent cold stores delay reads of the default class (open)

- **Found by:** an independent model-run test.
- **Symptom:** With the stores of a cold class paused, and reported by `status`, a read of default-class data waited 68 to 113 s behind 200 reads of archived
  files on the same mount.
- **Cause:** By reading the code: each cold read holds the mount's download window for its whole first attempt, and the gateway asks the silent stores before it
  checks `IsColdGroupDown`.
- **Possible fix:** Check `IsColdGroupDown` first.
- **Test:** `test_silent_cold_stores_do_not_delay_a_read_of_the_default_class`, an expected failure. It is not strict, because the cold reads must come first.
