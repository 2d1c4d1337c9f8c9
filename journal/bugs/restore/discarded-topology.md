# discarded-topology: a site that survived a restore kept the discarded grants

**Found by** `RestoreTest`, in its first run.

**Showed as** "no read grant" for a client of the restored cluster. The site would also have kept serving clients that only the discarded history had granted.

**Cause.** A topology's version is a log index. The catalog sent nothing to a node whose version was as high as its own, and changes on top of an equal one.

**Fix.** After its start, an outage or an election, a node compares its topology's checksum with the catalog's, and fetches the whole topology if they differ.

**Rejected.** Fetching it after each outage: every node would do so at once, and every gateway would drop its cached volumes.

**Cost.** Each node encodes its topology once after such an event, and that heartbeat takes a quorum round.

**Test.** `RestoreTest.NoIdentifierNamesTwoContents`.
