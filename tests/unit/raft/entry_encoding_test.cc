#include "raft/entry_encoding.h"

#include <gtest/gtest.h>

namespace rowan {
namespace {

struct ExtendedCommand {
  uint32_t number = 0;
  static constexpr size_t kBaseFieldCount = 1;
  bool is_urgent = false;
};

TEST(EntryEncodingTest, RefusesAnAddedFieldUntilItsFeatureVersion) {
  EXPECT_TRUE(EncodeLogEntry(std::vector{ExtendedCommand{7}}, kFeatureVersion1).ok());
  EXPECT_EQ(EncodeLogEntry(std::vector{ExtendedCommand{7, true}}, kFeatureVersion1).code(), ErrorCode::kNotSupported);
  EXPECT_TRUE(EncodeLogEntry(std::vector{ExtendedCommand{7, true}}, kFeatureVersion2).ok());
}

}  // namespace
}  // namespace rowan
