# check10-3: a refusal advises repeating an import whose roots have overflowed

This bug is open. It was found by an independent model-run test of the fix for [check8-1](check8-1-many-moves-end-import-mark.md), with 100 moved directories.

The message is the same for every failed import, but only `--accept` ends such a mark. No fix has been tried, and it has no test: the list of unfinished files must first report the overflow.
