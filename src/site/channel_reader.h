// Batches hosts' resolutions and reports into reads of the catalog. Each caller gets the result of a read that began
// after its call (I11), or kUnavailable within 2 s (I8).
#pragma once

#include <optional>

#include "cluster/cluster_view.h"
#include "lease/lease_relay.h"
#include "rpc/schema/release_site.h"
#include "runtime/batcher.h"

namespace rowan {

class ChannelReader {
 public:
  explicit ChannelReader(NodeContext context);

  // The catalog records `report` before it reads the channel.
  Task<Result<ChannelState>> ReadChannel(std::string channel, std::optional<HostReport> report = std::nullopt,
                                         LeaseClaim claim = {});

  // The site only passes leases on: a host asks again just once per release.
  LeaseRelay& leases() { return leases_; }

 private:
  struct Item {
    std::string channel;
    std::optional<HostReport> report;
  };

  Task<Result<std::vector<Result<ChannelState>>>> SendBatch(std::vector<Item> items, Duration timeout);

  NodeContext context_;
  LeaseRelay leases_;
  Batcher<Item, Result<ChannelState>> batcher_;
};

}  // namespace rowan
