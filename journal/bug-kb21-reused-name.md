# A reused name led to the old volume

- **Found by:** the project, as a known issue; an independent model-run test reproduced it.
- **Symptom:** Under `mount --all`, a write landed in a volume that had just been restored under another name.
- **Cause:** The kernel caches the name for 1 s. A deleted volume refuses requests, but a restored one answers them.
- **Fix:** A restore under a new name first waits 1.25 s. The mount counts the timeout from the start of the lookup, and
  gives none to a name that it could not confirm. No timeout at all would add two round trips to every path walk. A
  gateway that is cut off from the catalog still confirms the old name.
- **Cost:** That restore takes 1.25 s longer.
- **Test:** `test_reused_name_leads_to_the_new_volume`.
- **Expected failure:** `test_reused_name_does_not_lead_to_the_old_volume_without_a_catalog`.
