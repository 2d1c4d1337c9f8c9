# Formats that can change while the farm runs

## Problem

In version 0.1 the decoder rejected unknown fields, the handshake demanded equal versions, and requests were logged as
they arrived. Of its 271 encoded structs, 98 are both a message and part of a log entry or stored record. So a field that
was meant for the wire silently changed the disk, and a conditional write even hashed the encoding of `Extent`.

## Added fields

| Option | Verdict |
|---|---|
| A second, tagged encoding for wire version 2 | Two codecs for every type, and a request is encoded before its link's version is known. |
| Leave out all trailing fields that have their defaults | It needs no marker, but changes the bytes of existing values, makes every default part of the format, and cannot skip. |
| **`kBaseFieldCount`: later fields carry a length and are left out while unused** | Kept. One codec, unused fields cost no byte, and format 1 is the case without added fields. |

A request with added fields is encoded a second time without them, but only until feature version 2 is committed.
`encoding.md` has the comparison with Protocol Buffers.

## Keeping the wire off the disk

| Option | Verdict |
|---|---|
| Shared structs, guarded only by `tools/formats.py` | Used at first. `record` silenced the guard, and wire fields did leak: `dropped_volumes` was part of a log entry, and `leased_answers` made every query and answer part of the session record. |
| Three copies of each of the 98 structs | Reasoned: conversions for every operation and extent, which protect only until somebody reuses a nested type. |
| Mark the messages | Reasoned: a forgotten mark would be silent. |
| **Mark what reaches a disk, and check the closure at compile time** | Kept. 30 requests got log entries of their own, and `CreateVolumeRequest` and `MutationResult` got stored records. No byte changed. |

The check is in `Decode` and `DecodeLogEntry`, because whatever is written is also read, and most call sites then stay as they
are. Mutations are frozen values: a gateway and a leader pass them on unchanged, so a copy would only add a conversion to each
write. A few methods return a bare frozen value, such as `Topology` or `SnapshotInfo`; one that needs a wire field must get a
response struct. The state that a mount passes to its successor reaches no disk, and has only the tool's check.

The other guards remain:

- `tools/formats.py` records every encoded type with its uses, and a test fails when one that reaches a log or a disk
  differs from the record. It also compares all types with format 1. It reads the declarations through ctags, because
  reflection in C++ sees neither field names nor enumerators, and so would miss two swapped integers.
- A leader refuses to log an added field before feature version 2. The first attempt stripped such fields, as an old leader
  would. That was wrong: a host can learn of the upgrade before a shard's leader does, and would have lost a field that it
  relied on.
- Logs and records are decoded strictly, and messages leniently.
- The checksum of a conditional write spells out its bytes.

## Negotiation

A server of 0.1 answers a later client with its own version and closes, so the client connects a second time. Hiding the
offer in a ping, which the old server ignores, would save that handshake but stay in the protocol for ever. Either way,
leaving wire version 1 needs no full stop, which the design had allowed for.

## The confirmation

The catalog asks every node instead of trusting heartbeats, since a node may have been downgraded a second ago. Each node
then raises the format version of its data directory. Without that, a meta server of 0.1 would start, and meet a log
entry that it cannot decode.
