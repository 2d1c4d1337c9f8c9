#include "transfer/local_tree.h"

#include <dirent.h>
#include <fcntl.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/statfs.h>

#include <filesystem>
#include <mutex>

#include "base/timespec.h"
#include "runtime/local_files.h"
#include "runtime/process_status.h"
#include "transfer/local_metadata.h"

namespace rowan {
namespace {

// Jobs are batched, because a switch to a worker thread costs as much as dozens of cached system calls. The cost of a
// job in a batch is kJobCost plus the bytes that it transfers.
constexpr size_t kJobCost = 16 * kKiB;
constexpr BatcherOptions kBatching{.max_in_flight = 8, .max_batch_cost = 64 * kJobCost, .timeout = 24h};
constexpr BatcherOptions kFlushBatching{.max_in_flight = 1, .max_batch_cost = 1 << 20, .timeout = 24h};
constexpr size_t kListingBytes = 16 * kKiB;
constexpr size_t kMaxRangesPerSearch = 1024;

// An entry name comes from a server, and must not lead outside its directory.
Status ValidateName(const std::string& name) {
  if (!name.empty() && name != ".." && name.find_first_of({"/\0", 2}) == name.npos) return {};
  return MakeError(ErrorCode::kInvalidArgument, "{:?} is not a valid file name", name);
}

Status CheckCall(long result, std::string_view action) {
  return result < 0 ? MakeSystemError(errno, action) : Status();
}

Status MakeChangedError() { return MakeError(ErrorCode::kConflict, "the file changed while it was being read"); }

Result<DataRanges> FindDataRanges(int descriptor, uint64_t offset, uint64_t size) {
  DataRanges data{.file_size = size, .end_offset = offset};
  while (data.end_offset < size && data.ranges.size() < kMaxRangesPerSearch) {
    const off_t begin = lseek(descriptor, static_cast<off_t>(data.end_offset), SEEK_DATA);
    if (begin < 0 && errno == ENXIO) return DataRanges{size, std::move(data.ranges), size};
    const off_t end = begin < 0 ? begin : lseek(descriptor, begin, SEEK_HOLE);
    ROWAN_RETURN_IF_ERROR(CheckCall(end, "cannot find holes"));
    data.end_offset = end;
    if (data.end_offset > size) return MakeChangedError();
    data.ranges.push_back({static_cast<uint64_t>(begin), static_cast<uint64_t>(end - begin)});
  }
  return data;
}

// On others, such as FUSE, syncfs and sync_file_range may neither save a file nor report its errors.
bool IsFlushedBySyncfs(int descriptor) {
  struct statfs status{};
  if (fstatfs(descriptor, &status) != 0) return false;
  const auto type = static_cast<uint32_t>(status.f_type);
  return type == EXT4_SUPER_MAGIC || type == XFS_SUPER_MAGIC || type == BTRFS_SUPER_MAGIC || type == TMPFS_MAGIC;
}

// Appends the next names, which may be none. Returns false at the end.
Result<bool> ReadNames(int descriptor, std::vector<std::string>& names) {
  alignas(dirent64) std::array<char, kListingBytes> buffer;
  const ssize_t size = getdents64(descriptor, buffer.data(), buffer.size());
  ROWAN_RETURN_IF_ERROR(CheckCall(size, "cannot list"));
  for (ssize_t offset = 0; offset < size;) {
    const auto* record = reinterpret_cast<const dirent64*>(buffer.data() + offset);
    offset += record->d_reclen;
    const std::string_view name = record->d_name;
    if (name != "." && name != "..") names.emplace_back(name);
  }
  return size > 0;
}

// Follows the symlinks at the end of `path`, unless they dangle. A relative path stays relative: the name that the
// kernel has for the working directory leads elsewhere once another host has replaced that directory.
Result<std::filesystem::path> ResolveLastName(std::filesystem::path path) {
  constexpr int kMaxSymlinkCount = 40;
  for (int count = 0; count <= kMaxSymlinkCount; ++count) {
    while (path.has_parent_path() && path.has_relative_path() && (!path.has_filename() || path.filename() == ".")) {
      path = path.parent_path();
    }
    if (struct stat status{}; stat(path.c_str(), &status) != 0) {
      if (path.empty() || (errno != ENOENT && errno != ENOTDIR)) return MakeSystemError(errno, "cannot stat");
      return path;
    }
    const std::string target = ReadLink(path);
    if (target.empty()) return path;
    path = path.parent_path() / target;
  }
  return MakeSystemError(ELOOP, "cannot stat");
}

}  // namespace

Status CreateDirectories(const std::string& path) {
  std::error_code error;
  std::filesystem::create_directories(path, error);
  return error ? MakeSystemError(error.value(), fmt::format("cannot create directory {:?}", path)) : Status();
}

class LocalTree::Inode final : public TreeInode {
 public:
  using SharedDescriptor = std::shared_ptr<FileDescriptor>;

