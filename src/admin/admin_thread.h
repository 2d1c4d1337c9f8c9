// An AdminClient on a thread of its own, for a command that talks to two clusters: an event loop has the credentials
// of only one.
#pragma once

#include <future>
#include <thread>

#include "admin/admin_client.h"
#include "runtime/cross_loop.h"

namespace rowan {

// What coroutines use of an AdminClient.
struct ClusterAccess {
  GroupDirectory& groups;
  ServerPool& gateways;
  bool is_client = false;  // As AdminClient::IsClient: `groups` cannot be used.
};

class AdminThread {
 public:
  // Blocks until the client is open. Its gateway pool gets `pool_options`.
  static Result<std::unique_ptr<AdminThread>> Start(const ConnectionOptions& options,
                                                    const ServerPoolOptions& pool_options);
  // Cancels the calls in progress.
  ~AdminThread();

  Remote<ClusterAccess> remote() const { return remote_; }

 private:
  Status Run(const ConnectionOptions& options, const ServerPoolOptions& pool_options);

  std::promise<Status> started_;
  // The thread sets these two before `started_`.
  Remote<ClusterAccess> remote_{nullptr};
  Future<Empty>* stop_requested_ = nullptr;
  std::thread thread_;
};

}  // namespace rowan
