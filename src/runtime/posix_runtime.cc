#include "runtime/posix_runtime.h"

#include <openssl/rand.h>
#include <pthread.h>

#include <array>
#include <list>
#include <system_error>
#include <thread>

#include "base/codec.h"
#include "runtime/cross_loop.h"
#include "runtime/descriptor_limit.h"
#include "runtime/posix/event_loop.h"
#include "runtime/posix/poll_policy.h"
#include "runtime/posix/posix_disk.h"
#include "runtime/posix/posix_network.h"
#include "runtime/posix/worker_pool.h"

namespace rowan {
namespace {

constexpr size_t kMaxBlockingThreadCount = 64;
constexpr size_t kMaxThreadNameLength = 15;
constexpr Duration kMetricsTimeout = 1s;

// Cryptographically secure, because secrets come from it, and peers see its other values as ids.
class RandomGenerator {
 public:
  uint64_t Draw() {
    if (remaining_count_ == 0) {
      ROWAN_CHECK(RAND_bytes(reinterpret_cast<unsigned char*>(values_.data()), sizeof(values_)) == 1);
      remaining_count_ = values_.size();
    }
    return values_[--remaining_count_];
  }

 private:
  std::array<uint64_t, 128> values_{};
  size_t remaining_count_ = 0;
};

class LinuxRuntime final : public PosixRuntime {
 public:
  explicit LinuxRuntime(std::unique_ptr<EventLoop> loop) : loop_(std::move(loop)) {}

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
  uint64_t GetRandom() override { return random_generator_.Draw(); }

  Network& network() override {
    ROWAN_CHECK(network_ != nullptr);
    return *network_;
  }
  Disk& disk() override {
    ROWAN_CHECK(disk_ != nullptr);
    return *disk_;
  }
  Metrics& metrics() override { return metrics_; }
  Task<Metrics::Values> CollectMetrics() override;

  Result<std::unique_ptr<ChildLoop>> StartLoop(const std::string& thread_name) override;
  std::shared_ptr<Mailbox> mailbox() const override { return loop_->mailbox(); }
  size_t GetCoreCount() override { return CountUsableCores(); }
  Duration GetBusyTime() override { return loop_->GetBusyTime(); }
  void RaiseLoadLevel(uint8_t level, TimePoint now) override { loop_->load_hint()->RaiseLevel(level, now); }
  uint8_t GetLoadLevel() override { return loop_->load_hint()->GetLevel(Now()); }

  TimerId StartTimer(TimePoint deadline, std::function<void()> callback) override {
    return loop_->StartTimer(deadline, std::move(callback));
  }
  void CancelTimer(TimerId id) override { loop_->CancelTimer(id); }
  Task<> Yield() override { return loop_->Yield(); }
  Task<> WaitForEndOfTurn() override { return loop_->WaitForEndOfTurn(); }

  void Run(Task<> task) override { loop_->Run(std::move(task)); }
  bool is_polling_enabled() const override { return is_polling_enabled_; }
  void EnablePolling() override {
    is_polling_enabled_ = true;
    loop_->EnablePolling();
  }
  void SetBatchDelay(Duration delay) override { loop_->SetBatchDelay(batch_delay_ = delay); }
  std::unique_ptr<DescriptorWatcher> Watch(int descriptor) override { return loop_->Watch(descriptor); }
  Task<int> WaitForTerminationSignal() override { return loop_->WaitForTerminationSignal(); }

  Task<> RunBlocking(std::function<void()> function) override {
    const Future<Empty> completed;
    blocking_workers_.Submit(std::move(function), [completed] { completed.Set({}); });
    co_await completed.Get();
  }

 private:
  class LoopThread;

  struct Child {
    Remote<LinuxRuntime> runtime;
    Metrics::Values last_values;
  };