  Inode(LocalTree& tree, SharedDescriptor directory, std::string name, InodeMetadata metadata,
        SharedDescriptor descriptor = nullptr)
      : TreeInode(std::move(metadata)),
        tree_(tree),
        directory_(std::move(directory)),
        name_(std::move(name)),
        descriptor_(std::move(descriptor)) {}
  // A directory that is no copy, or whose copy has failed, must not stay writable.
  ~Inode() override {
    if (mode_to_restore_ && descriptor_) fchmod(descriptor(), *mode_to_restore_);
  }

  Task<Result<std::vector<Entry>>> ListNextEntries() override {
    std::vector<Entry> entries;
    ROWAN_CO_RETURN_IF_ERROR(co_await RunJob([&] { return ReadEntries(entries); }, kBatching.max_batch_cost));
    co_return entries;
  }

  Task<Result<std::vector<std::string>>> ListNames(bool (*is_selected)(std::string_view)) override {
    std::vector<std::string> selected_names;
    const auto list_names = [&]() -> Status {
      const FileDescriptor directory(openat(descriptor(), ".", O_RDONLY | O_DIRECTORY | O_CLOEXEC));
      ROWAN_RETURN_IF_ERROR(CheckCall(directory.get(), "cannot list"));
      for (bool has_more = true; has_more;) {
        std::vector<std::string> names;
        ROWAN_ASSIGN_OR_RETURN(has_more, ReadNames(directory.get(), names));
        std::ranges::copy_if(names, std::back_inserter(selected_names), is_selected);
      }
      return {};
    };
    ROWAN_CO_RETURN_IF_ERROR(co_await RunJob(list_names, kListingBytes));
    co_return selected_names;
  }

  Task<Result<Pointer>> LookUp(std::string name) override {
    ROWAN_CO_RETURN_IF_ERROR(ValidateName(name));
    InodeMetadata found;
    ROWAN_CO_RETURN_IF_ERROR(co_await RunJob([&]() -> Status {
      ROWAN_ASSIGN_OR_RETURN(found, ReadLocalMetadata(descriptor(), name));
      return {};
    }));
    co_return MakeChild(std::move(name), std::move(found));
  }

  Task<Result<Pointer>> Create(std::string name, const InodeMetadata& metadata) override {
    ROWAN_CO_RETURN_IF_ERROR(ValidateName(name));
    InodeMetadata created{.attributes = {.mode = (metadata.attributes.mode & S_IFMT) | S_IRWXU}};
    SharedDescriptor file;
    ROWAN_CO_RETURN_IF_ERROR(co_await RunJob([&]() -> Status {
      ROWAN_RETURN_IF_ERROR(CheckCall(CreateChild(name, metadata, file), "cannot create"));
      struct stat status{};
      const int result =
          file ? fstat(file->get(), &status) : fstatat(descriptor(), name.c_str(), &status, AT_SYMLINK_NOFOLLOW);
      ROWAN_RETURN_IF_ERROR(CheckCall(result, "cannot stat"));
      created.attributes.inode = InodeId(status.st_ino);
      created.file_system_id = status.st_dev;
      return {};
    }));
    co_return MakeChild(std::move(name), std::move(created), std::move(file));
  }

  Task<Status> Link(std::string name, LinkTarget target) override {
    ROWAN_CO_RETURN_IF_ERROR(ValidateName(name));
    const std::string path = tree_.root_name_ + "/" + target.path;
    co_return co_await RunJob([&] {
      return CheckCall(linkat(tree_.parent_descriptor_->get(), path.c_str(), descriptor(), name.c_str(), 0),
                       "cannot create the hard link");
    });
  }

