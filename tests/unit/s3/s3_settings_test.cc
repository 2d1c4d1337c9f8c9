#include "s3/s3_settings.h"

#include <gmock/gmock.h>

namespace rowan {
namespace {

using testing::HasSubstr;
using testing::Not;

TEST(S3SettingsTest, SplitsAUrl) {
  const Result<S3Url> url = ParseS3Url("https://s3.eu-west-1.amazonaws.com/shows/studio/2027/");
  ASSERT_TRUE(url.ok());
  EXPECT_EQ(url->bucket_url, "https://s3.eu-west-1.amazonaws.com/shows");
  EXPECT_EQ(url->prefix, "studio/2027/");
  EXPECT_EQ(url->region, "eu-west-1");
  const Result<S3Url> plain_url = ParseS3Url("http://[::1]:7480/shows");
  ASSERT_TRUE(plain_url.ok());
  EXPECT_EQ(plain_url->prefix, "");
  EXPECT_EQ(plain_url->region, "");
}

TEST(S3SettingsTest, OnlyHttpBeyondLoopbackIsSentInClear) {
  for (const char* url : {"https://host/shows", "http://127.0.0.1:80/a", "http://localhost/a", "http://[::1]/a"}) {
    EXPECT_FALSE(ParseS3Url(url)->is_sent_in_clear) << url;
  }
  for (const char* url : {"http://host/shows", "http://127.0.0.1.example/a", "http://localhost.example/a"}) {
    EXPECT_TRUE(ParseS3Url(url)->is_sent_in_clear) << url;
  }
}

TEST(S3SettingsTest, RefusesAUrlThatCannotBeSigned) {
  for (const char* url : {"s3://shows", "https://host", "https://host/", "file:///etc/x", "https://host/shows/a b",
                          "https://host/shows/../other", "https://host/shows//a", "https://host/shows/%41"}) {
    EXPECT_THAT(ParseS3Url(url).status().message, HasSubstr(url));
  }
}

TEST(S3SettingsTest, DoesNotRepeatASecretInAUrl) {
  for (const char* url : {"https://key:hidden@host/shows", "https://host/shows?signature=hidden"}) {
    const Result<S3Url> parsed = ParseS3Url(url);
    ASSERT_FALSE(parsed.ok());
    EXPECT_THAT(parsed.status().message, Not(HasSubstr("hidden")));
  }
}

TEST(S3SettingsTest, ReadsCredentialsAsEditorsSaveThem) {
  for (const char* text : {"[default]\naws_access_key_id = id\naws_secret_access_key = a/b+c=\nregion = x\n",
                           "\xef\xbb\xbf[default]\r\n\r\n# old\r\naws_access_key_id=id\r\naws_secret_access_key=a/b+c=",
                           "export AWS_ACCESS_KEY_ID='id'\nexport AWS_SECRET_ACCESS_KEY=\"a/b+c=\"\n"}) {
    const Result<S3Credentials> credentials = ParseS3Credentials(text);
    ASSERT_TRUE(credentials.ok()) << credentials.status().message;
    EXPECT_EQ(*credentials, (S3Credentials{"id", "a/b+c="}));
  }
  EXPECT_EQ(ParseS3Credentials("access_key=a\nsecret_key=b\naws_session_token=c")->session_token, "c");
}

TEST(S3SettingsTest, NamesTheErrorInCredentialsWithoutTheirValues) {
  const std::pair<const char*, const char*> cases[] = {
      {"", "aws_access_key_id is missing"},
      {"aws_access_key_id = hidden", "aws_secret_access_key is missing"},
      {"\nid:hidden", "line 2 does not have the form"},
      {"[a]\naws_access_key_id = hidden\n[b]\naws_access_key_id = hidden2", "line 4 repeats aws_access_key_id"},
      {"aws_session_token = hidden\rHost: x", "printable ASCII"}};
  for (const auto& [text, expected_message] : cases) {
    const Status status = ParseS3Credentials(text).status();
    EXPECT_THAT(status.message, HasSubstr(expected_message));
    EXPECT_THAT(status.message, Not(HasSubstr("hidden")));
  }
}

}  // namespace
}  // namespace rowan
