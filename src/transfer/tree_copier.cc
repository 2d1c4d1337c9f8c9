#include "transfer/tree_copier.h"

#include <absl/container/flat_hash_map.h>
#include <sys/stat.h>

#include "base/checksum.h"
#include "runtime/synchronization.h"

namespace rowan {
namespace {

constexpr size_t kMaxConcurrentFiles = 2048;
constexpr size_t kMaxConcurrentDirectories = 256;
constexpr size_t kMaxConcurrentRemovals = 8;  // Of directory trees.
constexpr size_t kMaxBufferedBytes = 48 * kMiB;
constexpr uint64_t kChunkBytes = 1 * kMiB;
// A file of at most this size is written and finished in one step. It is small because the file's buffer stays
// allocated during that step, which may wait for a flush of the target's file system.
constexpr uint64_t kSmallFileBytes = 64 * kKiB;

bool IsDirectory(const TreeInode& inode) { return S_ISDIR(inode.attributes().mode); }

bool IsCompleteCopy(const InodeMetadata& source, const InodeMetadata& target) {
  const auto get_fields = [](const InodeMetadata& metadata) {
    const Attributes& attributes = metadata.attributes;
    return std::tie(attributes.mode, attributes.user_id, attributes.group_id, attributes.size, attributes.device,
                    attributes.modification_time, metadata.symlink_target, metadata.xattrs);
  };
  return get_fields(source) == get_fields(target);
}

// Depends only on `name`, so that a rerun finds the temporary file of an interrupted run.
std::string GetTemporaryName(std::string_view name) { return fmt::format(".rowan-{:016x}", ComputeChecksum(name)); }

// One name in the target tree.
struct Destination {
  TreeInode& directory;
  bool is_directory_new = false;
  std::string name;
  std::string path;  // Relative to the root of the copy.
};

class TreeCopier {
 public:
  TreeCopier(CopyOptions options, CopyProgress& progress) : options_(std::move(options)), progress_(progress) {}

  const Status& first_error() const { return first_error_; }

  Task<> CopyInode(TreeInode& source, Destination destination) {
    const Status status = co_await (IsDirectory(source) ? CopyDirectory(source, destination)  //
                                                        : CopyFileOrLink(source, destination));
    if (status.ok() || !first_error_.ok()) co_return;
    first_error_ = destination.path.empty() ? status : MakeError(status.code, "{:?}: {}", destination.path, status);
  }

  Task<Status> CopyData(TreeInode& source, TreeInode& target) {
    const uint64_t size = source.attributes().size;
    Status status;
    TaskGroup chunks;
    for (uint64_t offset = 0; offset < size && status.ok();) {
      Result<DataRanges> data = DataRanges{size, {{0, size}}, size};
      if (source.attributes().allocated_bytes < size) data = co_await source.FindData(offset);
      if (!data.ok()) {
        status = data.status();
        break;
      }
      for (ByteRange range : data->ranges) {
        while (range.length > 0 && status.ok()) {
          const ByteRange chunk{range.offset, std::min(range.length, kChunkBytes)};
          Semaphore::Permit permit = co_await buffer_bytes_.Acquire(std::max(chunk.length, kChecksumBlockBytes));
          chunks.Spawn(CopyChunk(source, target, chunk, std::move(permit), status));
          range = {range.offset + chunk.length, range.length - chunk.length};
        }
      }
      offset = data->end_offset;
    }
    co_await chunks.Join();
    co_return status;
  }

 private:
  struct HardLinkedInode {
    Future<Result<LinkTarget>> first_copy;
    uint32_t unvisited_link_count = 0;
  };

  InodeMetadata GetExpectedMetadata(const TreeInode& source) const {
    InodeMetadata metadata = source.metadata();
    if (options_.adapt_metadata) options_.adapt_metadata(metadata);
    return metadata;
  }

  // Null if the name is absent.
  static Task<Result<TreeInode::Pointer>> FindExisting(const Destination& destination) {
    if (destination.is_directory_new) co_return TreeInode::Pointer();
    Result<TreeInode::Pointer> existing = co_await destination.directory.LookUp(destination.name);
    if (existing.code() == ErrorCode::kNotFound) co_return TreeInode::Pointer();
    co_return existing;
  }

  Task<> CopyEntry(TreeInode::Pointer source, Destination destination, Semaphore::Permit /*permit*/) {
    co_await CopyInode(*source, std::move(destination));
  }

  Task<Status> CopyDirectory(TreeInode& source, const Destination& destination) {
    const InodeMetadata metadata = GetExpectedMetadata(source);
    ROWAN_CO_ASSIGN_OR_RETURN(TreeInode::Pointer target, co_await FindExisting(destination));
    const bool is_new = !target || !IsDirectory(*target);
    if (is_new) {
      if (target) ROWAN_CO_RETURN_IF_ERROR(co_await destination.directory.Remove(destination.name, false));
      ROWAN_CO_ASSIGN_OR_RETURN(target, co_await destination.directory.Create(destination.name, metadata));
    }
    TaskGroup children;
    const Status status = co_await StartChildren(source, {*target, is_new, "", destination.path}, children);
    co_await children.Join();
    if (!status.ok() || !first_error_.ok()) co_return status;
    ++progress_.directory_count;
    co_return co_await target->Finish(metadata);
  }

