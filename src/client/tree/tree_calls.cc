#include "client/tree/tree_calls.h"

namespace rowan {
namespace {

Task<Result<TreeReply>> Execute(VolumeClient& client, TreeCaller /*caller*/, InodeId directory, GetUsageCall call) {
  GetDirectoryUsageQuery query{directory, call.first_child};
  if (!call.lists_children) query.max_child_count = 0;
  ROWAN_CO_ASSIGN_OR_RETURN(DirectoryUsagePage page, co_await client.reader().RunQuery(query));
  while (EncodeToString(page).size() > kMaxTreeReplyBytes) {
    const size_t child_count = page.children.size() * 3 / 4;
    page.next_child = page.children[child_count].directory;
    page.children.resize(child_count);
  }
  co_return TreeReply(std::move(page));
}

Task<Result<TreeReply>> Execute(VolumeClient& client, TreeCaller caller, InodeId directory, SetQuotaCall call) {
  if (caller.user_id != 0) {
    co_return MakeError(ErrorCode::kNotPermitted, "only root may change a quota{}",
                        caller.is_squashed ? ", and this host's root is squashed" : "");
  }
  ROWAN_CO_RETURN_IF_ERROR(co_await client.Mutate(SetDirectoryQuota{directory, call.quota_bytes}));
  // Hosts may be buffering under the previous quota. One that is slow to answer gets no further allowance either.
  if (call.quota_bytes != 0) std::ignore = co_await client.reader().RecallLease(LeaseKind::kWriteLease, InodeId());
  co_return TreeReply();
}

}  // namespace

Task<Result<TreeReply>> ExecuteTreeCall(VolumeClient& client, TreeCaller caller, InodeId directory, TreeCall call) {
  // A gateway of 0.4 could not decode the request.
  ROWAN_CO_RETURN_IF_ERROR(CheckFeatureVersion(client.feature_version(), kFeatureVersion5, "`rowan tree`"));
  co_return co_await std::visit(
      [&](auto& typed) { return Execute(client, std::move(caller), directory, std::move(typed)); }, call);
}

}  // namespace rowan
