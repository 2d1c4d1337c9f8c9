// A small value that a client keeps for its next run: a version floor, a session id, pins.
//
// Fresh reads make such a value redundant, so a full, failed or stalled disk never fails the client. The value has two
// copies that are overwritten in turn. Once both exist, saving needs no new space, and a crash damages at most one.
#pragma once

#include <optional>
#include <string>

#include "client/state/retained_memory.h"
#include "runtime/synchronization.h"

namespace rowan {

inline constexpr char kBackupSuffix[] = ".backup";
// Of a link to the session file of a mount that has left the state directory. Only its floor counts. No volume's name
// has a '+'.
inline constexpr char kDetachedFloorSuffix[] = "+detached";

class FallbackDirectory;

class StateFile {
 public:
  // While the disk fails or stalls, values go to `fallback` too, if it is set. Load does not read it.
  // `path` is on `runtime.disk()`. `record` has a third copy, with which a successor does not depend on the disk.
  StateFile(Runtime& runtime, std::string path, RetainedRecord record = {}, FallbackDirectory* fallback = nullptr)
      : runtime_(runtime), path_(std::move(path)), record_(std::move(record)), fallback_(fallback) {}

  // The last saved value, or T() if there is none or it is unreadable.
  template <typename T>
  Task<T> Load() {
    const std::optional<std::string> bytes = co_await LoadBytes();
    Result<T> value = bytes ? Decode<T>(*bytes) : T();
    co_return value.ok() ? *std::move(value) : T();
  }

  // Completes when `value` or a later one is durable. If the disk fails or stalls, it completes within a bounded time,
  // and the write is repeated in the background.
  template <typename T>
  Task<> Save(const T& value) {
    return SaveBytes(EncodeToString(value), /*needs_backup=*/true);
  }
  // As Save, but completes after the first flush, from which on Load returns `value`. Equal values share one write.
  template <typename T>
  Task<> SaveFirstCopy(const T& value) {
    return SaveBytes(EncodeToString(value), /*needs_backup=*/false);
  }
  bool is_durable() const { return durable_sequence_ == newest_sequence_; }

 private:
  std::string GetBackupPath() const { return path_ + kBackupSuffix; }
  Task<std::optional<std::string>> LoadBytes();
  Task<> SaveBytes(std::string bytes, bool needs_backup);
  Task<Status> WriteCopy(std::string path, std::string bytes);
  Task<> RunWriter();

  Runtime& runtime_;
  const std::string path_;
  RetainedRecord record_;
  FallbackDirectory* const fallback_;
  std::string newest_bytes_;
  uint64_t newest_sequence_ = 0;
  uint64_t first_copy_sequence_ = 0;
  uint64_t durable_sequence_ = 0;  // Of both copies.
  bool is_disk_failing_ = false;
  WaitQueue write_ended_;
  TaskGroup writer_;
};

}  // namespace rowan
