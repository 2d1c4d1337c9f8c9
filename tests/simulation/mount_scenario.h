// The fixture of the scenario tests with several live mounts.
#pragma once

#include "runtime/shared_memory.h"
#include "simulation/scenario.h"
#include "simulation/simulated_kernel.h"

namespace rowan {

class MountScenarioTest : public ScenarioTest {
 protected:
  struct Mount {
    explicit Mount(SimulatedClient& client) : client(client), kernel(client.runtime(), memory) {}

    SimulatedClient& client;
    const FileDescriptor memory_file = *SharedMemory::CreateFile("records");
    RetainedMemory memory{memory_file.get()};
    SimulatedKernel kernel;
    SimulatedKernel::Thread& thread =
        kernel.inspector().AddThread({7, /*is_inspectable=*/true, {.capabilities = UINT64_MAX}});
  };

  Mount& AddMount(const std::string& gateway = "gateway-0", bool uses_write_back = false) {
    Mount& mount = mounts_.emplace_back(MountVolume({.preferred_server = gateway}));
    const VolumeClientOptions options{.volume_name = kVolumeName,
                                      .host_name = mount.client.host().name(),
                                      .uses_write_back = uses_write_back,
                                      .chooses_gateway = false};
    EXPECT_THAT(Run(mount.kernel.Mount(mount.client.pool(), options)), IsOk());
    return mount;
  }
  SimulatedKernel::File OpenFile(Mount& mount, const std::string& name, uint32_t flags = O_RDONLY) {
    return *Run(mount.kernel.OpenUnchecked(mount.thread, Run(mount.kernel.Stat(mount.thread, name))->ino, flags));
  }
  uint64_t CountRequests(std::string_view method) {
    return cluster_->GetMetric(fmt::format("rpc_requests_total{{method=\"{}\"}}", method));
  }

  std::list<Mount> mounts_;
};

}  // namespace rowan
