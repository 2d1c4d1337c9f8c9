// Decides whether a signal has ended a writer of one open file (I17). OpenFile reports the file's events to it, and
// nothing else uses the trackers behind it.
//
// No request says why a file was closed, so this is an inference with known errors in both directions, which
// docs/releases.md lists. Do not extend it: a transaction is the exact way to state that files are complete.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "fuse/caller/empty_file_holders.h"
#include "fuse/caller/signaled_writers.h"
#include "fuse/caller/unclosed_writers.h"
#include "fuse/caller/writer_processes.h"

namespace rowan {

// A `thread_id` is 0 for the kernel's own writes of pages.
class KilledWriterDetector {
 public:
  // The fields of OpenFile's retained record that it uses.
  struct RetainedFields {
    const std::map<uint64_t, bool>& handles;  // To whether the handle can still write.
    const bool& awaits_first_data;
    WriterProcesses& writers;
    EmptyFileHolders& empty_file_holders;
    std::map<uint64_t, pid_t>& openers;
    bool& has_unsynced_data;
    uint64_t& announced_size;
    uint64_t& max_write_end_offset;
  };

  // `save_record` stores the record that has `fields`.
  KilledWriterDetector(Runtime& runtime, CallerInspector& inspector, RetainedFields fields,
                       std::function<void()> save_record);
  // Continues with the writers in a predecessor's record.
  void RestoreWriters();

  // The opener becomes a writer with the first change through the writable `handle`, which may be that of its child.
  void RecordOpener(uint64_t handle, pid_t process_id);
  // For any change, also one that names no handle. The caller saves the record.
  void AddWriter(pid_t thread_id);
  void RecordChange(pid_t thread_id, uint64_t handle, bool has_unsynced_data);
  void RecordPageFault(pid_t thread_id, uint64_t handle);
  void RecordSync();
  // For a change by path: its caller may have no descriptor, so that its later death says nothing about the file.
  void ForgetUnclosedWriter(pid_t thread_id) { unclosed_writers_.RecordClose(thread_id); }
  // For a creation. The caller saves the record.
  void ForgetEmptyFileHolders() { fields_.empty_file_holders = {}; }
  // For a truncation to zero, which leaves nothing of what was cut short. The caller saves the record.
  void ForgetEarlierWriting();

  // The CLOSE for a crashed SMB application is a regular one. But a program that copies a file sets its size first.
  // `size` is that size, or 0 after a change that no such copy makes.
  void SetAnnouncedSize(uint64_t size);
  void RecordWriteEnd(uint64_t end_offset);

  // For a FLUSH. Returns whether it is that of a killed writer.
  bool RecordDescriptorClose(pid_t thread_id, uint64_t handle);
  // For a FLUSH of a writable handle while the file `node` is empty, and has no lock.
  Task<> RecordEmptyFileClose(pid_t thread_id, uint64_t node);
  // For a RELEASE, after WaitForKillCandidates. Returns whether a writer without a descriptor was killed.
  bool RecordRelease(uint64_t handle, bool was_writable);
  // For the removal of the last writable handle. Returns whether an SMB client has abandoned a copy.
  bool RecordLastClose();

  // Whether a signal is ending a process that has the file mapped.
  bool HasKilledMapper() const { return fields_.writers.HasKilledMapper(inspector_); }
  // Whether the file counts as cut short unless data is still written to it.
  bool HasKilledEmptyFileHolder() const {
    return fields_.awaits_first_data && fields_.empty_file_holders.HasKilledWriter();
  }
  // A kill candidate has closed the file after it has handled a signal, so its exit status decides.
  bool has_kill_candidates() const { return signaled_writers_.has_kill_candidates(); }
  bool HasKillCandidates(uint64_t handle) const { return signaled_writers_.HasKillCandidates(handle); }
  // Returns whether one of them counts as killed.
  Task<bool> WaitForKillCandidates(uint64_t handle) { return signaled_writers_.WaitForKillCandidates(handle); }

 private:
  bool IsWritable(uint64_t handle) const;
  void PromoteOpener(pid_t thread_id, uint64_t handle);
  void RecordDirectUse(pid_t thread_id);

  CallerInspector& inspector_;
  const RetainedFields fields_;
  const std::function<void()> save_record_;
  UnclosedWriters unclosed_writers_;
  SignaledWriters signaled_writers_;
  // Those of `fields_.writers` that have only opened a handle. The close of a read-only one tells nothing about them.
  std::set<pid_t> opener_only_process_ids_;
};

}  // namespace rowan
