#include "fuse/page_cache/page_cache.h"

#include <absl/cleanup/cleanup.h>
#include <sys/stat.h>

#include "fuse/page_cache/open_file_pages.h"

namespace rowan {
namespace {

constexpr size_t kMaxClosedFileCount = 16 * 1024;
// For the probes of one SEEK_END.
constexpr Duration kSeekTimeout = 30s;
// A probe occupies a worker thread, and a page read for which it waits may need another.
constexpr size_t kMaxParallelProbeCount = 16;

}  // namespace

PageCache::PageCache(Kernel& kernel, NodeMap nodes, AttributeFetcher fetch_attributes, RetainedMemory* memory,
                     CurrencyChecker has_only_local_changes)
    : kernel_(kernel),
      nodes_(nodes),
      fetch_attributes_(std::move(fetch_attributes)),
      memory_(memory),
      has_only_local_changes_(std::move(has_only_local_changes)),
      probe_slots_(kMaxParallelProbeCount),
      closed_files_(kMaxClosedFileCount) {
  for (RetainedRecord& record : TakeInheritedRecords(memory, RecordKind::kKernelSize)) {
    const InodeId inode = record.Load<RetainedSizes>().inode;
    inherited_sizes_[inode] = std::move(record);
  }
}

PageCache::~PageCache() = default;

std::shared_ptr<PageCache::File> PageCache::FindFile(InodeId inode) const {
  const auto found = open_files_.find(inode);
  return found != open_files_.end() ? found->second : nullptr;
}

std::shared_ptr<PageCache::File> PageCache::FindDirectOrCachedFile(InodeId inode) const {
  const auto found = cached_files_.find(inode);
  return found != cached_files_.end() ? found->second : FindFile(inode);
}

std::optional<Attributes> PageCache::FindLastAttributes(InodeId inode) const {
  const auto file = FindDirectOrCachedFile(inode);
  return file ? file->attributes : std::nullopt;
}

std::shared_ptr<PageCache::File> PageCache::FindOrAddFile(const Attributes& attributes) {
  std::shared_ptr<File>& file = open_files_[attributes.inode];
  if (file) return file;
  file = std::make_shared<File>(FindOrAddClosedFile(attributes), attributes.inode, nodes_.GetNode(attributes.inode));
  file->min_size = std::min(file->size.bytes, attributes.size);
  file->page_version = attributes.content_version;
  file->record = RetainedRecord(memory_, RecordKind::kKernelSize);
  return file;
}

void PageCache::AddHandle(File& file, uint64_t handle, int flags) {
  file.handle_flags[handle] = flags;
  file.RetainSizes();
  if ((flags & O_ACCMODE) != O_RDONLY) file.record.Store(file.retained_sizes);
}

void PageCache::RestoreHandle(InodeId inode, uint64_t handle, bool is_writable) {
  const auto file = FindOrAddFile({.inode = inode});
  if (auto inherited = inherited_sizes_.extract(inode)) {
    file->record = std::move(inherited.mapped());
    file->retained_sizes = file->record.Load<RetainedSizes>();
    file->min_size = file->retained_sizes.min_bytes;
  }
  file->size.may_be_smaller = file->was_readable = file->was_opened = file->needs_probe = true;
  file->size.max_bytes = file->data_end_offset = file->page_end_offset = kMaxFileBytes;
  file->started_read_count = file->finished_read_count = file->short_read_count = 1;
  AddHandle(*file, handle, is_writable ? O_RDWR : O_RDONLY);
}

void PageCache::RemoveHandle(InodeId inode, uint64_t handle) {
  const auto file = FindFile(inode);
  if (!file || file->handle_flags.erase(handle) == 0 || !file->handle_flags.empty()) return;
  notification_waits_.Spawn(ForgetFile(file));
}

Task<Status> PageCache::BeginCaching(Attributes attributes, uint64_t handle, bool has_entry) {
  const InodeId inode = attributes.inode;
  const auto file = FindOrAddFile(attributes);
  AddHandle(*file, handle, O_RDONLY);
  while (size_changes_.contains(inode)) co_await size_change_ended_.Wait();
  ROWAN_CO_RETURN_IF_ERROR(co_await SetKernelSize(file, /*link=*/"", /*has_inode_lock=*/false));
  const Semaphore::Permit permit = co_await LockFile(*file);
  co_await kernel_.InvalidateContent(file->node, {});  // The kernel then also ignores all earlier replies.
  // A mount without root cannot probe a file that nobody has open. The replies of another path walk lower the size.
  // The repetition of a CREATE would find the name that its first attempt has committed.
  if (file->size.MayBeLarger() && !has_entry) {
    file->size.max_bytes = file->size.bytes;
    co_return MakeError(ErrorCode::kStale);
  }
  closed_files_.Erase(inode);
  cached_files_.insert(open_files_.extract(inode));
  co_return Status{};
}

void PageCache::RestoreCaching(InodeId inode) {
  inherited_sizes_.erase(inode);
  cached_files_[inode] = std::make_shared<File>(KernelInode{PendingReplies(kernel_)}, inode, nodes_.GetNode(inode));
}

// A reply with another size than the kernel's would drop the pages, and a smaller one would discard stores. The kernel
// ignores a reply that its own change has overtaken, so any size is right that is fetched after the request.
Task<> PageCache::PrepareReplyOfCachedFile(Attributes& attributes) {
  const Result<Attributes> current = co_await fetch_attributes_(attributes.inode);
  if (current.ok()) {
    attributes.size = current->size;
  } else {
    kernel_.InvalidateAttributes(nodes_.GetNode(attributes.inode));
  }
}

// A notification that is under way would surprise the next open.
Task<> PageCache::ForgetFile(std::shared_ptr<File> file) {
  const Semaphore::Permit permit = co_await file->mutex.Acquire();
  if (!file->handle_flags.empty() || FindFile(file->inode) != file) co_return;
  file->has_had_other_size |= file->size.MayBeLarger() || file->size.may_be_smaller;
  closed_files_.Insert(file->inode, KernelInode(*file));
  open_files_.erase(file->inode);
}

PageCache::KernelInode& PageCache::FindOrAddClosedFile(const Attributes& attributes) {
  KernelInode* const inode = closed_files_.Find(attributes.inode);
  return inode != nullptr
             ? *inode
             : closed_files_.Insert(attributes.inode,
                                    {PendingReplies(kernel_), {.bytes = attributes.size, .may_be_smaller = true}});
}

void PageCache::KernelInode::WatchReplyWithSize(uint64_t reply_size) {
  if (reply_size % getpagesize() != 0) replies.AddCurrentReply({.zeroed_offset = reply_size});
}

Task<> PageCache::PrepareReplyOfClosedFile(Attributes attributes) {
  KernelInode& inode = FindOrAddClosedFile(attributes);
  // During this host's truncation `stat` shows the kernel's size, which an overtaken reply has not raised. The kernel
  // may have begun one whose request has yet to arrive, so a size that has changed is confirmed when it is sent again.
  const bool is_unconfirmed = attributes.size == inode.size.bytes && inode.size.may_be_smaller;
  if (inode.data_end_offset > attributes.size || (is_unconfirmed && inode.has_had_other_size) ||
      ((attributes.size > inode.size.bytes || is_unconfirmed) && size_changes_.contains(attributes.inode))) {
    // The file counts as open during the notification, so that other replies wait for it.
    const auto file = FindOrAddFile(attributes);
    const absl::Cleanup forget = [&] { notification_waits_.Spawn(ForgetFile(file)); };
    co_return co_await Synchronize(file, attributes, Purpose::kReply);
  }
  inode.has_had_other_size |= inode.size.bytes != attributes.size;
  inode.size.RecordOffer(attributes.size);
  if (inode.has_had_other_size) inode.WatchReplyWithSize(attributes.size);
}

Task<> PageCache::PrepareReply(Attributes attributes) {
  if (!S_ISREG(attributes.mode)) co_return;
  if (const auto cached = cached_files_.find(attributes.inode); cached != cached_files_.end()) {
    if (!cached->second->IsOutdated(attributes)) cached->second->attributes = attributes;
    co_return;
  }
  const auto file = FindFile(attributes.inode);
  co_await (file ? Synchronize(file, attributes, Purpose::kReply) : PrepareReplyOfClosedFile(attributes));
}

// Any reply or notification that has overtaken this reply makes the kernel ignore it. So the kernel gets the size
// first.
Task<Status> PageCache::PrepareSeekReply(Attributes& attributes, pid_t thread_id) {
  const auto file = FindFile(attributes.inode);
  if (!file) co_return Status{};
  std::string link;
  if (attributes.size < file->size.max_bytes) {
    link = co_await kernel_.FindInodeLink(file->node, thread_id);
    if (link.empty() && !co_await kernel_.RefreshInode(file->node, link)) {
      // Only the reply can lower the size, so nothing else may touch the attributes until it has been applied.
      const Semaphore::Permit permit = co_await LockFile(*file);
      file->RecordSmallerOffer(attributes.size);
      file->size.may_be_smaller = true;
      file->replies.AddCurrentReply({.zeroed_offset = attributes.size, .is_short_read = true});
      co_return Status{};
    }
  }
  co_await Synchronize(file, attributes, Purpose::kPageRefresh);
  if (file->size.bytes == attributes.size && !file->size.may_be_smaller && !file->size.MayBeLarger()) {
    co_return Status{};
  }
  // A page read during an attempt can outdate its probe, or lower the size again.
  for (const TimePoint deadline = kernel_.runtime().Now() + kSeekTimeout; kernel_.runtime().Now() < deadline;) {
    ROWAN_CO_ASSIGN_OR_RETURN(attributes, co_await SetKernelSize(file, link, /*has_inode_lock=*/true));
    if (!file->size.MayBeLarger()) co_return Status{};
    co_await kernel_.runtime().Sleep(ThreadProgress::kPollInterval);
  }
  co_return MakeError(ErrorCode::kIoError, "the kernel has not taken the size {} of inode {}", attributes.size,
                      attributes.inode);
}

Task<> PageCache::RefreshFile(Attributes attributes) {
  const auto file = FindFile(attributes.inode);
  if (!file) co_return;
  co_await Synchronize(file, attributes, Purpose::kPageRefresh);
  if (!file->needs_probe || !file->size.MayBeLarger()) co_return;
  std::ignore = co_await SetKernelSize(file, /*link=*/"", /*has_inode_lock=*/false);
}

bool PageCache::IsWaitingForSplices(InodeId inode) const {
  const auto file = FindFile(inode);
  return file && file->is_waiting_for_splices;
}

bool PageCache::MayWaitForTruncation(InodeId inode) const {
  const auto file = FindFile(inode);
  return file && size_changes_.contains(inode) && file->started_read_count > file->finished_read_count;
}

Task<Status> PageCache::RefreshOutdatedFile(InodeId inode) {
  ROWAN_CO_ASSIGN_OR_RETURN(const Attributes attributes, co_await fetch_attributes_(inode));
  const auto file = FindFile(inode);
  // A refresh clears `refused_ranges`, so one before each repetition of a refused short read would refuse them all.
  if (file && (HasOutdatedPages(*file, attributes) || attributes.size != file->size.bytes)) {
    co_await RefreshFile(attributes);
  }
  co_return Status{};
}

// The reply repeats the size that the kernel already has, and no short read or growth may pass it.
Task<> PageCache::PrepareBindingReply(Attributes& attributes) {
  if (!S_ISREG(attributes.mode)) co_return;
  if (IsCached(attributes.inode)) co_return co_await PrepareReplyOfCachedFile(attributes);
  const auto file = FindFile(attributes.inode);
  if (!file) {
    co_await PrepareReplyOfClosedFile(attributes);
    const auto opened = FindFile(attributes.inode);
    KernelInode& inode = opened ? *opened : FindOrAddClosedFile(attributes);
    if (inode.has_had_other_size) inode.replies.AddCurrentReply({.old_size = attributes.size});
    co_return;
  }
  co_await Synchronize(file, attributes, Purpose::kSizeRefresh);
  const Semaphore::Permit permit = co_await LockFile(*file);
  const absl::Cleanup finish = [&] { file->probe_data_end_offset.reset(); };
  // A reply that lowers the kernel's size zeroes the rest of its last page, so no read may follow that page's drop.
  file->probe_data_end_offset = file->data_end_offset;
  while (FindFile(file->inode) == file && file->size.MayBeLarger() && file->IsProbeOutdated()) {
    file->probe_data_end_offset = 0;
    const Result<Attributes> current = co_await fetch_attributes_(file->inode);
    if (!current.ok()) break;
    co_await AdoptCurrentSize(*file, *current);
  }
  if (FindFile(file->inode) != file) co_return co_await PrepareBindingReply(attributes);
  attributes.size = file->size.bytes;
  if (!file->was_readable) co_return;
  file->replies.AddCurrentReply({.old_size = attributes.size});
  file->replies.AddCurrentReply({.zeroed_offset = attributes.size});
}

Task<> PageCache::PrepareRefreshReply(Attributes& attributes) {
  if (IsCached(attributes.inode)) co_return co_await PrepareReplyOfCachedFile(attributes);
  const auto file = FindFile(attributes.inode);
  if (!file || file->probe_sizes.empty()) co_return co_await PrepareReply(attributes);
  attributes.size = std::min(*file->probe_sizes.begin(), file->size.bytes);
  // A pipe may reference that page. The probe of a short read, which has its page locked, must go ahead.
  if (file->probe_sizes.size() == 1 && file->is_probing_size && file->IsProbeOutdated()) {
    co_return kernel_.InvalidateAttributes(file->node);
  }
  file->replies.AddCurrentReply({.zeroed_offset = attributes.size});
}

Task<Status> PageCache::RefreshSize(InodeId inode) {
  ROWAN_CO_ASSIGN_OR_RETURN(const Attributes attributes, co_await fetch_attributes_(inode));
  if (const auto file = FindFile(inode)) co_await Synchronize(file, attributes, Purpose::kSizeRefresh);
  co_return Status{};
}

Task<Attributes> PageCache::PreparePartialReply(Attributes attributes) {
  if (IsCached(attributes.inode)) {
    co_await PrepareReplyOfCachedFile(attributes);
  } else if (const auto file = FindFile(attributes.inode)) {
    const Semaphore::Permit permit = co_await LockFile(*file);
    // After a close and another open, `permit` says nothing about the short reads in progress.
    if (FindFile(file->inode) != file) co_return co_await PreparePartialReply(attributes);
    kernel_.InvalidateAttributes(file->node);  // The kernel then ignores those of the reply.
    attributes.size = file->size.bytes;
  } else {
    KernelInode& inode = FindOrAddClosedFile(attributes);
    // After RestoreHandle the end is unknown. As the kernel's size, kMaxFileBytes would fail an append with EFBIG.
    attributes.size = std::max(inode.size.bytes, inode.data_end_offset < kMaxFileBytes ? inode.data_end_offset : 0);
    co_await PrepareReplyOfClosedFile(attributes);
  }
  co_return attributes;
}

Task<bool> PageCache::PrepareOpen(Attributes attributes, uint64_t handle, int flags, pid_t thread_id) {
  const auto file = FindOrAddFile(attributes);
  AddHandle(*file, handle, flags);
  file->replies.RecordRequest(thread_id);
  co_await Synchronize(file, attributes, Purpose::kOpenReply, /*is_binding=*/(flags & O_CREAT) != 0);
  file->was_opened = true;
  file->was_readable |= (flags & O_ACCMODE) != O_WRONLY;
  // Pages may remain from before the first handle. A read shows that an open has dropped them.
  co_return file->started_read_count > 0;
}

}  // namespace rowan
