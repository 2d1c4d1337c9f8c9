// The store role: keeps immutable objects, and repairs and scrubs them.
#pragma once

#include <memory>

#include "cluster/cluster_view.h"
#include "store/store_options.h"

namespace rowan {

class StoreServer {
 public:
  StoreServer(NodeContext context, StoreOptions options);
  ~StoreServer();

  Task<Status> Start();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace rowan
