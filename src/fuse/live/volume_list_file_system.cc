#include "fuse/live/volume_list_file_system.h"

#include "fuse/immutable/virtual_directory.h"
#include "rpc/schema/granted_volumes.h"

namespace rowan {
namespace {

// Path walks renew the root's attributes too, so they must ask the catalog rarely, and wait for it only briefly.
constexpr Duration kRootAttributeTimeout = 30s;
constexpr Duration kRefreshTimeout = 100ms;
constexpr Duration kUsageTimeout = 2s;
// Some calls, such as an `open` with O_PATH, send no request after their lookup.
constexpr Duration kFailedLookupLifetime = 5s;

bool MeansAbsence(ErrorCode code) {
  return code == ErrorCode::kNotFound || code == ErrorCode::kStale || code == ErrorCode::kPermissionDenied;
}

}  // namespace

VolumeListFileSystem::VolumeListFileSystem(FuseConnection& connection, ServerPool& pool, VolumeTable& volumes)
    : FileSystem(connection),
      pool_(pool),
      volumes_(volumes),
      root_attributes_(MakeVirtualRootAttributes(runtime().GetWallTime())) {}

// A reader that lasts for one request renews no lease.
Result<FileSystem::InodeLocation> VolumeListFileSystem::LocateInode(fuse_ino_t node) {
  VolumeTable::Volume& volume = volumes_.GetVolume(node);
  const auto save_floor_and_delete = [&volume](ViewReader* reader) {
    volume.floor = std::max(volume.floor, reader->floor());
    delete reader;
  };
  std::shared_ptr<ViewReader> reader(new ViewReader(pool_, {volume.state.id}), save_floor_and_delete);
  reader->RaiseFloor(volume.attachment.client ? volume.attachment.client->reader().floor() : volume.floor);
  return InodeLocation{std::move(reader), volume.state.mounted_directory};
}

// A known name is only confirmed by the gateway, which keeps the catalog off the I/O path.
Task<Result<VolumeInfo>> VolumeListFileSystem::FindVolume(std::string name) {
  if (const auto known = known_names_.find(name); known != known_names_.end()) {
    const VolumeId id = volumes_.GetVolume(known->second.node).state.id;
    Result<VolumeInfo> info = co_await pool_.Call(DescribeVolumeRequest{id});
    if (!info.ok() || info->name == name) {
      co_return info;
    }
    // Lookup must not fall back to this volume if the catalog does not answer.
    known_names_.erase(name);
  }
  co_return co_await pool_.Call(FindVolumeRequest{std::move(name)});
}

auto VolumeListFileSystem::ResolveName(std::string name) -> Task<Result<KnownName>> {
  ROWAN_CO_ASSIGN_OR_RETURN(const VolumeInfo info, co_await FindVolume(std::move(name)));
  if (info.is_block) {
    co_return MakeError(ErrorCode::kNotFound);
  }
  ROWAN_CO_ASSIGN_OR_RETURN(const VolumeTable::Volume* volume, volumes_.AddVolume(info));
  const fuse_ino_t node = volume->GetNodeMap().GetNode(volume->state.mounted_directory);
  ROWAN_CO_ASSIGN_OR_RETURN(const Attributes attributes, co_await QueryInode(node, GetAttributesQuery{}));
  co_return KnownName{node, attributes, !info.is_name_uncacheable};
}

Task<Status> VolumeListFileSystem::Lookup(fuse_req_t request, fuse_ino_t /*directory*/, std::string name) {
  is_root_checked_ = true;
  // Programs probe every directory for names such as ".git", which no volume can have.
  if (name.starts_with('.')) {
    co_return MakeError(ErrorCode::kNotFound);
  }
  const TimePoint expiry_time = runtime().Now() + kVolumeNameTimeout;
  Result<KnownName> resolved = co_await ResolveName(name);
  // The gateway's cache may have confirmed a volume whose name another has just taken.
  if (MeansAbsence(resolved.code()) && known_names_.erase(name) > 0) {
    resolved = co_await ResolveName(name);
  }
  const bool is_listed = std::ranges::count(listed_volumes_, name, &VolumeInfo::name) > 0;
  if (is_listed ? MeansAbsence(resolved.code()) : resolved.ok() && !known_names_.contains(name)) {
    connection().InvalidateAttributes(FUSE_ROOT_ID);  // Its times are outdated.
  }
  if (MeansAbsence(resolved.code())) {
    co_return MakeError(ErrorCode::kNotFound);
  }
  if (resolved.ok()) {
    known_names_[name] = *resolved;
  }
  // In an outage the next request fails instead, because a failed lookup would detach the mounts below the name.
  const auto known = known_names_.find(name);
  if (known == known_names_.end()) {
    co_return resolved.status();
  }
  const pid_t thread_id = fuse_req_ctx(request)->pid;
  // All callers outside the mount's PID namespace have the id 0.
  std::erase_if(failed_lookups_, [&](const FailedLookup& lookup) {
    return (thread_id != 0 && lookup.thread_id == thread_id) || lookup.expiry_time <= runtime().Now();
  });
  VolumeTable::Volume& volume = volumes_.GetVolume(known->second.node);
  RecordLookup(volume, name, thread_id, resolved.ok());
  fuse_entry_param entry = MakeEntry(known->second.attributes, known->second.node, 0);
  entry.generation = volume.state.root_generation;
  if (resolved.ok() && resolved->is_cacheable) {
    entry.entry_timeout = ConvertToSeconds(std::max(expiry_time - runtime().Now(), Duration::zero()));
  }
  co_return ReplyEntry(request, entry);
}

bool VolumeListFileSystem::TakeFailedLookup(fuse_req_t request, VolumeId volume) {
  const auto found = std::ranges::find_if(failed_lookups_, [&](const FailedLookup& lookup) {
    return lookup.thread_id == fuse_req_ctx(request)->pid && lookup.volume == volume &&
           runtime().Now() < lookup.expiry_time;
  });
  if (found == failed_lookups_.end()) return false;
  failed_lookups_.erase(found);
  return true;
}

void VolumeListFileSystem::RecordLookup(VolumeTable::Volume& volume, const std::string& name, pid_t thread_id,
                                        bool is_confirmed) {
  VolumeTable::RetainedVolume& state = volume.state;
  // Both names lead to one node. A new generation makes the kernel fail the descriptors from the former with EIO.
  if (!state.unconfirmed_name.empty() && state.unconfirmed_name != name) ++state.root_generation;
  state.unconfirmed_name = is_confirmed ? "" : name;
  volume.record.Store(state);
  if (!is_confirmed) {
    failed_lookups_.push_back({thread_id, state.id, runtime().Now() + kFailedLookupLifetime});
    UnconfirmedName& unconfirmed = unconfirmed_names_[state.id];
    unconfirmed.name = name;
    unconfirmed.thread_ids.insert(thread_id);
  } else if (const auto found = unconfirmed_names_.find(state.id); found != unconfirmed_names_.end()) {
    found->second.thread_ids.erase(thread_id);
    if (found->second.name == name || found->second.thread_ids.empty()) unconfirmed_names_.erase(found);
  }
}

bool VolumeListFileSystem::NeedsConfirmation(fuse_req_t request, const VolumeTable::Volume& volume) const {
  const auto found = unconfirmed_names_.find(volume.state.id);
  return !volume.state.unconfirmed_name.empty() ||
         (found != unconfirmed_names_.end() && found->second.thread_ids.contains(fuse_req_ctx(request)->pid));
}

// After ESTALE the kernel repeats the lookups of a path, so only a call on a descriptor fails.
Task<Status> VolumeListFileSystem::ConfirmName(VolumeTable::Volume& volume) {
  VolumeTable::RetainedVolume& state = volume.state;
  ROWAN_CO_ASSIGN_OR_RETURN(const VolumeInfo info, co_await pool_.Call(DescribeVolumeRequest{state.id}));
  const auto found = unconfirmed_names_.find(state.id);
  const std::string name = found != unconfirmed_names_.end() ? found->second.name : state.unconfirmed_name;
  if (name.empty()) co_return Status{};
  if (name != info.name) co_return MakeError(ErrorCode::kStale, "volume {} is no longer named {:?}", state.id, name);
  unconfirmed_names_.erase(state.id);
  state.unconfirmed_name.clear();
  volume.record.Store(state);
  co_return Status{};
}

Task<Status> VolumeListFileSystem::FetchVolumes() {
  const uint64_t sequence = ++started_listing_count_;
  ROWAN_CO_ASSIGN_OR_RETURN(std::vector<VolumeInfo> volumes, co_await pool_.Call(ListGrantedVolumesRequest{}));
  // A listing in progress must not continue with an answer that is older than its start.
  if (sequence < listing_sequence_) {
    co_return Status{};
  }
  listing_sequence_ = sequence;
  listed_volumes_ = std::move(volumes);
  SortByNameCookie(listed_volumes_);
  std::string listing;
  for (const VolumeInfo& volume : listed_volumes_) {
    listing += fmt::format("{} {}/", volume.id, volume.name);
  }
  if (RecordListing(root_attributes_, listing, runtime().GetWallTime()) && is_root_checked_) {
    connection().InvalidateAttributes(FUSE_ROOT_ID);
  }
  co_return Status{};
}

Task<> VolumeListFileSystem::RefreshRootTimes(Future<Status> result) { result.Set(co_await FetchVolumes()); }

Task<Status> VolumeListFileSystem::GetAttributes(fuse_req_t request, fuse_ino_t node, fuse_file_info) {
  if (node == FUSE_ROOT_ID) {
    if (refreshes_.size() == 0) {
      const Future<Status> result;
      refreshes_.Spawn(RefreshRootTimes(result));
      std::ignore = co_await RunWithTimeout(runtime(), kRefreshTimeout, result.Get());
    }
    co_return ReplyAttributes(request, root_attributes_, node,
                              is_root_checked_ ? ConvertToSeconds(kRootAttributeTimeout) : 0);
  }
  ROWAN_CO_ASSIGN_OR_RETURN(const Attributes attributes, co_await QueryInode(node, GetAttributesQuery{}));
  co_return ReplyAttributes(request, attributes, node, 0);
}

// Any volume's answer has the free space of the cluster.
Task<Status> VolumeListFileSystem::FetchAvailableBytes() {
  if (listed_volumes_.empty()) ROWAN_CO_RETURN_IF_ERROR(co_await FetchVolumes());
  if (listed_volumes_.empty()) co_return Status{};
  ViewReader reader(pool_, {listed_volumes_.front().id});
  const Result<VolumeUsage> usage = co_await reader.RunQuery(GetUsageQuery{});
  if (usage.ok()) available_bytes_ = usage->cluster_available_bytes;
  co_return MeansAbsence(usage.code()) ? co_await FetchVolumes() : usage.status();
}

// Samba reports the root's free space for a whole share. In an outage, `df` gets the last known value.
Task<Status> VolumeListFileSystem::GetUsage(fuse_req_t request, fuse_ino_t node) {
  if (node != FUSE_ROOT_ID) co_return co_await FileSystem::GetUsage(request, node);
  std::ignore = co_await RunWithTimeout(runtime(), kUsageTimeout, FetchAvailableBytes());
  co_return ReplyUsage(request, {.cluster_available_bytes = available_bytes_});
}

// The kernel would keep an ACL without a timeout, but does not cache a reply that a notification has overtaken.
Task<Status> VolumeListFileSystem::GetXattr(fuse_req_t request, fuse_ino_t node, std::string name, size_t capacity) {
  if (node != FUSE_ROOT_ID && IsAclName(name)) connection().InvalidateAttributes(node);
  return FileSystem::GetXattr(request, node, std::move(name), capacity);
}

Task<Status> VolumeListFileSystem::ReadDirectory(fuse_ino_t node, DirectoryReply reply) {
  is_root_checked_ = true;
  if (reply.is_first() || listed_volumes_.empty()) {
    ROWAN_CO_RETURN_IF_ERROR(co_await FetchVolumes());
  }
  reply.AddDotEntries(node, node);
  for (const VolumeInfo& volume : listed_volumes_) {
    const fuse_ino_t root_node = NodeMap(volumes_.ChooseIndex(volume.id)).GetNode(kRootInode);
    reply.AddSortedEntry(volume.name, root_node, S_IFDIR, ComputeNameCookie(volume.name));
  }
  co_return reply.Send();
}

}  // namespace rowan
