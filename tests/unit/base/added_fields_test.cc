#include <gtest/gtest.h>

#include "base/codec.h"

namespace rowan {
namespace {

// One struct, as three releases define it.
struct FirstRecord {
  using Format = StoredRecordFormat;
  uint32_t number = 0;
};
struct SecondRecord {
  using Format = StoredRecordFormat;
  uint32_t number = 0;
  static constexpr size_t kBaseFieldCount = 1;
  uint32_t copy_count = 3;
};
struct ThirdRecord {
  using Format = StoredRecordFormat;
  uint32_t number = 0;
  static constexpr size_t kBaseFieldCount = 1;
  uint32_t copy_count = 3;
  std::vector<Buffer> parts;
};

TEST(AddedFieldsTest, UnusedFieldsLeaveTheEncodingUnchanged) {
  EXPECT_EQ(EncodeToString(ThirdRecord{7}), EncodeToString(FirstRecord{7}));
  EXPECT_EQ(EncodeToString(ThirdRecord{7, 0}), EncodeToString(SecondRecord{7, 0}));
  EXPECT_EQ(Decode<ThirdRecord>(EncodeToString(FirstRecord{7}))->copy_count, 3);
  EXPECT_EQ(Decode<ThirdRecord>(EncodeToString(SecondRecord{7, 0}))->copy_count, 0);
}

TEST(AddedFieldsTest, OnlyAMessageMayHaveUnknownFields) {
  const ThirdRecord record{7, 5, {Buffer::Copy("short"), Buffer::AllocateZeroed(100'000)}};
  const Buffer encoded = EncodeToBuffer(std::vector{record, ThirdRecord{8}});
  EXPECT_EQ(Decode<std::vector<ThirdRecord>>(encoded)->at(0).parts, record.parts);
  EXPECT_EQ(DecodeMessage<std::vector<SecondRecord>>(encoded)->at(0).copy_count, 5);
  EXPECT_EQ(DecodeMessage<std::vector<FirstRecord>>(encoded)->at(1).number, 8);
  EXPECT_EQ(Decode<std::vector<SecondRecord>>(encoded).code(), ErrorCode::kCorrupt);
}

TEST(AddedFieldsTest, RejectsAWrongLength) {
  std::string encoded = EncodeToString(std::pair(SecondRecord{7, 300}, uint32_t{0}));
  ASSERT_EQ(encoded[2], 2);
  for (const char length : {'\0', '\1', '\3', '\x7f'}) {
    encoded[2] = length;
    EXPECT_EQ((DecodeMessage<std::pair<SecondRecord, uint32_t>>(Buffer::Copy(encoded)).code()), ErrorCode::kCorrupt);
  }
}

}  // namespace
}  // namespace rowan
