#include "site/site_server.h"

#include <algorithm>

#include "payload/block_checksums.h"
#include "rpc/peer_directory.h"
#include "rpc/schema/gateway.h"
#include "rpc/schema/map_verification.h"
#include "site/cache_group_table.h"
#include "site/channel_reader.h"
#include "site/job_trace_store.h"
#include "site/site_storage.h"
#include "site/site_worker.h"
#include "store_client/store_admission.h"

namespace rowan {
namespace {

constexpr Duration kMaxPeerWait = 10s;
// The main loop has the maps and the disk, which the cold reads of so many hosts saturate (journal/workers.md).
constexpr size_t kCrowdedLinkCount = 32;

}  // namespace

struct SiteServer::State {
  State(NodeContext node_context, SiteOptions site_options)
      : context(node_context), options(site_options), channels(context), storage(context, options) {}

  Status CheckChannelAccess(const PeerIdentity& peer, const std::string& channel) const {
    return context.cluster.CheckAccess(peer, GrantScope::kChannel, channel, Access::kRead);
  }

  // `state` is the catalog's. Its creation time tells the release from one that had the number before a restore.
  Result<const Release*> FindStagedRelease(const ReleaseKey& key, const ChannelState& state) {
    ROWAN_ASSIGN_OR_RETURN(const MapStore* maps, storage.GetMaps());
    const size_t index = std::ranges::find(state.active_releases, key.number) - state.active_releases.begin();
    const auto found = maps->staged_releases().find(key);
    if (found != maps->staged_releases().end() && index < state.creation_times.size() &&
        state.creation_times[index] == found->second.creation_time) {
      return &found->second;
    }
    ++refusal_count;
    return MakeError(ErrorCode::kUnavailable, "{} has not staged release {} of channel {:?}",
                     context.cluster.self().name, key.number, key.channel);
  }

  Task<Result<ChannelState>> HandleReadChannel(const PeerIdentity& peer, ReadChannelRequest request) {
    ROWAN_CO_RETURN_IF_ERROR(CheckChannelAccess(peer, request.channel));
    ROWAN_CO_ASSIGN_OR_RETURN(ChannelState state,
                              co_await channels.ReadChannel(request.channel, std::nullopt, request.claim));
    if (!state.current) co_return state;
    if (state.current < request.floor) {
      co_return MakeError(ErrorCode::kUnavailable, "channel {:?} is at release {}, below the host's floor {}",
                          request.channel, state.current, request.floor);
    }
    if (request.requires_staged_release) {
      ROWAN_CO_RETURN_IF_ERROR(FindStagedRelease({request.channel, state.current}, state));
      ++resolution_count;
    }
    co_return state;
  }

  Task<Result<GetReleaseResponse>> HandleGetRelease(const PeerIdentity& peer, GetReleaseRequest request) {
    const ReleaseKey& key = request.release;
    ROWAN_CO_RETURN_IF_ERROR(CheckChannelAccess(peer, key.channel));
    ROWAN_CO_ASSIGN_OR_RETURN(ChannelState state, co_await channels.ReadChannel(key.channel));
    if (std::ranges::count(state.active_releases, key.number) == 0) {
      co_return MakeError(ErrorCode::kNotFound, "channel {:?} has no release {}", key.channel, key.number);
    }
    ROWAN_CO_ASSIGN_OR_RETURN(const Release* release, FindStagedRelease(key, state));
    co_return GetReleaseResponse{std::move(state), *release};
  }

  Task<Result<ChannelState>> HandleReportHost(const PeerIdentity& peer, ReportHostRequest request) {
    ROWAN_CO_RETURN_IF_ERROR(CheckChannelAccess(peer, request.report.channel));
    co_return co_await channels.ReadChannel(request.report.channel, request.report);
  }

  Task<Result<ReadAdvice>> HandleAdviseReads(const PeerIdentity& peer, AdviseReadsRequest request) {
    ROWAN_CO_RETURN_IF_ERROR(CheckChannelAccess(peer, request.channel));
    ROWAN_CO_ASSIGN_OR_RETURN(const MapStore* maps, storage.GetMaps());
    ReadAdvice advice;
    ROWAN_CO_ASSIGN_OR_RETURN(advice.regions, storage.advisor().AdviseHost(request));
    for (auto staged = maps->staged_releases().lower_bound({request.channel});
         staged != maps->staged_releases().end() && staged->first.channel == request.channel; ++staged) {
      advice.newest_release = staged->second;
    }
    co_return advice;
  }

