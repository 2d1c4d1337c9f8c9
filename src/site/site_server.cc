#include "site/site_server.h"

#include <algorithm>

#include "cluster/load_meter.h"
#include "payload/block_checksums.h"
#include "rpc/schema/gateway.h"
#include "site/channel_reader.h"
#include "site/site_storage.h"

namespace rowan {
namespace {

constexpr Duration kMaxPeerWait = 10s;

}  // namespace

struct SiteServer::State {
  State(NodeContext node_context, SiteOptions site_options)
      : context(node_context), options(site_options), channels(context), storage(context, options) {}

  Status CheckChannelAccess(const PeerIdentity& peer, const std::string& channel) const {
    return context.cluster.CheckAccess(peer, GrantScope::kChannel, channel, Access::kRead);
  }

  Result<const Release*> FindStagedRelease(const ReleaseKey& key) {
    ROWAN_ASSIGN_OR_RETURN(const MapStore* maps, storage.GetMaps());
    if (const auto found = maps->staged_releases().find(key); found != maps->staged_releases().end()) {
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
      ROWAN_CO_RETURN_IF_ERROR(FindStagedRelease({request.channel, state.current}));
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
    ROWAN_CO_ASSIGN_OR_RETURN(const Release* release, FindStagedRelease(key));
    co_return GetReleaseResponse{std::move(state), *release};
  }

  Task<Result<ChannelState>> HandleReportHost(const PeerIdentity& peer, ReportHostRequest request) {
    ROWAN_CO_RETURN_IF_ERROR(CheckChannelAccess(peer, request.report.channel));
    co_return co_await channels.ReadChannel(request.report.channel, request.report);
  }

  Task<Result<LeaseUpdate>> HandleSyncLeases(const PeerIdentity&, SyncClientLeasesRequest request) {
    return channels.leases().HandleSync(request.sync);
  }

  // Returns nullopt if no staged release contains the view.
  std::optional<Result<VersionedAnswer>> AnswerQuery(const PeerIdentity& peer, const ViewQuery& query) {
    ROWAN_ASSIGN_OR_RETURN(MapStore * maps, storage.GetMaps());
    const std::vector<std::string>* view_channels = maps->FindChannels(query.view);
    if (view_channels == nullptr) return std::nullopt;
    Status access;
    for (const std::string& channel : *view_channels) {
      access = CheckChannelAccess(peer, channel);
      if (access.ok()) break;
    }
    ROWAN_RETURN_IF_ERROR(access);
    VersionedAnswer answer = maps->replica().AnswerQuery(query);
    ROWAN_RETURN_IF_ERROR(storage.GetMaps());
    return answer;
  }

  // The host learned of the view before it asked, so a plan that was read later and omits it proves its retirement.
  Task<Status> RefuseView(View view) {
    PlanFollower& follower = storage.follower();
    if (!follower.ContainsView(view)) {
      ROWAN_CO_RETURN_IF_ERROR(co_await follower.RefreshPlan());
      if (!follower.ContainsView(view)) {
        co_return MakeError(ErrorCode::kStale, "no release contains snapshot {} of volume {}", view.snapshot,
                            view.volume);
      }
    }
    ++refusal_count;
    co_return MakeError(ErrorCode::kUnavailable, "{} has not staged snapshot {} of volume {}",
                        context.cluster.self().name, view.snapshot, view.volume);
  }

  Task<Result<VersionedAnswer>> HandleQuery(const PeerIdentity& peer, QueryRequest request) {
    std::optional<Result<VersionedAnswer>> answer = AnswerQuery(peer, request.query);
    if (!answer) co_return co_await RefuseView(request.query.view);
    ++query_count;
    co_return *std::move(answer);
  }

  Task<Result<ReadResponse>> HandleRead(const PeerIdentity& peer, ReadRequest request) {
    ByteRange range = request.range;
    if (range.length > kMaxIoBytes || range.offset > kMaxFileBytes) {
      co_return MakeError(ErrorCode::kInvalidArgument, "read of {} bytes at offset {} exceeds a limit", range.length,
                          range.offset);
    }
    range.length = std::min(range.length, kMaxFileBytes - range.offset);
    auto answer = AnswerQuery(peer, {request.view, request.floor, GetExtentsQuery{request.inode, range}});
    if (!answer) co_return co_await RefuseView(request.view);
    ROWAN_CO_ASSIGN_OR_RETURN(const VersionedAnswer extents, *std::move(answer));
    ROWAN_CO_RETURN_IF_ERROR(extents.answer);
    Result<BufferList> data =
        co_await ReadFileRange(storage.payload().reader(), std::get<ExtentMap>(*extents.answer), range);
    if (!data.ok()) {
      // Another site may have the payload, even if the stores have lost it.
      co_return MakeError(ErrorCode::kUnavailable, "cannot read inode {} at offset {}: {}", request.inode, range.offset,
                          data.status());
    }
    ++read_count;
    read_bytes += data->size();
    co_return ReadResponse{extents.version, *std::move(data)};
  }

  Task<Result<WaitForMapResponse>> HandleWaitForMap(const PeerIdentity&, WaitForMapRequest request) {
    const TimePoint deadline = context.runtime.GetDeadline(std::min(request.max_wait, kMaxPeerWait));
    for (bool has_time = true;; has_time = co_await WaitUntil(context.runtime, storage.transfer_advanced(), deadline)) {
      ROWAN_CO_ASSIGN_OR_RETURN(const MapStore* maps, storage.GetMaps());
      const MapState state = storage.GetMapState(request.view);
      if (state == MapState::kComplete || (state == MapState::kStreaming && request.accepts_streaming) || !has_time) {
        co_return WaitForMapResponse{state, maps->replica_id()};
      }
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
        continue;
      }
      Result<DifferencePage> page = maps->replica().ReadDifference(request.difference);
      ROWAN_CO_RETURN_IF_ERROR(storage.GetMaps());
      co_return page;
    }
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
      const TimePoint deadline = std::min(context.runtime.GetDeadline(request.max_wait), final_deadline);
      if (!co_await WaitUntil(context.runtime, storage.transfer_advanced(), deadline)) {
        co_return MakeError(ErrorCode::kUnavailable, "it has yet to stage object {}", request.object);
      }
    }
    co_return co_await storage.payload().ReadStagedBlocks(request.object, blocks);
  }

