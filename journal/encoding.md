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

Protocol Buffers and Cap'n Proto were not measured.
