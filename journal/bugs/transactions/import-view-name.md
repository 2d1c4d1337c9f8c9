# `import` creates the name of a view in the live volume

`rowan import SOURCE VOLUME:/.transaction-NUMBER` exits with 0, whether that transaction is open or has ended. The files are visible at
once in a live directory of that name, and the commit has none of them.

Cause: Only the mount resolves and reserves the names of views (`RefuseViewName`).

Fix: `import` refuses such a name too.

Test: `test_import_does_not_create_the_path_of_a_view`.
