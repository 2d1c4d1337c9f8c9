#include "s3/s3_responses.h"

#include <gmock/gmock.h>

namespace rowan {
namespace {

S3Response MakeResponse(long status_code, std::string_view body, std::string content_range = {}) {
  return {status_code, std::move(content_range), Buffer::Copy(body)};
}

Status CheckError(long status_code, std::string_view name) {
  return CheckS3Response(
      MakeResponse(status_code, fmt::format("<Error><Code>{}</Code><Message>hidden</Message></Error>", name)));
}

TEST(S3ResponsesTest, ClassifiesErrors) {
  EXPECT_EQ(CheckError(404, "NoSuchKey").code, ErrorCode::kNotFound);
  EXPECT_EQ(CheckError(503, "SlowDown").code, ErrorCode::kUnavailable);
  EXPECT_EQ(CheckError(400, "RequestTimeout").code, ErrorCode::kUnavailable);
  EXPECT_EQ(CheckError(500, "InternalError").code, ErrorCode::kUnavailable);
  EXPECT_EQ(CheckError(403, "QuotaExceeded").code, ErrorCode::kNoSpace);
  EXPECT_EQ(CheckError(416, "InvalidRange").code, ErrorCode::kOutOfRange);
  EXPECT_EQ(CheckError(400, "ExpiredToken").message, "the credentials have expired (HTTP 400 ExpiredToken)");
  EXPECT_EQ(CheckError(302, "a\nb").message, "the server refuses the request (HTTP 302)");
}

TEST(S3ResponsesTest, OnlyAMissingKeyIsAMissingObject) {
  EXPECT_EQ(CheckError(404, "NoSuchBucket").code, ErrorCode::kIoError);
  EXPECT_EQ(CheckS3Response(MakeResponse(404, "<html>Not found</html>")).code, ErrorCode::kIoError);
}

TEST(S3ResponsesTest, AcceptsOnlyTheRequestedRange) {
  EXPECT_EQ(ParseRangeResponse(MakeResponse(206, "abcd", "bytes 10-13/50"), 10, 4)->object_size, 50);
  EXPECT_EQ(ParseRangeResponse(MakeResponse(206, "ab", "bytes 10-11/12"), 10, 4)->data.view(), "ab");
  EXPECT_EQ(ParseRangeResponse(MakeResponse(200, "ab"), 0, 4)->object_size, 2);
  for (const S3Response& response :
       {MakeResponse(200, "abcd"), MakeResponse(206, "abcd"), MakeResponse(206, "abcd", "bytes 0-3/50"),
        MakeResponse(206, "ab", "bytes 10-11/50"), MakeResponse(206, "ab", "bytes 10-13/50"),
        MakeResponse(206, "abcde", "bytes 10-14/50"), MakeResponse(206, "abcd", "bytes 10-13/*")}) {
    EXPECT_EQ(ParseRangeResponse(response, 10, 4).code(), ErrorCode::kUnavailable) << response.content_range;
  }
}

TEST(S3ResponsesTest, ParsesAPageOfAListing) {
  const Result<S3Page> page = ParseListResponse(
      MakeResponse(200,
                   "<?xml version='1.0'?><ListBucketResult xmlns='http://s3.amazonaws.com/doc/2006-03-01/'>"
                   "<IsTruncated>true</IsTruncated><NextContinuationToken>a&amp;b=</NextContinuationToken>"
                   "<Contents><Key>studio/x</Key><Size>5000000000</Size></Contents>"
                   "<Contents><Key>other/y</Key><Size>1</Size></Contents></ListBucketResult>"),
      "studio/");
  ASSERT_TRUE(page.ok());
  EXPECT_EQ(page->continuation_token, "a&b=");
  ASSERT_EQ(page->entries.size(), 1);
  EXPECT_EQ(page->entries[0].key, "x");
  EXPECT_EQ(page->entries[0].size, 5'000'000'000);
}

TEST(S3ResponsesTest, TakesNoIncompleteListingForTheLastPage) {
  for (const char* body : {"", "<html/>", "<ListBucketResult><IsTruncated>false</IsTruncated><Contents>",
                           "<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>"}) {
    EXPECT_FALSE(ParseListResponse(MakeResponse(200, body), "").ok()) << body;
  }
}

}  // namespace
}  // namespace rowan