  Task<Result<JobTrace>> HandleTraceJob(const PeerIdentity& peer, TraceJobRequest request) {
    ROWAN_CO_RETURN_IF_ERROR(CheckChannelAccess(peer, request.channel));
    ROWAN_CO_ASSIGN_OR_RETURN(const MapStore* maps, storage.GetMaps());
    // The channel's name becomes part of a file's, so it must be one that the catalog has accepted.
    const auto staged = maps->staged_releases().lower_bound({request.channel});
    if (staged == maps->staged_releases().end() || staged->first.channel != request.channel) {
      co_return MakeError(ErrorCode::kNotFound, "no release of channel {:?} is staged", request.channel);
    }
    co_return job_traces.TraceJob(request);
  }

  Task<Result<CacheGroupAssignment>> HandleJoinCacheGroup(const PeerIdentity& peer, JoinCacheGroupRequest request) {
    ROWAN_CO_RETURN_IF_ERROR(CheckChannelAccess(peer, request.channel));
    if (!context.cluster.HasCatalogContact()) {
      co_return MakeError(ErrorCode::kUnavailable, "{} cannot confirm grants without the catalog",
                          context.cluster.self().name);
    }
    ROWAN_CO_ASSIGN_OR_RETURN(auto members, cache_groups.JoinGroup(peer, request, context.runtime.Now()));
    co_return CacheGroupAssignment{std::move(members), shared.signer.public_key(), cache_groups.CountMembers(),
                                   context.cluster.topology().revoked_certificate_serials.size()};
  }

  Task<Result<MapVerificationStatus>> HandleAreMapsVerified(const PeerIdentity&, AreMapsVerifiedRequest) {
    ROWAN_CO_RETURN_IF_ERROR(storage.GetMaps());
    co_return MapVerificationStatus{storage.CheckMapsAreVerified().ok()};
  }

  Task<Result<LeaseUpdate>> HandleSyncLeases(const PeerIdentity&, SyncClientLeasesRequest request) {
    return channels.leases().HandleSync(request.sync);
  }

  // A peer should not wait for what this site cannot write.
  Status CheckCanStage() const {
    const std::optional<Problem> problem = context.cluster.FindDiskProblem();
    return problem ? Status{ErrorCode::kUnavailable, problem->description} : Status();
  }

  Task<Result<WaitForMapResponse>> HandleWaitForMap(const PeerIdentity&, WaitForMapRequest request) {
    const TimePoint deadline = context.runtime.GetDeadline(std::min(request.max_wait, kMaxPeerWait));
    for (bool has_time = true;; has_time = co_await WaitUntil(context.runtime, storage.transfer_advanced(), deadline)) {
      ROWAN_CO_ASSIGN_OR_RETURN(const MapStore* maps, storage.GetMaps());
      ROWAN_CO_RETURN_IF_ERROR(storage.CheckMapsAreVerified());
      const MapState state = storage.GetMapState(request.view);
      if (request.accepts_relay && (state == MapState::kStaging || state == MapState::kStreaming)) {
        co_return WaitForMapResponse{MapState::kRelaying};
      }
      if (state == MapState::kComplete || (state == MapState::kStreaming && request.accepts_streaming) || !has_time) {
        co_return WaitForMapResponse{state, maps->replica_id()};
      }
      ROWAN_CO_RETURN_IF_ERROR(CheckCanStage());
    }
  }

  Task<Result<DifferencePage>> HandleReadDifference(const PeerIdentity&, ReadPeerDifferenceRequest request) {
    const View target{request.difference.volume, request.difference.target_snapshot};
    const TimePoint deadline = context.runtime.GetDeadline(kMaxPeerWait);
    for (bool has_time = true;; has_time = co_await WaitUntil(context.runtime, storage.transfer_advanced(), deadline)) {
      ROWAN_CO_ASSIGN_OR_RETURN(MapStore * maps, storage.GetMaps());
      if (request.replica_id != maps->replica_id()) co_return MakeError(ErrorCode::kStale, "it has reopened its maps");
      if (has_time && storage.GetMapState(target) == MapState::kStreaming &&
          !maps->replica().HasFirstRecords(target, request.difference.cursor)) {
        ROWAN_CO_RETURN_IF_ERROR(CheckCanStage());
        continue;
      }
      ++context.runtime.metrics().GetValue("site_difference_pages_total");
      Result<DifferencePage> page = maps->replica().ReadDifference(request.difference);
      ROWAN_CO_RETURN_IF_ERROR(storage.GetMaps());
      co_return page;
    }
  }

