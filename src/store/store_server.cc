#include "store/store_server.h"

#include "payload/block_checksums.h"
#include "payload/object_log.h"
#include "payload/placement.h"
#include "runtime/synchronization.h"

namespace rowan {

struct StoreServer::State {
  Status CheckEpoch(const PutObjectRequest& request) const {
    const PlacementGroup* group = FindPlacementGroup(context.cluster.topology(), request.object.placement_group);
    if (!context.cluster.is_topology_confirmed() || group == nullptr || group->epoch < request.epoch) {
      return MakeError(ErrorCode::kUnavailable, "epoch {} is not known yet", request.epoch);
    }
    return group->epoch > request.epoch ? MakeError(ErrorCode::kStaleEpoch) : Status();
  }

  Task<Result<Empty>> PutObject(const PeerIdentity&, PutObjectRequest request) {
    const TimePoint deadline = context.runtime.Now() + 1s;
    while (CheckEpoch(request).code == ErrorCode::kUnavailable) {
      context.cluster.RequestHeartbeat();
      if (!co_await WaitUntil(context.runtime, context.cluster.topology_changed(), deadline)) break;
    }
    ROWAN_CO_RETURN_IF_ERROR(CheckEpoch(request));
    ROWAN_CO_RETURN_IF_ERROR(co_await log->PutBlocks(request.object, std::move(request.blocks), PutKind::kNew));
    ROWAN_CO_RETURN_IF_ERROR(CheckEpoch(request));
    co_return Empty();
  }

  Task<Result<Buffer>> ReadBlocks(const PeerIdentity&, ReadBlocksRequest request) {
    return log->ReadBlocks(request.object, request.first_block, request.block_count);
  }

  Task<Result<Empty>> DeleteObjects(const PeerIdentity&, DeleteObjectsRequest request) {
    for (const ObjectId& object : request.objects) ROWAN_CO_RETURN_IF_ERROR(log->Delete(object));
    co_return Empty();
  }

  Task<Result<std::vector<CopyInfo>>> InspectObjects(const PeerIdentity&, InspectObjectsRequest request) {
    std::vector<CopyInfo> copies;
    for (const ObjectId& object : request.objects) {
      const Result<uint32_t> size = log->GetObjectSize(object);
      copies.push_back(size.ok() ? CopyInfo{CopyState::kPresent, *size} : CopyInfo{});
    }
    co_return copies;
  }

  NodeContext context;
  StoreOptions options;
  std::unique_ptr<ObjectLog> log;
};

StoreServer::StoreServer(NodeContext context, StoreOptions options) : state_(new State{context, options}) {}
StoreServer::~StoreServer() = default;

Task<Status> StoreServer::Start() {
  ROWAN_CO_ASSIGN_OR_RETURN(state_->log, co_await ObjectLog::Open(state_->context.runtime, "objects",
                                                                  {.capacity_bytes = state_->options.capacity_bytes}));
  RpcServer& server = state_->context.rpc_server;
  server.Register(state_.get(), &State::PutObject);
  server.Register(state_.get(), &State::ReadBlocks);
  server.Register(state_.get(), &State::DeleteObjects);
  server.Register(state_.get(), &State::InspectObjects);
  state_->context.cluster.SetReportFiller([state = state_.get()](NodeReport& report) {
    const ObjectLogUsage usage = state->log->GetUsage();
    report.capacity_bytes = usage.capacity_bytes;
    report.used_bytes = usage.live_bytes;
  });
  co_return Status();
}

}  // namespace rowan
