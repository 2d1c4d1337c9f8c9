// The BucketClient for a real S3 server.
#pragma once

#include "s3/bucket_client.h"

namespace rowan {

// Call SetAccess before any operation.
std::unique_ptr<BucketClient> CreateS3Client(Runtime& runtime);

}  // namespace rowan
