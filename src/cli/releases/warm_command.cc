// rowan release warm: reads trees through their mount, which then has them in its caches.
#include <fcntl.h>

#include <atomic>
#include <climits>
#include <filesystem>
#include <future>
#include <mutex>
#include <nlohmann/json.hpp>

#include "cli/commands.h"
#include "cli/common/output.h"
#include "runtime/file_descriptor.h"

namespace rowan {
namespace {

namespace fs = std::filesystem;

constexpr size_t kReaderThreadCount = 8;

struct WarmArguments {
  void Declare(Command& command) {
    command.AddParameter("PATH", paths,
                         "Files and directories in a release mount; symlinks below them are not followed");
  }

  std::vector<std::string> paths;
};

class TreeWarmer {
 public:
  Status WarmPath(const std::string& path) {
    std::error_code error;
    // Resolves `current` once, so that the walk stays in one release.
    const fs::path root = fs::canonical(path, error);
    if (!error && fs::is_regular_file(root, error)) return ReadFile(root);
    if (!error) walk_ = fs::recursive_directory_iterator(root, error);
    if (error) return MakeSystemError(error.value(), fmt::format("cannot read {:?}", path));
    std::vector<std::future<Status>> readers(kReaderThreadCount);
    for (auto& reader : readers) reader = std::async(std::launch::async, &TreeWarmer::ReadRemainingFiles, this);
    for (auto& reader : readers) ROWAN_RETURN_IF_ERROR(reader.get());
    return {};
  }

  uint64_t file_count() const { return file_count_; }
  uint64_t byte_count() const { return byte_count_; }

 private:
  // Empty at the end of the walk.
  Result<std::string> TakeNextFile() {
    const std::lock_guard lock(mutex_);
    while (walk_ != fs::end(walk_)) {
      const fs::directory_entry entry = *walk_;
      std::error_code error;
      const bool is_file = !entry.is_symlink(error) && entry.is_regular_file(error);
      // The iterator stores the whole path for each level, so its memory grows with the square of the depth.
      if (entry.path().native().size() >= PATH_MAX) error = std::make_error_code(std::errc::filename_too_long);
      if (!error) walk_.increment(error);
      if (error) return MakeSystemError(error.value(), fmt::format("cannot read {:?}", entry.path().string()));
      if (is_file) return entry.path().string();
    }
    return std::string();
  }

  Status ReadRemainingFiles() {
    while (true) {
      ROWAN_ASSIGN_OR_RETURN(const std::string path, TakeNextFile());
      if (path.empty()) return {};
      ROWAN_RETURN_IF_ERROR(ReadFile(path));
    }
  }

  Status ReadFile(const std::string& path) {
    thread_local std::vector<char> buffer(kMiB);
    const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
    ssize_t length = -1;
    while (file.is_valid() && (length = read(file.get(), buffer.data(), buffer.size())) > 0) byte_count_ += length;
    if (length < 0) return MakeSystemError(errno, fmt::format("cannot read {:?}", path));
    ++file_count_;
    return {};
  }

  std::mutex mutex_;
  fs::recursive_directory_iterator walk_;
  std::atomic<uint64_t> file_count_ = 0;
  std::atomic<uint64_t> byte_count_ = 0;
};

Status RunWarm(const GlobalOptions& options, const WarmArguments& arguments) {
  TreeWarmer warmer;
  for (const std::string& path : arguments.paths) ROWAN_RETURN_IF_ERROR(warmer.WarmPath(path));
  PrintResult(options, {{"files", warmer.file_count()}, {"bytes", warmer.byte_count()}},
              fmt::format("read {} files, {}", warmer.file_count(), FormatSize(warmer.byte_count())));
  return {};
}

}  // namespace

void AddWarmCommand(Command& root) {
  root.AddGroup("release", "").AddCommand("warm", "Bring files of a release mount into this host's caches", RunWarm);
}

}  // namespace rowan
