// The CallerInspector of a simulated host.
#pragma once

#include <map>

#include "fuse/caller/caller_inspector.h"

namespace rowan {

struct SimulatedThread {
  pid_t id = 0;
  bool is_inspectable = false;
  CallerCredentials credentials;
  WaitState wait_state = WaitState::kOther;
  // SimulatedKernel sets the rest.
  SystemCall call;
  RequestOrigin origin;
  bool is_preempted = false;        // Between a reply and its effect.
  bool is_cpu_descheduled = false;  // The same, by a hypervisor, so that its CPU time grows.
  std::string later_bytes;          // Of the write in progress.
};

class SimulatedCallers final : public CallerInspector {
 public:
  explicit SimulatedCallers(Runtime& runtime) : runtime_(runtime) {}

  SimulatedThread& AddThread(const SimulatedThread& thread) { return threads_[thread.id] = thread; }
  size_t memory_read_count() const { return memory_read_count_; }

  Task<RequestOrigin> FindRequestOrigin(pid_t id) override { co_return Find(id) ? Find(id)->origin : RequestOrigin(); }
  Task<SystemCall> FindSystemCall(pid_t id, WaitingRequest) override {
    co_return Find(id) ? Find(id)->call : SystemCall();
  }
  Task<std::optional<uint64_t>> CountWriteCalls(pid_t) override { co_return std::nullopt; }
  Task<CallLayout> FindReadLayout(pid_t, size_t) override { co_return CallLayout(); }
  Task<std::optional<Buffer>> FindLaterParts(CallPart write, bool, size_t) override {
    ++memory_read_count_;
    const SimulatedThread* thread = Find(write.thread_id);
    if (thread == nullptr || thread->call.offset != write.range.offset) co_return std::nullopt;
    co_return Buffer::Copy(thread->later_bytes);
  }
  std::optional<CallerCredentials> FindCredentials(pid_t id) override {
    return Find(id) ? std::optional(Find(id)->credentials) : std::nullopt;
  }
  std::optional<ThreadActivity> FindActivity(pid_t id) override {
    const SimulatedThread* thread = Find(id);
    if (thread == nullptr) return std::nullopt;
    return ThreadActivity{.is_runnable = thread->is_preempted || thread->is_cpu_descheduled,
                          .cpu_time = thread->is_cpu_descheduled ? runtime_.Now().time_since_epoch() : Duration(),
                          .sampled_times = SampledTimes()};
  }
  WaitState FindWaitState(pid_t id) override { return Find(id) ? Find(id)->wait_state : WaitState::kOther; }

  // Each thread is a process that never ends, and that has no mapping, no mount and no working directory here.
  bool AreIdsMapped(pid_t, uid_t, gid_t) override { return true; }
  int GetProtectionLevel(std::string_view) override { return 1; }
  uint64_t FindFileSizeLimit(pid_t) override { return UINT64_MAX; }
  uint64_t FindSignals(pid_t) override { return 0; }
  bool IsBeingKilled(pid_t) override { return false; }
  ExitKind FindExitKind(pid_t) override { return ExitKind::kOther; }
  Task<bool> IsStandardError(pid_t, uint64_t) override { co_return false; }
  std::shared_ptr<ProcessMonitor> MonitorProcess(pid_t) override { return nullptr; }
  bool HasExited(pid_t) override { return false; }
  pid_t FindProcess(pid_t id) override { return id; }
  uint64_t CountSignals() override { return 0; }
  HandledSignals FindHandledSignals(pid_t) override { return {}; }
  Task<bool> IsLockDescriptorClosed(pid_t) override { co_return false; }
  bool IsUnmountCommand(pid_t) override { return false; }
  bool IsSambaServer(pid_t) override { return false; }
  std::optional<std::set<uint64_t>> ListSambaSockets(pid_t) override { return std::nullopt; }
  bool MayBeSambaCleanup(pid_t) override { return true; }
  Task<> WaitForPreemptedFileUsers(uint64_t) override { co_await runtime_.Sleep(100ms); }
  Result<std::vector<std::string>> FindSubmounts(pid_t, const CallerDirectory&) override {
    return std::vector<std::string>();
  }
  Task<bool> IsEntryBusy(EntryName) override { co_return false; }

  // Null unless the thread is inspectable.
  const SimulatedThread* Find(pid_t id) const { return threads_.at(id).is_inspectable ? &threads_.at(id) : nullptr; }

 private:
  Runtime& runtime_;
  std::map<pid_t, SimulatedThread> threads_;
  size_t memory_read_count_ = 0;
};

}  // namespace rowan
