// The fixture of the scenario tests, which drive a cluster step by step.
#pragma once

#include <list>

#include "simulation/simulated_client.h"

namespace rowan {

class ScenarioTest : public testing::Test {
 protected:
  static constexpr char kVolumeName[] = "shots";
  static constexpr ByteRange kRange{4000, 9000};

  // Also creates the volume `kVolumeName`.
  void StartCluster(const SimulatedClusterOptions& options = {}) {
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
