# export-4: the change feed named paths that never existed

- **Found by:** an independent model-run test.
- **How it showed:** A directory was renamed outside an open transaction that wrote in it. The commit reported the files under the old name. A second test found it as record-2.
- **Cause:** The events had the paths of the transaction's view, and the commit resolved only that of its root.
- **Fix:** A gap replaces the events; see [the change feed](../../change-feed.md#transactions-beside-other-writers).
- **Cost:** Followers scan the transaction's directory after such a commit. Feature version 6.
- **Tests:** `ChangeFeedModelTest`.
