#include "site/volume_transfer.h"

#include <ranges>

#include "base/log.h"
#include "payload/block_checksums.h"
#include "rpc/schema/site.h"
#include "volume/map/chunk.h"

namespace rowan {
namespace {

constexpr Duration kPeerTimeout = 20s;
constexpr size_t kPendingPageSize = 1024;
// The least that an object takes of the window, which thereby bounds the number of calls in flight too.
constexpr size_t kMinObjectCost = 64 * kKiB;
// Further objects of a release join the volume's backlog.
constexpr size_t kMaxAddedObjectCount = 256 * 1024;
constexpr uint64_t kAssumedUnlimitedRate = 256 * kMiB;

}  // namespace

VolumeTransfer::VolumeTransfer(StagingContext& context, View view, const std::vector<NodeId>& sources,
                               StagingProgress& progress, std::function<bool()> should_defer_payload)
    : context_(context),
      replica_(context.maps.replica()),
      metrics_(context.node.runtime.metrics()),
      view_(view),
      progress_(progress),
      should_defer_payload_(std::move(should_defer_payload)) {
  const auto& nodes = context.node.cluster.topology().nodes;
  for (const NodeId source : sources) {
    const auto found = nodes.find(source);
    if (found == nodes.end()) continue;
    peers_.push_back(found->second.address);
    if (source < context.node.cluster.self().id) awaitable_peers_.insert(peers_.back());
  }
}

Task<Status> VolumeTransfer::Run() {
  MapStore& maps = context_.maps;
  if (maps.HasBacklog(view_.volume)) added_objects_.emplace();
  ROWAN_CO_RETURN_IF_ERROR(co_await LockAndPullMap());
  ROWAN_CO_RETURN_IF_ERROR(co_await PullNewObjects());
  maps.SetBacklog(view_.volume, maps.HasPendingObjects(view_.volume));
  co_return maps.status();
}

Task<Status> VolumeTransfer::CopyBacklog() {
  volume_lock_ = co_await context_.volume_mutexes.try_emplace(view_.volume, 1).first->second.Acquire();
  // IsNeeded would reject the objects of a partial snapshot.
  if (replica_.GetPartialSnapshot(view_.volume)) co_return {};
  ROWAN_CO_RETURN_IF_ERROR(
      co_await EvictObjects(progress_.total_bytes - std::min(progress_.staged_bytes, progress_.total_bytes)));
  ROWAN_CO_RETURN_IF_ERROR(co_await PullObjects(nullptr));
  context_.maps.SetBacklog(view_.volume, context_.maps.HasPendingObjects(view_.volume));
  co_return context_.maps.status();
}

void VolumeTransfer::DropPeer(const Address& peer, const Status& error) {
  if (std::erase(peers_, peer) == 0) return;
  LogInfo("skipping the source {} of snapshot {} of volume {}: {}", peer, view_.snapshot, view_.volume, error);
  ++metrics_.GetValue("site_source_failovers_total");
}

Task<std::optional<CursorSource>> VolumeTransfer::WaitForPeer() {
  const SiteOptions& options = context_.options;
  const TimePoint deadline = context_.node.runtime.GetDeadline(options.peer_map_timeout);
  while (!peers_.empty()) {
    const Address peer = peers_.front();
    const bool lacks_map = !replica_.HasSnapshot(view_);
    const WaitForMapRequest request{view_, options.peer_wait_timeout, lacks_map && !ChooseBase(),
                                    lacks_map && ChooseBase() && awaitable_peers_.contains(peer)};
    const Result<WaitForMapResponse> response =
        co_await context_.node.rpc_client.Call(peer, request, kPeerTimeout, SiteOptions::kPeerSilenceTimeout);
    if (!response.ok()) {
      DropPeer(peer, response.status());
    } else if (response->state == MapState::kComplete ||
               (response->state == MapState::kStreaming && request.accepts_streaming)) {
      co_return CursorSource{.replica_id = response->replica_id};
    } else if (response->state == MapState::kRelaying && request.accepts_relay) {
      co_return CursorSource();
    } else if (response->state == MapState::kMissing) {
      DropPeer(peer, MakeError(ErrorCode::kUnavailable, "it is not staging the map"));
    } else if (context_.node.runtime.Now() >= deadline || !awaitable_peers_.contains(peer)) {
      DropPeer(peer, MakeError(ErrorCode::kUnavailable, "it is still staging the map"));
    }
  }
  co_return std::nullopt;
}

// The lock is not held while a peer lacks the map: that peer may be waiting for this site on behalf of another channel.
Task<Status> VolumeTransfer::LockAndPullMap() {
  Semaphore& mutex = context_.volume_mutexes.try_emplace(view_.volume, 1).first->second;
  while (true) {
    volume_lock_ = {};
    std::optional<CursorSource> source;
    if (!replica_.HasSnapshot(view_) || context_.maps.HasPendingObjects(view_.volume)) {
      source = co_await WaitForPeer();
    }
    const Address peer = source ? peers_.front() : Address();
    volume_lock_ = co_await mutex.Acquire();
    if (replica_.HasSnapshot(view_)) co_return {};

    if (!source || !source->replica_id) {
      ROWAN_CO_ASSIGN_OR_RETURN(const VolumeInfo volume, co_await context_.node.cluster.FindVolume(view_.volume));
      source = {.shard = volume.group};
    }
    context_.relay.SetSource(view_.volume, source->shard ? peer : Address());
    const Status status = co_await PullMap(peer, *source);
    if (status.code == ErrorCode::kVolumeMoved) context_.node.cluster.ForgetVolume(view_.volume);
    if (!peer.empty()) {
      // A peer that has relayed the pages knows their objects only once it has applied them too.
      if ((status.ok() && !source->shard) || !context_.maps.status().ok()) co_return status;
      if (!status.ok()) DropPeer(peer, status);
      continue;
    }
    const bool is_corrupt = status.code == ErrorCode::kCorrupt && context_.maps.status().ok();
    if (is_corrupt && ChooseBase()) {
      needs_whole_map_ = true;
      continue;
    }
    progress_.has_corrupt_map = is_corrupt;
    co_return status;
  }
}

// Sources keep only the snapshots of the plan.
Version VolumeTransfer::ChooseBase() {
  if (needs_whole_map_) return Version();
  const auto is_planned = [&](Version snapshot) { return context_.follower.ContainsView({view_.volume, snapshot}); };
  if (const Version preferred = replica_.GetPreferredBase(view_.volume); is_planned(preferred)) return preferred;
  std::vector<Version> snapshots = replica_.ListSnapshots(view_.volume);
  std::erase_if(snapshots, std::not_fn(is_planned));
  return snapshots.empty() ? Version() : snapshots.back();
}

Task<Status> VolumeTransfer::PullMap(Address peer, CursorSource source) {
  MapStore& maps = context_.maps;
  ReadDifferenceRequest request{source.shard, view_.volume, ChooseBase(), view_.snapshot};
  while (true) {
    ROWAN_CO_ASSIGN_OR_RETURN(const bool has_begun,
                              replica_.BeginSnapshot(view_.volume, request.base_snapshot, view_.snapshot));
    if (has_begun) break;
    ROWAN_CO_RETURN_IF_ERROR(co_await maps.YieldAndCheckpoint());
  }
  if (const auto partial = replica_.GetPartialSnapshot(view_.volume);
      partial && maps.GetCursorSource(view_.volume) == source) {
    request.cursor = partial->cursor;
  }

  Result<DifferencePage> page = co_await ReadPage(peer, source, request);
  while (page.ok() && !page->next_cursor.empty()) {
    // The source produces the next page while this one is applied.
    request.cursor = page->next_cursor;
    std::optional<Result<DifferencePage>> next_page;
    TaskGroup prefetch;
    prefetch.Spawn(internal::StoreResult(ReadPage(peer, source, request), next_page));
    ROWAN_CO_RETURN_IF_ERROR(co_await maps.YieldAndCheckpoint());
    co_await context_.node.runtime.Yield();  // Lets the connection write the request.
    ROWAN_CO_RETURN_IF_ERROR(ApplyPage(*page, source));
    context_.transfer_advanced.NotifyAll();
    co_await prefetch.Join();
    ROWAN_CHECK(next_page.has_value());
    page = *std::move(next_page);
  }
  ROWAN_CO_RETURN_IF_ERROR(page);
  ROWAN_CO_RETURN_IF_ERROR(ApplyPage(*page, source));
  ROWAN_CO_RETURN_IF_ERROR(replica_.FinishSnapshot(view_.volume));
  context_.transfer_advanced.NotifyAll();
  co_return {};
}

Task<Result<DifferencePage>> VolumeTransfer::ReadPage(const Address& peer, CursorSource source,
                                                      const ReadDifferenceRequest& request) {
  if (source.shard) return context_.relay.ReadPage(request);
  return context_.node.rpc_client.Call(peer, ReadPeerDifferenceRequest{source.replica_id, request}, kPeerTimeout,
                                       SiteOptions::kPeerSilenceTimeout);
}

Status VolumeTransfer::ApplyPage(const DifferencePage& page, CursorSource source) {
  ROWAN_ASSIGN_OR_RETURN(const std::vector<MappedRange> ranges, replica_.ApplyPage(view_.volume, page));
  context_.maps.SetCursorSource(view_.volume, source);
  std::map<ObjectId, PendingObject> objects;
  for (const auto& [chunk, range] : ranges) {
    PendingObject& pending = objects.try_emplace(range.object, PendingObject{range.object}).first->second;
    pending.blocks.Add(GetBlockRun(range));
    pending.chunks.insert(chunk);
  }
  for (auto& [object, pending] : objects) {
    if (context_.payload.HasPrefix(object, pending.blocks)) continue;
    context_.maps.AddPendingObject(view_.volume, std::move(pending));
    if (added_objects_ && added_objects_->size() < kMaxAddedObjectCount) added_objects_->insert(object);
  }
  metrics_.GetValue("site_staged_records_total") += page.changes.size();
  progress_.staged_record_count += page.changes.size();
  progress_.problem.clear();
  return context_.maps.status();
}

// The object may be pending for a cancelled release, or for another channel's.
bool VolumeTransfer::IsNeeded(const PendingObject& pending) {
  const std::vector<Version> snapshots = replica_.ListSnapshots(view_.volume);
  for (const Version snapshot : std::views::reverse(snapshots)) {
    const View view{view_.volume, snapshot};
    if (!context_.follower.ContainsView(view)) continue;
    for (const ChunkId& chunk : pending.chunks) {
      if (replica_.IsObjectReadable(view, chunk, pending.object)) return true;
    }
  }
  return false;
}

std::vector<PendingObject> VolumeTransfer::ListNextObjects(const std::vector<PendingObject>& previous_page) {
  const auto after = previous_page.empty() ? std::nullopt : std::optional(previous_page.back().object);
  if (!added_objects_) return context_.maps.ListPendingObjects(view_.volume, after, kPendingPageSize);
  std::vector<PendingObject> page;
  for (auto object = after ? added_objects_->upper_bound(*after) : added_objects_->begin();
       object != added_objects_->end() && page.size() < kPendingPageSize; ++object) {
    if (auto pending = context_.maps.FindPendingObject(view_.volume, *object)) page.push_back(*std::move(pending));
  }
  return page;
}

Task<Status> VolumeTransfer::PullNewObjects() {
  MapStore& maps = context_.maps;
  uint64_t pending_bytes = 0;
  for (auto page = ListNextObjects({}); !page.empty(); page = ListNextObjects(page)) {
    if (should_defer_payload_()) co_return maps.status();
    for (const PendingObject& pending : page) {
      if (IsNeeded(pending)) {
        pending_bytes += pending.blocks.GetByteCount();
      } else {
        maps.RemovePendingObject(view_.volume, pending.object);
      }
    }
    ROWAN_CO_RETURN_IF_ERROR(co_await maps.YieldAndCheckpoint());
  }
  if (pending_bytes == 0) co_return maps.status();
  progress_.total_bytes += pending_bytes;
  ROWAN_CO_RETURN_IF_ERROR(co_await EvictObjects(pending_bytes));

  const SiteOptions& options = context_.options;
  const uint64_t rate = options.staging_bytes_per_second ? options.staging_bytes_per_second : kAssumedUnlimitedRate;
  // Other channels and slow sources may halve the rate.
  const bool may_time_out = 2.0 * pending_bytes > rate * ConvertToSeconds(options.staging_timeout);
  if (may_time_out || !context_.payload.HasSpaceFor(pending_bytes)) {
    ROWAN_CO_ASSIGN_OR_RETURN(const std::set<ChunkId> hot_chunks, co_await ListHotChunks());
    if (!hot_chunks.empty()) ROWAN_CO_RETURN_IF_ERROR(co_await PullObjects(&hot_chunks));
  }
  co_return co_await PullObjects(nullptr);
}

// Regions name files by directory and name, so they also find a file that has replaced the one that hosts read.
Task<Result<std::set<ChunkId>>> VolumeTransfer::ListHotChunks() {
  constexpr uint64_t kChunksPerRegion = kFileRegionBytes / volume::kChunkBytes;
  std::set<ChunkId> chunks;
  for (const FileRegion& region : context_.advisor.ListReadRegions(view_.volume)) {
    const auto answer =
        replica_.AnswerQuery({.view = view_, .query = LookupQuery{region.directory, region.name}}).answer;
    if (const auto* file = answer.ok() ? std::get_if<Attributes>(&*answer) : nullptr) {
      for (uint64_t index = 0; index < kChunksPerRegion; ++index) {
        chunks.insert({file->inode, region.index * kChunksPerRegion + index});
      }
    }
    ROWAN_CO_RETURN_IF_ERROR(co_await context_.maps.YieldAndCheckpoint());
  }
  co_return chunks;
}

Task<Status> VolumeTransfer::PullObjects(const std::set<ChunkId>* hot_chunks) {
  const auto should_stop = [this] { return !object_error_.ok() || should_defer_payload_(); };
  const auto is_selected = [&](const ChunkId& chunk) { return hot_chunks == nullptr || hot_chunks->contains(chunk); };
  waits_for_peers_ = hot_chunks == nullptr;
  TaskGroup object_tasks;
  for (auto page = ListNextObjects({}); !page.empty() && !should_stop(); page = ListNextObjects(page)) {
    for (const PendingObject& pending : page) {
      if (std::ranges::none_of(pending.chunks, is_selected)) continue;
      const uint32_t length = pending.blocks.GetByteCount();
      if (!IsNeeded(pending)) {
        context_.maps.RemovePendingObject(view_.volume, pending.object);
        progress_.total_bytes -= std::min<uint64_t>(length, progress_.total_bytes);
        continue;
      }
      Semaphore::Permit permit = co_await context_.window.Acquire(std::max<size_t>(length, kMinObjectCost));
      if (should_stop()) break;
      if (context_.payload.HasSpaceFor(length)) co_await context_.rate_limiter.Acquire(length);
      object_tasks.Spawn(RunObjectTask(pending, std::move(permit)));
    }
    ROWAN_CO_RETURN_IF_ERROR(co_await context_.maps.YieldAndCheckpoint());
  }
  co_await object_tasks.Join();
  ROWAN_CO_RETURN_IF_ERROR(object_error_);
  co_return context_.maps.status();
}

Task<Status> VolumeTransfer::EvictObjects(uint64_t payload_bytes) {
  // The margin is for record headers, and for the unneeded blocks of prefixes.
  const uint64_t byte_count = payload_bytes + payload_bytes / 4;
  SitePayload& payload = context_.payload;
  for (const VolumeId volume : replica_.ListVolumes()) {
    for (SupersededObjectScan scan; !scan.is_finished && !payload.HasSpaceFor(byte_count);) {
      for (const ObjectId& object : replica_.ListSupersededObjects(volume, scan)) {
        if (payload.HasSpaceFor(byte_count)) break;
        const uint64_t used_bytes = payload.log().GetUsage().live_bytes;
        ROWAN_CO_RETURN_IF_ERROR(payload.DeleteCopy(object));
        context_.maps.RemoveAbsentObject(object);
        context_.maps.AddAbsentObject(object, /*is_superseded=*/true);
        metrics_.GetValue("site_evicted_bytes_total") += used_bytes - payload.log().GetUsage().live_bytes;
      }
      ROWAN_CO_RETURN_IF_ERROR(co_await context_.maps.YieldAndCheckpoint());
    }
  }
  co_return {};
}

Task<> VolumeTransfer::RunObjectTask(PendingObject pending, Semaphore::Permit) {
  if (const Status status = co_await PullObject(pending); !status.ok()) {
    object_error_ = MakeError(status.code, "object {}: {}", pending.object, status);
    co_return;
  }
  context_.maps.RemovePendingObject(view_.volume, pending.object);
  progress_.staged_bytes += pending.blocks.GetByteCount();
  progress_.problem.clear();
  context_.transfer_advanced.NotifyAll();
}

Task<Status> VolumeTransfer::PullObject(PendingObject pending) {
  SitePayload& payload = context_.payload;
  if (!replica_.IsObjectReferenced(pending.object)) co_return {};
  const BlockSet blocks = co_await payload.SelectBlocksToStage(pending.object, pending.blocks);
  if (blocks.GetCount() == 0) co_return {};
  if (payload.HasSpaceFor(blocks.GetByteCount())) {
    ROWAN_CO_ASSIGN_OR_RETURN(Buffer data, co_await FetchBlocks(pending.object, blocks));
    const Status status = co_await payload.PutCopy(pending.object, blocks, std::move(data));
    if (status.ok()) context_.maps.RemoveAbsentObject(pending.object);
    if (status.code != ErrorCode::kNoSpace) co_return status;
  }
  context_.maps.AddAbsentObject(pending.object, /*is_superseded=*/false);
  metrics_.GetValue("site_unstaged_bytes_total") += blocks.GetByteCount();
  co_return {};
}

Task<Result<Buffer>> VolumeTransfer::FetchBlocks(ObjectId object, BlockSet blocks) {
  const SiteOptions& options = context_.options;
  const FetchObjectRequest request{object, blocks.bitmap, waits_for_peers_ ? options.peer_wait_timeout : Duration()};
  const auto is_complete = [&](const Buffer& data) {
    return (data.size() + kEncodedBlockBytes - 1) / kEncodedBlockBytes == blocks.GetCount();
  };
  for (const Address& peer : std::deque(peers_)) {
    if (std::ranges::count(peers_, peer) == 0) continue;
    Result<Buffer> data =
        co_await context_.node.rpc_client.Call(peer, request, kPeerTimeout, SiteOptions::kPeerSilenceTimeout);
    if (data.ok() && is_complete(*data)) {
      metrics_.GetValue("site_staged_peer_bytes_total") += GetDecodedSize(data->size());
      co_return data;
    }
    // A peer that lacks one object may well have the others.
    const bool is_missing =
        data.code() == ErrorCode::kNotFound || (!waits_for_peers_ && data.code() == ErrorCode::kUnavailable);
    if (!data.ok() && !is_missing) DropPeer(peer, data.status());
  }
  ROWAN_CO_ASSIGN_OR_RETURN(Buffer data, co_await context_.payload.ReadStoredBlocks(object, blocks));
  if (!is_complete(data)) {
    co_return MakeError(ErrorCode::kOutOfRange, "it has fewer than {} blocks", blocks.GetEndIndex());
  }
  metrics_.GetValue("site_staged_store_bytes_total") += GetDecodedSize(data.size());
  co_return data;
}

}  // namespace rowan