  Task<Status> StartChildren(TreeInode& source, Destination parent, TaskGroup& children) {
    while (first_error_.ok()) {
      ROWAN_CO_ASSIGN_OR_RETURN(std::vector<TreeInode::Entry> entries, co_await source.ListNextEntries());
      if (entries.empty()) break;
      for (auto& [name, inode] : entries) {
        if (!first_error_.ok()) break;
        Destination child{parent.directory, parent.is_directory_new, name,
                          parent.path.empty() ? name : parent.path + "/" + name};
        if (!IsDirectory(*inode)) {
          Semaphore::Permit permit = co_await file_slots_.Acquire();
          children.Spawn(CopyEntry(std::move(inode), std::move(child), std::move(permit)));
        } else if (std::optional<Semaphore::Permit> permit = directory_slots_.TryAcquire()) {
          children.Spawn(CopyEntry(std::move(inode), std::move(child), *std::move(permit)));
        } else {
          // Waiting for a slot could deadlock, because ancestors hold theirs.
          co_await CopyEntry(std::move(inode), std::move(child), {});
        }
      }
    }
    co_return Status();
  }

  // Copies anything but a directory; the later names of a hard-linked inode become links.
  Task<Status> CopyFileOrLink(TreeInode& source, const Destination& destination) {
    const Attributes& attributes = source.attributes();
    if (attributes.link_count <= 1) co_return (co_await CopyFile(source, destination)).status();
    const auto [position, is_first] = hard_linked_inodes_.try_emplace(
        std::pair(source.metadata().file_system_id, attributes.inode), HardLinkedInode{{}, attributes.link_count});
    const Future<Result<LinkTarget>> first_copy = position->second.first_copy;
    if (--position->second.unvisited_link_count == 0) hard_linked_inodes_.erase(position);
    if (is_first) first_copy.Set(co_await CopyFile(source, destination));
    ROWAN_CO_ASSIGN_OR_RETURN(LinkTarget target, co_await first_copy.Get());
    co_return is_first ? Status() : co_await CopyLink(std::move(target), destination);
  }

  Task<Result<LinkTarget>> CopyFile(TreeInode& source, const Destination& destination) {
    const InodeMetadata metadata = GetExpectedMetadata(source);
    ROWAN_CO_ASSIGN_OR_RETURN(const TreeInode::Pointer existing, co_await FindExisting(destination));
    if (existing && !options_.ignores_times && IsCompleteCopy(metadata, existing->metadata())) {
      ++progress_.unchanged_file_count;
      co_return LinkTarget{existing->attributes().inode, destination.path};
    }
    ROWAN_CO_ASSIGN_OR_RETURN(const std::string name, co_await PrepareName(destination, existing.get()));
    Result<TreeInode::Pointer> created = co_await destination.directory.Create(name, metadata);
    if (co_await RemoveStaleTemporaryFile(destination, name, created.status())) {
      created = co_await destination.directory.Create(name, metadata);
    }
    ROWAN_CO_ASSIGN_OR_RETURN(const TreeInode::Pointer target, std::move(created));
    if (const Status status = co_await FillFile(source, *target, metadata); !status.ok()) {
      // An unreachable cluster would only time out again. A rerun replaces the partial file in any case.
      if (!IsRetryable(status.code)) std::ignore = co_await destination.directory.Remove(name, false);
      co_return status;
    }
    ROWAN_CO_RETURN_IF_ERROR(co_await RenameToDestination(destination, name));
    co_return LinkTarget{target->attributes().inode, destination.path};
  }

  Task<Status> FillFile(TreeInode& source, TreeInode& target, const InodeMetadata& metadata) {
    const uint64_t size = S_ISREG(metadata.attributes.mode) ? metadata.attributes.size : 0;
    if (size == 0 || size > kSmallFileBytes || metadata.attributes.allocated_bytes < size) {
      if (size > 0) ROWAN_CO_RETURN_IF_ERROR(co_await CopyData(source, target));
      co_return co_await target.Finish(metadata);
    }
    const Semaphore::Permit permit = co_await buffer_bytes_.Acquire(size);
    if (IsRetryable(first_error_.code)) co_return first_error_;
    ROWAN_CO_ASSIGN_OR_RETURN(BufferList data, co_await source.Read({0, size}));
    ROWAN_CO_RETURN_IF_ERROR(co_await target.FinishWithData(std::move(data), metadata));
    progress_.copied_bytes += size;
    co_return Status();
  }

