// What a host with a path grant may ask and change. Each kind of query and operation has a rule in confinement.cc, and
// a kind without one is kPermissionDenied.
#pragma once

#include <absl/functional/function_ref.h>

#include "volume/operations/granted_tree.h"
#include "volume/operations/operations.h"

namespace rowan::volume {

// Calls `answer_query` if `query` is permitted, and removes from the answer what is outside `tree`.
Result<Answer> AnswerConfinedQuery(GrantedTree tree, const Query& query,
                                   absl::FunctionRef<Result<Answer>()> answer_query);

// Calls `apply` if `mutation` has no `tree_root` or is permitted, and removes from the result what is outside.
OperationResult ApplyConfinedMutation(const OperationContext& context, const Mutation& mutation,
                                      absl::FunctionRef<OperationResult()> apply);

}  // namespace rowan::volume
