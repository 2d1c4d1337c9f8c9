"""tools/check_safeguards.py takes too long for CI, so this only checks its edits and test names against the source."""

import fnmatch
import re

from check_safeguards import REPOSITORY, SAFEGUARDS, check_edits_apply


def test_every_edit_applies():
    check_edits_apply(list(SAFEGUARDS))


def test_every_filter_names_a_test():
    source = "".join(path.read_text() for path in REPOSITORY.glob("tests/**/*_test.cc"))
    test_names = [".".join(parts) for parts in re.findall(r"^TEST\w*\((\w+),\s+(\w+)\)", source, re.MULTILINE)]
    assert [name for name, safeguard in SAFEGUARDS.items()
            if not fnmatch.filter(test_names, safeguard.test_filter.removesuffix("/*"))] == []
