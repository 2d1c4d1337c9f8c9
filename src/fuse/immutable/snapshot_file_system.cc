#include "fuse/immutable/snapshot_file_system.h"

#include <absl/cleanup/cleanup.h>

#include "base/checksum.h"
#include "fuse/immutable/virtual_directory.h"
#include "fuse/live/permissions.h"
#include "rpc/schema/snapshot_names.h"

namespace rowan {
namespace {

// The key of a `.snapshots` is {flags, volume, directory}. The keys below it start with flags and a hash of their tree.
using Key = std::array<uint64_t, 3>;
constexpr uint64_t kSquashFlag = 1;
constexpr uint64_t kTreeFlag = 2;
constexpr int kFlagCount = 2;

constexpr size_t kMaxConcurrentQueryCount = 64;

// Two names may have one version, and a name may be deleted and taken again.
Key MakeTreeKey(const Key& list_key, const SnapshotInfo& snapshot) {
  const auto [flags, volume, directory] = list_key;
  const uint64_t hash = ComputeChecksum(fmt::format("{} {} {} {}", volume, directory, snapshot.version, snapshot.name));
  return {hash << kFlagCount | kTreeFlag | flags, directory, 0};
}

Task<Result<std::vector<SnapshotInfo>>> FetchSnapshots(ServerPool& pool, Key list_key, ListSnapshotsQuery query) {
  ViewReader reader(pool, {VolumeId(list_key[1])});
  ROWAN_CO_ASSIGN_OR_RETURN(std::vector<SnapshotInfo> snapshots, co_await reader.RunQuery(std::move(query)));
  const BranchTag tag = GetBranchTag(InodeId(list_key[2]));
  if (!tag) co_return snapshots;
  // A view has the permissions of its base, which say nothing about who may read what was written later.
  ROWAN_CO_ASSIGN_OR_RETURN(const TransactionList list, co_await reader.RunQuery(ListTransactionsQuery()));
  const auto transaction =
      std::ranges::find(list.transactions, tag, [](const TransactionInfo& open) { return GetBranchTag(open.root); });
  if (transaction == list.transactions.end()) co_return MakeError(ErrorCode::kStale);
  std::erase_if(snapshots,
                [&](const SnapshotInfo& snapshot) { return snapshot.version.value() > transaction->id.value(); });
  co_return snapshots;
}

// kNotFound if the list's directory is not in `snapshot`. That of a transaction stands for its original.
Task<Result<Attributes>> FetchDirectory(ServerPool& pool, Key list_key, Version snapshot) {
  const auto [flags, volume, directory] = list_key;
  ViewReader reader(pool, {VolumeId(volume), snapshot});
  Result<Attributes> attributes = co_await reader.RunQuery(GetAttributesQuery{RemoveBranchTag(InodeId(directory))});
  if (attributes.code() == ErrorCode::kStale || (attributes.ok() && attributes->link_count == 0)) {
    co_return MakeError(ErrorCode::kNotFound);
  }
  co_return attributes;
}

bool MayDenySearch(const Attributes& attributes) {
  constexpr uint32_t kSearchBits = S_IXUSR | S_IXGRP | S_IXOTH;
  return S_ISDIR(attributes.mode) && ((attributes.mode & kSearchBits) != kSearchBits || attributes.has_xattrs);
}

Status ReplyWithUncachedName(fuse_req_t request, fuse_entry_param entry) {
  entry.entry_timeout = 0;
  return ReplyEntry(request, entry);
}

}  // namespace

SnapshotFileSystem::SnapshotFileSystem(FuseConnection& connection, ServerPool& pool)
    : ImmutableFileSystem(connection, NodeIdTable(/*capacity=*/0)),
      pool_(pool),
      pins_(connection.runtime(), connection.retained_memory()) {
  InheritNodes([&](View view) { return std::make_shared<ViewReader>(pool, view); });
}

Status SnapshotFileSystem::ReplyWithSnapshotList(fuse_req_t request, const VolumeInfo& volume, InodeId directory,
                                                 fuse_ino_t directory_node) {
  const NodeKey key{volume.is_root_squashed ? kSquashFlag : 0, volume.id.value(), directory.value()};
  const Attributes attributes = MakeVirtualDirectoryAttributes(runtime().GetWallTime());
  fuse_entry_param entry = AddLookup(directory_node, key, attributes, nullptr);
  entry.attr_timeout = 0;
  return ReplyWithUncachedName(request, entry);
}

auto SnapshotFileSystem::FindListKey(fuse_ino_t id) const -> std::optional<NodeKey> {
  const Node* node = FindNode(id);
  return node != nullptr && (node->key[0] & kTreeFlag) == 0 ? std::optional(node->key) : std::nullopt;
}

Task<Status> SnapshotFileSystem::CheckAccess(fuse_req_t request, fuse_ino_t id, uint32_t bits) {
  const Node* node = FindNode(id);
  if (node == nullptr || FindListKey(id) || fuse_req_ctx(request)->uid != 0) co_return Status{};
  const Attributes attributes = node->attributes;
  bool is_root_squashed = (node->key[0] & kSquashFlag) != 0;
  ROWAN_CO_ASSIGN_OR_RETURN(const InodeLocation location, LocateInode(id));
  // The key has only the state at the node's lookup.
  if (!is_root_squashed) {
    ROWAN_CO_ASSIGN_OR_RETURN(const VolumeClient* client, co_await pins_.FindClient(location.reader->view().volume));
    is_root_squashed = client->volume().is_root_squashed;
  }
  Caller caller(*fuse_req_ctx(request), inspector(), is_root_squashed);
  if (!caller.is_squashed()) co_return Status{};
  co_return co_await CheckPermissionBits(*location.reader, caller, attributes, bits);
}

// Root may be squashed after the kernel has cached a directory's names. So each walk through a directory that `nobody`
// may be unable to search sends a GETATTR.
double SnapshotFileSystem::GetAttributeTimeout(const Attributes& attributes) const {
  return MayDenySearch(attributes) ? 0 : kUnlimitedCacheTimeout;
}

// With a cached name, a squashed root would pass its directory unchecked.
double SnapshotFileSystem::GetEntryTimeout(const NodeKey& key) const {
  return (key[0] & kSquashFlag) != 0 ? 0 : kUnlimitedCacheTimeout;
}

Task<Status> SnapshotFileSystem::Lookup(fuse_req_t request, fuse_ino_t directory, std::string name) {
  if (const std::optional<NodeKey> list_key = FindListKey(directory)) {
    co_return co_await LookUpSnapshot(request, directory, *list_key, std::move(name));
  }
  ROWAN_CO_RETURN_IF_ERROR(co_await CheckAccess(request, directory, S_IXOTH));
  co_return co_await ImmutableFileSystem::Lookup(request, directory, std::move(name));
}

Task<Status> SnapshotFileSystem::LookUpSnapshot(fuse_req_t request, fuse_ino_t list_node, NodeKey list_key,
                                                std::string name) {
  ListSnapshotsQuery query;
  query.name = name;
  ROWAN_CO_ASSIGN_OR_RETURN(const auto snapshots, co_await FetchSnapshots(pool_, list_key, std::move(query)));
  const auto snapshot = std::ranges::find(snapshots, name, &SnapshotInfo::name);
  if (snapshot == snapshots.end()) {
    co_return MakeError(ErrorCode::kNotFound);
  }
  const NodeKey key = MakeTreeKey(list_key, *snapshot);
  Attributes attributes;
  if (const Node* known = FindNode(GetNodeId(key))) {
    attributes = known->attributes;
  } else {
    ROWAN_CO_ASSIGN_OR_RETURN(attributes, co_await FetchDirectory(pool_, list_key, snapshot->version));
  }
  const auto reader = std::make_shared<ViewReader>(pool_, View{VolumeId(list_key[1]), snapshot->version});
  co_return ReplyWithUncachedName(request, AddLookup(list_node, key, attributes, reader));
}

Task<Status> SnapshotFileSystem::GetAttributes(fuse_req_t request, fuse_ino_t id, fuse_file_info file) {
  const std::optional<NodeKey> list_key = FindListKey(id);
  if (!list_key) {
    // The names below a node with kSquashFlag have no timeout, so its LOOKUP makes the check.
    if (const Node* node = FindNode(id); node && (node->key[0] & kSquashFlag) == 0 && MayDenySearch(node->attributes)) {
      if (const Status access = co_await CheckAccess(request, id, S_IXOTH); !access.ok()) {
        const RequestOrigin origin = co_await inspector().FindRequestOrigin(fuse_req_ctx(request)->pid);
        if (origin.is_permission_check || !origin.is_known) co_return access;
      }
    }
    co_return co_await ImmutableFileSystem::GetAttributes(request, id, file);
  }
  // A path walk needs no times, which saves it the list of all snapshots.
  if (!(co_await inspector().FindRequestOrigin(fuse_req_ctx(request)->pid)).is_permission_check) {
    ROWAN_CO_ASSIGN_OR_RETURN(const auto snapshots, co_await FetchSnapshots(pool_, *list_key, {}));
    std::string listing;
    for (const SnapshotInfo& snapshot : snapshots) {
      if (!IsHiddenSnapshotName(snapshot.name)) listing += fmt::format("{} {}/", snapshot.version, snapshot.name);
    }
    UpdateListing(id, listing);
  }
  co_return ReplyAttributes(request, FindNode(id)->attributes, id, 0);
}

Task<Status> SnapshotFileSystem::ListDirectory(fuse_ino_t directory, DirectoryReply reply) {
  const std::optional<NodeKey> list_key = FindListKey(directory);
  return list_key ? ListSnapshots(*list_key, std::move(reply))
                  : ImmutableFileSystem::ListDirectory(directory, std::move(reply));
}

Task<Status> SnapshotFileSystem::ListSnapshots(NodeKey list_key, DirectoryReply reply) {
  ROWAN_CO_ASSIGN_OR_RETURN(std::vector<SnapshotInfo> snapshots, co_await FetchSnapshots(pool_, list_key, {}));
  std::erase_if(snapshots, [&](const SnapshotInfo& snapshot) {
    return IsHiddenSnapshotName(snapshot.name) || ComputeNameCookie(snapshot.name) <= reply.GetStartCookie();
  });
  SortByNameCookie(snapshots);
  for (size_t index = 0; index < snapshots.size() && !reply.is_full();) {
    std::vector<Task<Result<Attributes>>> fetches;
    while (fetches.size() < std::min(kMaxConcurrentQueryCount, snapshots.size() - index)) {
      fetches.push_back(FetchDirectory(pool_, list_key, snapshots[index + fetches.size()].version));
    }
    for (const Result<Attributes>& directory : co_await RunAll(std::move(fetches))) {
      const SnapshotInfo& snapshot = snapshots[index++];
      if (directory.code() == ErrorCode::kNotFound) {
        continue;
      }
      ROWAN_CO_RETURN_IF_ERROR(directory);
      const fuse_ino_t node = GetNodeId(MakeTreeKey(list_key, snapshot));
      reply.AddSortedEntry(snapshot.name, node, S_IFDIR, ComputeNameCookie(snapshot.name));
    }
  }
  co_return reply.Send();
}

Task<Status> SnapshotFileSystem::Open(fuse_req_t request, fuse_ino_t node, fuse_file_info file) {
  ROWAN_CO_RETURN_IF_ERROR(co_await CheckAccess(request, node, GetRequiredBits(file.flags)));
  const Node* opened = FindNode(node);
  if (opened == nullptr || !S_ISREG(opened->attributes.mode)) co_return co_await FileSystem::Open(request, node, file);
  ROWAN_CO_ASSIGN_OR_RETURN(const InodeLocation location, LocateInode(node));
  file.fh = current_task_context;  // The request's id, so a successor that repeats the request adds no second handle.
  absl::Cleanup remove_handle = [&] { pins_.RemoveHandle(file.fh); };
  ROWAN_CO_RETURN_IF_ERROR(co_await pins_.AddHandle(file.fh, location.reader->view()));
  if (fuse_reply_open(request, &file) == 0) std::move(remove_handle).Cancel();
  co_return Status{};
}

Task<Status> SnapshotFileSystem::ReleaseFile(fuse_req_t request, fuse_ino_t /*node*/, fuse_file_info file) {
  pins_.RemoveHandle(file.fh);
  co_return ReplySuccess(request);
}

Task<Status> SnapshotFileSystem::GetXattr(fuse_req_t request, fuse_ino_t node, std::string name, size_t capacity) {
  if (IsGovernedByMode(name)) {
    ROWAN_CO_RETURN_IF_ERROR(co_await CheckAccess(request, node, S_IROTH));
  }
  co_return co_await FileSystem::GetXattr(request, node, std::move(name), capacity);
}

}  // namespace rowan
