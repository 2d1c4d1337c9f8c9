#include "store_client/s3_proxy.h"

#include <algorithm>

#include "base/checksum.h"

namespace rowan {
namespace {

// Several stores can be cut off from a bucket, but more often the bucket itself is down.
constexpr size_t kMaxStoresPerRead = 3;
// The wrong bytes that one store gets may be those of its own link.
constexpr size_t kDamageConfirmationCount = 2;
// The part of a read's timeout that is left for the store's reply.
constexpr Duration kReplyDuration = 300ms;
// More would all finish at once, and then leave the uplink idle while they are read back.
constexpr size_t kMaxConcurrentUploadCount = 4;
constexpr Duration kMaxUploadInterval = 2s;

}  // namespace

std::vector<NodeInfo> ListS3Proxies(const Topology& topology, const ObjectId& object, size_t max_count,
                                    StoreHealth* health) {
  const uint64_t object_hash = HashObjectId(object);
  std::vector<std::tuple<bool, uint64_t, NodeId>> ranks;
  for (const auto& [id, node] : topology.nodes) {
    if (node.kind != NodeKind::kStore || node.state == NodeState::kRemoved) continue;
    const bool is_live = node.is_live && (health == nullptr || health->IsResponsive(id));
    ranks.emplace_back(!is_live, ComputeChecksum(node.name, object_hash), id);
  }
  std::ranges::sort(ranks);
  ranks.resize(std::min(ranks.size(), max_count));
  std::vector<NodeInfo> stores;
  stores.reserve(ranks.size());
  for (const auto& rank : ranks) stores.push_back(topology.nodes.at(std::get<NodeId>(rank)));
  return stores;
}

S3Proxy::S3Proxy(NodeContext context, const PayloadOptions& options, StoreHealth& health)
    : context_(context), options_(options), health_(health), upload_permits_(kMaxConcurrentUploadCount) {}

template <typename Request>
Task<Result<typename Request::Response>> S3Proxy::CallStore(NodeInfo store, Request request, Duration timeout) {
  const TimePoint deadline = context_.runtime.Now() + timeout;
  auto response = co_await context_.rpc_client.Call(store.address, request, timeout, PayloadOptions::kSilenceTimeout);
  // A store that has answered pings until the deadline only waits for the bucket, and its disk must stay in use.
  if (!response.ok() && context_.runtime.Now() < deadline) health_.RecordFailure(store.id, response.code());
  co_return response;
}

Task<Result<BufferList>> S3Proxy::ReadRange(ObjectRange range) {
  Runtime& runtime = context_.runtime;
  const TimePoint deadline = runtime.Now() + options_.timeout;
  const bool is_background = options_.timeout > PayloadOptions().timeout;
  Status error;
  ErrorCause cause = ErrorCause::kNone;
  size_t damage_count = 0;
  for (const NodeInfo& store : ListStores(range.object, kMaxStoresPerRead)) {
    const Duration timeout = deadline - runtime.Now();
    const Duration max_wait = timeout - std::min(kReplyDuration, timeout / 2);
    const auto response = co_await CallStore(store, ReadS3ObjectRequest{range, max_wait, is_background}, timeout);
    error = response.ok() ? response->status : response.status();
    if (error.ok() && response->data.size() == range.length) co_return BufferList(response->data);
    if (response.ok() && error.code == ErrorCode::kNotFound) {
      co_return MakeError(ErrorCode::kNotFound, ErrorCause::kDataLost, "object {} is missing from {}", range.object,
                          error);
    }
    const bool is_damaged =
        response.ok() && (error.code == ErrorCode::kCorrupt || error.code == ErrorCode::kOutOfRange);
    if (is_damaged && ++damage_count == kDamageConfirmationCount) {
      cause = ErrorCause::kDataLost;
      break;
    }
    if (response.ok()) cause = ErrorCause::kColdClassDown;
    if (error.code == ErrorCode::kWouldBlock || runtime.Now() + kReplyDuration >= deadline) break;
  }
  co_return MakeError(ErrorCode::kUnavailable, cause, "cannot read object {}: {}", range.object, error);
}

Task<> S3Proxy::WaitForUploadStart() {
  const TimePoint now = context_.runtime.Now();
  last_upload_start_time_ = std::max(now, last_upload_start_time_ + upload_interval_);
  co_await context_.runtime.Sleep(last_upload_start_time_ - now);
}

Task<Status> S3Proxy::PutObject(PutS3ObjectRequest request) {
  Semaphore::Permit permit = co_await upload_permits_.Acquire();
  co_await WaitForUploadStart();
  const TimePoint start_time = context_.runtime.Now();
  const ObjectId object = request.target;
  const std::vector<NodeInfo> stores = ListStores(object, 1);
  if (stores.empty()) co_return MakeError(ErrorCode::kUnavailable, "the cluster has no store");
  ROWAN_CO_ASSIGN_OR_RETURN(const PutS3ObjectResponse put,
                            co_await CallStore(stores.front(), std::move(request), kS3TransferTimeout));
  ROWAN_CO_RETURN_IF_ERROR(put.status);
  upload_interval_ =
      std::min<Duration>((context_.runtime.Now() - start_time) / (kMaxConcurrentUploadCount + 1), kMaxUploadInterval);
  permit = {};
  ROWAN_CO_ASSIGN_OR_RETURN(
      const InspectS3ObjectResponse stored,
      co_await CallStore(stores.front(), InspectS3ObjectRequest{object, /*verifies_content=*/true},
                         kS3TransferTimeout));
  ROWAN_CO_RETURN_IF_ERROR(stored.status);
  // The command that removes a class lists the bucket once the topology has spread, and so finds every earlier put.
  if (FindPlacementGroup(context_.cluster.topology(), object.placement.group())->is_closed) {
    co_return MakeError(ErrorCode::kUnavailable, "the class has been removed");
  }
  if (stored.copy.state == CopyState::kPresent && stored.digest == put.digest) co_return {};
  co_return MakeError(ErrorCode::kUnavailable, "the bucket has confirmed the put of object {}, but returns {}", object,
                      stored.copy.state == CopyState::kMissing ? "nothing" : "wrong bytes");
}

Task<> S3Proxy::QueueDeletions(std::vector<ObjectId> objects) {
  const std::vector<NodeInfo> stores = ListStores(objects.front(), 1);
  if (stores.empty()) co_return;
  std::ignore = co_await CallStore(stores.front(), DeleteS3ObjectsRequest{std::move(objects)}, options_.timeout);
}

}  // namespace rowan
