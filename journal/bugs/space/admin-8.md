# admin-8: a class cannot be ended while it has data of a clone's purged source (open)

- **Found by:** an independent model-run test.
- **Symptom:** After a volume had been cloned, archived and purged, and the clone had removed a file, the drain that ends the class was refused with
  advice that had been followed. `volume usage --classes` showed 0 B. A second test found the same as tier-13.
- **Cause:** The source stays until its last clone is purged, but no command can name it, and `volume recall` of the clone takes only what the clone's
  files share. By the code, the purged source's policy also stays in force.
- **Possible fix:** Let the recall of a clone take all data of a purged ancestor, and end the policy of a volume at its purge. None has been tried.
- **Test:** The expected failure is `test_class_can_be_ended_after_a_clone_has_replaced_a_file_of_its_purged_source`.
