// The writers of one open file that have handled SIGINT or SIGTERM between a change of that file and its close (I17).
//
// Their closes look regular. One that has written nothing since the signal has abandoned the file, unless its data was
// synced. Any other may have completed the file or only flushed a buffer, so its exit status decides.
#pragma once

#include <map>

#include "fuse/caller/caller_inspector.h"

namespace rowan {

class SignaledWriters {
 public:
  SignaledWriters(Runtime& runtime, CallerInspector& inspector) : runtime_(runtime), inspector_(inspector) {}

  // `has_data` is false for a creation, a truncation or an allocation.
  void RecordChange(pid_t thread_id, bool has_data);
  void RecordSync();
  void RecordClose(pid_t thread_id);
  // For a truncation to zero, after which earlier signals have cut nothing short.
  void ForgetSignals();
  void ForgetWriters() { writers_.clear(); }

  // Whether a writer has closed the file after a signal, and WaitForSuspects has not decided yet.
  bool has_suspects() const { return !suspects_.empty(); }
  // For the RELEASE of a writable handle. Returns whether a suspect counts as killed.
  Task<bool> WaitForSuspects();

 private:
  // Its fields are results of CallerInspector::FindLastTerminationSignal.
  struct Writer {
    uint64_t signal_at_first_change = 0;
    std::optional<uint64_t> signal_at_unsynced_write;  // At the last one.
  };
  struct Suspect {
    std::shared_ptr<ProcessMonitor> monitor;
    TimePoint deadline;  // A process that still runs then has survived the signal.
    bool has_abandoned_file = false;
  };

  Runtime& runtime_;
  CallerInspector& inspector_;
  std::map<pid_t, Writer> writers_;  // By process, as is `suspects_`.
  std::map<pid_t, Suspect> suspects_;
  std::pair<pid_t, pid_t> last_writer_ids_;  // Its thread and its process, which spares a read of /proc.
};

}  // namespace rowan