  Task<Status> CopyLink(LinkTarget target, const Destination& destination) {
    ROWAN_CO_ASSIGN_OR_RETURN(const TreeInode::Pointer existing, co_await FindExisting(destination));
    if (existing && existing->attributes().inode == target.inode) {
      ++progress_.unchanged_file_count;
      co_return Status();
    }
    ROWAN_CO_ASSIGN_OR_RETURN(const std::string name, co_await PrepareName(destination, existing.get()));
    Status status = co_await destination.directory.Link(name, target);
    if (co_await RemoveStaleTemporaryFile(destination, name, status)) {
      status = co_await destination.directory.Link(name, target);
    }
    ROWAN_CO_RETURN_IF_ERROR(status);
    co_return co_await RenameToDestination(destination, name);
  }

  // Returns the name under which to create the copy: a temporary one if a file is to be replaced. A directory cannot be
  // replaced by a rename, so it is removed first.
  Task<Result<std::string>> PrepareName(const Destination& destination, TreeInode* existing) {
    if (existing == nullptr) co_return destination.name;
    if (!IsDirectory(*existing)) co_return GetTemporaryName(destination.name);
    const Semaphore::Permit permit = co_await removal_slots_.Acquire();
    ROWAN_CO_RETURN_IF_ERROR(co_await RemoveTree(destination.directory, destination.name, *existing));
    co_return destination.name;
  }

  // Removes `inode`, which is `name` in `parent`, with everything below it. It enters a directory only after that has
  // been refused as not empty, and so never enters a mount point, which is refused as busy.
  Task<Status> RemoveTree(TreeInode& parent, std::string name, TreeInode& inode) {
    ROWAN_CO_RETURN_IF_ERROR(first_error_);
    Status status = co_await parent.Remove(name, IsDirectory(inode));
    if (status.code == ErrorCode::kNotEmpty) {
      ROWAN_CO_RETURN_IF_ERROR(co_await RemoveEntries(inode));
      status = co_await parent.Remove(name, /*is_directory=*/true);
    }
    if (status.ok()) ++progress_.removed_entry_count;
    co_return status.code == ErrorCode::kNotFound ? Status() : status;
  }

  Task<Status> RemoveEntries(TreeInode& directory) {
    while (true) {
      ROWAN_CO_ASSIGN_OR_RETURN(const std::vector<TreeInode::Entry> entries, co_await directory.ListNextEntries());
      if (entries.empty()) co_return Status();
      std::vector<Task<Status>> file_removals;
      for (const auto& [name, inode] : entries) {
        // One subdirectory at a time bounds the requests in flight.
        if (IsDirectory(*inode)) {
          ROWAN_CO_RETURN_IF_ERROR(co_await RemoveTree(directory, name, *inode));
        } else {
          file_removals.push_back(RemoveTree(directory, name, *inode));
        }
      }
      for (const Status& status : co_await RunAll(std::move(file_removals))) ROWAN_CO_RETURN_IF_ERROR(status);
    }
  }

  // Returns true if `name` could not be created because of an interrupted run's temporary file, which is now gone.
  static Task<bool> RemoveStaleTemporaryFile(const Destination& destination, const std::string& name,
                                             const Status& creation) {
    co_return creation.code == ErrorCode::kAlreadyExists&& name != destination.name &&
        (co_await destination.directory.Remove(name, /*is_directory=*/false)).ok();
  }

  Task<Status> RenameToDestination(const Destination& destination, const std::string& name) {
    if (name != destination.name) {
      ROWAN_CO_RETURN_IF_ERROR(co_await destination.directory.Rename(name, destination.name));
    }
    ++progress_.copied_file_count;
    co_return Status();
  }

  Task<> CopyChunk(TreeInode& source, TreeInode& target, ByteRange range, Semaphore::Permit /*permit*/, Status& error) {
    // Each queued chunk would otherwise wait for its own timeout.
    if (IsRetryable(first_error_.code)) error = first_error_;
    if (!error.ok()) co_return;
    Result<BufferList> data = co_await source.Read(range);
    const Status status = data.ok() ? co_await target.Write(range.offset, *std::move(data)) : data.status();
    if (status.ok()) progress_.copied_bytes += range.length;
    if (error.ok()) error = status;
  }

  CopyOptions options_;
  CopyProgress& progress_;
  Status first_error_;
  Semaphore file_slots_{kMaxConcurrentFiles};
  Semaphore directory_slots_{kMaxConcurrentDirectories};
  Semaphore removal_slots_{kMaxConcurrentRemovals};
  Semaphore buffer_bytes_{kMaxBufferedBytes};
  // An inode is forgotten at its last link.
  absl::flat_hash_map<std::pair<uint64_t, InodeId>, HardLinkedInode> hard_linked_inodes_;
};

}  // namespace

Task<Status> CopyTree(TreeInode& source, TreeInode& target_directory, std::string name, CopyOptions options,
                      CopyProgress& progress) {
  TreeCopier copier(std::move(options), progress);
  co_await copier.CopyInode(source, {.directory = target_directory, .name = std::move(name)});
  co_return copier.first_error();
}

Task<Status> CopyFileData(TreeInode& source, TreeInode& target, CopyProgress& progress) {
  TreeCopier copier({}, progress);
  co_return co_await copier.CopyData(source, target);
}

}  // namespace rowan
