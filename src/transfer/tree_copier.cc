#include "transfer/tree_copier.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include "client/read/granted_paths.h"
#include "runtime/synchronization.h"
#include "transfer/content_comparison.h"
#include "transfer/copy_permissions.h"
#include "transfer/temporary_files.h"
#include "transfer/tree_remover.h"

namespace rowan {
namespace {

constexpr size_t kMaxConcurrentFiles = 2048;
constexpr size_t kMaxConcurrentDirectories = 256;
constexpr size_t kMaxBufferedBytes = 48 * kMiB;
// A file of at most this size is written and finished in one step. It is small because the file's buffer stays
// allocated during that step, which may wait for a flush of the target's file system.
constexpr uint64_t kSmallFileBytes = 64 * kKiB;
constexpr size_t kMaxNamedChangeCount = 10;

// Whether another program has changed or removed the entry, as is usual in a tree that is in use.
bool IsConcurrentChange(ErrorCode code) { return code == ErrorCode::kConflict || code == ErrorCode::kNotFound; }

// Whether the following entries would fail in the same way.
bool AffectsAllEntries(ErrorCode code) {
  return IsRetryable(code) || code == ErrorCode::kSessionExpired || code == ErrorCode::kNoSpace ||
         code == ErrorCode::kQuotaExceeded || code == ErrorCode::kReadOnly;
}

bool HasEqualMetadata(const InodeMetadata& source, const InodeMetadata& target) {
  const auto get_fields = [](const InodeMetadata& metadata) {
    const Attributes& attributes = metadata.attributes;
    return std::tie(attributes.mode, attributes.user_id, attributes.group_id, attributes.size, attributes.device,
                    attributes.modification_time, metadata.symlink_target, metadata.xattrs);
  };
  return target.xattr_error.ok() && get_fields(source) == get_fields(target);
}

// How many of `max_count` tasks may run at once, if each needs `descriptor_share` of the process's descriptor limit.
size_t LimitConcurrency(size_t max_count, size_t descriptor_share) {
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) != 0) return max_count;
  return std::clamp<size_t>(limit.rlim_cur / descriptor_share, 1, max_count);
}

using InodeKey = std::pair<uint64_t, InodeId>;

InodeKey GetInodeKey(const TreeInode& inode) { return {inode.metadata().file_system_id, inode.attributes().inode}; }

// One name in the target tree.
struct Destination {
  TreeInode* directory = nullptr;  // Null if a dry run has not created it.
  bool is_directory_new = false;
  std::string name;
  std::string path;                    // Relative to the root of the copy.
  LeftoverFiles* leftovers = nullptr;  // Of `directory`. Null for the root of the copy.
};

class TreeCopier {
 public:
  TreeCopier(CopyOptions options, CopyProgress& progress) : options_(std::move(options)), progress_(progress) {}

  const Status& first_error() const { return first_error_; }
  // The first of the errors that have neither been reported nor ended the copy.
  const std::vector<Status>& concurrent_changes() const { return concurrent_changes_; }

  Task<> CopyInode(TreeInode& source, Destination destination) {
    Status status = source.metadata().xattr_error;
    if (status.ok() && destination.leftovers != nullptr && destination.directory != nullptr) {
      status = co_await destination.leftovers->RemoveReplacementsOf(*destination.directory, destination.name);
    }
    if (status.ok()) {
      status =
          co_await (source.is_directory() ? CopyDirectory(source, destination) : CopyFileOrLink(source, destination));
    }
    RecordResult(destination.path, status);
  }

  // Gives the `searchable_directories_` below the entry `root_name` of `parent` their final modes.
  Task<> FinishSearchableDirectories(TreeInode& parent, const std::string& root_name) {
    for (const auto& [path, metadata] : searchable_directories_) {
      Result<TreeInode::Pointer> directory = co_await parent.LookUp(root_name);
      // An ancestor that is open has the owner's permissions, until it is destroyed.
      std::vector<TreeInode::Pointer> ancestors;
      for (const std::string& name : SplitPath(path)) {
        if (directory.ok()) directory = co_await ancestors.emplace_back(*std::move(directory))->LookUp(name);
      }
      RecordResult(path, directory.ok() ? co_await (*directory)->Finish(metadata) : directory.status());
    }
  }

