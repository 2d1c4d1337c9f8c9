// A server's link to the rest of the cluster: heartbeats to the catalog, the topology that they bring back (kept on
// disk, so that a node starts and serves without the catalog), volume locations, and observed commit points (I15).
//
// The node's main loop has the view that sends heartbeats, and each other loop has a replica. Every replica has applied
// the answer to a heartbeat before the next heartbeat acknowledges it.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "rpc/group_client.h"
#include "rpc/rpc_server.h"
#include "rpc/schema/topology.h"

namespace rowan {

class ClientThrottle;
class LoadMeter;
struct LoadReport;

struct ClusterViewOptions {
  // Used until a topology is known.
  std::vector<Address> catalog_addresses;
  Duration heartbeat_interval = 500ms;
};

enum class Access : uint8_t { kRead, kWrite };

class ClusterView {
 public:
  struct ReplicaSeed;

  ClusterView(Runtime& runtime, RpcClient& rpc_client, RpcServer& rpc_server, NodeInfo self,
              ClusterViewOptions options);
  // A replica. Start, CreateReplicaSeed, CollectLoad and the methods for the report are only for the main loop's view.
  ClusterView(Runtime& runtime, RpcClient& rpc_client, RpcServer& rpc_server, std::shared_ptr<ReplicaSeed> seed);
  ~ClusterView();

  std::shared_ptr<ReplicaSeed> CreateReplicaSeed();

  // Loads the saved state and starts heartbeats, without waiting for the catalog. Registers GetWitnessRecordRequest,
  // ListServersRequest and GetLoadRequest, and on a store WitnessRequest.
  Task<Status> Start();

  const NodeInfo& self() const;
  // Random, and chosen when the data directory is first used.
  DiskId disk_id() const;

  // Empty until one has been loaded or received. Do not keep references into it across a co_await.
  const Topology& topology() const;
  WaitQueue& topology_changed();
  // True once this process has received a topology from a confirmed catalog leader, not just loaded one from disk.
  bool is_topology_confirmed() const;
  // Sends the next heartbeat now: after kStaleEpoch, or when the report has news.
  void RequestHeartbeat();
  // Tells the catalog that this store is about to stop cleanly. It gives up after a second.
  Task<> AnnounceStop();
  // True while this node is in maintenance, and so should lead no group. The view itself then redirects the hosts.
  bool ShouldHandOver() const;
  // Called for each heartbeat.
  void SetReportFiller(std::function<void(NodeReport&)> filler);
  // `refresher` runs before the report of each heartbeat. With `is_check`, the report answers a CheckNodeRequest
  // instead, and `refresher` may take up to kNodeCheckDuration.
  void SetReportRefresher(std::function<Task<>(bool is_check)> refresher);
  Task<> RefreshReport(bool is_check);
  // Whether the last probe found the disk full, failing or stalled. RefreshDiskProblem probes it now.
  std::optional<Problem> FindDiskProblem() const;
  Task<> RefreshDiskProblem();
  // What the next heartbeat would say.
  NodeReport CreateReport() const;
  // Sets NodeReport::http_address.
  void SetHttpAddress(Address address);
  // True if a heartbeat has succeeded within the last 2 s, less `margin`.
  bool HasCatalogContact(Duration margin = {}) const;
  // Of this loop, and the sum over all loops.
  LoadMeter& load_meter();
  Task<LoadReport> CollectLoad();
  // All loops share it.
  ClientThrottle& client_throttle();
  // Logical bytes that the stores can still take, as of the last heartbeat.
  uint64_t GetAvailableBytes() const;
  // Whether that is too little to count on for buffered writes.
  bool AreStoresNearlyFull() const;
  // As of the last heartbeat; empty except on a gateway.
  const GatewayLoads& gateway_loads() const;

  // Valid as long as this object, and follows membership changes.
  GroupClient& GetGroupClient(GroupId group);

  // From the cache, without waiting; null on a miss. Valid until the next co_await.
  const VolumeInfo* FindCachedVolume(VolumeId volume);
  // From the cache or else the catalog. kStale if the volume was deleted, kUnavailable without a catalog.
  Task<Result<VolumeInfo>> FindVolume(VolumeId volume);
  // A fresh read of the catalog. kNotFound names the volume.
  Task<Result<VolumeInfo>> FindVolumeByName(std::string name);
  // After kVolumeMoved.
  void ForgetVolume(VolumeId volume);

  // Servers and administrators pass; a client needs a grant. Cheap enough for every request. Without recent contact
  // with the catalog a missing grant is kUnavailable, so that the client tries another server. A path grant
  // does not suffice.
  Status CheckAccess(const PeerIdentity& peer, GrantScope scope, const std::string& target_name, Access access) const;
  // The same for a request that confines the client of a path grant itself. Returns that grant, and otherwise null.
  Result<const Grant*> CheckTreeAccess(const PeerIdentity& peer, const VolumeInfo& volume, Access access) const;
  bool IsRootSquashed(const PeerIdentity& peer, const std::string& volume_name) const;
  bool HasVolumeRight(const PeerIdentity& peer, const std::string& volume_name, bool Grant::* right) const;
  // Null if there is none, and for a peer that is not a client. Valid until the topology changes.
  const Grant* FindVolumeGrant(const PeerIdentity& peer, const std::string& volume_name) const;

  // Raises the record of commit points, which is flushed within 100 ms.
  void ObserveCommitPoint(GroupId group, CommitPoint commit_point);
  // Also flushes it now. kOutcomeUnknown if the disk fails or stalls.
  Task<Status> FlushCommitPoint(GroupId group, CommitPoint commit_point);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

// What every server is built from. A server has a constructor (NodeContext, Options) and `Task<Status> Start()`, which
// recovers its state and registers its handlers without waiting for other nodes. The RpcServer is stopped before the
// server is destroyed.
struct NodeContext {
  Runtime& runtime;
  RpcClient& rpc_client;
  RpcServer& rpc_server;
  ClusterView& cluster;
};

}  // namespace rowan
