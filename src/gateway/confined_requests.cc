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

Task<Status> CheckInodeInTree(Validator& validator, View view, InodeId inode) {
  ROWAN_CO_ASSIGN_OR_RETURN(const VersionedAnswer response,
                            co_await validator.RunQuery({.view = view, .query = GetAttributesQuery{inode}}));
  co_return response.answer.status();
}

}  // namespace rowan
