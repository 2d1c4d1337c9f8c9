#include "runtime/posix_runtime.h"

#include <sys/resource.h>

#include <random>

#include "base/codec.h"
#include "runtime/posix/event_loop.h"
#include "runtime/posix/posix_disk.h"
#include "runtime/posix/posix_network.h"
#include "runtime/posix/worker_pool.h"

namespace rowan {
namespace {

constexpr size_t kMaxBlockingThreadCount = 64;

// The usual soft limit of 1,024 is below a node's connection count.
void RaiseDescriptorLimit() {
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

// 256 bits of seed, because random ids must not collide between any two runs of any two nodes.
std::mt19937_64 CreateRandomGenerator() {
  std::random_device device("/dev/urandom");
  std::seed_seq seed{device(), device(), device(), device(), device(), device(), device(), device()};
  return std::mt19937_64(seed);
}

class LinuxRuntime final : public PosixRuntime {
 public:
  Status Initialize(const PosixRuntimeOptions& options) {
    if (options.tls) {
      ROWAN_ASSIGN_OR_RETURN(network_, CreatePosixNetwork(*loop_, *options.tls));
    }
    if (!options.data_directory.empty()) {
      ROWAN_ASSIGN_OR_RETURN(disk_, OpenPosixDisk(*loop_, options.data_directory));
    }
    return {};
  }

  TimePoint Now() override { return EventLoop::Now(); }
  WallTime GetWallTime() override { return std::chrono::system_clock::now().time_since_epoch(); }
  uint64_t GetRandom() override { return random_generator_(); }

  Network& network() override {
    ROWAN_CHECK(network_ != nullptr);
    return *network_;
  }
  Disk& disk() override {
    ROWAN_CHECK(disk_ != nullptr);
    return *disk_;
  }

  TimerId StartTimer(TimePoint deadline, std::function<void()> callback) override {
    return loop_->StartTimer(deadline, std::move(callback));
  }
  void CancelTimer(TimerId id) override { loop_->CancelTimer(id); }
  Task<> Yield() override { return loop_->Yield(); }
  Task<> WaitForEndOfTurn() override { return loop_->WaitForEndOfTurn(); }

  void Run(Task<> task) override { loop_->Run(std::move(task)); }
  void EnablePolling() override { loop_->EnablePolling(); }
  std::unique_ptr<DescriptorWatcher> Watch(int descriptor) override { return loop_->Watch(descriptor); }
  Task<int> WaitForTerminationSignal() override { return loop_->WaitForTerminationSignal(); }

  Task<> RunBlocking(std::function<void()> function) override {
    const Future<Empty> completed;
    blocking_workers_.Submit(std::move(function), [completed] { completed.Set({}); });
    co_await completed.Get();
  }

 private:
  const std::unique_ptr<EventLoop> loop_ = EventLoop::Create();
  std::mt19937_64 random_generator_ = CreateRandomGenerator();
  std::unique_ptr<Network> network_;
  std::unique_ptr<Disk> disk_;
  WorkerPool blocking_workers_{*loop_, "blocking", kMaxBlockingThreadCount};
};

}  // namespace

Result<std::unique_ptr<PosixRuntime>> PosixRuntime::Create(const PosixRuntimeOptions& options) {
  RaiseDescriptorLimit();
  auto runtime = std::make_unique<LinuxRuntime>();
  ROWAN_RETURN_IF_ERROR(runtime->Initialize(options));
  return std::unique_ptr<PosixRuntime>(std::move(runtime));
}

}  // namespace rowan
