# export-14: `tree copy` took a relative source from another directory

**Found by** an independent model-run test.

**Showed as** a copy with the files of the directory that had replaced the working directory.

**Cause.** `canonical` starts from `getcwd`, whose answer is outdated once another host has renamed an ancestor.

**Fix.** The source is opened by the path as typed. Below `.snapshots`, the live directory is reached by `..`.

**Cost.** None.

**Test.** `test_command_does_what_the_equivalent_program_does_or_nothing[copy]`, which fails on 0.5.
