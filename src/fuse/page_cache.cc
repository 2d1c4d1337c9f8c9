#include "fuse/page_cache.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <unistd.h>

#include <algorithm>

#include "fuse/file_users.h"
#include "fuse/system_call.h"

namespace rowan {
namespace {

constexpr size_t kMaxClosedFileCount = 16 * 1024;
// Two replies that are further apart are taken not to race in the kernel.
constexpr Duration kReplyRaceDuration = 1s;
constexpr Duration kPollInterval = 500ms;
// The time for the kernel to repeat a refused read, and to apply the reply to it.
constexpr Duration kReadRetryTimeout = 100ms;
constexpr Duration kShrinkTimeout = 250ms;
// During a truncation the kernel writes no page, so dropping a dirty one lasts until the reply.
constexpr Duration kTruncationDropTimeout = 100ms;

bool HasSamePermissions(const Attributes& left, const Attributes& right) {
  return left.mode == right.mode && left.user_id == right.user_id && left.group_id == right.group_id;
}

}  // namespace

struct PageCache::File {
  template <typename Predicate>
  bool HasHandleWithFlags(Predicate predicate) const {
    return std::ranges::any_of(handle_flags, [&](const auto& entry) { return predicate(entry.second); });
  }
  // A host's own writes change the version too, and must not keep dropping the pages of its mappings.
  bool NeedsPagePolling() const {
    return started_read_count > 0 && !HasHandleWithFlags([](int flags) { return (flags & O_ACCMODE) != O_RDONLY; });
  }
  // An asynchronous O_DIRECT read at the kernel's size returns 0 without a request.
  bool NeedsSizePolling() const {
    return HasHandleWithFlags([](int flags) { return (flags & O_DIRECT) != 0 && (flags & O_ACCMODE) != O_WRONLY; });
  }
  Task<> WaitForSplices(PosixRuntime& runtime) const {
    std::set<pid_t> thread_ids;
    for (const auto& [handle, thread_id] : opener_ids) thread_ids.insert(thread_id);
    return WaitForPreemptedFileUsers(runtime, InodeId(node), std::move(thread_ids));
  }

