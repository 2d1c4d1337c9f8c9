# Hosts never found the replacement of their only gateway or site

- **Found by:** an independent model-run test of the operator's commands.
- **Symptom:** After `node add`, `node drain` and `node remove`, a mount gave EIO for ever in a healthy cluster.
- **Cause:** A host learned the list only from servers of the kind that it uses, every 15 to 30 s.
- **Fix:** When all those have failed, it asks one of the other kind, also while it connects. In a cluster without a
  site, the drain or removal of a gateway waits until another has run for 35 s.
- **Cost:** That wait, and one request per host every 3 to 6 s during an outage.
- **Test:** `test_mount_finds_the_gateway_that_replaces_its_only_one`,
  `test_release_mount_finds_the_site_that_replaces_its_only_one`
