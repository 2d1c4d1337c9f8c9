#include "runtime/posix/posix_disk.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/statvfs.h>

#include <algorithm>
#include <cerrno>
#include <filesystem>
#include <thread>

#include "runtime/posix/posix_file.h"
#include "runtime/posix/rocksdb_store.h"

namespace rowan {
namespace {

using Path = std::filesystem::path;

// Data directories hold every volume's payload, whatever the volume's permissions are.
constexpr mode_t kDirectoryMode = 0700;
constexpr mode_t kFileMode = 0600;
constexpr Duration kPredecessorWriteTimeout = 30s;

Status DescribeError(int error_number, std::string_view operation, const Path& path) {
  return MakeSystemError(error_number, fmt::format("cannot {} {:?}", operation, path.native()));
}

Status SyncDirectory(const Path& path) {
  const FileDescriptor directory(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!directory.is_valid() || fsync(directory.get()) != 0) return DescribeError(errno, "sync directory", path);
  return {};
}

// `path` is absolute.
Status CreateDirectories(const Path& path) {
  // Otherwise a job could build on a directory that another job has created but not synced yet.
  static std::recursive_mutex mutex;
  const std::lock_guard lock(mutex);
  if (access(path.c_str(), F_OK) == 0 || !path.has_relative_path()) return {};
  ROWAN_RETURN_IF_ERROR(CreateDirectories(path.parent_path()));
  if (mkdir(path.c_str(), kDirectoryMode) != 0 && errno != EEXIST) {
    return DescribeError(errno, "create directory", path);
  }
  return SyncDirectory(path.parent_path());
}

Result<FileDescriptor> OpenDescriptor(const Path& path, Disk::OpenMode mode) {
  const bool should_create = mode == Disk::OpenMode::kCreateIfMissing;
  if (should_create) ROWAN_RETURN_IF_ERROR(CreateDirectories(path.parent_path()));
  FileDescriptor file(open(path.c_str(), O_RDWR | O_CLOEXEC | (should_create ? O_CREAT : 0), kFileMode));
  if (!file.is_valid()) return DescribeError(errno, "open", path);
  // Also for an existing file: the process that created it may have been killed before this point.
  if (should_create) ROWAN_RETURN_IF_ERROR(SyncDirectory(path.parent_path()));
  return file;
}

Status RenameDurably(const Path& source, const Path& target) {
  ROWAN_RETURN_IF_ERROR(CreateDirectories(target.parent_path()));
  if (rename(source.c_str(), target.c_str()) != 0) return DescribeError(errno, "rename", source);
  if (source.parent_path() != target.parent_path()) ROWAN_RETURN_IF_ERROR(SyncDirectory(source.parent_path()));
  return SyncDirectory(target.parent_path());
}

Status RemoveDurably(const Path& path) {
  std::error_code error;
  std::filesystem::remove_all(path, error);
  if (error) return DescribeError(error.value(), "remove", path);
  const Status synced = SyncDirectory(path.parent_path());
  return synced.code == ErrorCode::kNotFound ? Status() : synced;
}

Result<std::vector<std::string>> ListEntries(const Path& path) {
  std::vector<std::string> names;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(path, error); !error && entry != end(entry); entry.increment(error)) {
    names.push_back(entry->path().filename());
  }
  if (error && error != std::errc::no_such_file_or_directory) return DescribeError(error.value(), "list", path);
  std::ranges::sort(names);
  return names;
}

Result<DiskSpace> MeasureSpace(const Path& path) {
  // More than a node frees by deleting its reserve, which it would otherwise take again at once.
  constexpr uint64_t kMinFreeInodeCount = 192;
  struct statvfs space{};
  if (statvfs(path.c_str(), &space) != 0) return DescribeError(errno, "get the free space of", path);
  const bool lacks_inodes = space.f_files > 0 && space.f_favail < kMinFreeInodeCount;
  return DiskSpace{.total_bytes = space.f_blocks * space.f_frsize,
                   .available_bytes = lacks_inodes ? 0 : space.f_bavail * space.f_frsize};
}

Status CreateEmptyFiles(const Path& directory, size_t count) {
  ROWAN_RETURN_IF_ERROR(CreateDirectories(directory));
  for (size_t index = 0; index < count; ++index) {
    const Path path = directory / std::to_string(index);
    const FileDescriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
    if (!file.is_valid()) return DescribeError(errno, "create", path);
  }
  return {};
}

// A direct write of a killed process may still be in flight, and could overwrite what its successor has made durable.
// So a process's ring retains a read lock on the directory, and the next process waits until that lock is gone.
Result<FileDescriptor> AcquireWriteLock(const Path& root) {
  FileDescriptor directory(open(root.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  for (const TimePoint deadline = EventLoop::Now() + kPredecessorWriteTimeout; EventLoop::Now() < deadline;) {
    struct flock lock{.l_type = F_WRLCK};
    if (fcntl(directory.get(), F_OFD_GETLK, &lock) != 0) return DescribeError(errno, "lock data directory", root);
    if (lock.l_type == F_UNLCK) {
      lock = {.l_type = F_RDLCK};
      if (fcntl(directory.get(), F_OFD_SETLK, &lock) != 0) return DescribeError(errno, "lock data directory", root);
      return directory;
    }
    std::this_thread::sleep_for(2ms);
  }
  return MakeError(ErrorCode::kBusy, "data directory {:?} has unfinished writes of a previous process; check the disk",
                   root.native());
}

// Without a trailing separator, so that parent_path() is the containing directory.
Path RemoveTrailingSeparator(const Path& path) { return path.has_filename() ? path : path.parent_path(); }

class PosixDisk final : public Disk {
 public:
  PosixDisk(EventLoop& loop, Path root, FileDescriptor lock, FileDescriptor write_lock)
      : root_(std::move(root)), lock_(std::move(lock)), workers_{loop, std::move(write_lock)} {}

  Result<std::unique_ptr<Disk>> Share(EventLoop& loop) const {
    FileDescriptor write_lock(fcntl(workers_.write_lock.get(), F_DUPFD_CLOEXEC, 0));
    if (!write_lock.is_valid()) return DescribeError(errno, "share data directory", root_);
    return std::unique_ptr<Disk>(std::make_unique<PosixDisk>(loop, root_, FileDescriptor(), std::move(write_lock)));
  }

  Task<Result<std::unique_ptr<File>>> OpenFile(std::string path, OpenMode mode) override {
    const Path full_path = ResolvePath(path);
    ROWAN_CO_ASSIGN_OR_RETURN(FileDescriptor descriptor,
                              co_await workers_.writers.Run([=] { return OpenDescriptor(full_path, mode); }));
    co_return CreatePosixFile(workers_, std::move(descriptor), full_path);
  }

  Task<Status> Rename(std::string source_path, std::string target_path) override {
    return workers_.writers.Run(std::bind_front(RenameDurably, ResolvePath(source_path), ResolvePath(target_path)));
  }

  Task<Status> Remove(std::string path) override {
    return workers_.writers.Run(std::bind_front(RemoveDurably, ResolvePath(path)));
  }

  Task<Result<std::vector<std::string>>> ListDirectory(std::string path) override {
    return workers_.readers.Run(std::bind_front(ListEntries, ResolvePath(path)));
  }

  Task<Result<DiskSpace>> GetSpace() override { return workers_.readers.Run(std::bind_front(MeasureSpace, root_)); }

  Task<Status> ReserveInodes(std::string path, size_t count) override {
    return workers_.writers.Run(std::bind_front(CreateEmptyFiles, ResolvePath(path), count));
  }

  Task<Result<std::unique_ptr<KeyValueStore>>> OpenKeyValueStore(std::string path,
                                                                 KeyValueStoreOptions options) override {
    return workers_.writers.Run(
        [&loop = workers_.loop, full_path = ResolvePath(path), options]() -> Result<std::unique_ptr<KeyValueStore>> {
          ROWAN_RETURN_IF_ERROR(CreateDirectories(full_path));
          ROWAN_ASSIGN_OR_RETURN(const auto file_names, ListEntries(full_path));
          return OpenRocksDbStore(loop, full_path, file_names, options);
        });
  }

 private:
  Path ResolvePath(const std::string& path) const {
    return RemoveTrailingSeparator(root_ / Path(path).relative_path());
  }

  const Path root_;
  const FileDescriptor lock_;
  DiskWorkers workers_;
};

}  // namespace

Result<std::unique_ptr<Disk>> OpenPosixDisk(EventLoop& loop, const std::string& directory) {
  std::error_code error;
  const Path root = RemoveTrailingSeparator(std::filesystem::absolute(directory, error));
  if (error) return DescribeError(error.value(), "resolve data directory", directory);
  ROWAN_RETURN_IF_ERROR(CreateDirectories(root));
  FileDescriptor lock(open(root.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!lock.is_valid()) return DescribeError(errno, "open data directory", root);
  if (flock(lock.get(), LOCK_EX | LOCK_NB) != 0) {
    if (errno != EWOULDBLOCK) return DescribeError(errno, "lock data directory", root);
    return MakeError(ErrorCode::kBusy, "data directory {:?} is in use by another process", root.native());
  }
  ROWAN_ASSIGN_OR_RETURN(FileDescriptor write_lock, AcquireWriteLock(root));
  return std::unique_ptr<Disk>(std::make_unique<PosixDisk>(loop, root, std::move(lock), std::move(write_lock)));
}

Result<std::unique_ptr<Disk>> SharePosixDisk(EventLoop& loop, const Disk& original) {
  return static_cast<const PosixDisk&>(original).Share(loop);
}

}  // namespace rowan