  Task<Status> Rename(std::string old_name, std::string new_name) override {
    ROWAN_CO_RETURN_IF_ERROR(ValidateName(old_name));
    ROWAN_CO_RETURN_IF_ERROR(ValidateName(new_name));
    co_return co_await RunJob([&] {
      return CheckCall(renameat(descriptor(), old_name.c_str(), descriptor(), new_name.c_str()), "cannot replace");
    });
  }

  Task<Status> Remove(std::string name, bool is_directory) override {
    ROWAN_CO_RETURN_IF_ERROR(ValidateName(name));
    co_return co_await RunJob([&] {
      return CheckCall(unlinkat(descriptor(), name.c_str(), is_directory ? AT_REMOVEDIR : 0), "cannot remove");
    });
  }

  Task<Status> RestrictAccess(uint32_t mode, uint32_t user_id) override {
    co_return co_await RunJob([&]() -> Status {
      ROWAN_RETURN_IF_ERROR(CheckCall(fchmod(descriptor(), mode), "cannot set the mode"));
      mode_to_restore_.reset();
      return CheckCall(fchown(descriptor(), user_id, -1), "cannot set the owner");
    });
  }

  Task<Result<DataRanges>> FindData(uint64_t offset) override {
    DataRanges data;
    ROWAN_CO_RETURN_IF_ERROR(co_await RunJob([&]() -> Status {
      ROWAN_ASSIGN_OR_RETURN(data, FindDataRanges(descriptor(), offset, attributes().size));
      return CheckUnchanged();
    }));
    co_return data;
  }

  Task<Result<BufferList>> Read(ByteRange range) override {
    Buffer data = Buffer::Allocate(range.length);
    ROWAN_CO_RETURN_IF_ERROR(
        co_await RunJob([&] { return ReadFully(range.offset, data.mutable_span()); }, data.size()));
    co_return BufferList(std::move(data));
  }

  Task<Status> Write(uint64_t offset, BufferList data) override {
    written_size_ = std::max(written_size_, offset + data.size());
    co_return co_await RunJob([&] { return WriteFully(offset, data.Flatten().view()); }, data.size());
  }

  Task<Status> Finish(const InodeMetadata& metadata) override {
    const uint64_t size = metadata.attributes.size;
    if (S_ISREG(attributes().mode) && size > 0) {
      const auto set_size = [&] {
        return CheckCall(ftruncate(descriptor(), static_cast<off_t>(size)), "cannot set the size");
      };
      if (written_size_ != size) ROWAN_CO_RETURN_IF_ERROR(co_await RunJob(set_size));
      const auto flush_file = [&] {
        return IsFlushedBySyncfs(descriptor()) ? Status() : CheckCall(fsync(descriptor()), "cannot flush the file");
      };
      ROWAN_CO_RETURN_IF_ERROR(co_await RunJob(flush_file));
      // After a power loss, a file could otherwise have its size and time, and zeros for content.
      ROWAN_CO_RETURN_IF_ERROR(co_await tree_.flushes_.Submit({this->metadata().file_system_id, descriptor()}));
    }
    // Opening a directory makes it writable, which a change of its xattrs needs.
    if (is_directory()) ROWAN_CO_RETURN_IF_ERROR(co_await RunJob([] { return Status(); }));
    co_return co_await tree_.RunJob([this, &metadata]() -> Status {
      if (S_ISREG(attributes().mode)) ROWAN_RETURN_IF_ERROR(CheckCreatedFile());
      // Closing first makes a network file system write its cached data before the times are set.
      descriptor_ = nullptr;
      return ApplyLocalMetadata(directory_->get(), name_, metadata);
    });
  }

 private:
  int descriptor() const { return descriptor_->get(); }

  Pointer MakeChild(std::string name, InodeMetadata metadata, SharedDescriptor descriptor = nullptr) const {
    return std::make_unique<Inode>(tree_, descriptor_, std::move(name), std::move(metadata), std::move(descriptor));
  }

  // Runs `function` on a worker thread, with this inode open.
  template <typename Function>
  Task<Status> RunJob(Function function, size_t byte_count = 0) {
    return tree_.RunJob(
        [this, function]() -> Status {
          std::call_once(open_flag_, [this] { open_status_ = Open(); });
          return open_status_.ok() ? function() : open_status_;
        },
        byte_count);
  }

