# record-3: a view gave ESTALE beside an unrelated rename

**Found by** an independent model-run test.

**Showed as** failures of 2.5% of the opens that alternated between two paths of a view.

**Cause.** The kernel must move the view's one entry, and cannot while any rename between directories runs.

**Fix.** The lookup of a view uses the aliases of `MovedDirectories`, as that of any directory does.

**Cost.** None measured.

**Test.** `test_view_works_in_both_of_its_places_beside_renames`.
