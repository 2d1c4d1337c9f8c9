#include "rpc/schema/extents_checksum.h"

#include <gtest/gtest.h>

namespace rowan {
namespace {

// The expected values were computed by version 0.1, whose log entries contain such checksums.
TEST(ExtentsChecksumTest, IsThatOfFormat1) {
  const ObjectId object{VolumeId(0x9e3779b97f4a7c15), Generation(uint64_t{1} << 41), 300, PlacementGroupId(77)};
  EXPECT_EQ(ComputeExtentsChecksum({}), 0xc44bdff4074eecdbU);
  EXPECT_EQ(ComputeExtentsChecksum({{4096, {object, 0, 100}}, {uint64_t{1} << 40, {object, 8192, 4096}}}),
            0xad6729fc22f8200aU);
}

}  // namespace
}  // namespace rowan