  Status Open() {
    if (descriptor_) return {};
    const mode_t mode = attributes().mode;
    if (tree_.is_writable_ && S_ISDIR(mode) && (mode & S_IRWXU) != S_IRWXU) {
      const int result = fchmodat(directory_->get(), name_.c_str(), (mode & ALLPERMS) | S_IRWXU, AT_SYMLINK_NOFOLLOW);
      ROWAN_RETURN_IF_ERROR(CheckCall(result, "cannot make the directory writable"));
      mode_to_restore_ = mode & ALLPERMS;
    }
    // O_NONBLOCK, in case a FIFO has replaced the file.
    const int flags = O_RDONLY | O_NOFOLLOW | O_CLOEXEC | (S_ISDIR(mode) ? O_DIRECTORY : O_NONBLOCK);
    // A comparison must not change the access time, but only the owner and root may prevent that.
    int result = openat(directory_->get(), name_.c_str(), flags | O_NOATIME);
    if (result < 0 && errno == EPERM) result = openat(directory_->get(), name_.c_str(), flags);
    ROWAN_RETURN_IF_ERROR(CheckCall(result, "cannot open"));
    descriptor_ = std::make_shared<FileDescriptor>(result);
    return {};
  }

  // Only the owner has access until Finish. Returns the result of the system call.
  int CreateChild(const std::string& name, const InodeMetadata& metadata, SharedDescriptor& file) const {
    const mode_t type = metadata.attributes.mode & S_IFMT;
    if (type == S_IFDIR) return mkdirat(descriptor(), name.c_str(), S_IRWXU);
    if (type == S_IFLNK) return symlinkat(metadata.symlink_target.c_str(), descriptor(), name.c_str());
    if (type != S_IFREG) return mknodat(descriptor(), name.c_str(), type | S_IRUSR, metadata.attributes.device);
    const int result = openat(descriptor(), name.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, S_IRUSR | S_IWUSR);
    if (result >= 0) file = std::make_shared<FileDescriptor>(result);
    return result;
  }

  Status ReadEntries(std::vector<Entry>& entries) const {
    for (bool has_more = true; has_more && entries.empty();) {
      std::vector<std::string> names;
      ROWAN_ASSIGN_OR_RETURN(has_more, ReadNames(descriptor(), names));
      for (const std::string& name : names) {
        Result<InodeMetadata> metadata = ReadLocalMetadata(descriptor(), name);
        if (metadata.code() == ErrorCode::kNotFound) continue;  // Removed since it was listed.
        entries.push_back(
            {name, metadata.ok() ? Result<Pointer>(MakeChild(name, *std::move(metadata))) : metadata.status()});
      }
    }
    return {};
  }

  Status ReadFully(uint64_t offset, std::span<char> data) const {
    while (!data.empty()) {
      const ssize_t size = pread(descriptor(), data.data(), data.size(), static_cast<off_t>(offset));
      if (size <= 0) return size == 0 ? MakeChangedError() : MakeSystemError(errno, "cannot read");
      data = data.subspan(size);
      offset += size;
    }
    return CheckUnchanged();
  }

  // The change time reveals a writer that has restored the modification time, and a file that has replaced this one.
  Status CheckUnchanged() const {
    struct stat status{};
    ROWAN_RETURN_IF_ERROR(CheckCall(fstat(descriptor(), &status), "cannot stat"));
    const bool is_unchanged = std::cmp_equal(status.st_size, attributes().size) &&
                              ConvertToWallTime(status.st_mtim) == attributes().modification_time &&
                              (tree_.is_writable_ || ConvertToWallTime(status.st_ctim) == attributes().change_time);
    return is_unchanged ? Status() : MakeChangedError();
  }

  // Fails if a write has failed, or if the metadata would go to another run's file.
  Status CheckCreatedFile() const {
    // A file system reports its errors at the close of any duplicate.
    const int duplicate = fcntl(descriptor(), F_DUPFD_CLOEXEC, 0);
    ROWAN_RETURN_IF_ERROR(CheckCall(duplicate < 0 ? duplicate : close(duplicate), "cannot close"));
    struct stat status{};
    if (fstatat(directory_->get(), name_.c_str(), &status, AT_SYMLINK_NOFOLLOW) != 0) {
      if (errno != ENOENT) return MakeSystemError(errno, "cannot stat");
    } else if (InodeId(status.st_ino) == attributes().inode) {
      return {};
    }
    return MakeError(ErrorCode::kConflict, "another run or program has removed or replaced {:?}", name_);
  }

