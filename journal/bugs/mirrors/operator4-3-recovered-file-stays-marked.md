# A mirror's file stayed unfinished after its data had arrived

**Found by** an independent model-run test of the operator's tools.

**Showed as** every publish of the mirror failed, and `--accept` is refused on a mirror.

**Cause.** The mirror marked an omitted file, and only a later change at the source removed that mark.

**Fix.** The mirror's own mark has the host name `(mirror)`, replaces no mark of the source, and ends when the data arrives.

**Test.** `test_mirror_omits_a_lost_file_until_its_data_returns`.
