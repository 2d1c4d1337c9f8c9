#include "s3/object_format.h"

#include <gmock/gmock.h>

#include "runtime/posix_runtime.h"

namespace rowan {
namespace {

constexpr PlacementGroupId kGroup{7};
constexpr ObjectId kObject{VolumeId(0xabc), Generation(5), 17, kGroup};

class ObjectFormatTest : public testing::Test {
 protected:
  std::string Encrypt(std::string_view plaintext, uint64_t segment_index) {
    std::string segment(plaintext.size() + kSegmentOverheadBytes, '\0');
    cipher_.Encrypt(*runtime_, segment_index, Buffer::Copy(plaintext), segment);
    return segment;
  }

  const std::unique_ptr<PosixRuntime> runtime_ = *PosixRuntime::Create({});
  const std::string key_ = CreateEncryptionKey();
  const SegmentCipher cipher_{key_, kObject};
};

TEST_F(ObjectFormatTest, HidesTheBytesUnderANewNonceEachTime) {
  const std::string segment = Encrypt("the final frame", 3);
  EXPECT_THAT(segment, testing::Not(testing::HasSubstr("frame")));
  EXPECT_NE(segment.substr(kSegmentNonceBytes), Encrypt("the final frame", 3).substr(kSegmentNonceBytes));
  EXPECT_EQ(cipher_.Decrypt(3, segment)->view(), "the final frame");
}

TEST_F(ObjectFormatTest, RefusesEveryChangedOrMissingByte) {
  const std::string segment = Encrypt("the final frame", 3);
  for (size_t index = 0; index < segment.size(); ++index) {
    std::string changed = segment;
    changed[index] ^= 1;
    EXPECT_EQ(cipher_.Decrypt(3, changed).code(), ErrorCode::kCorrupt);
    EXPECT_EQ(cipher_.Decrypt(3, segment.substr(0, index)).code(), ErrorCode::kCorrupt);
  }
}

TEST_F(ObjectFormatTest, RefusesASegmentOfAnotherOffsetObjectOrClass) {
  const std::string segment = Encrypt("the final frame", 3);
  ObjectId other_object = kObject;
  ++other_object.sequence;
  EXPECT_FALSE(cipher_.Decrypt(4, segment).ok());
  EXPECT_FALSE(SegmentCipher(key_, other_object).Decrypt(3, segment).ok());
  EXPECT_FALSE(SegmentCipher(CreateEncryptionKey(), kObject).Decrypt(3, segment).ok());
}

TEST_F(ObjectFormatTest, ConvertsSizes) {
  for (const size_t size : {size_t{1}, kSegmentBytes - 1, kSegmentBytes, kSegmentBytes + 1, 256 * kSegmentBytes}) {
    EXPECT_EQ(GetDecryptedSize(GetEncryptedSize(size)), size);
  }
  EXPECT_EQ(GetDecryptedSize(5), 0);
  EXPECT_EQ(GetDecryptedSize(kEncryptedSegmentBytes + kSegmentOverheadBytes), 0);
}

TEST_F(ObjectFormatTest, TakesNoDamagedMarkerForAnotherToken) {
  std::string marker = FormatOwnerMarker(42);
  EXPECT_EQ(*ParseOwnerMarker(marker), 42);
  marker[1] = '3';
  EXPECT_EQ(ParseOwnerMarker(marker).code(), ErrorCode::kCorrupt);
  EXPECT_EQ(ParseOwnerMarker("").code(), ErrorCode::kCorrupt);
}

TEST_F(ObjectFormatTest, ParsesOnlyTheKeysOfItsOwnClass) {
  const S3Class storage_class{.directory_id = 0x12};
  EXPECT_EQ(FormatS3Key(storage_class, kObject), "rowan-0000000000000012/abc-5-11");
  EXPECT_EQ(ParseS3Key(storage_class, kGroup, "rowan-0000000000000012/abc-5-11"), kObject);
  for (const char* key : {"rowan-0000000000000013/abc-5-11", "rowan-0000000000000012/owner", "abc-5-11",
                          "rowan-0000000000000012/copy/abc-5-11", "rowan-0000000000000012/abc-05-11"}) {
    EXPECT_EQ(ParseS3Key(storage_class, kGroup, key), std::nullopt) << key;
  }
}

}  // namespace
}  // namespace rowan
