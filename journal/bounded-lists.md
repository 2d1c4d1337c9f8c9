# Bounded lists prove nothing by absence

A snapshot keeps 256 marks, and an inode 9 of its names. Seven bugs came from readers that took such a list for the whole set: limit-1, -2 and -8, branch-2 and -6,
and admin-3 and -11. No test had more than 256 imports, and few had more than 9 links.

| Option | Verdict |
|---|---|
| Store everything | A snapshot, and so every `transaction begin`, would copy all marks in one entry. Old data would still be cut. |
| A flag on each list | Old data has none. |
| Derive completeness from the size, and from the link count | Chosen. A list that is exactly full counts as cut. |

Each reader of a cut list finds the rest another way, or fails:

| Reader | If the list is cut |
|---|---|
| `--only` | Checks files by their inodes. Refuses if an import may be missing; the imports come first, so that takes 256 of them. |
| A clone | Finds the marked files in its background count, behind the placeholder `*` |
| A revert, a clone or a mirror, for imports | Gets a placeholder that only `--accept` ends |
| A snapshot under a path grant | Lists the name, and gives `EPERM` |
| The permission check of a commit | Checks every changed directory in the transaction's tree |
| A drain: is the session importing? | Asks the session, which names its mark |
| A drain: has the host an open file? Which files are idle? | Still reads one page. A wrong answer changes only who waits, and for how long: the hold checks the marks itself, and any mark refuses it. |

`ListBounds` makes both bounds options. `list_bounds_test.cc` and a third of the seeds of `clone_model_test.cc` set them to 2.
