#include "client/state/fallback_directory.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <filesystem>

#include "base/checksum.h"
#include "base/log.h"
#include "client/state/local_path.h"
#include "runtime/file_descriptor.h"
#include "runtime/local_files.h"
#include "runtime/worker_call.h"

namespace rowan {
namespace {

using Path = std::filesystem::path;

constexpr Duration kMaxSaveDelay = 2s;
constexpr size_t kMaxFileBytes = kMiB;

// Of the nearest ancestor that exists.
dev_t GetDevice(Path path) {
  struct stat attributes{};
  while (stat(path.c_str(), &attributes) != 0 && path.has_relative_path()) path = path.parent_path();
  return attributes.st_dev;
}

Status ReplaceDurably(const Path& path, const std::string& bytes) {
  if (!IsLocalPath(path)) return MakeError(ErrorCode::kUnavailable, "{:?} is not on a local disk", path.native());
  if (bytes.empty()) {
    unlink(path.c_str());
  } else {
    ROWAN_RETURN_IF_ERROR(CreateLocalDirectory(path.parent_path(), 0700));
    ROWAN_RETURN_IF_ERROR(WriteLocalFile(path, bytes, 0600));
  }
  // Any of the ancestors may be new.
  const dev_t device = GetDevice(path);
  for (Path parent = path; parent.has_relative_path() && GetDevice(parent.parent_path()) == device;) {
    parent = parent.parent_path();
    const FileDescriptor directory(open(parent.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
    if (directory.is_valid() && fsync(directory.get()) != 0) {
      return MakeSystemError(errno, fmt::format("cannot sync directory {:?}", parent.native()));
    }
  }
  return {};
}

}  // namespace

FallbackDirectory::FallbackDirectory(PosixRuntime& runtime, std::string state_directory, std::string directory)
    : runtime_(runtime), state_directory_(std::move(state_directory)), directory_(std::move(directory)) {
  if (directory_.empty()) return;
  if (!IsLocalPath(directory_) || GetDevice(directory_) == GetDevice(state_directory_)) directory_.clear();
}

std::string FallbackDirectory::GetKey(const std::string& state_path) const {
  return fmt::format("{:016x}", ComputeChecksum(GetAbsoluteStatePath(state_path)));
}

std::optional<std::string> FallbackDirectory::LoadBytes(const std::string& state_path) const {
  // A file system may have been mounted on the path since the start.
  if (directory_.empty() || !IsLocalPath(GetPath(state_path))) return std::nullopt;
  Result<std::string> bytes = ReadLocalFile(GetPath(state_path), kMaxFileBytes);
  return bytes.ok() ? std::optional(*std::move(bytes)) : std::nullopt;
}

Task<> FallbackDirectory::SaveBytes(std::string state_path, std::string bytes) {
  if (directory_.empty()) co_return;
  pending_files_[GetPath(state_path)] = std::move(bytes);
  if (writer_.size() == 0) writer_.Spawn(RunWriter());
  if (!is_stalled_ && !co_await WaitUntil(runtime_, writer_ended_, runtime_.Now() + kMaxSaveDelay)) {
    is_stalled_ = writer_.size() > 0;
  }
}

Task<> FallbackDirectory::Discard(std::string state_path) {
  if (LoadBytes(state_path)) co_await SaveBytes(std::move(state_path), {});
}

// One write at a time, so that a stalled disk occupies one thread.
Task<> FallbackDirectory::RunWriter() {
  while (!pending_files_.empty()) {
    const auto file = pending_files_.extract(pending_files_.begin());
    const Status status = co_await CallOnWorker(
        runtime_, [path = file.key(), bytes = file.mapped()] { return ReplaceDurably(path, bytes); });
    if (!status.ok()) LogWarning("cannot save a floor outside the state directory: {}", status);
  }
  is_stalled_ = false;
  writer_ended_.NotifyAll();
}

}  // namespace rowan
