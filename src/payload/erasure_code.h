// Reed-Solomon coding of an object into k data and 2 parity fragments, of which any k determine the others.
//
// The object is padded with zeros to k fragments of n whole blocks each. Data fragment i is the encoded blocks
// [i * n, (i + 1) * n), and *row* r is block r of every data fragment. Parity covers the blocks together with their
// checksums, so whatever is decoded is verified against the checksums that the writer computed before coding (I9).
// A parity fragment is stored as an object of its own, with further checksums, so its rows straddle its blocks.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "payload/block_checksums.h"

namespace rowan {

// Consecutive rows or blocks.
struct IndexRange {
  uint32_t first = 0;
  uint32_t count = 0;

  uint32_t GetEnd() const { return first + count; }
  bool Contains(IndexRange other) const { return first <= other.first && other.GetEnd() <= GetEnd(); }
};

struct FragmentRange {
  uint32_t fragment_index = 0;
  IndexRange rows;
};

// Some rows of one fragment, of kEncodedBlockBytes each.
struct FragmentRows {
  uint32_t fragment_index = 0;
  Buffer bytes;
};

// The placement of a coded object of `object_bytes`.
Placement MakeCodedPlacement(PlacementGroupId group, uint32_t data_fragment_count, size_t object_bytes);

// The blocks that each member of the object's group stores, by member index: equal copies, or the fragments. Returns
// kInvalidArgument unless `data` has 1 to kMaxObjectBytes bytes, and a coded `object` has the placement for that size.
Result<std::vector<Buffer>> EncodeForMembers(const ObjectId& object, BufferList data);

// kCorrupt unless a data fragment can be decoded with both parity fragments. `fragments` are from EncodeForMembers.
Status VerifyParity(const ObjectId& object, std::span<const Buffer> fragments);

// The XOR of all 8-byte words in the rows of `fragment`. The code treats each byte position alike, so the digests of an
// object's fragments are coded as the fragments are. This exposes a fault, but not a forgery.
uint64_t ComputeFragmentDigest(const ObjectId& fragment, std::string_view stored_blocks);
// Whether `digests`, of which there is one per fragment, agree with the code. True unless more than k are known.
bool AreFragmentDigestsConsistent(std::span<const std::optional<uint64_t>> digests);

// The size, without its own checksums, of the copy or fragment `stored` of an object of `object_bytes`.
size_t GetStoredSize(const ObjectId& stored, size_t object_bytes);

// The part of `blocks`, of a coded object, that is in the same data fragment as the first of them.
FragmentRange LocateBlocks(Placement placement, IndexRange blocks);
// The stored blocks of `fragment` that contain `rows`.
IndexRange GetStoredBlocks(const ObjectId& fragment, IndexRange rows);
// Verifies those blocks, and returns the rows. kCorrupt if the blocks are damaged or incomplete.
Result<Buffer> ExtractRows(const ObjectId& fragment, IndexRange rows, const Buffer& stored_blocks);

// The verified blocks of the data fragment `range`. `sources` have the same rows of k distinct fragments of `object`.
Result<Buffer> DecodeRows(const ObjectId& object, FragmentRange range, std::span<const FragmentRows> sources);
// The stored blocks of `fragment`, from all rows of k distinct fragments.
Result<Buffer> RebuildFragment(const ObjectId& fragment, std::span<const FragmentRows> sources);

}  // namespace rowan
