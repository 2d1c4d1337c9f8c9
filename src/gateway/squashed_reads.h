// Keeps a root-squashed host from reading what only root may read (rpc/schema/root_squash.h).
#pragma once

#include "gateway/validator.h"

namespace rowan {

// kPermissionDenied unless some user other than root could get the answer to `request`.
Task<Status> CheckSquashedQuery(Validator& validator, AnswerCache& cache, QueryRequest request);

}  // namespace rowan
