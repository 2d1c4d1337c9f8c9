// Everything nondeterministic that a node can observe: clock, randomness, network and disk. PosixRuntime implements it
// on the operating system and SimulatedRuntime from a seed. One Runtime belongs to one event loop, and so to one
// thread; runtime/cross_loop.h connects the loops of a process.
//
// Code above this interface stays deterministic: it uses no other clock or random source, and never lets the iteration
// order of a hash table (which Abseil seeds per process) decide the order of messages or log entries.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>

#include "base/status.h"
#include "base/units.h"
#include "runtime/metrics.h"
#include "runtime/task.h"

namespace rowan {

class ChildLoop;
class Disk;
class Mailbox;
class Network;

class Runtime {
 public:
  using TimerId = uint64_t;
  static constexpr uint8_t kMaxLoadLevel = 3;

  virtual ~Runtime() = default;

  // Reads the clock on every call, so that it is valid for lease checks after a pause.
  virtual TimePoint Now() = 0;
  virtual WallTime GetWallTime() = 0;
  virtual uint64_t GetRandom() = 0;

  virtual Network& network() = 0;
  // Paths are relative to the node's data directory.
  virtual Disk& disk() = 0;
  // Of this loop. A node reports the sums over its loops.
  virtual Metrics& metrics() = 0;

  // Prefer LoopOwner. The new loop has the same credentials and data directory, and must be stopped before this
  // Runtime is destroyed. Fails if the process cannot have another thread or more file descriptors.
  virtual Result<std::unique_ptr<ChildLoop>> StartLoop(const std::string& thread_name) = 0;
  // Any thread may call it.
  virtual std::shared_ptr<Mailbox> mailbox() const = 0;
  // The number of cores on which the process may run.
  virtual size_t GetCoreCount() = 0;
  // The CPU time that this loop has spent on work, which excludes polling for events.
  virtual Duration GetBusyTime() = 0;
  // A process with a load level above 0 does not poll (journal/small-operations.md). A node with many requests of hosts
  // in progress has kMaxLoadLevel, and its requests raise their receiver's level to one less than its own. So the level
  // reaches stores, leaders and followers, and cannot sustain itself. It ends 50 ms after it was last raised.
  virtual void RaiseLoadLevel(uint8_t level, TimePoint now) = 0;
  virtual uint8_t GetLoadLevel() = 0;

  // Prefer Timer. CancelTimer ignores a timer that has fired.
  virtual TimerId StartTimer(TimePoint deadline, std::function<void()> callback) = 0;
  virtual void CancelTimer(TimerId id) = 0;

  // Resumes after the I/O events that are ready now have been handled, without sleeping: the point at which a batch
  // is closed.
  virtual Task<> Yield() = 0;
  // Resumes before the loop looks for events again, after those that it has found: the point at which output is sent.
  // Unlike Yield, it lets no new event in, so a task must not repeat it without waiting for something else.
  virtual Task<> WaitForEndOfTurn() = 0;
  Task<> Sleep(Duration duration);
  // Now() + `timeout`, without overflow, so that Duration::max() means never.
  TimePoint GetDeadline(Duration timeout);

  // Uniform in [0, bound); 0 if bound is 0.
  uint64_t GetRandomBelow(uint64_t bound) { return bound == 0 ? 0 : GetRandom() % bound; }
  Duration GetRandomDuration(Duration bound) { return Duration(GetRandomBelow(bound.count())); }
};

// Calls `callback` at `deadline`, unless it is destroyed first.
class Timer {
 public:
  Timer(Runtime& runtime, TimePoint deadline, std::function<void()> callback)
      : runtime_(runtime), id_(runtime.StartTimer(deadline, std::move(callback))) {}
  Timer(const Timer&) = delete;
  Timer& operator=(const Timer&) = delete;
  ~Timer() { runtime_.CancelTimer(id_); }

 private:
  Runtime& runtime_;
  Runtime::TimerId id_;
};

}  // namespace rowan
