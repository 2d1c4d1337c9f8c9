#include "simulator/simulator.h"

#include <cstdlib>
#include <map>

#include "base/log.h"
#include "simulator/simulated_disk.h"
#include "simulator/simulated_network.h"
#include "simulator/simulated_runtime.h"

namespace rowan {
namespace simulator {
namespace {

constexpr char kControllerName[] = "controller";
constexpr WallTime kInitialWallTime = 1'800'000'000s;
// Hosts have booted at different times, so code that compares the clocks of two hosts fails.
constexpr Duration kMinUptime = 1h;
constexpr Duration kMaxExtraUptime = 100h;

class Host final : public SimulatedHost {
 public:
  Host(NetworkFabric& fabric, const std::string& name, Role role)
      : scheduler_(fabric.scheduler),
        clock_(scheduler_, name, TimePoint(kMinUptime + Duration(scheduler_.GetRandomBelow(kMaxExtraUptime.count())))),
        wall_time_offset_(kInitialWallTime + scheduler_.now() - clock_.Now().time_since_epoch()),
        network_(fabric, clock_, role),
        disk_(scheduler_, clock_),
        runtime_({scheduler_, clock_, wall_time_offset_, network_, disk_, metrics_}, clock_.first_loop()) {}

  const std::string& name() const override { return clock_.host_name(); }
  bool is_running() const override { return process_.size() > 0; }
  Runtime& runtime() override { return runtime_; }
  SimulatedNetwork& network() { return network_; }

  void Start(Program program) override {
    ROWAN_CHECK(!is_running());
    network_.SetPower(true);
    process_.Spawn(RunProgram(std::move(program)));
  }
  void Kill() override {
    process_.Cancel();
    network_.CloseAll();
    clock_.Resume();
  }
  void CutPower() override {
    network_.SetPower(false);
    Kill();
    disk_.LosePower();
  }
  void Pause(bool freezes_clock) override { clock_.Pause(freezes_clock); }
  void Resume() override { clock_.Resume(); }
  void SetClockRate(double rate) override { clock_.SetRate(rate); }

  void WipeDisk() override { GetIdleDisk().Wipe(); }
  void SaveDiskImage() override { GetIdleDisk().SaveImage(); }
  void RestoreDiskImage() override { GetIdleDisk().RestoreImage(); }
  bool CorruptDisk(const std::string& path_prefix) override { return disk_.Corrupt(path_prefix); }
  void SetDiskCapacity(uint64_t capacity_bytes) override { disk_.SetCapacity(capacity_bytes); }
  void SetDiskErrorProbability(double probability) override { disk_.SetErrorProbability(probability); }
  void SetDiskStalled(bool is_stalled) override { disk_.SetStalled(is_stalled); }
  void SetDiskLatency(Duration max_latency) override { disk_.SetLatency(max_latency); }

 private:
  Task<> RunProgram(Program program) {
    co_await clock_.Delay(0s);  // Starts in an event of this host, not in the caller's.
    co_await program(runtime_);
  }
  SimulatedDisk& GetIdleDisk() {
    ROWAN_CHECK(!is_running());
    return disk_;
  }

  Scheduler& scheduler_;
  HostClock clock_;
  Duration wall_time_offset_;
  SimulatedNetwork network_;
  SimulatedDisk disk_;
  Metrics metrics_;
  SimulatedRuntime runtime_;
  TaskGroup process_;
};

bool IsLogEnabled() {
  const char* value = std::getenv("ROWAN_SIMULATION_LOG");
  return value != nullptr && std::string_view(value) == "1";
}

}  // namespace
}  // namespace simulator

struct Simulator::State {
  explicit State(uint64_t seed) : scheduler(seed) {}

  simulator::Host& GetHost(const std::string& name) {
    const auto host = hosts.find(name);
    ROWAN_CHECK(host != hosts.end());
    return host->second;
  }

  simulator::Scheduler scheduler;
  simulator::NetworkFabric fabric{scheduler};
  std::map<std::string, simulator::Host> hosts;
};

Simulator::Simulator(uint64_t seed) : state_(std::make_unique<State>(seed)) {
  AddHost(simulator::kControllerName, Role::kAdmin);
  SetLogLevel(simulator::IsLogEnabled() ? LogLevel::kDebug : LogLevel::kOff);
  SetLogPrefix([&scheduler = state_->scheduler] {
    return fmt::format("[{:.6f} {}] ", ConvertToSeconds(scheduler.now()), scheduler.current_host_name());
  });
}

Simulator::~Simulator() {
  // Every process ends before any host is destroyed, because closing a connection refers to the peer's host.
  for (auto& [name, host] : state_->hosts) host.Kill();
  SetLogPrefix({});
}

SimulatedHost& Simulator::AddHost(const std::string& name, Role role) {
  const auto [host, is_new] = state_->hosts.try_emplace(name, state_->fabric, name, role);
  ROWAN_CHECK(is_new);
  return host->second;
}

SimulatedHost& Simulator::GetHost(const std::string& name) { return state_->GetHost(name); }

void Simulator::SetLinkBlocked(const std::string& source, const std::string& destination, bool is_blocked) {
  const std::pair link(&state_->GetHost(source).network(), &state_->GetHost(destination).network());
  if (is_blocked) {
    state_->fabric.blocked_links.insert(link);
  } else {
    state_->fabric.blocked_links.erase(link);
  }
}

void Simulator::UnblockAllLinks() { state_->fabric.blocked_links.clear(); }

void Simulator::SetMisroute(const std::string& name, const std::string& target) {
  state_->fabric.misroutes[name] = target;
}

void Simulator::SetNetworkLatency(Duration max_latency) { state_->fabric.max_latency = max_latency; }

void Simulator::SetHostLink(const std::string& name, HostLink link) { state_->fabric.hosts.at(name)->SetLink(link); }

void Simulator::SetConnectionObserver(ConnectionObserver observer) {
  state_->fabric.observe_connection = std::move(observer);
}

Runtime& Simulator::runtime() { return GetHost(simulator::kControllerName).runtime(); }

uint64_t Simulator::GetTraceHash() const { return state_->scheduler.trace_hash(); }

void Simulator::RunFor(Duration duration) {
  const Duration deadline = state_->scheduler.now() + duration;
  RunReadyTasks();
  while (state_->scheduler.RunNextEvent(deadline)) {
  }
}

bool Simulator::RunUntilComplete(Task<> task, Duration timeout) {
  const Duration deadline = state_->scheduler.now() + timeout;
  TaskGroup group;
  group.Spawn(std::move(task));
  RunReadyTasks();
  while (group.size() > 0 && state_->scheduler.RunNextEvent(deadline)) {
  }
  return group.size() == 0;
}

}  // namespace rowan
