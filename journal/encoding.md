# Encoding of messages and records

Every message, log entry and stored record needs an encoding that is safe on untrusted input, can gain fields, and does
not copy payload. The design named FlatBuffers. Rowan instead derives a varint encoding from plain structs with Boost.PFR
(`src/base/codec.h`).

## Measurements

One batch of 32 elements, clang 19 at `-O2`, FlatBuffers 2.0.8, three alternating runs of 50,000 batches. A reply is
three integers and 4 KiB of payload. A record is five integers and a 14-byte name. Decoding validates the input and reads
every field. FlatBuffers reuses its builder and decodes in place, which is its best case. The PFR codec allocates its
output, and decodes to structs that own their fields.

| Batch | Codec | Encode, µs | Decode, µs | Bytes |
|---|---|---|---|---|
| 32 replies | PFR | 2.8 to 3.4 | 1.0 to 1.8 | 131,521 |
| | FlatBuffers | 3.2 to 4.7 | 0.5 to 0.6 | 132,520 |
| 32 records | PFR | 1.8 to 2.0 | 1.5 to 1.8 | 957 |
| | FlatBuffers | 2.3 to 2.6 | 0.5 to 0.9 | 2,232 |

## Decision

Speed does not decide it. Encoding plus decoding costs 0.09 to 0.17 µs per element with either, and sending one of those
replies through TLS costs about 8 µs (`runtime.md`). FlatBuffers decodes two to three times faster; the PFR codec
encodes a little faster.

The expected large gain from referencing payload instead of copying it did not appear. Here the 128 KiB stay in the CPU's
cache, and the codec pays one small allocation per reply for the fields between two payloads. Payload outside the cache
was not measured.

The PFR codec was chosen because:

- records are 57% smaller, in the Raft log and in RocksDB too;
- one struct is the message, the stored record and the state in memory, with no generator and no conversion code;
- a decoded `Buffer` is a reference-counted slice of the frame, so it can be kept across a suspension.

It costs this:

- Fields can only be appended. A reader gives absent fields their defaults, but refuses a struct with more fields than it
  knows. FlatBuffers would skip them, so with it old and new nodes could exchange an extended message.
- There is no schema for other languages.
- The decoder's safety is Rowan's responsibility. `tests/unit/base/codec_test.cc` gives it truncated, mutated and random
  input.

Cap'n Proto was not measured. `formats.md` describes how readers later learned to skip fields.

## Protocol Buffers

Protobuf 3.21 (lite runtime, on an arena), with a schema and conversions generated from the real structs. Nanoseconds of
CPU time to encode / decode, from and to those structs; one of three runs on a busy machine, each the best of 15 rounds.

| Message | Own codec | Protobuf |
|---|---|---|
| Read request | 101 / 63 | 154 / 198 |
| Read response, 4 KiB | 162 / 78 | 305 / 285 |
| Read response, 1 MiB | 149 / 74 | 63,860 / 36,442 |
| Validation, per query of 32; per answer | 42 / 61; 75 / 172 | 132 / 177; 230 / 335 |
| Mutation with 4 KiB | 319 / 291 | 586 / 723 |
| Commit, per mutation of 32 | 142 / 186 | 229 / 294 |
| All that servers encode and decode per operation of the peak load, if half of the reads miss the cache; three runs | 910 to 1,120 | 2,060 to 2,400 |

The last row is computed from the messages' costs, not measured on a cluster. Protobuf would take 5.6 to 6.5% of the 37 µs
that an operation cost in version 0.1. The increase alone is 3.1 to 3.5% of that, and 5.0 to 5.6% of the target of 23 µs.
The bound for adopting it was 5%, so the messages of the peak load stay as they are.

All other messages cost nothing measurable, and by that bound should use it. Generated code would add a schema, conversions
and 150,000 lines, which take 43 s to compile and 3 s in each file that includes them all.

### Built for cold messages, and reverted

Commit c76657d avoids generated code. The existing reflection yields a constant table per type, and one function converts
between the positional encoding and Protobuf's wire format through protozero. The catalog's and the administrators' methods
used it once feature version 2 was committed. The 20 tests of administration, `fsck`, `gc` and format 1 passed with it on real
processes. Encoding plus decoding at `-O2`, three runs on a busy machine:

| Message | Own codec, µs | Protobuf, µs | Own codec, bytes | Protobuf, bytes |
|---|---|---|---|---|
| Heartbeat | 0.66 to 0.75 | 2.5 to 2.9 | 64 | 78 |
| Create a volume | 0.23 | 1.2 to 1.3 | 32 | 41 |
| Status of 178 nodes | 121 to 126 | 559 to 581 | 19,059 | 23,702 |

That is far below the bound, and the build hardly slows: `catalog/service/admin_handlers.cc` took 19 to 27 s against 20 to 25, and the
binary's code grew by 0.8%. Commit 5758af4 reverts it anyway, because nothing was gained for 215 lines, a dependency and a
second parser of untrusted input:

- It replaces no code. Wire version 1 needs the positional codec for the same structs, and the disks need it for ever.
- Unknown fields are skipped already, and tags that follow positions still forbid removing or reordering a field.
- Another language would still lack a schema file, the framing and all the hot messages.

It becomes worthwhile with an administrative client in another language. The tables could then also print the schema.

## Without Boost.PFR

`src/base/fields.h` counts fields linearly and passes them to a visitor, where Boost.PFR searches from the size of the
struct and builds tuples. With that change of the codec alone, `meta/shard/shard_service.cc` compiled in 31.8 s of CPU time instead
of 37.9, and `catalog/service/admin_handlers.cc` in 25.0 instead of 29.1 (one run each).
