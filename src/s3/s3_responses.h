// Interprets the responses of an S3 server, with the errors of bucket_client.h. It trusts nothing in them.
#pragma once

#include "s3/bucket_client.h"
#include "s3/http_client.h"

namespace rowan {

// Ok for a status code of 2xx. The message has only the error's code, because the server's text can name the access
// key.
Status CheckS3Response(const S3Response& response);
Result<S3Range> ParseRangeResponse(const S3Response& response, uint64_t offset, uint64_t length);
// Of ListObjectsV2. It removes `url_prefix` from the keys.
Result<S3Page> ParseListResponse(const S3Response& response, std::string_view url_prefix);

}  // namespace rowan
