# A directory that another host had moved there and back could not be renamed

Found by an independent model-run test of the mount's recent fixes. Each rename gave ESTALE. A regression of 34ca949.

Cause: After a first lookup in a new parent, the mount kept the old parent on record until a lookup of a directory below
followed. After the move back the record matched, so the rename's lookup got no alias node.

Fix: Such a lookup always marks the parent as unknown. That costs one more inspection of a caller for each move.

Test: `test_directory_can_be_renamed_after_remote_move_and_return`.
