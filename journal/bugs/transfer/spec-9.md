# spec-9: `import` and `export` removed a directory without `--delete`

**Found by** an independent model-run test.

**Showed as** 20 lost files and exit status 0, after a source directory had become a symlink.

**Cause.** A rename cannot replace a directory, so the copier removed it first.

**Fix.** Without `--delete`, a directory that has entries is an error.

**Cost.** A job that relied on it needs `--delete`.

**Test.** `test_only_delete_replaces_a_directory_that_has_entries`. `test_second_run_follows_every_change_of_type` now passes
`--delete`.
