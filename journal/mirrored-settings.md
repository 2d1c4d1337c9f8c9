# Mirrored settings as typed records

## Problem

A mirror kept its source's grants, releases and quotas as shell command lines, with their origin in a comment. `volume promote` split
those lines into words again to compare them, found a release's version by parsing its snapshot's name, and ordered two mirrors by the
wall clocks of the processes that had updated them. Three known issues were a name taken for an identity, or a guess about order:
mirror-1, move10-1 and move10-3.

## Options

All were reasoned about; only those marked as chosen were built.

| Question | Option | Why not, or why |
|---|---|---|
| The record | Separate lists of grants, releases and quotas | The order matters: a pattern follows the grants that override it, and a publisher's grant follows or precedes its release. It would have to be derived again without the source's other grants. |
| | One ordered list of typed entries | Chosen. The commands of 0.4 also convert line by line. |
| Where | In the volume's header | Every write of a promoted volume would save thousands of grants. |
| | A key of its own | Chosen. |
| Order | The catalog's count of requests | An activation is no request. |
| | The catalog's log index, from the same fresh read as the settings | Chosen. The time decides only between equal indexes, or if a cluster had feature version 4. |
| Old records | Convert them in the state machine | A parser would be part of the log's meaning for ever. |
| | Convert them when a command reads them | Chosen. The next update replaces them. |

The parser accepts too much on purpose. It formats its result again, and refuses the whole list unless that gives the same lines. So one
function defines the old form, and clusters of feature version 4 still get it. Lines without an origin, which 0.3 wrote, are only printed as comments.

A source that is restored from a backup repeats log indexes. So [two clocks together overrule the index](bugs/mirrors/restored-source.md).

## A release whose version the mirror has passed

Refusing to publish such a version at the source was the cheaper option, but a failback makes the release current before there is a
mirror to refuse it for. So a round now goes back: it stages the older version, keeps a reference to a snapshot of the staged records, and
stages the visible version again. Differences already ran in either order, and a round could already pass a version without showing it.

- The snapshot gets its name only when the round finishes. Before that its version is above the visible one, which no client may learn.
- It happens after the ordinary update, so it never delays newer data. It copies the difference twice.
- Lost files are marked only when a round finishes, so the staged snapshot would show them as zeros. It is not kept if the mirror has any loss.

## Testing

`RecoveryCommandsTest` has the lines of 0.4. `test_switch_with_passed_release.py` also kills a round that has gone back, and then resumes or promotes.
