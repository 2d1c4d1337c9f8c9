# A commit changes a directory that has been moved out of its owner's reach

After `transaction begin`, root moves a directory below an existing one of mode 0700. The owner then removes a file of it in the view,
and the commit applies that, although the same `rm` gets EACCES in the live volume.

Cause: `BranchValidator::CheckAccess` compares each live ancestor with its own state at the base. An ancestor that is new on the path,
but unchanged itself, passes. It also ignores the write permission that a directory needs for a move to another parent.

Fix: each new ancestor must be searchable by everybody, or by all who could search the former parent. The shard does not know a user's
groups, so any other move conflicts.

Tests: `AMoveBelowARestrictedDirectoryRevokesAPermission`, `ADirectoryThatItMovesMustStayWritable`, `test_commit_does_not_change_a_directory_that_has_become_inaccessible[move]`.
