// Batches hosts' resolutions and reports into reads of the catalog. Each caller gets the result of a read that began
// after its call (I11), or kUnavailable within 2 s (I8).
#pragma once

#include <optional>

#include "cluster/cluster_view.h"
#include "rpc/schema/release_site.h"
#include "runtime/batcher.h"

namespace rowan {

class ChannelReader {
 public:
  explicit ChannelReader(NodeContext context);

  // The catalog records `report` before it reads the channel.
  Task<Result<ChannelState>> ReadChannel(std::string channel, std::optional<HostReport> report = std::nullopt);

 private:
  struct Item {
    std::string channel;
    std::optional<HostReport> report;
  };

  Task<Result<std::vector<Result<ChannelState>>>> SendBatch(std::vector<Item> items, Duration timeout);

  NodeContext context_;
  Batcher<Item, Result<ChannelState>> batcher_;
};

}  // namespace rowan
