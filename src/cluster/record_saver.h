// Keeps a record file up to date with a value in memory, at a bounded rate. It does nothing while the value is idle.
#pragma once

#include <functional>
#include <optional>
#include <string>

#include "base/log.h"
#include "cluster/alternating_record.h"
#include "runtime/record_file.h"
#include "runtime/runtime.h"
#include "runtime/synchronization.h"

namespace rowan {

class RecordSaver {
 public:
  enum class Method : uint8_t {
    kReplace,
    // For a value that is saved often, and whose previous value is better than none.
    kAlternate,
    // Flushes both files of an AlternatingRecord in series, so that damage never restores a previous value. A loaded
    // value has that property once it has been saved again.
    kDuplicate,
  };

  // After each save, the next one waits for `min_interval`, unless Flush asks for it. A failed save is repeated after
  // that interval.
  RecordSaver(Runtime& runtime, std::string path, Duration min_interval, std::function<std::string()> encode_value,
              Method method = Method::kReplace);

  // Loads the value. A missing or corrupt file gives T(): the node then behaves as one with a new disk.
  template <typename T>
  Task<Result<T>> Load() {
    const Result<std::string> bytes =
        co_await (alternating_record_ ? alternating_record_->Load() : LoadRecordBytes(runtime_.disk(), path_));
    Result<T> value = bytes.ok() ? Decode<T>(*bytes) : Result<T>(bytes.status());
    if (value.code() == ErrorCode::kCorrupt) LogWarning("discarding {:?}: {}", path_, value.status());
    if (value.code() == ErrorCode::kCorrupt || value.code() == ErrorCode::kNotFound) co_return T();
    co_return value;
  }

  // Call it after each change of the value.
  void ScheduleSave();
  // Succeeds once the changes so far are durable. It fails if a save that begins after the call does.
  Task<Status> Flush();
  // `handler` is called once the last result of `encode_value` is durable.
  void SetSaveHandler(std::function<void()> handler) { save_handler_ = std::move(handler); }
  // Of the last save.
  const Status& status() const { return status_; }

 private:
  Task<> SaveWhileDirty();
  Task<Status> SaveBytes(std::string bytes);

  Runtime& runtime_;
  std::string path_;
  Duration min_interval_;
  std::function<std::string()> encode_value_;
  std::function<void()> save_handler_;
  Method method_;
  std::optional<AlternatingRecord> alternating_record_;
  // Counts of changes: all, those that Flush waits for, and those that are durable.
  uint64_t change_count_ = 0;
  uint64_t awaited_count_ = 0;
  uint64_t saved_count_ = 0;
  // Of the saves that have begun and ended.
  uint64_t begun_save_count_ = 0;
  uint64_t ended_save_count_ = 0;
  Status status_;
  WaitQueue flush_requested_;
  WaitQueue save_ended_;
  TaskGroup tasks_;
};

}  // namespace rowan