  Status WriteFully(uint64_t offset, std::string_view data) const {
    while (!data.empty()) {
      const ssize_t size = pwrite(descriptor(), data.data(), data.size(), static_cast<off_t>(offset));
      ROWAN_RETURN_IF_ERROR(CheckCall(size, "cannot write"));
      data.remove_prefix(size);
      offset += size;
    }
    return {};
  }

  LocalTree& tree_;
  SharedDescriptor directory_;
  std::string name_;
  std::once_flag open_flag_;
  Status open_status_;
  SharedDescriptor descriptor_;  // Null again after Finish.
  std::optional<mode_t> mode_to_restore_;
  uint64_t written_size_ = 0;
};

LocalTree::LocalTree(PosixRuntime& runtime, bool is_writable)
    : runtime_(runtime),
      is_writable_(is_writable),
      batcher_(runtime, kBatching, [this](auto jobs, Duration) { return RunBatch(std::move(jobs)); }),
      flushes_(runtime, kFlushBatching, [this](auto files, Duration) { return FlushFiles(std::move(files)); }) {}

Result<std::unique_ptr<LocalTree>> LocalTree::Open(PosixRuntime& runtime, const std::string& path, bool is_writable) {
  Result<std::filesystem::path> root = ResolveLastName(path);
  if (!root.ok()) return MakeError(root.code(), "cannot resolve {:?}: {}", path, root.status());
  if (!root->has_filename() || root->filename() == "..") *root /= ".";
  const std::string parent_path = root->has_parent_path() ? root->parent_path() : ".";
  if (is_writable) ROWAN_RETURN_IF_ERROR(CreateDirectories(parent_path));
  const int descriptor = open(parent_path.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC);
  if (descriptor < 0) return MakeSystemError(errno, fmt::format("cannot open {:?}", parent_path));

  auto tree = std::make_unique<LocalTree>(runtime, is_writable);
  tree->parent_descriptor_ = std::make_shared<FileDescriptor>(descriptor);
  tree->parent_directory_ = std::make_unique<Inode>(*tree, nullptr, "", InodeMetadata(), tree->parent_descriptor_);
  tree->root_name_ = root->filename();
  return tree;
}

Task<Status> LocalTree::Sync() {
  return RunJob([this] {
    const int flags = O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC;
    FileDescriptor directory(openat(parent_descriptor_->get(), root_name_.c_str(), flags));
    if (!directory.is_valid()) directory = FileDescriptor(openat(parent_descriptor_->get(), ".", flags));
    return CheckCall(directory.is_valid() ? syncfs(directory.get()) : -1, "cannot flush the file system");
  });
}

// One flush of a file system covers thousands of files for about the price of one fsync.
Task<Result<std::vector<Status>>> LocalTree::FlushFiles(std::vector<WrittenFile> files) {
  std::vector<Status> results;
  co_await runtime_.RunBlocking([&] {
    std::map<uint64_t, Status> flushes;
    for (const auto& [file_system_id, descriptor] : files) {
      const auto [flush, is_first] = flushes.try_emplace(file_system_id);
      if (is_first) flush->second = CheckCall(syncfs(descriptor), "cannot flush the file system");
      // Before Linux 5.8, syncfs ignores errors of write-back. This call reports them, and causes no further I/O.
      const Status status =
          CheckCall(sync_file_range(descriptor, 0, 0, SYNC_FILE_RANGE_WAIT_BEFORE), "cannot flush the file");
      results.push_back(status.ok() ? flush->second : status);
    }
  });
  co_return results;
}

Task<Status> LocalTree::RunJob(Job job, size_t byte_count) {
  return batcher_.Submit(std::move(job), kJobCost + byte_count);
}

Task<Result<std::vector<Status>>> LocalTree::RunBatch(std::vector<Job> jobs) {
  std::vector<Status> results;
  co_await runtime_.RunBlocking([&] {
    for (const Job& job : jobs) results.push_back(job());
  });
  co_return results;
}

}  // namespace rowan
