# A cut link between two stores delayed overwrites

- **Found by:** an independent model-run test of recorded histories.
- **Symptom:** Compaction fell behind, and single writes waited up to 19 s for space.
- **Cause:** Each rewrite that one of the two executed for a group with the other ran into a timeout.
- **Fix:** The executing store reports the members that did not answer, and the leader chooses another executor for
  those groups for a minute.
- **Cost:** One round of timeouts per minute remains.
- **Test:** `RewritesAvoidACutLinkBetweenTwoStores`
