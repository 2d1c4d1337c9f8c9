// The site role: stages releases and serves them.
#pragma once

#include <memory>

#include "cluster/cluster_view.h"
#include "payload/payload_client.h"

namespace rowan {

struct SiteOptions {
  // The bound on staged payload; 0 is most of the file system.
  uint64_t capacity_bytes = 0;
  PayloadOptions payload;
};

class SiteServer {
 public:
  SiteServer(NodeContext context, SiteOptions options);
  ~SiteServer();

  Task<Status> Start();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace rowan
