#include "site/volume_transfer.h"

#include <ranges>

#include "base/log.h"
#include "payload/block_checksums.h"
#include "rpc/schema/site.h"

namespace rowan {
namespace {

constexpr Duration kShardTimeout = 5s;
constexpr Duration kPeerTimeout = 20s;
constexpr size_t kPendingPageSize = 1024;
// The least that an object takes of the window, which thereby bounds the number of calls in flight too.
constexpr size_t kMinObjectCost = 64 * kKiB;

}  // namespace

VolumeTransfer::VolumeTransfer(StagingContext& context, View view, const std::vector<NodeId>& sources,
                               StagingProgress& progress)
    : context_(context),
      replica_(context.maps.replica()),
      metrics_(context.node.runtime.metrics()),
      view_(view),
      progress_(progress) {
  const auto& nodes = context.node.cluster.topology().nodes;
  for (const NodeId source : sources) {
    const auto found = nodes.find(source);
    if (found == nodes.end()) continue;
    peers_.push_back(found->second.address);
    if (source < context.node.cluster.self().id) awaitable_peers_.insert(peers_.back());
  }
}

Task<Status> VolumeTransfer::Run() {
  ROWAN_CO_RETURN_IF_ERROR(co_await LockAndPullMap());
  co_return co_await PullObjects();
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
    const WaitForMapRequest request{view_, options.peer_wait_timeout, !replica_.HasSnapshot(view_) && !ChooseBase()};
    const Result<WaitForMapResponse> response =
        co_await context_.node.rpc_client.Call(peer, request, kPeerTimeout, SiteOptions::kPeerSilenceTimeout);
    if (!response.ok()) {
      DropPeer(peer, response.status());
    } else if (response->state == MapState::kComplete ||
               (response->state == MapState::kStreaming && request.accepts_streaming)) {
      co_return CursorSource{.replica_id = response->replica_id};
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
    if (!replica_.HasSnapshot(view_) || !context_.maps.ListPendingObjects(view_.volume, std::nullopt, 1).empty()) {
      source = co_await WaitForPeer();
    }
    const Address peer = source ? peers_.front() : Address();
    volume_lock_ = co_await mutex.Acquire();
    if (replica_.HasSnapshot(view_)) co_return {};

    if (source) {
      const Status status = co_await PullMap(peer, *source);
      if (status.ok() || !context_.maps.status().ok()) co_return status;
      DropPeer(peer, status);
      continue;
    }
    ROWAN_CO_ASSIGN_OR_RETURN(const VolumeInfo volume, co_await context_.node.cluster.FindVolume(view_.volume));
    const Status status = co_await PullMap(peer, {.shard = volume.group});
    if (status.code == ErrorCode::kVolumeMoved) context_.node.cluster.ForgetVolume(view_.volume);
    co_return status;
  }
}

// Sources keep only the snapshots of the plan.
Version VolumeTransfer::ChooseBase() {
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
  if (peer.empty()) return context_.node.cluster.GetGroupClient(request.group).Call(request, kShardTimeout);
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
    if (!context_.payload.HasPrefix(object, pending.blocks)) context_.maps.AddPendingObject(std::move(pending));
  }
  metrics_.GetValue("site_staged_records_total") += page.changes.size();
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

Task<Status> VolumeTransfer::PullObjects() {
  MapStore& maps = context_.maps;
  const auto list_first_page = [&] { return maps.ListPendingObjects(view_.volume, std::nullopt, kPendingPageSize); };
  const auto list_next_page = [&](const std::vector<PendingObject>& page) {
    return maps.ListPendingObjects(view_.volume, page.back().object, kPendingPageSize);
  };
  uint64_t pending_bytes = 0;
  for (auto page = list_first_page(); !page.empty(); page = list_next_page(page)) {
    for (const PendingObject& pending : page) {
      if (IsNeeded(pending)) {
        pending_bytes += pending.blocks.GetByteCount();
      } else {
        maps.RemovePendingObject(pending.object);
      }
    }
    ROWAN_CO_RETURN_IF_ERROR(co_await maps.YieldAndCheckpoint());
  }
  progress_.total_bytes += pending_bytes;
  // The margin is for record headers, and for the unneeded blocks of prefixes.
  if (pending_bytes > 0) ROWAN_CO_RETURN_IF_ERROR(co_await EvictObjects(pending_bytes + pending_bytes / 4));

  TaskGroup object_tasks;
  for (auto page = list_first_page(); !page.empty() && object_error_.ok(); page = list_next_page(page)) {
    for (const PendingObject& pending : page) {
      const uint32_t length = pending.blocks.GetByteCount();
      Semaphore::Permit permit = co_await context_.window.Acquire(std::max<size_t>(length, kMinObjectCost));
      if (!object_error_.ok()) break;
      if (context_.payload.HasSpaceFor(length)) co_await context_.rate_limiter.Acquire(length);
      object_tasks.Spawn(RunObjectTask(pending, std::move(permit)));
    }
    ROWAN_CO_RETURN_IF_ERROR(co_await maps.YieldAndCheckpoint());
  }
  co_await object_tasks.Join();
  ROWAN_CO_RETURN_IF_ERROR(object_error_);
  co_return maps.status();
}

Task<Status> VolumeTransfer::EvictObjects(uint64_t byte_count) {
  SitePayload& payload = context_.payload;
  for (const VolumeId volume : replica_.ListVolumes()) {
    for (SupersededObjectScan scan; !scan.is_finished && !payload.HasSpaceFor(byte_count);) {
      for (const ObjectId& object : replica_.ListSupersededObjects(volume, scan)) {
        if (payload.HasSpaceFor(byte_count)) break;
        const uint64_t used_bytes = payload.log().GetUsage().live_bytes;
        ROWAN_CO_RETURN_IF_ERROR(payload.DeleteCopy(object));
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
  context_.maps.RemovePendingObject(pending.object);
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
    if (status.code != ErrorCode::kNoSpace) co_return status;
  }
  metrics_.GetValue("site_unstaged_bytes_total") += blocks.GetByteCount();
  co_return {};
}

Task<Result<Buffer>> VolumeTransfer::FetchBlocks(ObjectId object, BlockSet blocks) {
  const SiteOptions& options = context_.options;
  const FetchObjectRequest request{object, blocks.bitmap, options.peer_wait_timeout};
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
    if (!data.ok() && data.code() != ErrorCode::kNotFound) DropPeer(peer, data.status());
  }
  ROWAN_CO_ASSIGN_OR_RETURN(Buffer data, co_await context_.payload.ReadStoredBlocks(object, blocks));
  if (!is_complete(data)) {
    co_return MakeError(ErrorCode::kOutOfRange, "it has fewer than {} blocks", blocks.GetEndIndex());
  }
  metrics_.GetValue("site_staged_store_bytes_total") += GetDecodedSize(data.size());
  co_return data;
}

}  // namespace rowan
