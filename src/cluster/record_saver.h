// Keeps a record file up to date with a value in memory, at a bounded rate. It does nothing while the value is idle.
#pragma once

#include <functional>
#include <optional>
#include <string>

#include "base/log.h"
#include "cluster/alternating_record.h"
#include "runtime/record_file.h"
#include "runtime/runtime.h"

namespace rowan {

class RecordSaver {
 public:
  // kAlternate is for a value that is saved often, and whose previous value is better than none.
  enum class Method : uint8_t { kReplace, kAlternate };

  // After each save, the next one waits for `min_interval`. A failed save is repeated.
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

  void ScheduleSave();
  // Of the last save.
  const Status& status() const { return status_; }

 private:
  Task<> SaveWhileDirty();

  Runtime& runtime_;
  std::string path_;
  Duration min_interval_;
  std::function<std::string()> encode_value_;
  std::optional<AlternatingRecord> alternating_record_;
  bool is_dirty_ = false;
  Status status_;
  TaskGroup tasks_;
};

}  // namespace rowan
