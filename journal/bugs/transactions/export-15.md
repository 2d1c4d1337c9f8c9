# export-15: `transaction begin` with a relative path changed another directory

**Found by** an independent model-run test.

**Showed as** a commit that removed an approved tile instead of the draft in `./tiles`.

**Cause.** `canonical` starts from `getcwd`, whose answer is outdated once another host has renamed an ancestor.

**Fix.** The directory is opened as typed. `begin` and `run` need an absolute path, so they refuse if the kernel's one leads elsewhere.
`run` checks again before it covers that path.

**Cost.** Such a user must enter the working directory again.

**Test.** `test_command_does_what_the_equivalent_program_does_or_nothing[begin]`, which fails on 0.5.
