# design-2: `export --delete` to a relative path emptied another directory

**Found by** an independent model-run review.

**Showed as** deleted files in the directory that had replaced the working directory. `import` read the wrong one likewise.

**Cause.** `canonical` starts from `getcwd`, whose answer is outdated once another host has renamed an ancestor.

**Fix.** `LocalTree::Open` keeps a relative path relative, and follows only the symlinks at its end.

**Cost.** None.

**Test.** `test_transfer_uses_a_relative_path_from_its_working_directory`.

**Left as it is.** An import's mark still has the canonical source path. It only tells a repetition from another import to the same
target.
