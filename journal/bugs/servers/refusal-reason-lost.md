# The retry of a refused command got a wrong reason

- **Found by:** the random fault test, after a change had shifted its timing.
- **Symptom:** `node remove` failed with `there is no node named ""`.
- **Cause:** The leader recorded a refusal by proposing an empty request under its id. If the reply was lost, and the cause of
  the refusal had ended, the retry got the empty request's error.
- **Fix:** From feature version 4, the log entry carries the refusal itself.
- **Test:** `RetryGetsTheFirstRefusalAfterItsCauseHasEnded`.
