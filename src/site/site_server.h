// The site role: stages releases and serves them.
#pragma once

#include <memory>

#include "cluster/cluster_view.h"
#include "site/site_options.h"

namespace rowan {

class SiteServer {
 public:
  SiteServer(NodeContext context, SiteOptions options);
  ~SiteServer();

  Task<Status> Start();
  // For a planned stop: see WorkerGroup::Drain.
  Task<> Drain();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace rowan
