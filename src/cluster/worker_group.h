// The workers of a gateway, site, store or shard. A worker is an event loop with its own connections, to clients and to
// other nodes. The main loop is the first one; the others start when the load first needs them, and later only sleep.
// An overloaded gateway or site has one more for its light links.
//
// A worker registers handlers for the frequent requests, and the others are forwarded to the main loop. All connections
// of one client reach the same worker, and a client moves by reconnecting, which fails none of its calls.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "cluster/cluster_view.h"
#include "cluster/light_links.h"
#include "cluster/worker_balancer.h"

namespace rowan {

// A role's part of one worker.
class Worker {
 public:
  virtual ~Worker() = default;
  // For a planned stop: see LeaseRelay::Close.
  virtual Task<> ReturnLeases() { co_return; }
  virtual bool ForwardsAllRequests() const { return false; }
};

// Takes only the sockets and the cipher off the main loop. That pays for bulk data, but not for short requests.
class ForwardingWorker final : public Worker {
 public:
  bool ForwardsAllRequests() const override { return true; }
};

class WorkerGroup {
 public:
  // Runs on the new worker's loop. What it refers to must outlive the group. `index` is 0 for the main loop.
  using WorkerFactory = std::function<std::unique_ptr<Worker>(NodeContext context, size_t index)>;

  using PeerFilter = std::function<bool(const PeerIdentity& peer)>;

  // The main loop must have registered its other handlers. `stays_on_main_loop` may be null, and runs on that loop.
  WorkerGroup(NodeContext main, const WorkerOptions& options, WorkerFactory create_worker,
              PeerFilter stays_on_main_loop = nullptr);
  ~WorkerGroup();

  // For a planned stop. Every worker refuses new requests, returns its leases and finishes its requests in progress.
  Task<> Drain();

 private:
  class Member;

  struct Handle {
    Remote<Member> member;
    Remote<RpcServer> server;
  };

  std::optional<Remote<RpcServer>> RouteConnection(const PeerIdentity& peer, const Hello& hello);
  Task<> BalanceLoad();
  Task<> StartActiveWorkers();
  Task<bool> TryStartWorker(size_t index);
  // In the order of `workers_`.
  Task<std::vector<WorkerLoad>> MeasureLoads();

  const NodeContext main_;
  const WorkerFactory create_worker_;
  const PeerFilter stays_on_main_loop_;
  WorkerBalancer balancer_;
  LightLinkSelector light_links_;
  const bool spreads_short_requests_;
  const std::unique_ptr<Member> main_member_;
  CallReceiver<Member> main_receiver_;
  std::vector<std::unique_ptr<LoopOwner<Member>>> loops_;
  // By worker index, so the light worker is last.
  std::map<size_t, Handle> workers_;
  // The latest ones, by link id.
  std::map<uint64_t, LinkMove> moves_;
  TaskGroup tasks_;
};

}  // namespace rowan
