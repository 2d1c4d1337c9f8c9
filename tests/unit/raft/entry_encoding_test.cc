#include "raft/entry_encoding.h"

#include <gtest/gtest.h>

namespace rowan {
namespace {

enum class Priority : uint8_t { kLow, kHigh, kUnreleased };

struct ExtendedCommand {
  uint32_t number = 0;
  static constexpr size_t kBaseFieldCount = 1;
  Priority priority = Priority::kLow;
  Priority unreleased_priority = Priority::kUnreleased;
};

struct UnlistedCommand {
  uint32_t number = 0;
  static constexpr size_t kBaseFieldCount = 1;
  bool unreleased_flag = false;
};

using Command = std::variant<ExtendedCommand, UnlistedCommand, Empty>;
using Layout = TypeList<Released<Command, 2>, Released<ExtendedCommand, 2>, Released<Priority, 2>>;

ErrorCode EncodeNested(const Command& command, FeatureVersion feature_version) {
  const std::map<uint32_t, std::vector<std::optional<Command>>> entry{{1, {std::nullopt, command}}};
  return EncodeLogEntry<Layout, Layout>(entry, feature_version).code();
}

TEST(EntryEncodingTest, AcceptsTheReleasedLayoutBeforeTheUpgrade) {
  EXPECT_EQ(EncodeNested(ExtendedCommand{7, Priority::kHigh}, kMinFeatureVersion), ErrorCode::kOk);
  EXPECT_EQ(EncodeNested(UnlistedCommand{7}, kMinFeatureVersion), ErrorCode::kOk);
}

TEST(EntryEncodingTest, RefusesANewFieldAlternativeOrEnumeratorUntilTheUpgrade) {
  for (const Command& command :
       std::vector<Command>{ExtendedCommand{7, Priority::kLow, Priority::kLow}, UnlistedCommand{7, true}, Empty(),
                            ExtendedCommand{7, Priority::kUnreleased}}) {
    EXPECT_EQ(EncodeNested(command, kFeatureVersion4), ErrorCode::kNotSupported);
    EXPECT_EQ(EncodeNested(command, kFeatureVersion5), ErrorCode::kNotSupported);
    EXPECT_EQ(EncodeNested(command, kLatestFeatureVersion), ErrorCode::kOk);
  }
}

}  // namespace
}  // namespace rowan
