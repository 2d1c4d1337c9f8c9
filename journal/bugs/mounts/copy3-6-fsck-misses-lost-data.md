# copy3-6: `fsck` passes a mirror whose files lack data

**Found by** an independent model-run test of the fixes of imports and mirrors.

**Showed as** "No data is lost" for a promoted mirror with a file that gave EIO.

**Cause.** The fix of KB42 marks such a file, but it references no lost object.

**Fix.** The check of the map names it, and `--accept` refuses it.

**Test.** `test_fsck_names_the_file_until_it_is_replaced`.
