// A client host with the production client library, and file operations for the tests that drive it step by step.
#pragma once

#include "client/release/release_client.h"
#include "client/volume_client.h"
#include "simulation/simulated_cluster.h"

namespace rowan {

struct SimulatedClientOptions {
  // Of the gateway or site that is the first choice; a random one if empty.
  std::string preferred_server;
  bool allows_failover = true;
  Duration io_timeout = 60s;
  Duration renewal_interval = 1s;
  bool uses_write_back = false;
  DirectPathOptions direct_path;
};

// One client process. Destroying it is a crash; another object on the same host is a restart.
class SimulatedClient {
 public:
  SimulatedClient(SimulatedCluster& cluster, SimulatedHost& host, SimulatedClientOptions options = {});

  // Call one of them until it succeeds.
  Task<Status> OpenVolume(std::string volume_name);
  Task<Status> OpenChannel(std::string channel);

  SimulatedHost& host() { return host_; }
  Runtime& runtime() { return host_.runtime(); }
  ServerPool& pool() { return *pool_; }
  VolumeClient& volume() { return *volume_; }
  ViewReader& reader() { return volume_->reader(); }
  ReleaseClient& channel() { return *channel_; }

  Task<Result<InodeId>> CreateFile(std::string name, InodeId directory = kRootInode);
  // Writes the pattern of `write_id` (bench/data_pattern.h).
  Task<Result<MutationResult>> WritePattern(InodeId inode, ByteRange range, uint64_t write_id);

  // What the client reports as in use (I14).
  std::multiset<InodeId> held_inodes;
  std::multiset<ReleaseNumber> used_releases;

 private:
  Task<Status> ConnectPool(NodeKind kind, std::string channel = {});

  SimulatedCluster& cluster_;
  SimulatedHost& host_;
  SimulatedClientOptions options_;
  RpcClient rpc_client_;
  std::optional<ServerPool> pool_;
  std::unique_ptr<VolumeClient> volume_;
  std::unique_ptr<ReleaseClient> channel_;
};

// The write id of every byte of `range`: 0 for zeros, and kCorrupt unless the read is complete and has one id.
Task<Result<uint64_t>> ReadWriteId(ViewReader& reader, InodeId inode, ByteRange range);

}  // namespace rowan
