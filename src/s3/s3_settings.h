// Parses what an administrator says about a bucket. No error message repeats text that could be a secret.
#pragma once

#include <string>
#include <string_view>

#include "rpc/schema/s3.h"

namespace rowan {

struct S3Url {
  std::string bucket_url;         // SCHEME://HOST[:PORT]/BUCKET
  std::string prefix;             // Empty, or it ends with a slash.
  std::string region;             // The one that an Amazon host name contains; otherwise empty.
  bool is_sent_in_clear = false;  // The scheme is http, and the host is not a loopback address.
};

// Accepts http[s]://HOST[:PORT]/BUCKET[/PREFIX], with a path that needs no percent-encoding.
Result<S3Url> ParseS3Url(std::string_view url);
Status ValidateS3Region(std::string_view region);
// Accepts the lines KEY = VALUE of an AWS credentials file with one profile.
Result<S3Credentials> ParseS3Credentials(std::string_view text);

}  // namespace rowan
