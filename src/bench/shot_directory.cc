#include "bench/shot_directory.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <sys/stat.h>

#include <filesystem>
#include <future>

#include "base/units.h"
#include "bench/call_profile.h"
#include "bench/content.h"
#include "bench/failure_counter.h"
#include "bench/versioned_file.h"
#include "bench/zipf_distribution.h"
#include "runtime/local_files.h"

namespace rowan {
namespace {

constexpr uint64_t kLiveCacheBytes = 256 * kKiB;
constexpr size_t kFirstReadBytes = 256 * kKiB;
constexpr uint64_t kFrameVersion = 1;

Status EnsureDirectory(const std::string& path) {
  return mkdir(path.c_str(), 0755) == 0 || errno == EEXIST ? Status() : MakeSystemError(errno, "mkdir " + path);
}

}  // namespace

ShotDirectory::ShotDirectory(RenderOptions options)
    : options_(std::move(options)), wave_id_(options_.wave_id.value_or(CreateRandomSeed())), log_lines_(host_count()) {}

Status ShotDirectory::Create() {
  for (const char* name : {"", "/cache", "/frames", "/logs"}) {
    ROWAN_RETURN_IF_ERROR(EnsureDirectory(GetHostPath(0) + name));
  }
  std::vector<std::future<Status>> creations;
  for (size_t index = 0; index < host_count(); ++index) {
    creations.push_back(std::async(std::launch::async, &ShotDirectory::CreateHostFiles, this, index));
  }
  for (auto& creation : creations) ROWAN_RETURN_IF_ERROR(creation.get());
  return options_.part_index == 0 ? ReplaceLiveCache() : Status();
}

Status ShotDirectory::CreateHostFiles(size_t host_index) const {
  for (const std::string& path : {GetHostPath(host_index), GetCompositorPath(host_index)}) {
    if (access(path.c_str(), W_OK) == 0) continue;
    return MakeSystemError(errno, fmt::format("the shot directories must be mounts of one volume, but {}", path));
  }
  for (size_t index = host_index; index < options_.concurrent_task_count; index += host_count()) {
    ROWAN_RETURN_IF_ERROR(EnsureDirectory(GetHostPath(index) + GetFrameDirectory(index)));
  }
  return OpenFile(GetHostPath(host_index) + GetLogName(host_index), O_WRONLY | O_CREAT | O_EXCL).status();
}

Status ShotDirectory::Remove() const {
  std::error_code error;
  if (!options_.wave_id) std::filesystem::remove_all(GetHostPath(0), error);
  return error ? MakeSystemError(error.value(), "remove " + GetHostPath(0)) : Status();
}

Status ShotDirectory::ReplaceLiveCache() {
  const uint64_t version = ++last_cache_version_;
  ROWAN_RETURN_IF_ERROR(
      WriteVersionedFile(GetCompositorPath(0) + "/cache/live.vdb", wave_id_, version, kLiveCacheBytes));
  cache_floor_.Raise(version);
  return {};
}

Status ShotDirectory::CheckLiveCache(size_t worker_index) {
  const uint64_t floor = cache_floor_.Get();
  const std::string path = GetHostPath(worker_index) + "/cache/live.vdb";
  ROWAN_ASSIGN_OR_RETURN(const VersionedFileReader file, VersionedFileReader::Open(path, wave_id_, kFirstReadBytes));
  if (file.version() < floor) {
    return MakeWrongAnswer("stale read: {} has version {} after version {} was visible", path, file.version(), floor);
  }
  cache_floor_.Raise(file.version());
  return file.CheckRemainder(kLiveCacheBytes);
}

Status ShotDirectory::WriteFrame(size_t worker_index, uint64_t frame_number) const {
  return WriteVersionedFile(GetHostPath(worker_index) + GetFrameName(worker_index, frame_number),
                            GetFrameId(frame_number), kFrameVersion, options_.frame_bytes,
                            options_.write_sizes[frame_number % options_.write_sizes.size()]);
}

Status ShotDirectory::ConsumeFrame(size_t worker_index, uint64_t frame_number) const {
  const std::string path = GetCompositorPath(worker_index) + GetFrameName(worker_index, frame_number);
  {
    ROWAN_ASSIGN_OR_RETURN(const VersionedFileReader file,
                           VersionedFileReader::Open(path, GetFrameId(frame_number), kFirstReadBytes));
    ROWAN_RETURN_IF_ERROR(file.CheckRemainder(options_.frame_bytes));
  }
  if (options_.keeps_frames) {
    return {};
  }
  if (TimeCall("unlink", [&] { return unlink(path.c_str()); }) != 0) return MakeSystemError(errno, "unlink " + path);
  return {};
}

Status ShotDirectory::AppendToLog(size_t worker_index, uint64_t frame_number, uint32_t line_index) {
  const std::string path = GetHostPath(worker_index) + GetLogName(worker_index);
  ROWAN_ASSIGN_OR_RETURN(const TimedFile file, OpenFile(path, O_WRONLY | O_APPEND));
  const std::string text = fmt::format("wave {:016x} frame {} line {}", wave_id_, frame_number, line_index);
  const std::string line = text + "\n";
  const ssize_t size = TimeCall("write", [&] { return write(file.get(), line.data(), line.size()); });
  const Status status =
      std::cmp_equal(size, line.size()) ? Status() : MakeSystemError(size < 0 ? errno : EIO, "append to " + path);
  const std::lock_guard lock(log_mutex_);
  log_lines_[worker_index % host_count()][text] = status.ok();
  return status;
}

Status ShotDirectory::CheckLog(size_t host_index) {
  const std::string path = GetCompositorPath(host_index) + GetLogName(host_index);
  ROWAN_ASSIGN_OR_RETURN(const std::string text, ReadLocalFile(path, kGiB));
  const std::lock_guard lock(log_mutex_);
  auto unseen_lines = log_lines_[host_index];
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

std::string ShotDirectory::GetHostPath(size_t worker_index) const {
  return fmt::format("{}/wave-{:016x}", options_.shot_directories[worker_index % host_count()], wave_id_);
}

std::string ShotDirectory::GetCompositorPath(size_t worker_index) const {
  if (options_.compositor_directories.empty()) return GetHostPath(worker_index + 1);
  return fmt::format("{}/wave-{:016x}", options_.compositor_directories[worker_index % host_count()], wave_id_);
}

std::string ShotDirectory::GetFrameDirectory(size_t worker_index) const {
  if (options_.output_sharing == OutputSharing::kWave) return "/frames";
  const size_t index = options_.output_sharing == OutputSharing::kHost ? worker_index % host_count() : worker_index;
  return fmt::format("/frames/{}-{}", options_.part_index, index);
}

std::string ShotDirectory::GetFrameName(size_t worker_index, uint64_t frame_number) const {
  return fmt::format("{}/frame-{}-{:06}.exr", GetFrameDirectory(worker_index), options_.part_index, frame_number);
}

std::string ShotDirectory::GetLogName(size_t worker_index) const {
  return fmt::format("/logs/host-{}-{}.log", options_.part_index, worker_index % host_count());
}

uint64_t ShotDirectory::GetFrameId(uint64_t frame_number) const {
  return CombineSeeds(CombineSeeds(wave_id_, options_.part_index), frame_number);
}

}  // namespace rowan
