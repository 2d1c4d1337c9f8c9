# A publish hung when half of the sites were full

- **Found by:** an independent model-run test of the releases.
- **Symptom:** With one of two sites full, no release became current.
- **Cause:** The majority was counted among all live sites.
- **Fix:** A site with an unwritable disk counts on neither side. One site must have the release.
- **Cost:** A release can become current on a minority of the sites.
- **Test:** `SitesWithUnwritableDisksDoNotCountTowardsTheMajority`.
