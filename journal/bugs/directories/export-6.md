# export-6: the change feed reported the removal of a file that existed

- **Found by:** an independent model-run test.
- **How it showed:** A transaction created and removed a temporary name, while another user saved a file of that name. The last event was `remove`.
- **Cause:** A name without a net change is no conflict, and leaves no record in the branch, but its events were replayed.
- **Fix:** A gap replaces the events; see [the change feed](../../change-feed.md#transactions-beside-other-writers).
- **Cost:** While the volume records, a transaction writes one more row for each name that it removes. Feature version 6.
- **Tests:** `ChangeFeedModelTest`.