  Task<Result<DifferencePage>> HandleRelayDifference(const PeerIdentity&, RelayDifferenceRequest request) {
    ROWAN_CO_RETURN_IF_ERROR(storage.GetMaps());
    co_return co_await storage.relay().ReadPage(request.difference);
  }

  Task<Result<Buffer>> HandleFetchObject(const PeerIdentity&, FetchObjectRequest request) {
    const BlockSet blocks{std::move(request.block_bitmap)};
    if (blocks.bitmap.size() > BlockSet::kMaxBitmapBytes) {
      co_return MakeError(ErrorCode::kInvalidArgument, "block_bitmap has {} bytes; the limit is {}",
                          blocks.bitmap.size(), BlockSet::kMaxBitmapBytes);
    }
    const TimePoint final_deadline = context.runtime.GetDeadline(kMaxPeerWait);
    while (!storage.payload().HasPrefix(request.object, blocks)) {
      ROWAN_CO_ASSIGN_OR_RETURN(MapStore * maps, storage.GetMaps());
      if (!maps->IsObjectPending(request.object)) break;
      ROWAN_CO_RETURN_IF_ERROR(CheckCanStage());
      const TimePoint deadline = std::min(context.runtime.GetDeadline(request.max_wait), final_deadline);
      if (!co_await WaitUntil(context.runtime, storage.transfer_advanced(), deadline)) {
        co_return MakeError(ErrorCode::kUnavailable, "it has yet to stage object {}", request.object);
      }
    }
    co_return co_await storage.payload().ReadStagedBlocks(request.object, blocks);
  }

  NodeContext context;
  const SiteOptions options;
  uint64_t& resolution_count = context.runtime.metrics().GetValue("site_resolutions_total");
  uint64_t& refusal_count = context.runtime.metrics().GetValue("site_unstaged_refusals_total");
  ChannelReader channels;
  SpareCapacity spare_capacity;
  JobTraceStore job_traces{context.runtime};
  CacheGroupTable cache_groups{[this](const PeerIdentity& host, const std::string& channel) {
    return !context.rpc_client.peer_directory().IsRevoked(host) && CheckChannelAccess(host, channel).ok();
  }};
  SiteStorage storage;
  CallReceiver<SiteStorage> storage_receiver{context.runtime, storage};
  const SiteWorker::Shared shared{options, spare_capacity, storage_receiver.remote(), storage.view_change_count(),
                                  std::make_shared<SharedBlockCache>(options.payload.cache_bytes)};
  std::optional<WorkerGroup> workers;
};

SiteServer::SiteServer(NodeContext context, SiteOptions options) : state_(std::make_unique<State>(context, options)) {}

SiteServer::~SiteServer() = default;

Task<> SiteServer::Drain() {
  TaskGroup drain;
  if (auto& workers = state_->workers) drain.Spawn(workers->Drain());
  drain.Spawn(state_->job_traces.Flush());
  // The hosts of all workers have their leases from the main loop.
  co_await state_->channels.leases().Close();
  co_await drain.Join();
}

Task<Status> SiteServer::Start() {
  ROWAN_CO_RETURN_IF_ERROR(co_await state_->storage.Start());
  co_await state_->job_traces.Load();
  RpcServer& server = state_->context.rpc_server;
  server.Register(state_.get(), &State::HandleReadChannel);
  server.Register(state_.get(), &State::HandleGetRelease);
  server.Register(state_.get(), &State::HandleReportHost);
  server.Register(state_.get(), &State::HandleAdviseReads);
  server.Register(state_.get(), &State::HandleTraceJob);
  server.Register(state_.get(), &State::HandleJoinCacheGroup);
  server.Register(state_.get(), &State::HandleAreMapsVerified);
  server.Register(state_.get(), &State::HandleSyncLeases);
  server.Register(state_.get(), &State::HandleWaitForMap);
  server.Register(state_.get(), &State::HandleReadDifference);
  server.Register(state_.get(), &State::HandleRelayDifference);
  server.Register(state_.get(), &State::HandleFetchObject);
  WorkerOptions worker_options = state_->options.workers;
  worker_options.crowded_link_count = kCrowdedLinkCount;
  state_->workers.emplace(state_->context, worker_options, [&shared = state_->shared](NodeContext context, size_t) {
    context.rpc_server.SetAdmissionPolicy(std::make_unique<StoreAdmission>(context));
    return std::make_unique<SiteWorker>(context, shared);
  });
  co_return {};
}

}  // namespace rowan
