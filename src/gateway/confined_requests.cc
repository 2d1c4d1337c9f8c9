#include "gateway/confined_requests.h"

namespace rowan {

// After a change, the host must then watch the inode again, which checks where that is.
void ConfineQuery(Query& query) {
  if (auto* watch = std::get_if<WatchInodeQuery>(&query)) watch->is_shared = false;
}

void ConfineMutation(Mutation& mutation, InodeId tree_root) {
  mutation.tree_root = tree_root;
  if (!tree_root) return;
  // Leased answers would bypass the shard's check of queries.
  mutation.requests_leases = false;
  // If the file left the tree, the host's buffered writes would have to be either lost or applied outside.
  mutation.requests_write_lease = false;
  if (auto* set = std::get_if<SetLock>(&mutation.operation)) set->requests_delegation = false;
}

void HideEarlierTransaction(Operation& operation, Version tree_min_version) {
  // The id of a transaction is the version at which it began.
  const auto clear_if_earlier = [&](TransactionId& id) {
    if (Version(id.value()) <= tree_min_version) id = TransactionId();
  };
  if (auto* commit = std::get_if<CommitTransaction>(&operation)) clear_if_earlier(commit->id);
  if (auto* abort = std::get_if<AbortTransaction>(&operation)) clear_if_earlier(abort->id);
  if (auto* keep = std::get_if<KeepTransaction>(&operation)) clear_if_earlier(keep->id);
}

Task<Status> CheckInodeInTree(Validator& validator, View view, InodeId inode) {
  ROWAN_CO_ASSIGN_OR_RETURN(const VersionedAnswer response,
                            co_await validator.RunQuery({.view = view, .query = GetAttributesQuery{inode}}));
  co_return response.answer.status();
}

}  // namespace rowan
