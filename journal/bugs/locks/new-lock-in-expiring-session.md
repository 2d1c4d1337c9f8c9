# Two hosts held one exclusive lock

- **Symptom:** After an outage of 55 s, a host took a lock, and another got the same lock up to 6 s later.
- **Cause:** Only renewals postponed the expiry of a session, and the next one came a whole interval after a failure.
- **Fix:** Every mutation postpones the expiry, and a failed renewal is repeated after 0.5 s. Reading the code showed two more ways:
  - A grant can be delayed for longer than the timeout, by a paused gateway or host. A grant that is older than 5 s now counts only
    after another mutation of its session has been answered within 5 s.
  - A fresh read can overtake an expiry that is in the log, so a watch validated the delegated locks of an ending session. It now waits for that entry.
- **What remains:** A process cannot be told that it has lost a lock after 60 s of silence. Its host refuses changes instead.
- **Test:** `LockExpiryTest`.
