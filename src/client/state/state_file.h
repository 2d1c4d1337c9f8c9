// A small value that a client keeps for its next run: a version floor, a session id, pins.
//
// The value has two copies that are overwritten in turn. Once both exist, saving needs no new space, and a crash
// damages at most one. A failed write is repeated in the background until it succeeds.
#pragma once

#include <array>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "client/state/retained_memory.h"
#include "runtime/disk.h"
#include "runtime/synchronization.h"

namespace rowan {

inline constexpr char kBackupSuffix[] = ".backup";
// Of a link to the session file of a mount that has left the state directory. Only its floor counts. No volume's name
// has a '+'.
inline constexpr char kDetachedFloorSuffix[] = "+detached";

// For a client that creates state files long after its start: allocates a file that they remove if the disk is full.
Task<> ReserveStateSpace(Disk& disk);

class StateFile {
 public:
  // `path` is on `runtime.disk()`. `record` has a third copy, with which a successor does not depend on the disk.
  StateFile(Runtime& runtime, std::string path, RetainedRecord record = {})
      : runtime_(runtime), path_(std::move(path)), record_(std::move(record)) {}

  // The value of each intact copy, none if nothing has been saved, and an error if that is unreadable.
  template <typename T>
  Task<Result<std::vector<T>>> LoadCopies() {
    ROWAN_CO_ASSIGN_OR_RETURN(const std::vector<std::string> copies, co_await LoadBytes());
    std::vector<T> values;
    for (const std::string& bytes : copies) {
      ROWAN_CO_ASSIGN_OR_RETURN(values.emplace_back(), Decode<T>(bytes));
    }
    co_return values;
  }
  // The value of the last Save, or T(). Not for a file that SaveOneCopy writes.
  template <typename T>
  Task<Result<T>> Load() {
    ROWAN_CO_ASSIGN_OR_RETURN(std::vector<T> values, co_await LoadCopies<T>());
    co_return values.empty() ? T() : std::move(values.front());
  }

  // Succeeds once `value` or a later one is durable in both copies. Returns kIoError if writes have failed for 2 s, or
  // one has taken `timeout` (at least 2 s; unlimited if zero). Later calls then fail at once, until a write succeeds.
  template <typename T>
  Task<Status> Save(const T& value, Duration timeout) {
    return WaitForSequence(SubmitBytes(EncodeToString(value), /*needs_both_copies=*/true), both_copies_sequence_,
                           timeout);
  }
  // As Save, with one flush, of the older copy. The reader must tell the newer one by its value.
  template <typename T>
  Task<Status> SaveOneCopy(const T& value, Duration timeout) {
    return WaitForSequence(SubmitBytes(EncodeToString(value), /*needs_both_copies=*/false), one_copy_sequence_,
                           timeout);
  }

  // For a file that SaveOneCopy writes. The first write then replaces the copy whose value has the lower rank.
  template <typename T>
  void SetRankFunction(std::function<uint64_t(const T&)> get_rank) {
    get_rank_ = [get_rank](const std::string& bytes) {
      const Result<T> value = Decode<T>(bytes);
      return value.ok() ? std::optional(get_rank(*value)) : std::nullopt;
    };
  }

  // Whether later writes use OverwriteRecordPage, which makes them faster but unreadable for release 0.4.
  void SetPadded(bool is_padded) { is_padded_ = is_padded; }

  // kBuffered is for a value that need not outlast a crash of the host, after which both copies may be damaged.
  void SetDurability(Durability durability) { durability_ = durability; }

  // These two are for a value that no promise depends on after a reboot. They take a bounded time, and never fail.
  template <typename T>
  Task<T> LoadOrDefault() {
    Result<T> value = co_await Load<T>();
    co_return value.ok() ? *std::move(value) : T();
  }
  template <typename T>
  Task<> SaveBestEffort(const T& value) {
    return SaveBytesBestEffort(EncodeToString(value));
  }

 private:
  std::string GetBackupPath() const { return path_ + kBackupSuffix; }
  Task<Result<std::vector<std::string>>> LoadBytes();
  // Returns the sequence of the write. Equal values share one.
  uint64_t SubmitBytes(std::string bytes, bool needs_both_copies);
  Task<Status> WaitForSequence(uint64_t sequence, const uint64_t& copy_sequence, Duration timeout);
  Task<> SaveBytesBestEffort(std::string bytes);
  void RetainBytes(uint64_t sequence, const std::string& bytes);
  std::string GetCopyPath(size_t copy_index) const { return copy_index == 0 ? path_ : GetBackupPath(); }
  Task<Status> TryWriteCopy(size_t copy_index, const std::string& bytes);
  Task<> CloseFilesAfterDelay();
  // Reads a copy, and sets its entry of `ranks_`.
  Task<Result<std::string>> ReadCopy(size_t copy_index);
  Task<size_t> FindOlderCopy();
  Task<> WriteNextCopy(const std::string& bytes);
  Task<> RunWriter();

  Runtime& runtime_;
  const std::string path_;
  RetainedRecord record_;
  std::string newest_bytes_;
  uint64_t newest_sequence_ = 0;
  uint64_t retained_sequence_ = 0;
  uint64_t one_copy_sequence_ = 0;
  uint64_t both_copies_sequence_ = 0;
  uint64_t required_both_copies_sequence_ = 0;
  std::function<std::optional<uint64_t>(const std::string&)> get_rank_;
  std::array<std::optional<uint64_t>, 2> ranks_;  // Before the first write. Empty for a copy that is not intact.
  bool has_read_copies_ = false;
  std::optional<size_t> next_copy_index_;
  bool is_padded_ = false;
  Durability durability_ = Durability::kSynced;
  std::array<std::shared_ptr<File>, 2> files_;  // By copy index; null while closed.
  TimePoint overdue_time_;                      // When a caller last found a write near its timeout.
  TimePoint stall_time_;                        // When a caller last gave up.
  // The first attempt's start and the last attempt's error, of the copy that is being written.
  TimePoint write_start_time_;
  Status write_error_;
  WaitQueue write_ended_;
  TaskGroup closer_;
  TaskGroup writer_;
};

}  // namespace rowan