  Task<Status> CopyData(TreeInode& source, TreeInode& target) {
    const uint64_t size = source.attributes().size;
    Status status;
    TaskGroup chunks;
    for (uint64_t offset = 0; offset < size && status.ok();) {
      const Result<DataRanges> data = co_await source.FindDataIfSparse(offset);
      if (!data.ok()) {
        status = data.status();
        break;
      }
      for (ByteRange range : data->ranges) {
        while (range.length > 0 && status.ok()) {
          const ByteRange chunk{range.offset, std::min(range.length, kCopyChunkBytes)};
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
    WallTime change_time{};  // At the first visit.
  };

  void RecordResult(const std::string& path, const Status& status) {
    if (status.ok() || !first_error_.ok()) return;
    Status error = path.empty() ? status : MakeError(status.code, "{:?}: {}", path, status);
    if (options_.report_failure && !path.empty() && !AffectsAllEntries(status.code)) {
      ++progress_.failed_entry_count;
      options_.report_failure(error);
    } else if (!path.empty() && IsConcurrentChange(status.code)) {
      ++progress_.failed_entry_count;
      if (concurrent_changes_.size() < kMaxNamedChangeCount) concurrent_changes_.push_back(std::move(error));
    } else {
      first_error_ = std::move(error);
    }
  }

  void RecordCopiedFile(const Destination& destination) {
    ++progress_.copied_file_count;
    if (options_.report_change) options_.report_change(TargetChange::kCopy, destination.path);
  }

  InodeMetadata GetExpectedMetadata(const TreeInode& source) const {
    InodeMetadata metadata = source.metadata();
    if (options_.adapt_metadata) options_.adapt_metadata(metadata);
    return metadata;
  }

  // Null if the name is absent.
  static Task<Result<TreeInode::Pointer>> FindExisting(const Destination& destination) {
    if (destination.is_directory_new || destination.directory == nullptr) co_return TreeInode::Pointer();
    Result<TreeInode::Pointer> existing = co_await destination.directory->LookUp(destination.name);
    if (existing.code() == ErrorCode::kNotFound) co_return TreeInode::Pointer();
    co_return existing;
  }

  Task<> CopyEntry(TreeInode::Pointer source, Destination destination, Semaphore::Permit /*permit*/) {
    co_await CopyInode(*source, std::move(destination));
  }

  Task<Status> CopyDirectory(TreeInode& source, const Destination& destination) {
    InodeMetadata metadata = GetExpectedMetadata(source);
    ROWAN_CO_ASSIGN_OR_RETURN(TreeInode::Pointer target, co_await FindExisting(destination));
    const bool is_new = !target || !target->is_directory();
    if (is_new) {
      if (options_.is_dry_run) {
        target = nullptr;
      } else {
        if (target) ROWAN_CO_RETURN_IF_ERROR(co_await destination.directory->Remove(destination.name, false));
        ROWAN_CO_ASSIGN_OR_RETURN(target, co_await destination.directory->Create(destination.name, metadata));
      }
      if (options_.report_change) options_.report_change(TargetChange::kCopy, destination.path);
    }
    LeftoverFiles leftovers;
    if (!is_new && !options_.is_dry_run) {
      if (const std::optional<uint32_t> mode = FindInterimMode(metadata, target->metadata())) {
        ROWAN_CO_RETURN_IF_ERROR(co_await target->RestrictAccess(*mode, metadata.attributes.user_id));
      }
      ROWAN_CO_RETURN_IF_ERROR(co_await leftovers.Load(*target, &source));
    }
    TaskGroup children;
    const Status status =
        co_await StartChildren(source, {target.get(), is_new, "", destination.path, &leftovers}, children);
    co_await children.Join();
    if (!status.ok() || !first_error_.ok()) co_return status;
    if (!is_new) ROWAN_CO_RETURN_IF_ERROR(co_await leftovers.RemoveAbandoned(*target, options_.start_time));
    if (options_.deletes_extraneous && !is_new) {
      ROWAN_CO_RETURN_IF_ERROR(co_await DeleteExtraneousEntries(source, *target, destination.path));
    }
    ++progress_.directory_count;
    if (options_.is_dry_run) co_return Status();
    // A later hard link may need the path of a first copy in this directory.
    if (has_hard_links_ && (metadata.attributes.mode & S_IXUSR) == 0 && !destination.path.empty()) {
      searchable_directories_.emplace_back(destination.path, metadata);
      metadata.attributes.mode |= S_IXUSR;
    }
    co_return co_await target->Finish(metadata);
  }

  Task<Status> StartChildren(TreeInode& source, Destination parent, TaskGroup& children) {
    while (first_error_.ok()) {
      ROWAN_CO_ASSIGN_OR_RETURN(std::vector<TreeInode::Entry> entries, co_await source.ListNextEntries());
      if (entries.empty()) break;
      for (TreeInode::Entry& entry : entries) {
        if (!first_error_.ok()) break;
        Destination child{parent.directory, parent.is_directory_new, entry.name, GetChildPath(parent.path, entry.name),
                          parent.leftovers};
        if (options_.IsExcluded(child.path, entry)) continue;
        if (!entry.inode.ok()) {
          RecordResult(child.path, entry.inode.status());
        } else if (!entry.is_directory()) {
          Semaphore::Permit permit = co_await file_slots_.Acquire();
          children.Spawn(CopyEntry(*std::move(entry.inode), std::move(child), std::move(permit)));
        } else if (std::optional<Semaphore::Permit> permit = directory_slots_.TryAcquire()) {
          children.Spawn(CopyEntry(*std::move(entry.inode), std::move(child), *std::move(permit)));
        } else {
          // Waiting for a slot could deadlock, because ancestors hold theirs.
          co_await CopyEntry(*std::move(entry.inode), std::move(child), {});
        }
      }
    }
    co_return Status();
  }

  Task<Status> DeleteExtraneousEntries(TreeInode& source, TreeInode& target, const std::string& path) {
    while (first_error_.ok()) {
      ROWAN_CO_ASSIGN_OR_RETURN(const std::vector<TreeInode::Entry> entries, co_await target.ListNextEntries());
      if (entries.empty()) break;
      TaskGroup deletions;
      for (const TreeInode::Entry& entry : entries) {
        std::string child_path = GetChildPath(path, entry.name);
        if (options_.IsExcluded(child_path, entry)) continue;
        Semaphore::Permit permit = co_await file_slots_.Acquire();
        deletions.Spawn(DeleteIfExtraneous(source, target, entry, std::move(child_path), std::move(permit)));
      }
      co_await deletions.Join();
    }
    co_return Status();
  }

  // Only a lookup that proves the name absent deletes it, so an error on the source's side loses nothing.
  Task<> DeleteIfExtraneous(TreeInode& source, TreeInode& target, const TreeInode::Entry& entry, std::string path,
                            Semaphore::Permit /*permit*/) {
    Status status = (co_await source.LookUp(entry.name)).status();
    if (status.code == ErrorCode::kNotFound) status = co_await remover_.RemoveTree(target, entry, path);
    if (status.code != ErrorCode::kNotEmpty || options_.exclude_patterns.empty()) RecordResult(path, status);
  }

  // Copies anything but a directory; the later names of a hard-linked inode become links.
  Task<Status> CopyFileOrLink(TreeInode& source, const Destination& destination) {
    const Attributes& attributes = source.attributes();
    if (options_.report_source_file) {
      ROWAN_CO_RETURN_IF_ERROR(co_await options_.report_source_file(attributes.inode, destination.path));
    }
    if (attributes.link_count <= 1) co_return (co_await CopyFile(source, destination)).status();
    has_hard_links_ = true;
    const auto [position, is_first] = hard_linked_inodes_.try_emplace(
        GetInodeKey(source), HardLinkedInode{{}, attributes.link_count, attributes.change_time});
    // The first copy would have other content, if the file has been rewritten or another one has got its number.
    if (position->second.change_time != attributes.change_time) {
      co_return MakeError(ErrorCode::kConflict, "the file changed after the copy of another link to its inode");
    }
    const Future<Result<LinkTarget>> first_copy = position->second.first_copy;
    if (--position->second.unvisited_link_count == 0) hard_linked_inodes_.erase(position);
    if (is_first) first_copy.Set(co_await CopyFile(source, destination));
    ROWAN_CO_ASSIGN_OR_RETURN(LinkTarget target, co_await first_copy.Get());
    co_return is_first ? Status() : co_await CopyLink(std::move(target), destination);
  }

  // Whether `existing` can stay as the copy of `source`, which has not been visited under another name.
  Task<Result<bool>> IsCompleteCopy(TreeInode& source, const InodeMetadata& expected, TreeInode& existing) {
    if (options_.ignores_times || !HasEqualMetadata(expected, existing.metadata())) co_return false;
    // Names that are separate files in the source must not share an inode, or a write to one would change the other.
    const uint32_t link_count = existing.attributes().link_count;
    if (link_count > std::max(source.attributes().link_count, 1U)) co_return false;
    if (link_count > 1 && !kept_linked_inodes_.insert(GetInodeKey(existing)).second) co_return false;
    if (options_.trusts_times || !S_ISREG(expected.attributes.mode)) co_return true;
    co_return co_await HasEqualContent(source, existing, buffer_bytes_);
  }

  Task<Result<LinkTarget>> CopyFile(TreeInode& source, const Destination& destination) {
    const InodeMetadata metadata = GetExpectedMetadata(source);
    ROWAN_CO_ASSIGN_OR_RETURN(TreeInode::Pointer existing, co_await FindExisting(destination));
    if (existing) {
      ROWAN_CO_ASSIGN_OR_RETURN(const bool is_complete, co_await IsCompleteCopy(source, metadata, *existing));
      if (is_complete) {
        ++progress_.unchanged_file_count;
        co_return LinkTarget{existing->attributes().inode, destination.path};
      }
    }
    ROWAN_CO_ASSIGN_OR_RETURN(const std::string name, co_await PrepareName(destination, std::move(existing)));
    if (options_.is_dry_run) {
      RecordCopiedFile(destination);
      if (S_ISREG(metadata.attributes.mode)) {
        progress_.copied_bytes += std::min(metadata.attributes.size, metadata.attributes.allocated_bytes);
      }
      co_return LinkTarget{InodeId(), destination.path};
    }
    ROWAN_CO_ASSIGN_OR_RETURN(const TreeInode::Pointer target, co_await destination.directory->Create(name, metadata));
    if (const Status status = co_await FillFile(source, *target, metadata); !status.ok()) {
      // An unreachable cluster would only time out again. A rerun replaces the partial file in any case.
      if (!IsRetryable(status.code)) co_await RemovePartialFile(*destination.directory, name, *target);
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
    ROWAN_CO_ASSIGN_OR_RETURN(TreeInode::Pointer existing, co_await FindExisting(destination));
    if (existing && existing->attributes().inode == target.inode) {
      ++progress_.unchanged_file_count;
      co_return Status();
    }
    ROWAN_CO_ASSIGN_OR_RETURN(const std::string name, co_await PrepareName(destination, std::move(existing)));
    if (options_.is_dry_run) {
      RecordCopiedFile(destination);
      co_return Status();
    }
    ROWAN_CO_RETURN_IF_ERROR(co_await destination.directory->Link(name, target));
    co_return co_await RenameToDestination(destination, name);
  }

  // Returns the name under which to create the copy: a temporary one if a file is to be replaced. A directory cannot be
  // replaced by a rename, so it is removed first.
  Task<Result<std::string>> PrepareName(const Destination& destination, TreeInode::Pointer existing) {
    if (existing == nullptr) co_return destination.name;
    if (!existing->is_directory()) {
      // The directory of a single file need not be readable, and is listed only if the file is replaced.
      if (LeftoverFiles leftovers; destination.leftovers == nullptr && !options_.is_dry_run &&
                                   (co_await leftovers.Load(*destination.directory, nullptr)).ok()) {
        ROWAN_CO_RETURN_IF_ERROR(co_await leftovers.RemoveReplacementsOf(*destination.directory, destination.name));
      }
      co_return MakeTemporaryName(destination.name, options_.run_id);
    }
    const TreeInode::Entry entry{destination.name, std::move(existing)};
    // RemoveTree refuses an excluded directory.
    if (!options_.deletes_extraneous && !options_.IsExcluded(destination.path, entry)) {
      ROWAN_CO_ASSIGN_OR_RETURN(const auto entries, co_await (*entry.inode)->ListNextEntries());
      if (!entries.empty()) {
        co_return MakeError(ErrorCode::kIsDirectory,
                            "the source is no directory, but the target is one with entries; --delete removes them");
      }
    }
    ROWAN_CO_RETURN_IF_ERROR(co_await remover_.RemoveTree(*destination.directory, entry, destination.path));
    co_return destination.name;
  }

  // Another run may have renamed its complete copy over `file`.
  static Task<> RemovePartialFile(TreeInode& directory, const std::string& name, const TreeInode& file) {
    const Result<TreeInode::Pointer> found = co_await directory.LookUp(name);
    if (found.ok() && (*found)->attributes().inode == file.attributes().inode) {
      std::ignore = co_await directory.Remove(name, /*is_directory=*/false);
    }
  }

  Task<Status> RenameToDestination(const Destination& destination, const std::string& name) {
    if (name != destination.name) {
      const Status status = co_await destination.directory->Rename(name, destination.name);
      if (status.code == ErrorCode::kNotFound) {
        co_return MakeError(ErrorCode::kConflict, "another run or program has removed the temporary file {:?}", name);
      }
      if (!status.ok() && !IsRetryable(status.code)) std::ignore = co_await destination.directory->Remove(name, false);
      ROWAN_CO_RETURN_IF_ERROR(status);
    }
    RecordCopiedFile(destination);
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
  std::vector<Status> concurrent_changes_;
  TreeRemover remover_{options_, progress_, first_error_};
  // Files get a quarter of the descriptors. Connections and directories have the rest, and a directory's task may
  // descend.
  Semaphore file_slots_{LimitConcurrency(kMaxConcurrentFiles, 4)};
  Semaphore directory_slots_{LimitConcurrency(kMaxConcurrentDirectories, 128)};
  Semaphore buffer_bytes_{kMaxBufferedBytes};
  bool has_hard_links_ = false;
  // Those that have S_IXUSR only until the copy ends, with their final metadata. Children precede their parents.
  std::vector<std::pair<std::string, InodeMetadata>> searchable_directories_;
  // An inode is forgotten at its last link.
  absl::flat_hash_map<InodeKey, HardLinkedInode> hard_linked_inodes_;
  // The target's inodes with several links that already stand for an inode of the source.
  absl::flat_hash_set<InodeKey> kept_linked_inodes_;
};

}  // namespace

Task<Status> TransferTree(TreeInode& source, TreeInode* target_directory, std::string name, CopyOptions options,
                          CopyProgress& progress) {
  TreeCopier copier(std::move(options), progress);
  co_await copier.CopyInode(source, {.directory = target_directory, .name = name});
  if (target_directory != nullptr) co_await copier.FinishSearchableDirectories(*target_directory, name);
  if (!copier.first_error().ok() || progress.failed_entry_count == 0) co_return copier.first_error();
  std::string causes;
  for (const Status& change : copier.concurrent_changes()) causes += change.ToString() + "; ";
  co_return MakeError(ErrorCode::kIoError, "{}{} of the entries failed; the others were copied", causes,
                      progress.failed_entry_count);
}

Task<Status> CopyFileData(TreeInode& source, TreeInode& target, CopyProgress& progress) {
  TreeCopier copier({}, progress);
  co_return co_await copier.CopyData(source, target);
}

}  // namespace rowan
