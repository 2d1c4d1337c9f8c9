# operator13-8: `release activate` made a candidate current that no running site had

- **Found by:** an independent model-run test.
- **How it showed:** One site was down during the publish, and the other stopped while the first caught up. After the activation every read of `current` failed.
- **Cause:** The activation relied on the state at the publish.
- **Fix:** The catalog refuses it unless most running sites have the candidate. It first waits 3 s for their reports, which a new leader lacks.
- **Cost:** The command must be repeated once the sites have caught up.
- **Tests:** `test_candidate_is_not_activated_while_no_running_site_has_it`.
