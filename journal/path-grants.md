# Grants for a directory

## Problem

A grant covered a whole volume, so a vendor needed a volume of its own, and a copy. A mount of a subdirectory confines nothing:
inode numbers are consecutive, and a host can ask for any of them. The options below were reasoned about; only the bold ones were built.

## Where the check is

| Option | Verdict |
|---|---|
| Unguessable handles, signed by the gateway | A handle outlives a move out of the tree, and every message and cache has inode numbers. |
| A tree id in each inode | A rename of a directory would rewrite its descendants, and volumes of 0.4 have no ids. |
| The gateway walks the parents with queries, as for root squash | The check and the change are at different versions. |
| **The shard walks `Inode::parent`, in the step that answers or applies** | Exact, and needs no new record, so snapshots, reverts, moves, mirrors and old volumes have it. A request without `tree_root` pays one comparison. |

Three layers deny by default, so that a new kind of request is closed until somebody writes its rule: `ClusterView::CheckAccess` and
`ResolveRoute` refuse a path grant, and `confinement.cc` refuses each query and operation without an overload.

## Caches and leases

A gateway's answers and maps are keyed by inode, so a confined host would get those of other hosts. A check before each hit would cost
a validation, which is all that the cache saves. So **each granted directory has its own `Validator`, caches and lease holder** in each
worker. That validator stamps the root on every query, so no path through it can forget the check.

A move of a directory changes no key of its descendants. Revoking the volume's leases would make unconfined hosts pay. Instead the
tree's holder also gets a *tree key* with each lease, and takes its revocation for that of all keys.

- A rename between directories lists the tree key of each ancestor that its two directories do not share, so the leader needs no grants.
  It does so only in a volume for which a tree key has been asked in this term.
- First draft: only renames of directories. But keys are listed from the applied state, and an unapplied entry can put a directory
  behind the name. So every rename across the boundary counts.
- A client can return any key, and the relay passes that on. `LeaseHolder::Drop` ignores tree keys, or a host could make its gateway deaf.

A shared watch brings new attributes without a query, and a write lease or lock delegation acts without one. Confined hosts get the
watch of 0.4, which is only revoked, and neither of the others: buffered writes to a file that has moved out could only be lost or
applied outside.

| Gateway requests of a mount of the directory (one run, one gateway) | Grant for the volume | Path grant |
|---|---|---|
| Reading 200 small files, cold | 411 | 414 |
| The same, three more times | 0 | 0 |
| Queries beside the mutations of 100 creations | 10 | 407 |

The last row is the price of withholding the leases that come with a mutation's result. The shard could answer those queries under the root
and the tree key; that is not built. Tree jobs stay refused: they apply after their check, and a removal revokes the whole volume's leases.

## Hard links

No record lists all names of a file. "Inside if every name is" would need one, and would let an unrelated link take a file away.
"Inside if a recorded name is" checks each name against its directory entry, so a stale record only refuses. The price is `EPERM` for
the names beyond nine.

An unlinked file has no entry to check, and stays readable until it is reclaimed. The first version trusted its newest recorded name, which
exposed a file whose last name was an unrecorded one outside. So the last unlink now records its directory (`RecordLastLink`).

## Snapshots and branches

"Inside then" alone shows a file that an administrator has moved out before granting. "Inside now" alone hides deleted files, which
are the purpose of a snapshot. So a past inode needs the first, and must not be linked outside now, nor may an ancestor that it had.
Hiding all snapshots before the grant was at first rejected, because a grant for a volume shows them too, and versions differ in a mirror.
That was wrong: a studio cleans a directory before it grants it ([spec-11](bugs/access/spec-11.md)).

A branch overlays the whole volume, so a transaction on the granted directory has tagged numbers for every file outside. The same rule
covers it, with the transaction's directory as the top.

## Release 0.4

It skips unknown fields of a message, so `rowan mirror` of 0.4 would have read a grant with an added root as one for the volume, and
saved that command. So the target itself is `VOLUME:/PATH`, which matches no volume there. A pattern of the same client would then apply
instead, which is why the catalog refuses that combination.
