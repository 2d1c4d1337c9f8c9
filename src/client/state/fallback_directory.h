// Where a client saves its floors while the disk of its state directory fails or stalls.
//
// A file here may be older than its state file, so the caller takes the higher floor of the two. It counts only beside
// a state file, so that an empty state directory still accepts a restored cluster.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "base/codec.h"
#include "runtime/posix_runtime.h"
#include "runtime/synchronization.h"

namespace rowan {

class FallbackDirectory {
 public:
  // Both paths are absolute. Nothing is saved if `directory` is empty, on the file system of `state_directory`, or not
  // local (IsLocalPath): a home directory may be on the mount that this process serves.
  FallbackDirectory(PosixRuntime& runtime, std::string state_directory, std::string directory);

  std::string GetAbsoluteStatePath(const std::string& state_path) const { return state_directory_ + '/' + state_path; }
  // Identifies the state file `state_path` among those of the host.
  std::string GetKey(const std::string& state_path) const;

  // T() if there is no readable value.
  template <typename T>
  T Load(const std::string& state_path) const {
    const std::optional<std::string> bytes = LoadBytes(state_path);
    Result<T> value = bytes ? Decode<T>(*bytes) : T();
    return value.ok() ? *std::move(value) : T();
  }
  // These complete within a bounded time. Empty `bytes` remove the file.
  Task<> SaveBytes(std::string state_path, std::string bytes);
  Task<> Discard(std::string state_path);

 private:
  std::string GetPath(const std::string& state_path) const { return directory_ + '/' + GetKey(state_path); }
  std::optional<std::string> LoadBytes(const std::string& state_path) const;
  Task<> RunWriter();

  PosixRuntime& runtime_;
  const std::string state_directory_;
  std::string directory_;
  std::map<std::string, std::string> pending_files_;  // By path.
  bool is_stalled_ = false;
  WaitQueue writer_ended_;
  TaskGroup writer_;
};

}  // namespace rowan
