// Random, overlapping faults, within what the promises cover.
//
// Faults that lose no synced data hit any host, in any number. Data is lost only on the victims: a minority of each
// cell and one store, and on gateways and sites, which have nothing irreplaceable. A meta server returns with an old
// disk only while its peers are reachable (journal/disk-rollback.md). Clock rates stay within 20% of each other.
#pragma once

#include "simulation/cluster_load.h"
#include "simulation/request_recorder.h"

namespace rowan {

// The volumes with this prefix may be deleted at any time, so no fault moves them.
inline constexpr std::string_view kTemporaryVolumePrefix = "temporary-";

class FaultInjector {
 public:
  // Enables a random subset of the fault kinds, because a few faults that repeat reach states that all at once do not.
  FaultInjector(SimulatedCluster& cluster, ClusterLoad& load, RequestRecorder& recorder, RandomSource random);

  // Starts faults for `duration`, and completes when all have ended.
  Task<> Run(Duration duration);

 private:
  using Fault = Task<> (FaultInjector::*)();

  Task<> CrashHost();
  Task<> CutPowerOfManyNodes();
  Task<> PauseHost();
  Task<> ChangeClockRate();
  Task<> PartitionHosts();
  Task<> IsolateFrozenServers();
  Task<> BlockLinks();
  Task<> MisrouteAddress();
  Task<> CutLinksOfMetaServer();
  Task<> SlowDownServer();
  Task<> StallDisk();
  Task<> DelayNetwork();
  Task<> DelayDisk();
  Task<> FailDisk();
  Task<> FillDisk();
  Task<> WipeDisk();
  Task<> RollBackDisk();
  Task<> CorruptDisk();
  Task<> FenceGateway();
  Task<> ReplaceNode();
  Task<> CollectGarbage();
  Task<> DuplicateRequests();
  Task<> MoveVolume();

  // Runs alone.
  Task<> RollBackMetaServer();
  Task<> DrainAndRemoveNode(std::string name);
  // Repeats a failed request.
  Task<ClusterStatus> GetClusterStatus(bool checks_nodes);
  bool IsDrained(const std::string& name, const ClusterStatus& status) const;
  void StartNode(const std::string& name);
  // A node whose identity is corrupt refuses to start, and an operator then replaces its disk.
  void WipeNodesThatCannotStart();

  // The result is empty if all candidates are stopped or paused.
  std::string ChooseIdleHost(std::vector<std::string> candidates);
  std::vector<std::string> ListHosts(bool includes_clients);
  std::vector<std::string> ListVictims();
  bool IsClient(const std::string& name) const;
  void StopHost(const std::string& name);
  Task<> RestartHostLater(std::string name);
  Task<> WaitForFaultDuration();

  SimulatedCluster& cluster_;
  std::map<std::string, uint64_t> start_counts_;  // By node name.
  ClusterLoad& load_;
  RequestRecorder& recorder_;
  RandomSource random_;
  std::vector<Fault> faults_;
  Duration max_fault_duration_;
  std::set<std::string> victims_;
  std::set<std::string> hosts_with_images_;
  std::set<std::string> paused_hosts_;
  std::set<std::string> fenced_gateways_;
  std::set<NodeKind> replaced_kinds_;
  std::set<std::string> moving_volumes_;
  // Replacements and moves, which may end only after all faults have.
  TaskGroup reconfigurations_;
  TaskGroup active_faults_;
};

}  // namespace rowan
