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

The design asked for separate types. That would be 98 more structs with conversions, and it protects only until somebody
reuses a nested type. Instead the three kinds have their own versions and checks, over shared structs:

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
