#include "fuse/page_cache/mappable_files.h"

#include <fnmatch.h>

#include <algorithm>

#include "base/log.h"

namespace rowan {
namespace {

// Far more than the lookups that can come between one lookup and its open.
constexpr size_t kMaxMatchingInodeCount = 16 * 1024;
// `close` does not wait for the RELEASE that ends a cache lock. So a conflict may be with a file that is closed
// already.
constexpr Duration kWriterLockTimeout = 3s;
constexpr Duration kReaderLockTimeout = 1s;
constexpr Duration kFailureCheckInterval = 100ms;
constexpr Duration kSizeNotificationTimeout = 1s;

// Whether a reader can do without the lock, as on a mirror or with a read grant.
bool IsLockRefusal(ErrorCode code) {
  return code == ErrorCode::kWouldBlock || code == ErrorCode::kReadOnly || code == ErrorCode::kPermissionDenied ||
         code == ErrorCode::kNoSpace;
}

}  // namespace

MappableFiles::MappableFiles(FuseConnection& connection, NodeMap nodes, VolumeClient& client, PageCache& page_cache,
                             std::vector<std::string> patterns)
    : connection_(connection),
      nodes_(nodes),
      client_(client),
      page_cache_(page_cache),
      patterns_(std::move(patterns)),
      matching_inodes_(kMaxMatchingInodeCount) {
  for (RetainedRecord& record : TakeInheritedRecords(client.retained_memory(), RecordKind::kMappableName)) {
    const auto inode = record.Load<InodeId>();
    matching_inodes_.Insert(inode, std::move(record));
  }
  for (RetainedRecord& record : TakeInheritedRecords(client.retained_memory(), RecordKind::kCachedFile)) {
    const auto inode = record.Load<InodeId>();
    inherited_files_[inode] = std::move(record);
  }
}

void MappableFiles::RecordName(InodeId inode, const std::string& name) {
  const auto matches = [&](const std::string& pattern) { return fnmatch(pattern.c_str(), name.c_str(), 0) == 0; };
  if (std::ranges::none_of(patterns_, matches)) return matching_inodes_.Erase(inode);
  if (matching_inodes_.Find(inode) != nullptr) return;
  matching_inodes_.Insert(inode, RetainedRecord(client_.retained_memory(), RecordKind::kMappableName)).Store(inode);
}

MappableFiles::File& MappableFiles::FindOrAddFile(OpenFile& open_file) {
  std::shared_ptr<File>& file = files_[open_file.inode()];
  if (!file) file = std::make_shared<File>(open_file);
  return *file;
}

bool MappableFiles::ShouldCache(const File& file) {
  if (!file.direct_handles.empty() || matching_inodes_.Find(file.open_file.inode()) == nullptr) return false;
  if (client_.feature_version() >= kFeatureVersion5) return true;
  if (!std::exchange(has_logged_old_cluster_, true)) {
    LogWarning("mmap of mappable files with MAP_SHARED fails with ENODEV until `rowan cluster upgrade`");
  }
  return false;
}

Task<Result<bool>> MappableFiles::PrepareOpen(OpenFile& open_file, uint64_t handle, bool is_writable,
                                              Attributes attributes, bool has_entry) {
  const InodeId inode = open_file.inode();
  const TimePoint deadline = connection_.runtime().Now() + (is_writable ? kWriterLockTimeout : kReaderLockTimeout);
  File& file = FindOrAddFile(open_file);  // It lasts as long as `handle`.
  file.handles.insert(handle);
  file.direct_handles.erase(handle);  // The request may be a predecessor's.
  const auto needs_lock = [&] {
    return cached_inodes_.contains(inode) ? is_writable && !file.is_exclusive : ShouldCache(file);
  };
  std::optional<Semaphore::Permit> permit;
  if (needs_lock() || (!cached_inodes_.contains(inode) && file.mutex.available() == 0)) {
    permit.emplace(co_await file.mutex.Acquire());
  }
  if (permit && needs_lock()) {
    if (!has_entry && file.stale_handles.contains(handle)) co_return MakeError(ErrorCode::kStale);
    const Status status = co_await AcquireLock(file, is_writable, deadline);
    if (status.code == ErrorCode::kWouldBlock && is_writable) {
      LogWarning("a mappable file cannot be opened for writing while another host has it open: {}", status);
      co_return MakeError(ErrorCode::kBusy);
    }
    if (!status.ok() && (is_writable || !IsLockRefusal(status.code))) co_return status;
    if (status.ok() && !cached_inodes_.contains(inode)) {
      const Status caching = co_await page_cache_.BeginCaching(attributes, handle, has_entry);
      if (caching.code == ErrorCode::kStale) file.stale_handles = file.handles;
      ROWAN_CO_RETURN_IF_ERROR(caching);
      RecordCaching(file, RetainedRecord(client_.retained_memory(), RecordKind::kCachedFile));
    }
    file.is_exclusive = is_writable;
  }
  if (!cached_inodes_.contains(inode)) {
    open_file.StartCacheUnlock();
    file.direct_handles.insert(handle);
    co_return false;
  }
  ROWAN_CO_RETURN_IF_ERROR(open_file.CheckAllHandles());
  if (is_writable) file.dirty_pages = connection_.AllowDirtyPages();
  co_return true;
}

Task<Status> MappableFiles::AcquireLock(File& file, bool is_exclusive, TimePoint deadline) {
  const FileLock lock = MakeCacheLock(is_exclusive ? LockType::kExclusiveCache : LockType::kSharedCache);
  const auto is_overdue = [&] { return connection_.runtime().Now() >= deadline; };
  while (true) {
    const Status status = co_await file.open_file.SetLock(lock, /*handle=*/0);
    if (status.code != ErrorCode::kWouldBlock || is_overdue()) co_return status;
    const Status wait_status = co_await file.open_file.WaitForLock(lock, is_overdue);
    if (wait_status.code != ErrorCode::kInterrupted) ROWAN_CO_RETURN_IF_ERROR(wait_status);
  }
}

void MappableFiles::RecordCaching(File& file, RetainedRecord record) {
  file.record = std::move(record);
  file.record.Store(file.open_file.inode());
  cached_inodes_.insert(file.open_file.inode());
  if (failure_checks_.size() > 0) return;
  const uint64_t request_id = std::exchange(current_task_context, 0);
  failure_checks_.Spawn(DropPagesOfFailedFiles());
  current_task_context = request_id;
}

bool MappableFiles::RestoreFile(OpenFile& open_file) {
  auto record = inherited_files_.extract(open_file.inode());
  if (!open_file.has_handles()) return false;
  File& file = FindOrAddFile(open_file);
  for (const auto& [handle, is_writable] : open_file.handles()) {
    file.handles.insert(handle);
    if (record.empty() && !open_file.IsPending(handle)) file.direct_handles.insert(handle);
  }
  if (record.empty()) return false;
  page_cache_.RestoreCaching(open_file.inode());
  if (open_file.has_writable_handles()) file.dirty_pages = connection_.AllowDirtyPages();
  RecordCaching(file, std::move(record.mapped()));
  return true;
}

// The kernel sends a RELEASE only after the write-back of the handle's mappings.
void MappableFiles::RemoveHandle(InodeId inode, uint64_t handle) {
  const auto found = files_.find(inode);
  if (found == files_.end()) return;
  File& file = *found->second;
  file.handles.erase(handle);
  file.direct_handles.erase(handle);
  if (!file.handles.empty()) return;
  file.record.Erase();
  file.open_file.StartCacheUnlock();
  if (cached_inodes_.erase(inode) > 0) page_cache_.EndCaching(inode);
  files_.erase(found);
}

// The kernel drops all pages if the reply changes its size, so a growth gives it the size first. That notification
// then locks the last page, whose holder may be waiting for this reply. Hence the timeout.
Task<> MappableFiles::PrepareTruncationReply(InodeId inode, uint64_t size) {
  if (!cached_inodes_.contains(inode)) co_return;
  const std::shared_ptr<File> file = files_.at(inode);
  if (size > 0) file->size_notifications.Spawn(connection_.RaiseSizeWithoutDrop(nodes_.GetNode(inode), size));
  co_await JoinWithTimeout(connection_.runtime(), file->size_notifications, kSizeNotificationTimeout);
}

// A page that a store dirties during a drop survives it, so the drops go on until the file is closed.
Task<> MappableFiles::DropPagesOfFailedFiles() {
  while (!cached_inodes_.empty()) {
    co_await connection_.runtime().Sleep(kFailureCheckInterval);
    std::vector<InodeId> failed_inodes;
    std::ranges::copy_if(cached_inodes_, std::back_inserter(failed_inodes),
                         [&](InodeId inode) { return !files_.at(inode)->open_file.CheckAllHandles().ok(); });
    for (const InodeId inode : failed_inodes) co_await connection_.InvalidateContent(nodes_.GetNode(inode), {});
  }
}

}  // namespace rowan
