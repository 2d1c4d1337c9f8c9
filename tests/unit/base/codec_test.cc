#include "base/codec.h"

#include <gtest/gtest.h>
#include <rapidcheck.h>

#include <limits>

#include "base/units.h"

namespace rowan {
namespace {

enum class Color : uint8_t { kRed, kGreen };

struct Inner {
  using Format = StoredRecordFormat;
  bool operator==(const Inner&) const = default;

  int64_t offset = 0;
  std::string name;
};

struct Message {
  using Format = StoredRecordFormat;
  bool operator==(const Message&) const = default;

  bool flag = false;
  uint8_t small = 0;
  int32_t negative = 0;
  Color color = Color::kRed;
  VolumeId volume;
  Duration timeout{};
  Buffer payload;
  std::optional<Inner> optional;
  std::vector<Inner> list;
  std::set<uint64_t> numbers;
  std::map<std::string, uint32_t> table;
  std::variant<Empty, Inner, std::string> choice;
};

template <typename T>
T Generate() {
  return *rc::gen::arbitrary<T>();
}

Inner GenerateInner() { return {Generate<int64_t>(), Generate<std::string>()}; }

Message GenerateMessage() {
  Message message{.flag = Generate<bool>(),
                  .small = Generate<uint8_t>(),
                  .negative = Generate<int32_t>(),
                  .color = Generate<bool>() ? Color::kRed : Color::kGreen,
                  .volume = VolumeId(Generate<uint64_t>()),
                  .timeout = Duration(Generate<int64_t>()),
                  .payload = Buffer::Copy(std::string(*rc::gen::inRange(0, 5000), Generate<char>())),
                  .numbers = Generate<std::set<uint64_t>>(),
                  .table = Generate<std::map<std::string, uint32_t>>()};
  if (Generate<bool>()) message.optional = GenerateInner();
  while (Generate<bool>()) message.list.push_back(GenerateInner());
  if (Generate<bool>()) message.choice = GenerateInner();
  if (Generate<bool>()) message.choice = Generate<std::string>();
  return message;
}

template <typename T>
T RoundTrip(const T& value) {
  return *Decode<T>(EncodeToString(value));
}

TEST(CodecTest, RoundTripsRandomMessages) {
  EXPECT_TRUE(rc::check([] {
    const Message message = GenerateMessage();
    RC_ASSERT(*Decode<Message>(EncodeToBuffer(message)) == message);
    RC_ASSERT(RoundTrip(message) == message);
  }));
}

TEST(CodecTest, RoundTripsIntegerLimits) {
  for (const int64_t value : {INT64_MIN, int64_t{-1}, int64_t{0}, INT64_MAX}) EXPECT_EQ(RoundTrip(value), value);
  for (const uint64_t value : {uint64_t{127}, uint64_t{128}, UINT64_MAX}) EXPECT_EQ(RoundTrip(value), value);
}

TEST(CodecTest, RoundTripsResults) {
  EXPECT_EQ(*RoundTrip(Result<Inner>(Inner{1, "a"})), (Inner{1, "a"}));
  const Status error = MakeError(ErrorCode::kFenced, "generation {}", 7);
  EXPECT_EQ(RoundTrip(Result<Inner>(error)).status(), error);
}

// Stored records depend on these bytes.
TEST(CodecTest, EncodingIsStable) {
  EXPECT_EQ(EncodeToString(Inner{-65, "ab"}),
            "\x02\x81\x01\x02"
            "ab");
}

TEST(CodecTest, RejectsTruncatedAndExtendedInput) {
  EXPECT_TRUE(rc::check([] {
    const std::string encoded = EncodeToString(GenerateMessage());
    const size_t length = *rc::gen::inRange<size_t>(0, encoded.size());
    RC_ASSERT(Decode<Message>(encoded.substr(0, length)).code() == ErrorCode::kCorrupt);
    RC_ASSERT(Decode<Message>(encoded + 'x').code() == ErrorCode::kCorrupt);
  }));
}

void AssertRejectedOrConsistent(const std::string& input) {
  const Result<Message> decoded = Decode<Message>(Buffer::Copy(input));
  RC_ASSERT((decoded.ok() ? RoundTrip(*decoded) == *decoded : decoded.code() == ErrorCode::kCorrupt));
}

TEST(CodecTest, HandlesRandomInput) { EXPECT_TRUE(rc::check(&AssertRejectedOrConsistent)); }

TEST(CodecTest, HandlesMutatedInput) {
  EXPECT_TRUE(rc::check([] {
    Message message = GenerateMessage();
    message.payload = {};
    std::string encoded = EncodeToString(message);
    for (int mutation = 0; mutation < 20; ++mutation) {
      encoded[*rc::gen::inRange<size_t>(0, encoded.size())] = Generate<char>();
      AssertRejectedOrConsistent(encoded);
    }
  }));
}

TEST(CodecTest, RejectsOutOfRangeValues) {
  EXPECT_FALSE(Decode<uint8_t>(EncodeToString(256U)).ok());
  EXPECT_FALSE(Decode<bool>(EncodeToString(2U)).ok());
  EXPECT_FALSE(Decode<int32_t>(EncodeToString(INT64_MIN)).ok());
  EXPECT_FALSE(Decode<uint64_t>(std::string(9, '\xff') + '\x02').ok());
  EXPECT_FALSE((Decode<std::variant<bool, int>>("\x02\x01").ok()));
}

TEST(CodecTest, BoundsAllocationByInputSize) {
  struct Wide {
    using Format = StoredRecordFormat;
    Message first, second, third;
  };
  EXPECT_FALSE(Decode<std::vector<uint64_t>>(EncodeToString(uint64_t{1} << 40)).ok());
  EXPECT_TRUE(Decode<std::vector<Wide>>(EncodeToString(std::vector<Empty>(10))).ok());
  EXPECT_FALSE(Decode<std::vector<Wide>>(EncodeToString(std::vector<Empty>(100'000))).ok());
}

TEST(CodecTest, DefaultsAppendedFieldsAndRejectsUnknownOnes) {
  struct Extended {
    using Format = StoredRecordFormat;
    int64_t offset = 0;
    std::string name;
    uint32_t appended = 9;
  };
  const Extended decoded = *Decode<Extended>(EncodeToString(Inner{5, "a"}));
  EXPECT_EQ(decoded.name, "a");
  EXPECT_EQ(decoded.appended, 9);
  EXPECT_FALSE(Decode<Inner>(EncodeToString(decoded)).ok());
}

TEST(CodecTest, DoesNotCopyLargeBuffers) {
  const Buffer payload = Buffer::AllocateZeroed(4 * kKiB);
  const BufferList encoded = EncodeToBuffers(payload);
  EXPECT_EQ(encoded.buffers().back().data(), payload.data());
  const Buffer frame = encoded.Flatten();
  EXPECT_EQ(Decode<Buffer>(frame)->data(), frame.data() + frame.size() - payload.size());
}

}  // namespace
}  // namespace rowan
