# Inverted directories gave ELOOP

Found by an independent model-run test of mounts.

Cause: The kernel refuses to move an entry below its own descendant.

Fix: Such a lookup gets the alias node. A mount that cannot inspect its callers goes by the parents in its last replies.

Test: `test_directory_is_found_below_its_former_child`, and
`test_uninspectable_caller_finds_directory_below_its_former_child`.
