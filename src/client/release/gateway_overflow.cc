#include "client/release/gateway_overflow.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <cmath>

#include "base/checksum.h"
#include "client/connection/near_servers.h"
#include "client/connection/server_list.h"
#include "client/connection/slow_servers.h"

namespace rowan {
namespace {

// A farm has three gateways per site.
constexpr size_t kMaxGatewayCount = 6;
// A search on a busy host misses near gateways, so the interval starts short and doubles.
constexpr Duration kMinSearchInterval = 2s;
constexpr Duration kMaxSearchInterval = 1min;
// Each part of a file of this size has one gateway, so that the gateways' caches do not all hold the same bytes.
constexpr uint64_t kPlacementBytes = 1 * kMiB;
constexpr Duration kMaxSiteQueueingDelay = 1ms;
// A gateway takes half of its reads if the site needs 1.2 times as long, and four fifths at 1.5 times.
constexpr double kShareExponent = 4;
// Keeps both estimates current.
constexpr double kMinShare = 1.0 / 16;
constexpr double kMaxSampleDivisor = 4;
// The parts of a gateway that needs this many times as long as the site go to the next gateway.
constexpr double kSlowGatewayRatio = 1.5;
constexpr double kSaturationShare = 0.2;
constexpr double kAveragedReadCount = 32;
constexpr Duration kSaturationDuration = 8s;
constexpr Duration kReadTimeout = 500ms;
constexpr Duration kFailedGatewayDelay = 2s;
// After this long without a read, the link may have been closed.
constexpr Duration kMaxIdleTime = 30s;

// Hosts that have the same gateways send a part of a file to the same one. So the gateways form fixed groups, and each
// caches only its share of the data. Returns a random group, with a probability in proportion to its size.
std::vector<Endpoint> ChooseGatewayGroup(Runtime& runtime, std::vector<Endpoint> gateways) {
  if (gateways.empty()) return {};
  std::ranges::sort(gateways, {}, &Endpoint::name);
  const size_t group_count = (gateways.size() + kMaxGatewayCount - 1) / kMaxGatewayCount;
  std::vector<Endpoint> group;
  for (size_t index = runtime.GetRandomBelow(gateways.size()) % group_count; index < gateways.size();
       index += group_count) {
    group.push_back(std::move(gateways[index]));
  }
  return group;
}

}  // namespace

GatewayOverflow::GatewayOverflow(ServerPool& sites, std::string channel, const ResponseTimeEstimator& site_estimator)
    : sites_(sites), channel_(std::move(channel)), site_estimator_(site_estimator) {
  tasks_.Spawn(FindGateways());
}

bool GatewayOverflow::IsSiteQueueing() const {
  const Duration round_trip_time = sites_.rpc_client().GetRoundTripTime(sites_.current_address());
  return site_estimator_.response_time() > round_trip_time * 3 / 2 + kMaxSiteQueueingDelay;
}

Task<std::optional<BufferList>> GatewayOverflow::TryRead(View view, InodeId inode, ByteRange range) {
  const std::shared_ptr<Gateway> gateway = IsSiteQueueing() ? ChooseGateway(view, inode, range.offset) : nullptr;
  gateway_share_ += ((gateway ? 1 : 0) - gateway_share_) / kAveragedReadCount;
  if (!gateway) co_return std::nullopt;
  if (gateway_share_ > kSaturationShare) saturation_end_time_ = runtime_.Now() + kSaturationDuration;

  gateway->last_use_time = runtime_.Now();
  ResponseTimeEstimator::Request request(gateway->estimator, range.length, runtime_.Now());
  Result<ReadResponse> response = co_await sites_.rpc_client().Call(
      gateway->address, ReadReleaseRequest{channel_, view, inode, range}, kReadTimeout);
  if (!response.ok() || response->data.size() != range.length) {
    // The gateway may not know the newest release yet.
    if (response.code() == ErrorCode::kNotFound) co_return std::nullopt;
    gateway->is_connected = false;
    gateway->avoidance_end_time = runtime_.Now() + kFailedGatewayDelay;
    co_return std::nullopt;
  }
  request.RecordResponse(runtime_.Now());
  read_bytes_ += range.length;
  co_return std::move(response->data);
}

// Returns null if the site should take this read.
auto GatewayOverflow::ChooseGateway(View view, InodeId inode, uint64_t offset) -> std::shared_ptr<Gateway> {
  const TimePoint now = runtime_.Now();
  const std::array<uint64_t, 3> key{view.volume.value(), inode.value(), offset / kPlacementBytes};
  absl::InlinedVector<std::pair<uint64_t, std::shared_ptr<Gateway>>, kMaxGatewayCount> candidates;
  size_t failed_count = 0;
  for (const std::shared_ptr<Gateway>& gateway : gateways_) {
    failed_count += gateway->has_failed ? 1 : 0;
    if (now < gateway->avoidance_end_time) continue;
    if (!gateway->is_connected || now > gateway->last_use_time + kMaxIdleTime) {
      gateway->is_connected = false;
      gateway->avoidance_end_time = now + kFailedGatewayDelay;
      tasks_.Spawn(Connect(gateway));
      continue;
    }
    const uint64_t score =
        ComputeChecksum({reinterpret_cast<const char*>(key.data()), sizeof(key)}, gateway->hash_seed);
    candidates.emplace_back(score, gateway);
  }
  if (gateways_.size() - failed_count <= candidate_count_ * 2 / 3 && now >= next_search_time_) {
    tasks_.Spawn(FindGateways());
  }
  std::ranges::sort(candidates, std::greater());
  constexpr uint64_t kResolution = 1024;
  const double draw = static_cast<double>(runtime_.GetRandomBelow(kResolution)) / kResolution;
  for (const auto& [score, gateway] : candidates) {
    const double ratio =
        ConvertToSeconds(gateway->estimator.response_time()) / ConvertToSeconds(site_estimator_.response_time());
    // A much slower gateway gets fewer samples, which would otherwise take most of the host's time.
    const double min_share = kMinShare / std::clamp(ratio, 1.0, kMaxSampleDivisor);
    if (draw < std::clamp(1 - std::pow(ratio, kShareExponent), min_share, 1 - kMinShare)) return gateway;
    if (ratio < kSlowGatewayRatio) break;
  }
  return nullptr;
}

// No read waits for a handshake.
Task<> GatewayOverflow::Connect(std::shared_ptr<Gateway> gateway) {
  gateway->has_failed = co_await MeasureResponseTime(sites_.rpc_client(), gateway->address) >= kProbeTimeout;
  if (gateway->has_failed) co_return;
  gateway->is_connected = true;
  gateway->avoidance_end_time = gateway->last_use_time = runtime_.Now();
}

Task<> GatewayOverflow::FindGateways() {
  search_interval_ = std::clamp(2 * search_interval_, kMinSearchInterval, kMaxSearchInterval);
  next_search_time_ = runtime_.Now() + search_interval_;
  const Address site = sites_.current_address();
  Result<ServerList> list = co_await FetchServerList(sites_.rpc_client(), site, kProbeTimeout);
  if (!list.ok()) co_return;
  std::vector<Endpoint> candidates = ChooseGatewayGroup(runtime_, std::move(list->gateways));
  candidate_count_ = candidates.size();
  // A remote site exists to keep its hosts' reads off the link to the gateways.
  candidates.push_back({.address = site});
  std::vector<Address> addresses =
      co_await FindNearServers(sites_.rpc_client(), std::move(candidates), &shortest_round_trip_);
  std::erase(addresses, site);
  // Load adds to a round trip, so a later search only adds to the gateways that work.
  std::erase_if(gateways_, [](const auto& gateway) { return gateway->has_failed; });
  for (const Address& address : addresses) {
    if (gateways_.size() < kMaxGatewayCount && std::ranges::count(gateways_, address, &Gateway::address) == 0) {
      gateways_.push_back(std::make_shared<Gateway>(address, ComputeChecksum(address)));
    }
  }
}

}  // namespace rowan
