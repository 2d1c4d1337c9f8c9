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

## Commands that did something other than they said

Scripting the runbooks found five, and rereading every command found a dozen more (`test_cli_effects.py` has one case for
each). They were of three kinds: a default that selected the wrong object, an option that was accepted and ignored, and a
name that was shortened into another valid name. Again all options were reasoned about, and none measured.

| Question | Chosen | Rejected |
|---|---|---|
| Purging what `list --deleted` printed | `volume purge`, by id, which cannot reach a live volume | Only fixing the list: the deleted volume can expire between the two commands, and `delete --purge` then takes its live namesake |
| A publish that names fewer volumes than the channel has | Refuse, unless `--drop` | Publish the others live: that releases changes that nobody asked for. Keep their previous snapshots: the release is then not one cut, and a queued publish can revert an earlier one |
| Where that is checked | At the catalog's leader, one publish at a time, before the entry is proposed | In the command: two concurrent publishes would both pass. In the state machine: it would need a new feature version, and so protect nobody before the upgrade |
| The default of a second rollback | The release before the origin of the current content | Refuse: the operator may have two bad releases. Mark releases as bad: new stored state for what `rollback_source` already implies |
| A fence and a later cell | The catalog copies the reported fences before the shard starts | Keep fences in the topology: two sources of truth, and a new stored form |
| mount(8) replaces a source that names a local file with its canonical path | Find the entry of the working directory that has that path, and refuse unless there is exactly one | The last path component: `shots:/assets`, or a symlink `shots`, mounted another volume |

A refusal at the leader still commits an entry with the request's id. Without it, a delayed duplicate of a refused rollback
could succeed after the next publish.
