# Test runs filled /dev/shm with floors

- **Found by:** the project, which counted about 2,000 `rowan-floor-*` objects after an hour of tests.
- **Cause:** A killed client must leave its floor for the next one with the same state directory, which replaces it. Tests
  kill their clients and never reuse a state directory, and an object did not tell whose it was.
- **Fix:** The object ends with the path of its state file, and the harness removes those below a cluster that it destroys.
  Clients do not remove each other's: an absent state file may be on a failed disk, or in another mount namespace.
- **Cost:** Outside tests, one page for each volume of a killed client stays until its next start or a reboot.
- **Test:** `test_shared_memory_of_a_killed_client_is_found_by_its_state_directory`.