  InodeId inode;
  fuse_ino_t node = 0;
  std::map<uint64_t, int> handle_flags;
  std::map<uint64_t, pid_t> opener_ids;  // By handle; 0 if unknown.
  std::optional<Attributes> attributes;
  KernelSize size;
  uint64_t min_size = 0;   // Of the kernel's size, and of the data behind every cached page.
  uint64_t next_size = 0;  // While pages are dropped before a growth.
  bool was_readable = false;
  // No cached page is older.
  Version page_version;
  // No page from here on is cached or being read.
  uint64_t page_end_offset = 0;
  uint64_t started_read_count = 0;
  uint64_t finished_read_count = 0;
  // Of the reads that have left a padded page, and of those whose page no thread can still use.
  uint64_t short_read_count = 0;
  uint64_t retired_short_read_count = 0;
  // Held while the kernel is notified.
  Semaphore mutex{1};
  // After a refused read: nothing may touch the kernel's attributes until this time.
  TimePoint quiet_end_time = TimePoint::min();
  std::vector<ByteRange> refused_ranges;  // Since the attributes were last touched.
  uint64_t shrinking_handle = 0;          // Its RELEASE shows that the kernel has applied the short read.
  WaitQueue quiet_end_changed;
};

PageCache::PageCache(FuseSession& session, NodeMap nodes, AttributeFetcher fetch_attributes)
    : session_(session),
      nodes_(nodes),
      fetch_attributes_(std::move(fetch_attributes)),
      closed_file_sizes_(kMaxClosedFileCount) {}

PageCache::~PageCache() = default;

std::shared_ptr<PageCache::File> PageCache::FindFile(InodeId inode) const {
  const auto found = open_files_.find(inode);
  return found != open_files_.end() ? found->second : nullptr;
}

std::optional<Attributes> PageCache::FindLastAttributes(InodeId inode) const {
  const auto file = FindFile(inode);
  return file ? file->attributes : std::nullopt;
}

bool PageCache::MayBeKernelSize(InodeId inode, uint64_t size) const {
  const auto file = FindFile(inode);
  return !file || (size >= file->min_size && (size <= file->size.bytes || file->size.may_be_larger));
}

std::shared_ptr<PageCache::File> PageCache::AddHandle(InodeId inode, uint64_t handle, int flags) {
  std::shared_ptr<File>& file = open_files_[inode];
  if (!file) file = std::make_shared<File>(inode, nodes_.GetNode(inode));
  file->handle_flags[handle] = flags;
  if ((flags & O_DIRECT) != 0) StartPolling();
  return file;
}

void PageCache::RestoreHandle(InodeId inode, uint64_t handle, bool is_writable) {
  const auto file = AddHandle(inode, handle, is_writable ? O_RDWR : O_RDONLY);
  file->opener_ids[handle] = 0;
  file->size.may_be_smaller = file->was_readable = true;
  file->page_end_offset = kMaxFileBytes;
  file->started_read_count = file->finished_read_count = file->short_read_count = 1;
  StartPolling();
}

void PageCache::RemoveHandle(InodeId inode, uint64_t handle) {
  const auto file = FindFile(inode);
  if (file && file->shrinking_handle == handle) {
    file->quiet_end_time = TimePoint::min();
    file->quiet_end_changed.NotifyAll();
  }
  if (file) file->opener_ids.erase(handle);
  if (!file || file->handle_flags.erase(handle) == 0 || !file->handle_flags.empty()) return;
  notification_waits_.Spawn(ForgetFile(file));
}

// A notification that is under way would surprise the next open.
Task<> PageCache::ForgetFile(std::shared_ptr<File> file) {
  const Semaphore::Permit permit = co_await file->mutex.Acquire();
  if (!file->handle_flags.empty() || FindFile(file->inode) != file) co_return;
  file->size.reply_time = session_.runtime().Now();
  closed_file_sizes_.Insert(file->inode, file->size);
  open_files_.erase(file->inode);
}

void PageCache::RecordSizeOfClosedFile(const Attributes& attributes) {
  KernelSize* size = closed_file_sizes_.Find(attributes.inode);
  if (size == nullptr) size = &closed_file_sizes_.Insert(attributes.inode, {});
  const TimePoint now = session_.runtime().Now();
  const bool is_racing = size->reply_time > now - kReplyRaceDuration;
  *size = {.bytes = attributes.size,
           .may_be_smaller = size->bytes < attributes.size || (is_racing && size->may_be_smaller),
           .may_be_larger = size->bytes > attributes.size || (is_racing && size->may_be_larger),
           .reply_time = now};
}

Task<> PageCache::PrepareReply(Attributes attributes, bool is_for_seek) {
  if (!S_ISREG(attributes.mode)) co_return;
  const auto file = FindFile(attributes.inode);
  if (!file) {
    RecordSizeOfClosedFile(attributes);
  } else if (is_for_seek && file->size.may_be_larger) {
    // Only the reply can lower the kernel's size, so no notification may make the kernel ignore it.
    const Semaphore::Permit permit = co_await LockFile(*file);
    file->size = {.bytes = attributes.size, .may_be_smaller = true, .may_be_larger = true};
    file->min_size = std::min(file->min_size, attributes.size);
  } else {
    co_await Synchronize(file, attributes, /*drops_older_pages=*/false);
  }
}

Task<Status> PageCache::RefreshSize(InodeId inode) {
  ROWAN_CO_ASSIGN_OR_RETURN(const Attributes attributes, co_await fetch_attributes_(inode));
  co_await PrepareReply(attributes);
  co_return Status{};
}

Task<Attributes> PageCache::PreparePartialReply(Attributes attributes) {
  if (const auto file = FindFile(attributes.inode)) {
    const Semaphore::Permit permit = co_await LockFile(*file);
    session_.InvalidateAttributes(nodes_.GetNode(attributes.inode));  // The kernel then ignores those of the reply.
    attributes.size = file->size.bytes;
  } else {
    if (const KernelSize* size = closed_file_sizes_.Find(attributes.inode)) attributes.size = size->bytes;
    RecordSizeOfClosedFile(attributes);
  }
  co_return attributes;
}

Task<bool> PageCache::PrepareOpen(Attributes attributes, uint64_t handle, int flags, pid_t thread_id) {
  const bool is_first_handle = !open_files_.contains(attributes.inode);
  const auto file = AddHandle(attributes.inode, handle, flags);
  if ((flags & O_ACCMODE) != O_WRONLY) file->opener_ids[handle] = thread_id;
  if (is_first_handle) {
    const KernelSize* size = closed_file_sizes_.Find(attributes.inode);
    file->size = size != nullptr ? *size : KernelSize{.bytes = attributes.size, .may_be_smaller = true};
    file->min_size = std::min(file->size.bytes, attributes.size);
    file->page_version = attributes.content_version;
  }
  co_await Synchronize(file, attributes, /*drops_older_pages=*/true);
  file->was_readable |= (flags & O_ACCMODE) != O_WRONLY;
  // Pages may remain from before the first handle. A read shows that an open has dropped them.
  co_return file->started_read_count > 0;
}

Task<Semaphore::Permit> PageCache::LockFile(File& file) {
  while (true) {
    while (session_.runtime().Now() < file.quiet_end_time) {
      co_await WaitUntil(session_.runtime(), file.quiet_end_changed, file.quiet_end_time);
    }
    Semaphore::Permit permit = co_await file.mutex.Acquire();
    if (session_.runtime().Now() < file.quiet_end_time) continue;
    co_return permit;
  }
}

Task<> PageCache::Synchronize(std::shared_ptr<File> file, Attributes attributes, bool drops_older_pages) {
  const bool has_new_permissions = file->attributes && !HasSamePermissions(*file->attributes, attributes);
  const auto is_outdated = [&] {
    return file->attributes && file->attributes->content_version > attributes.content_version;
  };
  if (!is_outdated()) file->attributes = attributes;
  // The kernel checks permissions by this reply, so it must not be made to ignore it.
  if (has_new_permissions && !drops_older_pages) co_return;

  const Semaphore::Permit permit = co_await LockFile(*file);
  if (FindFile(file->inode) != file) co_return co_await PrepareReply(attributes);  // It has been closed meanwhile.
  // A newer reply has overtaken this one, or this host has truncated the file.
  if (is_outdated() && file->attributes->size < attributes.size) {
    co_return session_.InvalidateAttributes(nodes_.GetNode(file->inode));
  }
  const bool has_grown =
      attributes.size > file->size.bytes || (attributes.size == file->size.bytes && file->size.may_be_smaller);
  if (attributes.size < file->size.bytes) co_await RecordSmallerSize(*file, attributes.size);
  if (has_grown || (drops_older_pages && file->page_version < attributes.content_version)) {
    co_await DropPages(*file, {}, attributes.size);
    file->page_version = std::max(file->page_version, attributes.content_version);
  }
  if (has_grown) co_await RaiseSize(*file, attributes.size);
}

// Only a reply or a short read can lower the kernel's size, and it may ignore either.
Task<> PageCache::RecordSmallerSize(File& file, uint64_t size) {
  const uint64_t old_size = file.size.bytes;
  const Result<Attributes> current = co_await fetch_attributes_(file.inode);
  if (current.ok() && current->size < old_size) {
    file.size = {.bytes = size, .may_be_larger = true};
    file.min_size = std::min(file.min_size, size);
  } else {
    session_.InvalidateAttributes(nodes_.GetNode(file.inode));  // The reply precedes a write of this host.
  }
}

Task<> PageCache::RaiseSize(File& file, uint64_t size) {
  file.size.bytes = size;
  file.size.extending_thread_id = 0;
  file.size.may_be_smaller = true;
  if (size > 0 && file.was_readable) co_await session_.RaiseCachedSize(nodes_.GetNode(file.inode), size);
  if (size > 0 && !file.was_readable) session_.RaiseCachedSizeWithoutPages(nodes_.GetNode(file.inode), size);
  file.size.may_be_smaller = file.size.bytes != size;
  file.min_size = file.size.bytes;
}

// The kernel locks a page before it sends the read, so the invalidation also covers the reads in progress.
Task<> PageCache::DropPages(File& file, ByteRange range, uint64_t next_size) {
  const uint64_t read_count = file.started_read_count;
  const uint64_t short_read_count = file.short_read_count;
  file.next_size = next_size;
  const absl::Cleanup finish = [&] { file.next_size = 0; };
  if (file.page_end_offset > range.offset) {
    co_await session_.InvalidateContent(nodes_.GetNode(file.inode), range);
    if (range.length == 0 && read_count == file.started_read_count) file.page_end_offset = range.offset;
  }
  if (next_size > file.min_size && file.short_read_count > file.retired_short_read_count) {
    co_await file.WaitForSplices(session_.runtime());
    file.retired_short_read_count = short_read_count;
  }
}

Task<Result<BufferList>> PageCache::ReadPages(CallPart part, Task<Result<BufferList>> read) {
  const ByteRange range = part.range;
  const auto file = FindFile(part.inode);
  if (!file) co_return co_await read;
  ++file->started_read_count;
  const absl::Cleanup finish = [&] { ++file->finished_read_count; };
  file->page_end_offset = std::max(file->page_end_offset, range.offset + range.length);
  StartPolling();
  const uint64_t next_size = file->next_size;
  ROWAN_CO_ASSIGN_OR_RETURN(BufferList data, co_await read);
  const uint64_t end_offset = range.offset + data.size();
  if (data.size() == range.length) co_return data;
  ++file->short_read_count;
  file->min_size = std::min(file->min_size, end_offset);
  file->size.may_be_larger |= end_offset < next_size;
  if (!co_await MayAcceptShortRead(*file, part, end_offset)) co_return MakeError(ErrorCode::kInterrupted);
  co_return data;
}

// After another host's truncation, the kernel's size exceeds `end_offset`. A short read lowers it only if the
// attributes have stayed untouched since the kernel sent that read, which is certain only for one that it has had to
// repeat.
Task<bool> PageCache::MayAcceptShortRead(File& file, CallPart read, uint64_t end_offset) {
  const ByteRange range = read.range;
  PosixRuntime& runtime = session_.runtime();
  // Another short read touches the attributes when its reader wakes up.
  while (file.shrinking_handle != 0 && runtime.Now() < file.quiet_end_time) {
    co_await WaitUntil(runtime, file.quiet_end_changed, file.quiet_end_time);
  }
  const auto is_untouched = [&] { return runtime.Now() < file.quiet_end_time && !file.refused_ranges.empty(); };
  if (is_untouched() && std::ranges::any_of(file.refused_ranges, [&](ByteRange refused) {
        return range.offset - refused.offset < refused.length;
      })) {
    file.quiet_end_time = runtime.Now() + kShrinkTimeout;
    file.shrinking_handle = read.handle;
    file.refused_ranges.clear();
    file.size = {.bytes = end_offset, .may_be_smaller = true};
    co_return true;
  }
  if (end_offset >= file.size.bytes && !file.size.may_be_larger) co_return true;
  // The kernel repeats a failed read-ahead page by page, but a page fault whose own read fails raises SIGBUS.
  const bool is_read_ahead = range.length > static_cast<uint64_t>(getpagesize());
  if (!is_read_ahead && (co_await FindSystemCall(runtime, read.thread_id)).kind != CallKind::kSplice) {
    file.size = {.bytes = end_offset, .may_be_smaller = true, .may_be_larger = true};
    co_return true;
  }

  if (file.shrinking_handle != 0 && runtime.Now() < file.quiet_end_time) co_return false;
  if (!is_untouched()) {
    file.shrinking_handle = 0;
    session_.InvalidateAttributes(
        nodes_.GetNode(file.inode));  // The kernel now ignores the replies that are on their way.
    file.refused_ranges.clear();
  }
  if (file.mutex.available() > 0) file.refused_ranges.push_back(range);
  file.quiet_end_time = std::max(file.quiet_end_time, runtime.Now() + kReadRetryTimeout);
  co_return false;
}

Task<> PageCache::PrepareReadReply(InodeId inode, uint64_t end_offset) {
  const auto file = FindFile(inode);
  if (!file || end_offset <= file->size.bytes) co_return;
  const Semaphore::Permit permit = co_await LockFile(*file);
  if (end_offset <= file->size.bytes) co_return;
  co_await DropPages(*file, {.offset = file->min_size}, end_offset);
  co_await RaiseSize(*file, end_offset);
}

Task<Status> PageCache::RunWrite(CallPart part, Task<Status> change) {
  const ByteRange range = part.range;
  const auto file = FindFile(part.inode);
  const uint64_t finished_read_count = file ? file->finished_read_count : 0;
  ROWAN_CO_RETURN_IF_ERROR(co_await change);
  // The kernel drops the range before the write, if it allows shared mappings, but may have read it again since.
  if (file && file->page_end_offset > range.offset && file->min_size > range.offset &&
      (file->started_read_count > finished_read_count || !session_.kernel_features().AllowsSharedMappings())) {
    const Semaphore::Permit permit = co_await LockFile(*file);
    co_await DropPages(*file, range);
  }
  co_await PrepareExtension(part.inode, range.offset + range.length, part.thread_id);
  co_return Status{};
}

Task<> PageCache::PrepareExtension(InodeId inode, uint64_t end_offset, pid_t thread_id) {
  const auto file = FindFile(inode);
  if (!file) co_return;
  const Semaphore::Permit permit = co_await LockFile(*file);
  if (end_offset <= file->min_size) co_return;
  co_await DropPages(*file, {.offset = file->min_size}, end_offset);
  file->min_size = end_offset;
  if (end_offset <= file->size.bytes) co_return;
  file->size.bytes = end_offset;
  file->size.may_be_smaller = true;  // Until the writer wakes up.
  file->size.extending_thread_id = thread_id;
}

void PageCache::RecordWriterReturn(InodeId inode, pid_t thread_id) {
  const auto file = FindFile(inode);
  if (!file || thread_id == 0 || file->size.extending_thread_id != thread_id) return;
  file->size.extending_thread_id = 0;
  file->size.may_be_smaller = false;
}

Task<> PageCache::PrepareTruncation(InodeId inode, uint64_t size) {
  const auto file = FindFile(inode);
  if (!file || size <= file->min_size || file->page_end_offset <= file->min_size) co_return;
  const Result<Attributes> current = co_await fetch_attributes_(inode);
  if (current.ok() && current->size <= file->min_size) co_return;
  TaskGroup drop;
  drop.Spawn(session_.InvalidateContent(nodes_.GetNode(inode), {.offset = file->min_size}));
  co_await JoinWithTimeout(session_.runtime(), drop, kTruncationDropTimeout);
  co_await file->WaitForSplices(session_.runtime());
}

void PageCache::RecordExactSize(const Attributes& attributes) {
  if (!S_ISREG(attributes.mode)) return;
  const auto file = FindFile(attributes.inode);
  if (!file) {
    closed_file_sizes_.Insert(attributes.inode, {.bytes = attributes.size});
    return;
  }
  file->attributes = attributes;
  // A notification that is under way may still raise it.
  file->size = {.bytes = attributes.size, .may_be_larger = file->mutex.available() == 0};
  file->min_size = attributes.size;
}

void PageCache::StartPolling() {
  if (polling_.size() == 0) polling_.Spawn(PollFiles());
}

// It costs no message for a leased file.
Task<> PageCache::PollFiles() {
  for (bool has_polled_files = true; has_polled_files;) {
    co_await session_.runtime().Sleep(kPollInterval);
    std::vector<std::shared_ptr<File>> files;
    for (const auto& [inode, file] : open_files_) {
      if (file->NeedsPagePolling() || file->NeedsSizePolling()) files.push_back(file);
    }
    for (const auto& file : files) {
      const Result<Attributes> attributes = co_await fetch_attributes_(file->inode);
      if (attributes.ok() && FindFile(file->inode) == file) {
        co_await Synchronize(file, *attributes, file->NeedsPagePolling());
      }
    }
    has_polled_files = !open_files_.empty();
  }
}

}  // namespace rowan
