#include "payload/erasure_code.h"

#include <gtest/gtest.h>

#include "payload/placement.h"
#include "unit/payload/test_objects.h"

namespace rowan {
namespace {

struct CodedObject {
  CodedObject(uint32_t data_fragment_count, size_t size)
      : id(MakeObjectId(1, MakeCodedPlacement(PlacementGroupId(5), data_fragment_count, size).value())),
        fragments(*EncodeForMembers(id, MakeObjectData(id, size))) {}

  std::vector<FragmentRows> ListSourcesWithout(uint32_t first_lost, uint32_t second_lost) const {
    std::vector<FragmentRows> sources;
    for (uint32_t index = 0; index < fragments.size(); ++index) {
      if (index == first_lost || index == second_lost) continue;
      sources.push_back(
          {index, *ExtractRows(GetStoredId(id, index), {0, id.placement.fragment_block_count()}, fragments[index])});
    }
    return sources;
  }

  ObjectId id;
  std::vector<Buffer> fragments;
};

TEST(ErasureCodeTest, RebuildsAnyTwoFragmentsInEveryLayout) {
  for (uint32_t data_count = 2; data_count <= kMaxDataFragmentCount; ++data_count) {
    for (const size_t size : {size_t{1}, 33 * kChecksumBlockBytes + 7}) {
      const CodedObject object(data_count, size);
      for (uint32_t lost = 0; lost < object.fragments.size(); ++lost) {
        for (uint32_t other = 0; other < object.fragments.size(); ++other) {
          if (other == lost) continue;
          ASSERT_TRUE(*RebuildFragment(GetStoredId(object.id, lost), object.ListSourcesWithout(lost, other)) ==
                      object.fragments[lost]);
        }
      }
    }
  }
}

TEST(ErasureCodeTest, DigestsOfAWriteQuorumExposeAnyWrongFragment) {
  for (uint32_t data_count = 2; data_count <= kMaxDataFragmentCount; ++data_count) {
    for (const size_t size : {size_t{1}, 33 * kChecksumBlockBytes + 7, size_t{kMaxObjectBytes}}) {
      const CodedObject object(data_count, size);
      std::vector<std::optional<uint64_t>> all_digests(object.fragments.size());
      for (uint32_t index = 0; index < all_digests.size(); ++index) {
        all_digests[index] = ComputeFragmentDigest(GetStoredId(object.id, index), object.fragments[index].view());
      }
      EXPECT_TRUE(AreFragmentDigestsConsistent(all_digests));
      for (uint32_t missing = 0; missing < all_digests.size(); ++missing) {
        std::vector<std::optional<uint64_t>> digests = all_digests;
        digests[missing].reset();
        EXPECT_TRUE(AreFragmentDigestsConsistent(digests));
        const uint32_t wrong = (missing + 1) % digests.size();
        std::string blocks(object.fragments[wrong].view());
        blocks.back() ^= 1;
        digests[wrong] = ComputeFragmentDigest(GetStoredId(object.id, wrong), blocks);
        EXPECT_FALSE(AreFragmentDigestsConsistent(digests));
        // As from stores of an earlier release.
        for (uint32_t count = 2; count <= digests.size(); ++count) {
          digests[(missing + count) % digests.size()].reset();
          EXPECT_TRUE(AreFragmentDigestsConsistent(digests));
        }
      }
    }
  }
}

TEST(ErasureCodeTest, LargestObjectFitsIntoThePlacementOfAMap) {
  const CodedObject object(2, kMaxObjectBytes);
  EXPECT_EQ(object.id.placement.fragment_block_count(), kMaxObjectBlocks / 2);
  EXPECT_EQ(object.id.placement.group(), PlacementGroupId(5));
  EXPECT_LE(object.id.placement.value(), std::numeric_limits<uint32_t>::max());
}

TEST(ErasureCodeTest, NoFragmentPassesForAnother) {
  const ObjectId id = MakeObjectId(1, MakeCodedPlacement(PlacementGroupId(5), 4, 64 * kKiB).value());
  const std::vector<Buffer> fragments = *EncodeForMembers(id, Buffer::AllocateZeroed(64 * kKiB));
  for (size_t named = 0; named < fragments.size(); ++named) {
    for (size_t actual = 0; actual < fragments.size(); ++actual) {
      EXPECT_EQ(VerifyBlocks(GetStoredId(id, named), 0, fragments[actual].view()).ok(), named == actual);
    }
  }
}

// As after a memory error between the coding and the checksums of the parity.
TEST(ErasureCodeTest, WritersChecksumsExposeWrongParity) {
  const CodedObject object(4, 64 * kKiB);
  std::vector<FragmentRows> sources = object.ListSourcesWithout(0, 5);
  sources.back().bytes.mutable_span()[5000] ^= 1;
  EXPECT_EQ(RebuildFragment(GetStoredId(object.id, 0), sources).code(), ErrorCode::kCorrupt);
  EXPECT_EQ(RebuildFragment(GetStoredId(object.id, 5), sources).code(), ErrorCode::kCorrupt);
}

}  // namespace
}  // namespace rowan
