// Serves the stores' requests of rpc/schema/s3.h to the catalog. AdminHandlers has the administrative ones.
#pragma once

#include "catalog/service/catalog_replica.h"

namespace rowan {

void RegisterS3Handlers(CatalogReplica& replica);

}  // namespace rowan
