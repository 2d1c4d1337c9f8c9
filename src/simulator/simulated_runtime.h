// The Runtime of one event loop of a simulated host. It aborts if another loop of the host uses it.
#pragma once

#include "runtime/load_hint.h"
#include "runtime/runtime.h"
#include "simulator/host_clock.h"

namespace rowan::simulator {

class SimulatedRuntime final : public Runtime {
 public:
  // What all loops of a host share. That includes the metrics, so that a test reads the host's sums from any loop.
  struct HostResources {
    Scheduler& scheduler;
    HostClock& clock;
    Duration& wall_time_offset;
    Network& network;
    Disk& disk;
    Metrics& metrics;
  };

  SimulatedRuntime(HostResources host, std::shared_ptr<SimulatedLoop> loop) : host_(host), loop_(std::move(loop)) {}

  TimePoint Now() override { return host_.clock.Now(); }
  WallTime GetWallTime() override { return Now().time_since_epoch() + host_.wall_time_offset; }
  // Sets the host's date forward. `Now` and all timers are unchanged.
  void AdvanceWallTime(Duration duration) const { host_.wall_time_offset += duration; }
  uint64_t GetRandom() override { return host_.scheduler.GetRandom(); }
  Network& network() override { return host_.network; }
  Disk& disk() override { return host_.disk; }
  Metrics& metrics() override { return host_.metrics; }

  Result<std::unique_ptr<ChildLoop>> StartLoop(const std::string& thread_name) override;
  std::shared_ptr<Mailbox> mailbox() const override { return loop_; }
  size_t GetCoreCount() override { return kCoreCount; }
  Duration GetBusyTime() override { return GetLoop().busy_time(); }
  void RaiseLoadLevel(uint8_t level, TimePoint now) override { load_hint_.RaiseLevel(level, now); }
  uint8_t GetLoadLevel() override { return load_hint_.GetLevel(Now()); }

  TimerId StartTimer(TimePoint deadline, std::function<void()> callback) override {
    return host_.clock.StartTimer(GetLoop(), deadline, std::move(callback));
  }
  void CancelTimer(TimerId id) override { host_.clock.CancelTimer(id); }
  Task<> Yield() override { co_await GetLoop().Yield(); }
  Task<> WaitForEndOfTurn() override { co_await GetLoop().WaitForEndOfTurn(); }

 private:
  class Child;

  static constexpr size_t kCoreCount = 8;

  SimulatedLoop& GetLoop() const {
    ROWAN_CHECK(host_.clock.MayUse(*loop_));
    return *loop_;
  }

  const HostResources host_;
  const std::shared_ptr<SimulatedLoop> loop_;
  LoadHint load_hint_;
};

}  // namespace rowan::simulator
