// The store role: keeps immutable objects, and repairs and scrubs them.
#pragma once

#include <memory>

#include "cluster/cluster_view.h"

namespace rowan {

struct StoreOptions {
  // 0 is the size of the file system.
  uint64_t capacity_bytes = 0;
};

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
