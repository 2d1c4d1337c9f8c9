#include "site/channel_reader.h"

#include <map>

namespace rowan {
namespace {

constexpr size_t kMaxUsedReleaseCount = 1024;

}  // namespace

ChannelReader::ChannelReader(NodeContext context)
    : context_(context),
      leases_(context.runtime,
              [context](LeaseSync sync, Duration timeout) {
                return context.cluster.GetGroupClient(kCatalogGroup).Call(SyncCatalogLeasesRequest{sync}, timeout);
              }),
      batcher_(context.runtime, {}, std::bind_front(&ChannelReader::SendBatch, this)) {}

Task<Result<ChannelState>> ChannelReader::ReadChannel(std::string channel, std::optional<HostReport> report,
                                                      LeaseClaim claim) {
  // One host's oversized request must not fail the batch that it would share with others.
  if (channel.size() > kMaxNameBytes) {
    co_return MakeError(ErrorCode::kNameTooLong, "channel name of {} bytes exceeds {}", channel.size(), kMaxNameBytes);
  }
  if (report && report->used_releases.size() > kMaxUsedReleaseCount) {
    co_return MakeError(ErrorCode::kTooLarge, "{} used releases exceed {}", report->used_releases.size(),
                        kMaxUsedReleaseCount);
  }
  if (report && report->idle_releases.size() > report->used_releases.size()) report->idle_releases.clear();
  if (report) report->host_name.resize(std::min(report->host_name.size(), kMaxNameBytes));
  ROWAN_CO_ASSIGN_OR_RETURN(ChannelState state, co_await batcher_.Submit({std::move(channel), std::move(report)}));
  state.lease = leases_.DelegateLease(claim, leases_.Accept(state.lease));
  co_return state;
}

Task<Result<std::vector<Result<ChannelState>>>> ChannelReader::SendBatch(std::vector<Item> items, Duration timeout) {
  ReadChannelsRequest request{.lease_holder = leases_.id()};
  std::map<std::string, size_t> indexes;
  for (Item& item : items) {
    if (indexes.try_emplace(item.channel, indexes.size()).second) request.channels.push_back(item.channel);
    if (item.report) request.host_reports.push_back(*std::move(item.report));
  }
  ++context_.runtime.metrics().GetValue("site_catalog_reads_total");
  const Result<std::vector<ChannelState>> states =
      co_await context_.cluster.GetGroupClient(kCatalogGroup).Call(request, timeout);
  if (!states.ok() || states->size() != request.channels.size()) {
    co_return MakeError(ErrorCode::kUnavailable, "{} cannot read the catalog: {}", context_.cluster.self().name,
                        states.ok() ? "the response has another channel count" : states.status().ToString());
  }
  std::vector<Result<ChannelState>> outcomes;
  outcomes.reserve(items.size());
  for (const Item& item : items) outcomes.emplace_back((*states)[indexes[item.channel]]);
  co_return outcomes;
}

}  // namespace rowan
