# An import ended the mark of one that had failed meanwhile

- **Found by:** a model-run review of the fix of backup-14.
- **Symptom:** a second import to one path began and failed while the first ran. The first one's success ended both marks, so a
  release could have the second one's partial changes.
- **Cause:** a success ended the marks of all sessions that had ended by then.
- **Fix:** an import takes over the marks that have ended when it begins, and its success ends only its own.
- **Cost:** a mark whose session expires during another import stays until the next one, or `--accept`.
- **Test:** `ImportKeepsTheMarkOfOneThatHasFailedSinceItBegan`.
