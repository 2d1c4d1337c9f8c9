// Runs many hosts on one thread in virtual time. Every choice comes from the seed, so a run repeats exactly.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "runtime/network.h"
#include "runtime/runtime.h"

namespace rowan {

// One machine: its disk and clock persist, and at most one process runs on it. It listens on "NAME:PORT" for any PORT.
class SimulatedHost {
 public:
  // Builds the process's objects in its own frame and never needs to return.
  using Program = std::function<Task<>(Runtime&)>;

  virtual ~SimulatedHost() = default;
  virtual const std::string& name() const = 0;

  // The host keeps `program` alive while it runs, so it may be a lambda with captures.
  virtual void Start(Program program) = 0;
  virtual bool is_running() const = 0;
  // For test code that acts as this host without a Program. The object is the same across restarts.
  virtual Runtime& runtime() = 0;

  // Destroys the process and resets its connections. Unsynced writes survive. Not callable from the process itself.
  virtual void Kill() = 0;
  // As Kill, but peers are not told, and unsynced writes are lost, kept or torn at random.
  virtual void CutPower() = 0;
  // A paused process gets no events. With `freezes_clock`, as in a paused VM, its clock stands still too.
  virtual void Pause(bool freezes_clock) = 0;
  virtual void Resume() = 0;
  // 1.0 is exact.
  virtual void SetClockRate(double rate) = 0;

  // These three require a stopped host.
  virtual void WipeDisk() = 0;
  virtual void SaveDiskImage() = 0;
  virtual void RestoreDiskImage() = 0;
  // Flips one random bit in a file whose path starts with `path_prefix`. In a KeyValueStore, reads of the damaged
  // entry return kCorrupt. Returns false if there is no such data.
  virtual bool CorruptDisk(const std::string& path_prefix) = 0;
  virtual void SetDiskCapacity(uint64_t capacity_bytes) = 0;
  virtual void SetDiskErrorProbability(double probability) = 0;
  virtual void SetDiskLatency(Duration max_latency) = 0;
  // No operation that waits for the device completes meanwhile.
  virtual void SetDiskStalled(bool is_stalled) = 0;
};

// Receives each write of one connection. Its two ends call copies of it.
using WriteObserver = std::function<void(const BufferList& data, bool is_from_client)>;
// Called for each new connection. It may return an empty observer.
using ConnectionObserver = std::function<WriteObserver(const std::string& server_name)>;

// A host's link to the rest of the network. Its connections get equal shares of each direction.
struct HostLink {
  uint64_t bits_per_second = 0;  // 0 is unlimited.
  Duration round_trip_time{};
  // Of the segments that the host sends. A lost one arrives after TCP's retransmission timeout, and delays later ones.
  uint32_t loss_percent = 0;
  // If set, a lost segment arrives without a delay, as on a busy connection.
  bool has_fast_retransmit = false;
};

class Simulator {
 public:
  explicit Simulator(uint64_t seed);
  ~Simulator();

  SimulatedHost& AddHost(const std::string& name, Role role = Role::kServer);
  SimulatedHost& GetHost(const std::string& name);

  // Stalls or releases everything that `source` sends to `destination`. A long stall breaks connections.
  void SetLinkBlocked(const std::string& source, const std::string& destination, bool is_blocked);
  void UnblockAllLinks();
  // New connections to an address of the host `name` reach `target`, as after a wrong DNS record. Equal names undo it.
  void SetMisroute(const std::string& name, const std::string& target);
  // Each transmission takes a random time up to `max_latency`; a connection stays in order.
  void SetNetworkLatency(Duration max_latency);
  // Adds the limits of `link` to all that the host `name` sends and receives from now on.
  void SetHostLink(const std::string& name, HostLink link);
  void SetConnectionObserver(ConnectionObserver observer);

  // The runtime of the test itself: an exact clock, and Role::kAdmin on the host "controller".
  Runtime& runtime();
  // A hash of all events so far, to test determinism.
  uint64_t GetTraceHash() const;

  void RunFor(Duration duration);
  // Runs until `task` completes. Returns false if `timeout` of virtual time passes first.
  [[nodiscard]] bool RunUntilComplete(Task<> task, Duration timeout = 10min);
  // As RunUntilComplete, but a timeout aborts.
  template <typename T>
  T Run(Task<T> task) {
    std::optional<T> result;
    ROWAN_CHECK(RunUntilComplete(internal::StoreResult(std::move(task), result)) && result.has_value());
    return *std::move(result);
  }

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace rowan
