// The fixture of the scenario tests, which drive a cluster step by step.
#pragma once

#include <absl/cleanup/cleanup.h>

#include <list>

#include "rpc/schema/store.h"
#include "simulation/simulated_client.h"
#include "simulation/storage_audit.h"

namespace rowan {

class ScenarioTest : public testing::Test {
 protected:
  static constexpr char kVolumeName[] = "shots";
  static constexpr ByteRange kRange{4000, 9000};

  // Replaces any earlier cluster, and creates the volume `kVolumeName`.
  void StartCluster(const SimulatedClusterOptions& options = {}) {
    tasks_.Cancel();
    clients_.clear();
    cluster_.emplace(options);
    volume_ = cluster_->CreateVolume(kVolumeName);
  }

  // On a new host named client-N, without a volume or channel.
  SimulatedClient& AddClient(SimulatedClientOptions options = {}) {
    SimulatedHost& host = cluster_->AddClientHost(fmt::format("client-{}", client_host_count_++));
    return clients_.emplace_back(*cluster_, host, std::move(options));
  }
  SimulatedClient& MountVolume(SimulatedClientOptions options = {}, const std::string& volume_name = kVolumeName) {
    SimulatedClient& client = AddClient(std::move(options));
    EXPECT_THAT(Run(client.OpenVolume(volume_name)), IsOk());
    return client;
  }

  template <typename T>
  T Run(Task<T> task) {
    return cluster_->Run(std::move(task));
  }
  // Runs `task` in the background.
  template <typename T>
  Future<T> Start(Task<T> task) {
    Future<T> future;
    tasks_.Spawn(Fulfill(future, std::move(task)));
    return future;
  }
  SimulatedHost& GetHost(const std::string& name) { return cluster_->GetHost(name); }

  // With the pattern of `write_id` in kRange.
  InodeId CreateWrittenFile(SimulatedClient& client, const std::string& name, uint64_t write_id = 1) {
    const InodeId file = *Run(client.CreateFile(name));
    EXPECT_THAT(Run(client.WritePattern(file, kRange, write_id)), IsOk());
    return file;
  }
  Result<uint64_t> Read(SimulatedClient& client, InodeId file, ByteRange range = kRange) {
    return Run(ReadWriteId(client.reader(), file, range));
  }

  void CutPowerAndRestart(const std::vector<std::string>& node_names) {
    for (const std::string& name : node_names) GetHost(name).CutPower();
    for (const std::string& name : node_names) cluster_->StartNode(name);
  }
  // Lets the host `name` run for only 20 ms in every 420, until the task is cancelled.
  Task<> ThrottleHost(std::string name) {
    const absl::Cleanup resume = [&] { GetHost(name).Resume(); };
    while (true) {
      GetHost(name).Pause(/*freezes_clock=*/false);
      co_await cluster_->runtime().Sleep(400ms);
      GetHost(name).Resume();
      co_await cluster_->runtime().Sleep(20ms);
    }
  }
  // Blocks or unblocks what `source` sends to the nodes of `kind`.
  void SetLinksBlocked(const std::string& source, NodeKind kind, bool is_blocked) {
    for (const std::string& name : cluster_->ListNodes(kind)) {
      cluster_->simulator().SetLinkBlocked(source, name, is_blocked);
    }
  }
  // As `rowan gc`.
  void CollectGarbage() {
    for (const GroupId group : cluster_->shard_ids()) {
      EXPECT_THAT(Run(cluster_->CallShard(CollectGarbageRequest{group})), IsOk());
    }
    for (const std::string& name : cluster_->ListNodes(NodeKind::kStore)) {
      EXPECT_THAT(Run(cluster_->CallNode(name, CollectStoreGarbageRequest{})), IsOk());
    }
  }
  // Until every object of the volume has three copies, and the stores hold nothing else.
  Status WaitForCleanStorage() {
    return cluster_->WaitUntilOk([this] { return AuditStorage(*cluster_, {volume_}); });
  }

  std::optional<SimulatedCluster> cluster_;
  VolumeInfo volume_;

 private:
  template <typename T>
  static Task<> Fulfill(Future<T> future, Task<T> task) {
    future.Set(co_await task);
  }

  size_t client_host_count_ = 0;
  std::list<SimulatedClient> clients_;
  TaskGroup tasks_;
};

MATCHER_P(IsOkAndHolds, expected, "") {
  *result_listener << (arg.ok() ? fmt::format("value is {}", *arg) : "status is " + arg.status().ToString());
  return arg.ok() && *arg == static_cast<std::remove_cvref_t<decltype(*arg)>>(expected);
}

}  // namespace rowan
