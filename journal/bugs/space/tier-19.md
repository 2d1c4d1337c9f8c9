# tier-19: a class can be ended although a deleted volume names it (open)

- **Found by:** an independent model-run test.
- **Symptom:** The drain that ends a class was accepted, although docs/storage-classes.md says that a deleted volume's setting refuses it.
- **Cause:** `CheckClassSurvivesOrIsUnused` reads the policies of live names only. A class that has data is still refused.
- **Possible fix:** Check the deleted volumes too, and advise their purge. None has been tried.
- **Test:** The expected failure is `test_class_cannot_be_ended_while_a_deleted_volume_names_it`.
