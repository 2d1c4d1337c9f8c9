#include "gateway/released_views.h"

#include "rpc/schema/release_admin.h"

namespace rowan {
namespace {

constexpr Duration kMaxAge = 30s;
constexpr Duration kRefreshInterval = 20s;
// Bounds the catalog reads that requests for unknown views cause.
constexpr Duration kMinRefreshInterval = 1s;
constexpr Duration kRefreshTimeout = 2s;

}  // namespace

bool ReleasedViews::Contains(const std::string& channel, View view) const {
  const auto views = views_by_channel_.find(channel);
  return views != views_by_channel_.end() && views->second.contains(view) && runtime_.Now() < expiry_time_;
}

Task<Status> ReleasedViews::CheckView(const std::string& channel, View view) {
  const bool is_known = Contains(channel, view);
  if (refresh_.size() == 0 &&
      runtime_.Now() >= last_request_time_ + (is_known ? kRefreshInterval : kMinRefreshInterval)) {
    last_request_time_ = runtime_.Now();
    refresh_.Spawn(Refresh());
  }
  if (!is_known) co_await refresh_.Join();
  if (is_known || Contains(channel, view)) co_return {};
  co_return MakeError(ErrorCode::kNotFound, "{} knows no release of channel {:?} with snapshot {} of volume {}",
                      cluster_.self().name, channel, view.snapshot, view.volume);
}

Task<> ReleasedViews::Refresh() {
  const auto channels = co_await cluster_.GetGroupClient(kCatalogGroup).Call(ListChannelsRequest(), kRefreshTimeout);
  if (!channels.ok()) co_return;
  expiry_time_ = last_request_time_ + kMaxAge;
  views_by_channel_.clear();
  for (const ChannelOverview& channel : *channels) {
    for (const ReleaseOverview& overview : channel.releases) {
      for (const ReleasedVolume& volume : overview.release.volumes) views_by_channel_[channel.name].insert(volume.view);
    }
  }
}

}  // namespace rowan
