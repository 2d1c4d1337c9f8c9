// The writers of one open file that have handled a signal between a change of that file and its close (I17).
//
// Their closes look regular. If nothing has continued the file since a SIGINT or SIGTERM, the writer has abandoned it,
// unless its data was synced. Any other may have completed the file or only flushed a buffer, so its exit status
// decides.
#pragma once

#include <functional>
#include <map>

#include "fuse/caller/caller_inspector.h"

namespace rowan {

class SignaledWriters {
 public:
  static constexpr uint64_t kUnknownHandle = 0;

  // `on_candidates_removed` runs when kill candidates have been removed because they have survived or succeeded.
  SignaledWriters(Runtime& runtime, CallerInspector& inspector, std::function<void()> on_candidates_removed)
      : runtime_(runtime), inspector_(inspector), on_candidates_removed_(std::move(on_candidates_removed)) {}

  // For any change, also one that names no handle, such as a creation.
  void AddWriter(pid_t thread_id);
  // `thread_id` is 0 for the kernel's own writes of pages.
  void RecordChange(pid_t thread_id, uint64_t handle, bool has_unsynced_data);
  void RecordSync();
  // The descriptor may be a duplicate, so its process stays a writer until ForgetHandle. It may also hold any other
  // of `open_handles`, which maps each handle of the file to whether it is writable.
  void RecordClose(pid_t thread_id, uint64_t handle, const std::map<uint64_t, bool>& open_handles);
  void ForgetHandle(uint64_t handle);
  // For a truncation to zero, after which earlier signals have cut nothing short.
  void ForgetSignals();
  void ForgetWriters() { writers_.clear(); }

  // Whether a writer has closed the file after a signal, and may still count as killed.
  bool has_kill_candidates() const { return !kill_candidates_.empty(); }
  bool HasKillCandidates(uint64_t handle) const;
  // For the RELEASE of `handle`. Returns whether one of its kill candidates counts as killed.
  Task<bool> WaitForKillCandidates(uint64_t handle);

 private:
  using WriterKey = std::pair<pid_t, uint64_t>;  // A process and a handle.
  // Stands for each handle up to Writer::max_presumed_handle. A later open gets a higher handle.
  static constexpr uint64_t kPresumedHandles = UINT64_MAX;
  // Its counts are results of CallerInspector::CountSignals.
  struct Writer {
    uint64_t signal_count_at_first_change = 0;
    std::optional<uint64_t> signal_count_at_last_change;  // Set only while the writer has unsynced data.
    uint64_t max_presumed_handle = 0;
  };
  struct KillCandidate {
    std::shared_ptr<ProcessMonitor> monitor;
    TimePoint deadline;  // A process that still runs then has survived the signal.
    bool has_abandoned_file = false;
  };

  pid_t FindProcess(pid_t thread_id);
  Writer& InsertWriter(WriterKey key, uint64_t signal_count);
  void MergeWriter(WriterKey key, const Writer& source);
  // Empty while the candidate runs and its deadline has not passed.
  std::optional<bool> CountsAsKilled(const KillCandidate& candidate) const;
  void StartExpiration();
  // A handle can outlive its kill candidates by hours, and a successor would take them for killed.
  Task<> ExpireKillCandidates();

  Runtime& runtime_;
  CallerInspector& inspector_;
  std::function<void()> on_candidates_removed_;
  std::map<WriterKey, Writer> writers_;
  std::map<WriterKey, KillCandidate> kill_candidates_;
  std::pair<pid_t, pid_t> last_writer_ids_;  // Its thread and its process, which spares a read of /proc.
  TaskGroup expirations_;
};

}  // namespace rowan
