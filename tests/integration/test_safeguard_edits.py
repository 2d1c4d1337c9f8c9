"""tools/check_safeguards.py takes too long for CI, so only its edits are checked against the source here."""

from check_safeguards import SAFEGUARDS, check_edits_apply


def test_every_edit_applies():
    check_edits_apply(list(SAFEGUARDS))
