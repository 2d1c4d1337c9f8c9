#include "site/difference_relay.h"

#include "rpc/schema/site.h"
#include "site/site_options.h"

namespace rowan {
namespace {

constexpr Duration kShardTimeout = 5s;
constexpr Duration kPeerTimeout = 20s;

}  // namespace

void DifferenceRelay::SetSource(VolumeId volume, Address peer) {
  if (peer.empty()) {
    peers_.erase(volume);
  } else {
    peers_[volume] = std::move(peer);
  }
}

Task<Result<DifferencePage>> DifferenceRelay::ReadPage(const ReadDifferenceRequest& request) {
  return pages_.GetPage(EncodeToString(request), [&] { return FetchPage(request); });
}

Task<Result<DifferencePage>> DifferenceRelay::FetchPage(ReadDifferenceRequest request) {
  const auto peer = peers_.find(request.volume);
  if (peer == peers_.end()) {
    co_return co_await context_.cluster.GetGroupClient(request.group).Call(request, kShardTimeout);
  }
  const Address address = peer->second;
  co_return co_await context_.rpc_client.Call(address, RelayDifferenceRequest{std::move(request)}, kPeerTimeout,
                                              SiteOptions::kPeerSilenceTimeout);
}

}  // namespace rowan