  NodeContext context;
  const SiteOptions options;
  uint64_t& query_count = context.runtime.metrics().GetValue("site_queries_total");
  uint64_t& read_count = context.runtime.metrics().GetValue("site_reads_total");
  uint64_t& read_bytes = context.runtime.metrics().GetValue("site_read_bytes_total");
  uint64_t& resolution_count = context.runtime.metrics().GetValue("site_resolutions_total");
  uint64_t& refusal_count = context.runtime.metrics().GetValue("site_unstaged_refusals_total");
  ChannelReader channels;
  SiteStorage storage;
};

SiteServer::SiteServer(NodeContext context, SiteOptions options) : state_(std::make_unique<State>(context, options)) {}

SiteServer::~SiteServer() = default;

Task<> SiteServer::ReturnLeases() { return state_->channels.leases().Close(); }

Task<Status> SiteServer::Start() {
  ROWAN_CO_RETURN_IF_ERROR(co_await state_->storage.Start());
  RpcServer& server = state_->context.rpc_server;
  LoadMeter& load_meter = state_->context.cluster.load_meter();
  server.Register(state_.get(), &State::HandleReadChannel);
  server.Register(state_.get(), &State::HandleGetRelease);
  server.Register(state_.get(), &State::HandleReportHost);
  server.Register(state_.get(), &State::HandleSyncLeases);
  load_meter.RegisterMetered(server, state_.get(), &State::HandleQuery);
  load_meter.RegisterMetered(server, state_.get(), &State::HandleRead);
  server.Register(state_.get(), &State::HandleWaitForMap);
  server.Register(state_.get(), &State::HandleReadDifference);
  server.Register(state_.get(), &State::HandleFetchObject);
  co_return {};
}

}  // namespace rowan
