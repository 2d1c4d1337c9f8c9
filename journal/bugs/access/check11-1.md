# check11-1: repeating a grant of 0.5 hides its client's own open transaction

This bug is open. It was found by an independent model-run test. The commit failed with "does not exist".

The cause: the repetition gives the grant its first version, and [every earlier transaction](check6-4.md) is hidden, whoever began it. No fix has been tried, and it has no test yet.
