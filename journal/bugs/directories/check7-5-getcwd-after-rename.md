# check7-5: `getcwd` gives ENOENT after this host has renamed the working directory beside a listing

This bug is open. It was found by an independent model-run test: 9 of 100 renames beside an NFS listing, and 8 beside `ls -l`. Release 0.5 had 3 and 2, and none occurred without a listing.

The likely cause, not traced: a lookup of the old name that overlaps the rename makes the kernel drop the entry. No fix has been tried.

Its expected failure is `test_working_directory_that_is_renamed_beside_a_listing_keeps_its_path`. `test_listing_does_not_move_a_renamed_working_directory_back` tolerates the dropped entry,
and must stop doing so with the fix.
