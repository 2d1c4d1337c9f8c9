#include "fuse/immutable/immutable_file_system.h"

#include <algorithm>
#include <cerrno>

#include "base/checksum.h"
#include "fuse/device/handle_lookup.h"
#include "fuse/immutable/virtual_directory.h"

namespace rowan {
namespace {

struct RetainedNode {
  uint64_t id = 0;
  std::vector<uint64_t> key;
  Attributes attributes;
  uint64_t lookup_count = 0;
  uint64_t parent = 0;
  uint64_t request_id = 0;
  std::vector<View> views;

  static constexpr size_t kBaseFieldCount = 7;
  uint64_t inode_number = 0;  // 0 if it is `id`.
  uint64_t handle_seed = 0;   // Only the root has it.
};

constexpr Duration kTreeCheckInterval = 100ms;
// For this long after a site has lacked a tree, a file that is also in others is read from those.
constexpr Duration kUnstagedTreePenalty = 60s;

ImmutableFileSystem& GetFileSystem(fuse_req_t request) {
  return static_cast<ImmutableFileSystem&>(FuseConnection::FromRequest(request).file_system());
}

template <auto kHandler>
constexpr auto kCallback = [](fuse_req_t request, auto... arguments) {
  StartHandler(GetFileSystem(request), kHandler, RequestKind::kQuery, request, arguments...);
};

}  // namespace

ImmutableFileSystem::ImmutableFileSystem(FuseConnection& connection, NodeIdTable node_ids)
    : FileSystem(connection), node_ids_(std::move(node_ids)) {
  connection.SetNfsExportHandler([this, &connection] {
    for (const auto& [id, node] : nodes_) {
      if (MayHaveModeForNfsServer(node.attributes)) connection.InvalidateAttributes(id);
    }
  });
}

template <auto kHandler, typename... Arguments>
Task<Status> ImmutableFileSystem::RunOnAnyTree(fuse_req_t request, fuse_ino_t node, Arguments... arguments) {
  for (const TimePoint start_time = runtime().Now();;) {
    const Result<InodeLocation> location = LocateInode(node);
    Task<Status> handler = (this->*kHandler)(request, node, arguments...);
    const bool has_other_trees = location.ok() && FindNode(node) != nullptr && FindNode(node)->readers.size() > 1;
    std::optional<Status> status;
    if (has_other_trees) {
      status = co_await RunUntilTreeIsRefused(std::move(handler), node, location->reader, start_time);
    } else {
      status = co_await handler;
    }
    if (!status) continue;
    if (status->code != ErrorCode::kStale) co_return *std::move(status);
    if (location.ok() && RecordStaleTree(node, location->reader)) continue;
    ROWAN_CO_RETURN_IF_ERROR(co_await AddAnotherTree(node));
  }
}

template <auto kHandler, typename... Arguments>
void ImmutableFileSystem::StartOnAnyTree(fuse_req_t request, fuse_ino_t node, Arguments... arguments) {
  StartHandler(GetFileSystem(request),
               &ImmutableFileSystem::RunOnAnyTree<kHandler, decltype(CopyArgument(arguments))...>, RequestKind::kQuery,
               request, node, arguments...);
}

Task<std::optional<Status>> ImmutableFileSystem::RunUntilTreeIsRefused(Task<Status> handler, fuse_ino_t node,
                                                                       std::shared_ptr<ViewReader> tree,
                                                                       TimePoint start_time) {
  const TimePoint attempt_time = runtime().Now();
  std::optional<Status> status;
  TaskGroup attempt;
  attempt.Spawn([](Task<Status> task, std::optional<Status>& result) -> Task<> { result = co_await task; }(
                                                                         std::move(handler), status));
  while (!status) {
    co_await JoinWithTimeout(runtime(), attempt, kTreeCheckInterval);
    if (status || tree->unstaged_time() < attempt_time) continue;
    if (const Result<InodeLocation> best = LocateInode(node); !best.ok() || best->reader == tree) continue;
    if (tree->io_timeout() == Duration::zero() || runtime().Now() < start_time + tree->io_timeout()) break;
    co_return MakeError(ErrorCode::kUnavailable, "no site that answers has staged a release with node {}", node);
  }
  co_return status;
}

bool ImmutableFileSystem::RecordStaleTree(fuse_ino_t node, const std::weak_ptr<ViewReader>& tree) {
  std::erase_if(stale_trees_, [](const auto& known) { return known.expired(); });
  stale_trees_.insert(tree);
  const Result<InodeLocation> location = LocateInode(node);
  return location.ok() && !stale_trees_.contains(location->reader);
}

bool ImmutableFileSystem::OwnsReader(const Attributes& attributes) {
  return S_ISDIR(attributes.mode) || attributes.inode == kRootInode;
}

// For ENOSYS the kernel stops sending the request, and keeps its caches across opens.
fuse_lowlevel_ops ImmutableFileSystem::GetOperations() const {
  fuse_lowlevel_ops operations{.getattr = kCallback<&FileSystem::GetAttributes>,
                               .readlink = StartOnAnyTree<&FileSystem::ReadSymlink>,
                               .read = StartOnAnyTree<&FileSystem::Read>,
                               .readdir = kCallback<&FileSystem::ReadEntries<false>>,
                               .statfs = StartOnAnyTree<&FileSystem::GetUsage>,
                               .getxattr = StartOnAnyTree<&FileSystem::GetXattr>,
                               .listxattr = StartOnAnyTree<&FileSystem::ListXattrs>,
                               .readdirplus = kCallback<&FileSystem::ReadEntries<true>>,
                               .lseek = StartOnAnyTree<&FileSystem::Seek>};
  operations.lookup = [](fuse_req_t request, fuse_ino_t directory, const char* name) {
    if (!IsHandleLookup(name)) return kCallback<&FileSystem::Lookup>(request, directory, name);
    FuseConnection::FromRequest(request).StartHandler(
        request, RequestKind::kQuery,
        RunHandleLookup(request, GetFileSystem(request).LookUpHandle(request, directory, name)));
  };
  operations.open = [](fuse_req_t request, fuse_ino_t, fuse_file_info*) { fuse_reply_err(request, ENOSYS); };
  operations.opendir = [](fuse_req_t request, fuse_ino_t, fuse_file_info*) {
    const fuse_file_info directory{.keep_cache = 1, .cache_readdir = 1};
    const bool can_omit = FuseConnection::FromRequest(request).kernel_features().CanOmitOpenDirectory();
    can_omit ? fuse_reply_err(request, ENOSYS) : fuse_reply_open(request, &directory);
  };
  operations.forget = [](fuse_req_t request, fuse_ino_t node, uint64_t lookup_count) {
    GetFileSystem(request).Forget(node, static_cast<int64_t>(lookup_count));
    fuse_reply_none(request);
  };
  return operations;
}

Task<Status> ImmutableFileSystem::SetRootTree(std::shared_ptr<ViewReader> reader,
                                              Task<Result<InodeId>> find_directory) {
  InheritNodes([&](View) { return reader; });
  if (FindNode(FUSE_ROOT_ID) != nullptr) co_return Status{};
  ROWAN_CO_ASSIGN_OR_RETURN(const InodeId directory, co_await find_directory);
  ROWAN_CO_ASSIGN_OR_RETURN(const Attributes attributes, co_await GetRootAttributes(reader, directory));
  SetRoot(attributes, MakeDirectoryKey(reader->view().volume, directory, ReleaseNumber()), reader);
  co_return Status{};
}

void ImmutableFileSystem::SetRoot(const Attributes& attributes, const NodeKey& key,
                                  std::shared_ptr<ViewReader> reader) {
  Node& root = FindOrAddNode(FUSE_ROOT_ID);
  root = {.key = key,
          .attributes = attributes,
          .lookup_count = 1,
          .reader = reader,
          .readers = {reader},
          .record = std::move(root.record)};
  RetainNode(FUSE_ROOT_ID, root);
}

ImmutableFileSystem::Node& ImmutableFileSystem::FindOrAddNode(fuse_ino_t id) {
  const auto [entry, is_new] = nodes_.try_emplace(id);
  if (is_new) entry->second.record = {&connection().retained_memory(), RecordKind::kImmutableNode};
  return entry->second;
}

void ImmutableFileSystem::RetainNode(fuse_ino_t id, Node& node) const {
  RetainedNode retained{
      id, {node.key.begin(), node.key.end()}, node.attributes, node.lookup_count, node.parent, current_task_context};
  for (const auto& known : node.readers) {
    if (const auto reader = known.lock()) retained.views.push_back(reader->view());
  }
  if (id == FUSE_ROOT_ID) {
    retained.handle_seed = handle_seed_;
  } else if (handle_seed_ != 0) {
    retained.inode_number = GetInodeNumber(node.key);
  }
  node.record.Store(retained);
}

void ImmutableFileSystem::InheritNodes(const std::function<std::shared_ptr<ViewReader>(View)>& create_reader) {
  absl::flat_hash_map<View, std::shared_ptr<ViewReader>> readers;
  for (RetainedRecord& record : connection().retained_memory().TakeInheritedRecords(RecordKind::kImmutableNode)) {
    const auto retained = record.Load<RetainedNode>();
    Node& node = nodes_[retained.id] = {.attributes = retained.attributes,
                                        .lookup_count = retained.lookup_count,
                                        .parent = retained.parent,
                                        .record = std::move(record),
                                        .counted_request_id = retained.request_id};
    std::ranges::copy(retained.key, node.key.begin());
    if (retained.id == FUSE_ROOT_ID) {
      handle_seed_ = retained.handle_seed;
    } else {
      node_ids_.InheritId(HashKey(node.key), retained.inode_number != 0 ? retained.inode_number : retained.id);
    }
    for (const View view : retained.views) {
      std::shared_ptr<ViewReader>& reader = readers[view];
      if (!reader) reader = create_reader(view);
      node.readers.push_back(reader);
      if (OwnsReader(node.attributes)) node.reader = reader;
    }
  }
}

bool ImmutableFileSystem::IsAlreadyCounted(Node& node) {
  return node.counted_request_id == current_task_context && std::exchange(node.counted_request_id, 0) != 0;
}

// A lookup in the root is about to follow, so its listing is fetched in the same round trip.
Task<Result<Attributes>> ImmutableFileSystem::GetRootAttributes(std::shared_ptr<ViewReader> reader, InodeId root) {
  directories_.Prefetch(reader, root);
  co_return co_await reader->RunQuery(GetAttributesQuery{root});
}

ImmutableFileSystem::NodeKey ImmutableFileSystem::MakeChildKey(const NodeKey& directory_key,
                                                               const Attributes& attributes) {
  const auto [volume, directory, release] = directory_key;
  return {volume, attributes.inode.value(), S_ISDIR(attributes.mode) ? release : attributes.content_version.value()};
}

uint64_t ImmutableFileSystem::HashKey(const NodeKey& key, uint64_t seed) {
  return ComputeChecksum({reinterpret_cast<const char*>(key.data()), sizeof(key)}, seed);
}

fuse_ino_t ImmutableFileSystem::GetNodeId(const NodeKey& key) const {
  // Another seed resolves a collision.
  for (uint64_t seed = 0;; ++seed) {
    const fuse_ino_t id = handle_seed_ != 0 ? MakeStableNodeId(key, seed) : node_ids_.AssignId(HashKey(key, seed));
    const Node* node = FindNode(id);
    if (node == nullptr || node->key == key) return id;
  }
}

uint64_t ImmutableFileSystem::GetInodeNumber(fuse_ino_t id, const NodeKey& key) const {
  return handle_seed_ != 0 && id != FUSE_ROOT_ID ? GetInodeNumber(key) : id;
}

bool ImmutableFileSystem::MayHaveModeForNfsServer(const Attributes& attributes) const {
  return attributes.has_xattrs && connection().is_exported_by_nfs();
}

double ImmutableFileSystem::SelectAttributeTimeout(const Attributes& attributes) const {
  return MayHaveModeForNfsServer(attributes) ? 0 : GetAttributeTimeout(attributes);
}

fuse_entry_param ImmutableFileSystem::MakeNodeEntry(const NodeKey& key, const Attributes& attributes,
                                                    fuse_ino_t id) const {
  fuse_entry_param entry = MakeEntry(attributes, id, SelectAttributeTimeout(attributes));
  entry.attr.st_ino = GetInodeNumber(id, key);
  entry.generation = ComputeGeneration(key, attributes);
  entry.entry_timeout = GetEntryTimeout(key);
  return entry;
}

const ImmutableFileSystem::Node* ImmutableFileSystem::FindNode(fuse_ino_t node) const {
  const auto found = nodes_.find(node);
  return found != nodes_.end() ? &found->second : nullptr;
}

fuse_entry_param ImmutableFileSystem::AddLookup(fuse_ino_t parent, const NodeKey& key, const Attributes& attributes,
                                                const std::shared_ptr<ViewReader>& reader, std::string_view name) {
  const fuse_ino_t id = GetNodeId(key);
  Node& node = FindOrAddNode(id);
  if (!IsAlreadyCounted(node) && node.lookup_count++ == 0) {
    node.key = key;
    node.attributes = attributes;
    if (OwnsReader(attributes)) node.reader = reader;
  }
  if (parent != kUnknownParent) {
    node.parent = parent;
    node.name = name;
  }
  AddTree(node, node.reader ? node.reader : reader);
  RetainNode(id, node);
  return MakeNodeEntry(key, node.attributes, id);
}

void ImmutableFileSystem::AddTree(Node& node, const std::shared_ptr<ViewReader>& tree) {
  const auto is_obsolete = [&](const auto& known) { return known.expired() || known.lock() == tree; };
  node.readers.erase(std::remove_if(node.readers.begin(), node.readers.end(), is_obsolete), node.readers.end());
  node.readers.push_back(tree);
}

bool ImmutableFileSystem::UpdateListing(fuse_ino_t directory, std::string_view listing) {
  const auto found = nodes_.find(directory);
  if (found == nodes_.end() || !RecordListing(found->second.attributes, listing, runtime().GetWallTime())) return false;
  RetainNode(directory, found->second);
  return true;
}

void ImmutableFileSystem::Forget(fuse_ino_t id, int64_t lookup_count) {
  const auto found = nodes_.find(id);
  if (found == nodes_.end() || id == FUSE_ROOT_ID || IsAlreadyCounted(found->second)) return;
  if (std::cmp_greater(found->second.lookup_count, lookup_count)) {
    found->second.lookup_count -= lookup_count;
    RetainNode(id, found->second);
  } else {
    nodes_.erase(found);
  }
}

Status ImmutableFileSystem::ReplyAbsent(fuse_req_t request) {
  return ReplyEntry(request, {.entry_timeout = kUnlimitedCacheTimeout});
}

// Any of the node's trees has the same bytes. Among those of one rank, the newest is the likeliest to be cached.
Result<FileSystem::InodeLocation> ImmutableFileSystem::LocateInode(fuse_ino_t id) {
  const Node* node = FindNode(id);
  if (node == nullptr) return MakeError(ErrorCode::kStale);
  const TimePoint now = runtime().Now();
  const auto get_priority = [&](const std::shared_ptr<ViewReader>& reader) {
    const Duration staged_time = now - std::max(reader->unstaged_time(), now - kUnstagedTreePenalty);
    return std::tuple(!stale_trees_.contains(reader), staged_time, GetTreeRank(reader->view()), reader->view());
  };
  std::shared_ptr<ViewReader> best;
  for (const auto& known : node->readers) {
    const auto reader = known.lock();
    if (reader && (!best || get_priority(reader) > get_priority(best))) best = reader;
  }
  if (!best) return MakeError(ErrorCode::kStale);
  return InodeLocation{std::move(best), node->attributes.inode};
}

const Attributes* ImmutableFileSystem::FindFixedAttributes(fuse_ino_t id) const {
  const Node* node = FindNode(id);
  return node != nullptr ? &node->attributes : nullptr;
}

Task<Result<std::string>> ImmutableFileSystem::QueryXattr(fuse_ino_t node, std::string name) {
  ROWAN_CO_ASSIGN_OR_RETURN(const InodeLocation location, LocateInode(node));
  co_return co_await directories_.xattrs().GetValue(location.reader, FindNode(node)->attributes, std::move(name));
}

Task<Result<std::vector<std::string>>> ImmutableFileSystem::QueryXattrNames(fuse_ino_t node) {
  ROWAN_CO_ASSIGN_OR_RETURN(const InodeLocation location, LocateInode(node));
  co_return co_await directories_.xattrs().ListNames(location.reader, FindNode(node)->attributes);
}

Task<Status> ImmutableFileSystem::Lookup(fuse_req_t request, fuse_ino_t directory, std::string name) {
  if (name.size() > kMaxNameBytes) co_return MakeError(ErrorCode::kNameTooLong);
  ROWAN_CO_ASSIGN_OR_RETURN(const InodeLocation location, LocateInode(directory));
  const NodeKey key = FindNode(directory)->key;
  const Result<Attributes> attributes = co_await directories_.Lookup(location.reader, location.inode, name);
  if (attributes.code() == ErrorCode::kNotFound) co_return ReplyAbsent(request);
  ROWAN_CO_RETURN_IF_ERROR(attributes);
  co_return ReplyEntry(request,
                       AddLookup(directory, MakeChildKey(key, *attributes), *attributes, location.reader, name));
}

Task<Status> ImmutableFileSystem::GetAttributes(fuse_req_t request, fuse_ino_t id, fuse_file_info) {
  const Node* node = FindNode(id);
  if (node == nullptr) co_return MakeError(ErrorCode::kStale);
  Attributes attributes = node->attributes;
  const uint64_t inode_number = GetInodeNumber(id, node->key);
  if (MayHaveModeForNfsServer(attributes) && connection().IsFromNfsServer(request)) {
    ROWAN_CO_ASSIGN_OR_RETURN(attributes.mode, co_await FindModeForNfsServer(id, attributes.mode));
    connection().InvalidateAttributes(id);  // The kernel then gives the reply to its caller, but does not keep it.
  }
  co_return ReplyAttributes(request, attributes, inode_number, SelectAttributeTimeout(attributes));
}

Task<Status> ImmutableFileSystem::ReadDirectory(fuse_ino_t id, DirectoryReply reply) {
  const Node* node = FindNode(id);
  if (node == nullptr) co_return MakeError(ErrorCode::kStale);
  const Node* parent = FindNode(node->parent);
  reply.AddDotEntries(GetInodeNumber(id, node->key),
                      parent != nullptr ? GetInodeNumber(node->parent, parent->key) : node->parent);
  co_return co_await ListDirectory(id, std::move(reply));
}

Task<Status> ImmutableFileSystem::ListDirectory(fuse_ino_t directory, DirectoryReply reply) {
  ROWAN_CO_ASSIGN_OR_RETURN(const InodeLocation location, LocateInode(directory));
  const NodeKey directory_key = FindNode(directory)->key;
  const uint64_t after_cookie = directory_offsets().GetCookie(reply.GetStartCookie());
  ROWAN_CO_ASSIGN_OR_RETURN(
      const DirectoryCache::Entries listed,
      co_await directories_.List(location.reader, location.inode, after_cookie, reply.GetMaxEntryCount()));
  for (size_t index = 0; index < listed.entries.size(); ++index) {
    const auto& [name, cookie, attributes] = listed.entries[index];
    const auto next_offset = directory_offsets().AssignOffset(listed.entries, index, listed.is_last);
    const NodeKey key = MakeChildKey(directory_key, attributes);
    const fuse_entry_param entry = MakeNodeEntry(key, attributes, GetNodeId(key));
    if (!next_offset || !reply.Add(name, entry, *next_offset)) break;
    if (reply.has_attributes()) AddLookup(directory, key, attributes, location.reader, name);
  }
  co_return reply.Send();
}

}  // namespace rowan
