#include "client/tree/tree_calls.h"

#include "client/read/granted_paths.h"
#include "client/transactions/view_name.h"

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

Task<Result<TreeReply>> Execute(VolumeClient& client, TreeCaller /*caller*/, InodeId directory, IdentifyCall /*call*/) {
  co_return TreeReply(TreeDirectoryId{client.volume().id, directory, client.volume().name});
}

// Sets the source's directory and path in `copy`.
Status SetCopySource(const VolumeInfo& volume, const CopySource& source, CopyTree& copy) {
  const TreeDirectoryId& base = source.base;
  if (base.inode ? base.volume != volume.id : base.volume_name != volume.name) {
    return MakeError(ErrorCode::kInvalidArgument, "volume {:?} is not volume {:?}, and only one volume can share data",
                     base.volume_name, volume.name);
  }
  if (GetBranchTag(base.inode)) {
    return MakeError(ErrorCode::kNotSupported, "a tree cannot be copied in a transaction; use cp");
  }
  copy.source_directory = base.inode ? base.inode : GetGrantedRoot(volume);
  ROWAN_ASSIGN_OR_RETURN(copy.source_path, base.inode ? SplitPath(source.path) : SplitGrantedPath(volume, source.path));
  return {};
}

template <typename BeginOperation>
Task<Result<TreeReply>> BeginJob(VolumeClient& client, TreeCaller caller, BeginOperation operation) {
  operation.caller = {caller.user_id, caller.group_id, std::move(caller.supplementary_group_ids)};
  ROWAN_CO_ASSIGN_OR_RETURN(const MutationResult result, co_await client.Mutate(std::move(operation)));
  co_return TreeReply(TreeJobId(result.version.value()));
}

Task<Result<TreeReply>> Execute(VolumeClient& client, TreeCaller caller, InodeId directory, RemoveCall call) {
  if (call.root.volume != client.volume().id) {
    co_return MakeError(ErrorCode::kBusy, "{:?} is a mount point, or a symlink to another volume", call.name);
  }
  co_return co_await BeginJob(client, std::move(caller), RemoveTree{directory, call.name, call.root.inode});
}

Task<Result<TreeReply>> Execute(VolumeClient& client, TreeCaller caller, InodeId directory, CopyCall call) {
  if (ParseViewName(call.name)) {
    co_return MakeError(ErrorCode::kNotPermitted, "the name {:?} is reserved for a transaction", call.name);
  }
  const CopySource& source = call.source;
  CopyTree copy{.directory = directory, .name = call.name, .search_root = caller.search_root};
  ROWAN_CO_RETURN_IF_ERROR(SetCopySource(client.volume(), source, copy));
  if (!source.snapshot_name.empty()) {
    const ListSnapshotsQuery query{.name = source.snapshot_name};
    ROWAN_CO_ASSIGN_OR_RETURN(const std::vector<SnapshotInfo> snapshots, co_await client.reader().RunQuery(query));
    const auto found = std::ranges::find(snapshots, source.snapshot_name, &SnapshotInfo::name);
    if (found == snapshots.end()) {
      co_return MakeError(ErrorCode::kNotFound, "volume {:?} has no snapshot {:?}", client.volume().name,
                          source.snapshot_name);
    }
    copy.snapshot = found->version;
  }
  co_return co_await BeginJob(client, std::move(caller), std::move(copy));
}

Task<Result<TreeReply>> Execute(VolumeClient& client, TreeCaller /*caller*/, InodeId directory, GetJobCall call) {
  ROWAN_CO_ASSIGN_OR_RETURN(TreeJobStatus status,
                            co_await client.reader().RunQuery(GetTreeJobQuery{directory, call.id}));
  co_return TreeReply(std::move(status));
}

Task<Result<TreeReply>> Execute(VolumeClient& client, TreeCaller caller, InodeId directory, CancelJobCall call) {
  ROWAN_CO_RETURN_IF_ERROR(co_await client.Mutate(CancelTreeJob{directory, call.id, caller.user_id}));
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
