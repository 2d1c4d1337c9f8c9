// Reads and answers the requests of busy callers on those callers' own cores (journal/colocated-readers.md).
//
// A reader with the policy SCHED_IDLE is pinned to the core of each such caller, and so runs as soon as that sleeps. A
// request then costs two context switches instead of two wake-ups between cores. The device has one queue, so a reader
// also receives other callers' requests, and the mount's other threads must leave the device alone meanwhile.
//
// Any other work starves a reader, which may then hold a request or a lock. So a monitor thread, which takes no lock,
// gives a reader that makes no progress its normal priority and all cores back.
#pragma once

#include <sched.h>

#include <array>
#include <atomic>
#include <functional>
#include <optional>
#include <thread>

#include "base/units.h"
#include "runtime/file_descriptor.h"

namespace rowan {

class ColocatedReaders {
 public:
  static constexpr size_t kMaxReaderCount = 8;

  struct Callbacks {
    // On the reader with that index. Returns the thread id of the request's caller, or 0 if there was no request.
    std::function<pid_t(size_t reader_index)> receive_request;
    std::function<int()> count_idle_cores;
    std::function<TimePoint()> read_clock;
  };

  explicit ColocatedReaders(Callbacks callbacks);
  ~ColocatedReaders() { Stop(); }

  // These two are for the owner's thread. No reader runs outside of them.
  void Start();
  void Stop();

  // For any thread, after it has answered a request of `thread_id` without the loop.
  void RecordAnswer(pid_t thread_id, TimePoint now);
  // For any thread. While it is true, a reader is likely to receive the next request at once.
  bool IsReading(TimePoint now) const;

 private:
  static constexpr size_t kCacheLineBytes = 64;
  static constexpr size_t kCallerCount = 64;

  // Concurrent updates may be lost, which only delays a reader.
  struct alignas(kCacheLineBytes) Caller {
    std::atomic<pid_t> thread_id = 0;
    std::atomic<uint32_t> answer_count = 0;
    std::atomic<TimePoint> last_answer_time;
  };

  struct alignas(kCacheLineBytes) Reader {
    // The monitor sets it to start the reader, and either of them clears it.
    std::atomic<pid_t> caller_id = 0;
    std::atomic<bool> is_parked = true;
    std::atomic<TimePoint> last_read_time;
    // Only the monitor uses these two. `core` is set while the reader has the policy SCHED_IDLE.
    std::optional<int> core;
    std::thread thread;
  };

  bool HasReader(pid_t thread_id) const;
  void RunMonitor();
  // Returns false if no reader can be started soon.
  bool TryStartReader(pid_t caller_id);
  void CheckReader(Reader& reader, TimePoint now);
  void StopReader(Reader& reader);
  void RunReader(size_t index);

  const Callbacks callbacks_;
  const FileDescriptor monitor_event_;
  cpu_set_t allowed_cores_{};
  bool can_restore_policy_ = true;  // Only the monitor uses it.
  std::atomic<bool> is_started_ = false;
  // The next caller for which the monitor should start a reader, and from when it accepts one.
  std::atomic<pid_t> new_caller_id_ = 0;
  std::atomic<TimePoint> next_start_time_;
  std::array<Caller, kCallerCount> callers_;
  std::array<Reader, kMaxReaderCount> readers_;
  std::thread monitor_;
};

}  // namespace rowan
