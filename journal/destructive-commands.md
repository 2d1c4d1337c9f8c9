# Destructive commands without a terminal

## Problem

The commands ask only on a terminal, and scripts must keep working without a new flag. So a script's mistake was final.
Going through them also found that a mounted snapshot had no session, so `volume delete` did not see it, and that the
runbook's `volume delete NAME --purge`, meant for a deleted volume, purged a live one that had reused the name.

## Options (all reasoned about, none measured)

| Question | Chosen | Rejected |
|---|---|---|
| No terminal | Refuse what is in use, and make the rest restorable | Require `--yes`: scripts would add it everywhere, and it protects nothing |
| Deleting a mounted snapshot | Succeeds; the mount's session pins it | Refuse: one forgotten mount would break a rotation script, and the check would race with a new mount |
| When a deleted snapshot's space returns | After a day, or at `rowan gc` | Only after a day: whoever deletes snapshots on full stores needs the space now, and runs `gc` for it |
| Removing a store while one that shares its data is down | Refuse, with no override | `--force`: a placement group changes only with two live members, so the removal could repair nothing |
| `--purge` of a name that is both live and deleted | Refuse | Prefer the deleted one: running the command twice would then purge the live one |

The price: a snapshot mount needs a commit to start, and a nightly `rowan gc` shortens the time to restore a snapshot.
