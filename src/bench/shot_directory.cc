#include "bench/shot_directory.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <sys/stat.h>

#include <filesystem>

#include "base/units.h"
#include "bench/content.h"
#include "bench/failure_counter.h"
#include "bench/versioned_file.h"
#include "runtime/local_files.h"

namespace rowan {
namespace {

constexpr uint64_t kLiveCacheBytes = 256 * kKiB;
constexpr size_t kFirstReadBytes = 256 * kKiB;
constexpr uint64_t kFrameVersion = 1;

}  // namespace

ShotDirectory::ShotDirectory(const std::vector<std::string>& mount_paths, uint64_t wave_id, uint64_t frame_bytes)
    : wave_id_(wave_id), frame_bytes_(frame_bytes), log_lines_(mount_paths.size()) {
  for (const std::string& path : mount_paths) paths_.push_back(fmt::format("{}/wave-{:016x}", path, wave_id));
}

Status ShotDirectory::Create() {
  for (const std::string& path : {paths_[0], paths_[0] + "/frames", paths_[0] + "/logs", paths_[0] + "/cache"}) {
    if (mkdir(path.c_str(), 0755) != 0) return MakeSystemError(errno, "mkdir " + path);
  }
  for (const std::string& path : paths_) {
    if (access(path.c_str(), W_OK) == 0) continue;
    return MakeSystemError(errno, fmt::format("the shot directories must be mounts of one volume, but {}", path));
  }
  for (size_t host_index = 0; host_index < paths_.size(); ++host_index) {
    ROWAN_RETURN_IF_ERROR(OpenFile(GetLogPath(host_index, host_index), O_WRONLY | O_CREAT));
  }
  return ReplaceLiveCache(0);
}

Status ShotDirectory::Remove() const {
  std::error_code error;
  std::filesystem::remove_all(paths_[0], error);
  return error ? MakeSystemError(error.value(), "remove " + paths_[0]) : Status();
}

Status ShotDirectory::ReplaceLiveCache(size_t host_index) {
  const uint64_t version = ++last_cache_version_;
  ROWAN_RETURN_IF_ERROR(
      WriteVersionedFile(GetPath(host_index) + "/cache/live.vdb", wave_id_, version, kLiveCacheBytes));
  cache_floor_.Raise(version);
  return {};
}

Status ShotDirectory::CheckLiveCache(size_t host_index) {
  const uint64_t floor = cache_floor_.Get();
  const std::string path = GetPath(host_index) + "/cache/live.vdb";
  ROWAN_ASSIGN_OR_RETURN(const VersionedFileReader file, VersionedFileReader::Open(path, wave_id_, kFirstReadBytes));
  if (file.version() < floor) {
    return MakeWrongAnswer("stale read: {} has version {} after version {} was visible", path, file.version(), floor);
  }
  cache_floor_.Raise(file.version());
  return file.CheckRemainder(kLiveCacheBytes);
}

Status ShotDirectory::WriteFrame(size_t host_index, uint64_t frame_number) const {
  return WriteVersionedFile(GetFramePath(host_index, frame_number), CombineSeeds(wave_id_, frame_number), kFrameVersion,
                            frame_bytes_);
}

Status ShotDirectory::CheckAndDeleteFrame(size_t host_index, uint64_t frame_number) const {
  const std::string path = GetFramePath(host_index, frame_number);
  {
    ROWAN_ASSIGN_OR_RETURN(const VersionedFileReader file,
                           VersionedFileReader::Open(path, CombineSeeds(wave_id_, frame_number), kFirstReadBytes));
    ROWAN_RETURN_IF_ERROR(file.CheckRemainder(frame_bytes_));
  }
  return unlink(path.c_str()) == 0 ? Status() : MakeSystemError(errno, "unlink " + path);
}

Status ShotDirectory::AppendToLog(size_t host_index, uint64_t frame_number) {
  const std::string path = GetLogPath(host_index, host_index);
  ROWAN_ASSIGN_OR_RETURN(const FileDescriptor file, OpenFile(path, O_WRONLY | O_APPEND));
  const std::string text = fmt::format("wave {:016x} rendered frame {}", wave_id_, frame_number);
  const std::string line = text + "\n";
  const ssize_t size = write(file.get(), line.data(), line.size());
  const Status status =
      std::cmp_equal(size, line.size()) ? Status() : MakeSystemError(size < 0 ? errno : EIO, "append to " + path);
  const std::lock_guard lock(log_mutex_);
  log_lines_[host_index % paths_.size()][text] = status.ok();
  return status;
}

Status ShotDirectory::CheckLog(size_t host_index) {
  const std::string path = GetLogPath(host_index + 1, host_index);
  ROWAN_ASSIGN_OR_RETURN(const std::string text, ReadLocalFile(path, kGiB));
  const std::lock_guard lock(log_mutex_);
  auto unseen_lines = log_lines_[host_index % paths_.size()];
  for (const std::string& line : std::vector<std::string>(absl::StrSplit(text, '\n', absl::SkipEmpty()))) {
    if (unseen_lines.erase(line) == 0) {
      return MakeWrongAnswer("{} has the repeated or unknown line {:?}", path, line.substr(0, 80));
    }
  }
  for (const auto& [line, is_acknowledged] : unseen_lines) {
    if (is_acknowledged) return MakeWrongAnswer("{} lacks the acknowledged line {:?}", path, line);
  }
  return {};
}

std::string ShotDirectory::GetFramePath(size_t host_index, uint64_t frame_number) const {
  return fmt::format("{}/frames/frame-{:06}.exr", GetPath(host_index), frame_number);
}

std::string ShotDirectory::GetLogPath(size_t reader_index, size_t writer_index) const {
  return fmt::format("{}/logs/host-{}.log", GetPath(reader_index), writer_index % paths_.size());
}

}  // namespace rowan