  const std::unique_ptr<EventLoop> loop_;
  Metrics metrics_;
  std::list<Child> children_;
  bool is_polling_enabled_ = false;
  Duration batch_delay_{};
  RandomGenerator random_generator_;
  std::unique_ptr<Network> network_;
  std::unique_ptr<Disk> disk_;
  WorkerPool blocking_workers_{*loop_, "blocking", kMaxBlockingThreadCount};
  CallReceiver<LinuxRuntime> receiver_{*this, *this};
};

class LinuxRuntime::LoopThread final : public ChildLoop {
 public:
  LoopThread(std::unique_ptr<LinuxRuntime> runtime, Child& entry) : runtime_(std::move(runtime)), entry_(entry) {}

  Status Start(const std::string& name) {
    try {
      thread_ = std::thread([this, name] {
        pthread_setname_np(pthread_self(), name.substr(0, kMaxThreadNameLength).c_str());
        runtime_->PosixRuntime::Run(stop_requested_.Get());
        runtime_.reset();
      });
    } catch (const std::system_error& error) {
      return MakeSystemError(error.code().value(), fmt::format("cannot start thread {:?}", name));
    }
    return {};
  }

  Runtime& runtime() override { return *runtime_; }

  void Stop(absl::AnyInvocable<void()> clean_up) override {
    runtime_->mailbox()->Post([&] {
      clean_up();
      stop_requested_.Set({});
    });
    thread_.join();
    // The loop's gauges end with it, but a sum of counters must not decrease.
    std::erase_if(entry_.last_values,
                  [](const auto& value) { return value.first.find("_total") == std::string::npos; });
  }

 private:
  std::unique_ptr<LinuxRuntime> runtime_;
  Child& entry_;
  Future<Empty> stop_requested_;
  std::thread thread_;
};

Result<std::unique_ptr<ChildLoop>> LinuxRuntime::StartLoop(const std::string& thread_name) {
  ROWAN_ASSIGN_OR_RETURN(std::unique_ptr<EventLoop> loop, EventLoop::Create(loop_->load_hint()));
  auto child = std::make_unique<LinuxRuntime>(std::move(loop));
  if (network_ != nullptr) child->network_ = SharePosixNetwork(*child->loop_, *network_);
  if (disk_ != nullptr) {
    ROWAN_ASSIGN_OR_RETURN(child->disk_, SharePosixDisk(*child->loop_, *disk_));
  }
  if (is_polling_enabled_) child->EnablePolling();
  child->SetBatchDelay(batch_delay_);
  Child& entry = children_.emplace_back(child->receiver_.remote());
  auto thread = std::make_unique<LoopThread>(std::move(child), entry);
  if (const Status status = thread->Start(thread_name); !status.ok()) {
    children_.pop_back();
    return status;
  }
  return std::unique_ptr<ChildLoop>(std::move(thread));
}

Task<Metrics::Values> LinuxRuntime::CollectMetrics() {
  const auto collect = [](LinuxRuntime& child) -> Task<Result<Metrics::Values>> {
    co_return co_await child.CollectMetrics();
  };
  const auto refresh = [&](Child& child) -> Task<> {
    Result<Metrics::Values> values = co_await child.runtime.Call(*this, collect);
    if (values.ok()) child.last_values = *std::move(values);
  };
  TaskGroup refreshes;
  for (Child& child : children_) refreshes.Spawn(refresh(child));
  co_await JoinWithTimeout(*this, refreshes, kMetricsTimeout);
  Metrics::Values sums = metrics_.values();
  for (const Child& child : children_) {
    for (const auto& [name, value] : child.last_values) sums[name] += value;
  }
  co_return sums;
}

}  // namespace

Result<std::unique_ptr<PosixRuntime>> PosixRuntime::Create(const PosixRuntimeOptions& options) {
  RaiseDescriptorLimit();
  ROWAN_ASSIGN_OR_RETURN(std::unique_ptr<EventLoop> loop, EventLoop::Create());
  auto runtime = std::make_unique<LinuxRuntime>(std::move(loop));
  ROWAN_RETURN_IF_ERROR(runtime->Initialize(options));
  return std::unique_ptr<PosixRuntime>(std::move(runtime));
}

}  // namespace rowan
