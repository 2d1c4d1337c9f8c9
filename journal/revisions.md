# Conditional administrative commands

## Problem

A killed or timed-out command leaves a request in the network, which can arrive after a later command and undo it: a grant
after its revocation, for example. 0.4 gave such requests a deadline of 2 s in the server's clock, and refused one that seemed
overtaken ([KB25](bugs/servers/kb25-late-administrative-command.md)). Through a gateway or relay, that still needed equal
clocks and one leader. It also delayed an overtaken command by 2.25 s, and reached into the RPC layer.

## Options

All were reasoned about; only the last was built.

| Option | Why not, or why |
|---|---|
| Pass the request's age through every hop | More of the same inference, and a new leader still knows nothing. |
| A revision in each record, and a field in each of 30 commands | A removed grant or deleted snapshot has no record, and that is the case that matters. |
| One revision for the whole catalog | Commands about different subjects would refuse each other: 6,400 grants in parallel would be quadratic. |
| A logical clock in `RequestId::time` | No new field, but commands of 0.4 put wall time there, and one fast clock would lock them out. |
| The sender names the subject | Commands of 0.4 name none, so they would not count as later commands. |
| One counter per history, the last value of each subject, and the value read in `RequestId` | Chosen. |

## Design

The sender reads the counter, which needs no quorum round: an old value only causes a refusal. The state machine derives the
subject from the command, and refuses the entry if that subject has changed since. A command that fails counts too, because
`access revoke` fails precisely when the grant is still in the network. The refusal is not recorded, so a running sender
repeats its request with the same id and a new revision, and deduplication still covers all its attempts. A killed sender cannot.

The catalog lists 1,024 subjects and each volume 256. An evicted subject counts as changed at the highest evicted revision,
which is safe. A volume's revisions are in the record of its outcomes, so they move with it.

0.4 treated a revert as a command about its snapshot. Two reverts to different snapshots undo each other, so its subject is now
the volume.

## Cost

One more round trip per command. Of N concurrent commands about one subject, each round lets at least one through. Until
`cluster upgrade`, and for commands of 0.4, requests are unconditional. A request with no later command about its subject can
now apply at any time, as any call with an unknown outcome can; 0.4's bound of 2 s was not observable by a killed command's caller.

## Testing

`RevisionTest`, `RequestDelayedBehindARelayDoesNotFollowALaterCommand`, and `tests/fault/test_late_commands.py` with real
retransmissions. The expected failure `test_request_of_a_killed_command_does_not_apply_later` is deleted: no server can tell a
killed sender from a running one whose packets are late.
