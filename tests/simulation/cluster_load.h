// Runs every workload on a cluster, from client hosts that may crash and restart, and verifies the outcome.
#pragma once

#include <list>

#include "simulation/backup_workload.h"
#include "simulation/release_workload.h"

namespace rowan {

struct ClusterLoadOptions {
  uint64_t seed = 1;
  size_t volume_count = 1;
  size_t volume_client_count = 3;
  // Used only if the cluster has sites.
  size_t release_client_count = 2;
  // Otherwise some clients have no failover, or a short io_timeout.
  bool uses_default_clients = false;
  // Adds a volume with two clients for BackupWorkload.
  bool has_backups = false;
  // Adds a volume with a quota and two clients for MakeRefusalWorkload.
  bool has_quota = false;
  // Adds a volume with three clients for MakeDirectoryWorkload.
  bool has_directory_quotas = false;
};

class ClusterLoad {
 public:
  // Starts the clients. Those with a first choice use gateway-0, gateway-1 or site-0.
  ClusterLoad(SimulatedCluster& cluster, const ClusterLoadOptions& options);
  ~ClusterLoad();

  WorkloadContext& context() { return context_; }
  std::vector<std::string> ListClients() const;
  // After its host was killed.
  void StartClient(const std::string& name);

  // Call it when all faults have ended. Requires progress of every client, and then stops them. Checks that everything
  // acknowledged is there, on three stores, and that deleting it leaves no object behind.
  void Finish();

 private:
  struct LoadedVolume {
    VolumeInfo info;
    std::vector<std::unique_ptr<Workload>> workloads;
    std::unique_ptr<SimulatedClient> verifier;
  };
  struct ClientPlan {
    SimulatedClientOptions options;
    LoadedVolume* volume = nullptr;  // Null for a reader of releases.
  };

  SimulatedClientOptions DrawClientOptions(const std::vector<std::string>& server_names);
  void AddVolume(size_t index);
  BackupWorkload& AddRevertedVolume();
  void AddVolumeWithQuota();
  void AddVolumeWithDirectoryQuotas();
  void SetUpWorkloads(LoadedVolume& volume, size_t index);
  Task<> RunClient(std::string name);
  Task<> RunVolumeWorker(SimulatedClient& client, LoadedVolume& volume);
  Task<> RunReleaseWorker(SimulatedClient& client);
  Task<> WaitForNextOperation(SimulatedClient& client, Duration max_delay);
  Task<> AlternatePhases();

  void RequireProgress();
  Task<> VerifyWorkloads();
  Task<> DeleteEverything();
  Task<> DeleteSnapshots();

  SimulatedCluster& cluster_;
  ClusterLoadOptions options_;
  WorkloadContext context_;
  std::list<LoadedVolume> volumes_;
  std::optional<ReleaseWorkload> releases_;
  std::unique_ptr<SimulatedClient> release_verifier_;
  std::map<std::string, ClientPlan> clients_;
  double write_probability_ = 0;
  TaskGroup tasks_;
};

}  // namespace rowan
