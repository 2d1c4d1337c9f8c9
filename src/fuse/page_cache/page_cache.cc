#include "fuse/page_cache/page_cache.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

namespace rowan {
namespace {

constexpr size_t kMaxClosedFileCount = 16 * 1024;
// The time for the kernel to repeat a refused read, and for a truncation by this host to end. A read that comes later
// is refused again.
constexpr Duration kReadRetryTimeout = 100ms;
constexpr Duration kTruncationTimeout = 5s;
// A drop waits for page reads, which may wait for the reply to the truncation.
constexpr Duration kTruncationDropTimeout = 100ms;
// The kernel ignores every GETATTR while this host changes the size.
constexpr int kMaxProbeCount = 3;
// The same for ProbeSize, whose GETATTR only a request that was already in progress can overtake.
constexpr int kMaxSizeProbeCount = 8;
// For the probes of one SEEK_END.
constexpr Duration kSeekTimeout = 30s;
// A probe occupies a worker thread, and a page read for which it waits may need another.
constexpr size_t kMaxParallelProbeCount = 16;
constexpr int kMaxDropRepetitionCount = 3;
// Further ranges are merged into one.
constexpr size_t kMaxOutgrownRangeCount = 256;

bool ContainsOffset(const std::vector<ByteRange>& ranges, uint64_t offset) {
  return std::ranges::any_of(ranges, [&](ByteRange range) { return offset - range.offset < range.length; });
}

bool IsWritable(int flags) { return (flags & O_ACCMODE) != O_RDONLY; }

bool HasSamePermissions(const Attributes& left, const Attributes& right) {
  return left.mode == right.mode && left.user_id == right.user_id && left.group_id == right.group_id;
}

// Whether the thread that has sent a page read is certain not to get SIGBUS if that fails.
Task<bool> ToleratesReadError(Kernel& kernel, CallPart read) {
  CallerInspector& inspector = kernel.inspector();
  const pid_t thread_id = read.thread_id;
  // The call of a preempted thread is not visible.
  for (ThreadProgress thread(thread_id); thread.HasAdvanced(inspector.FindRunTime(thread_id)) == false;) {
    co_await kernel.runtime().Sleep(ThreadProgress::kPollInterval);
  }
  // A thread that waits for the page, and not for the reply, has sent a read-ahead.
  if (inspector.IsWaitingForPage(thread_id)) co_return true;
  co_return !read.IsOfExecutedProgram() &&
      (co_await inspector.FindSystemCall(thread_id, WaitingRequest::kOther)).kind == CallKind::kSplice;
}

bool IsShortRead(const ReplyEffect& effect) { return effect.is_short_read; }

// Of a write or a truncation by this host. Unlike one with attributes, no notification makes the kernel ignore it.
bool IsLocalChange(const ReplyEffect& effect) { return effect.old_size > 0; }

// The kernel takes the size of such a reply even if a notification has raised it meanwhile.
bool IsBindingReply(const ReplyEffect& effect) { return IsLocalChange(effect) && !effect.is_extension; }

PendingReplies::Filter MakeZeroingFilter(uint64_t end_offset) {
  return
      [end_offset](const ReplyEffect& effect) { return effect.zeroed_offset < end_offset && !IsLocalChange(effect); };
}

}  // namespace

struct PageCache::File : KernelInode {
  template <typename Predicate>
  bool HasHandleWithFlags(Predicate predicate) const {
    return std::ranges::any_of(handle_flags, [&](const auto& entry) { return predicate(entry.second); });
  }
  bool IsOutdated(const Attributes& other) const {
    return attributes && attributes->content_version > other.content_version;
  }
  // Whether the file has been truncated since it had `other`.
  bool HasOutdatedSize(const Attributes& other) const { return IsOutdated(other) && attributes->size < other.size; }
  // After RestoreHandle, `size.max_bytes` is no bound until the kernel has been given a size.
  uint64_t GetMaxSize() const {
    return size.max_bytes < kMaxFileBytes ? size.max_bytes : std::max(retained_sizes.max_bytes, size.bytes);
  }
  // Call it after each change of `size`, `min_size` or `outgrown_sizes`.
  void RetainSizes() {
    RetainedSizes sizes{inode, min_size, GetMaxSize()};
    for (const ByteRange& range : outgrown_sizes) sizes.min_bytes = std::min(sizes.min_bytes, range.offset);
    if (std::exchange(retained_sizes, sizes) != sizes && HasHandleWithFlags(IsWritable)) record.Store(sizes);
  }
  void RecordSmallerOffer(uint64_t smaller_size) {
    size.RecordOffer(smaller_size);
    min_size = std::min(min_size, smaller_size);
    needs_probe = true;
    RetainSizes();
  }
  Task<> WaitForSplices(CallerInspector& inspector) const {
    if (HasHandleWithFlags([](int flags) { return (flags & O_ACCMODE) != O_WRONLY; })) {
      co_await inspector.WaitForPreemptedFileUsers(node);
    }
  }
  void RecordShortRead(uint64_t end_offset) {
    ++short_read_count;
    min_size = std::min(min_size, end_offset);
    RetainSizes();
  }
  void RecordOutgrownSizes(uint64_t end_size) {
    if (end_size <= min_size || !HasHandleWithFlags(IsWritable)) return;
    outgrown_sizes.push_back({min_size, end_size - min_size});
    if (outgrown_sizes.size() <= kMaxOutgrownRangeCount) return;
    const uint64_t first_size = std::ranges::min(outgrown_sizes, {}, &ByteRange::offset).offset;
    outgrown_sizes = {{first_size, kMaxFileBytes - first_size}};
  }
  // Whether the kernel, if it took `size` now, would zero a part of a page that was read after the last drop.
  bool IsProbeOutdated() const {
    return size.bytes % getpagesize() != 0 && probe_data_end_offset.value_or(0) > size.bytes;
  }
  // Whether nothing may touch the kernel's attributes, because a short read is about to lower its size.
  bool IsShrinking(TimePoint now) {
    return now < retry_deadline || replies.HasReply(IsShortRead, ReplyStage::kSizeChanged);
  }

  InodeId inode;
  uint64_t node = 0;
  std::map<uint64_t, int> handle_flags;
  std::optional<Attributes> attributes;
  uint64_t min_size = 0;     // Of the kernel's size, and of the data behind every cached page.
  uint64_t next_size = 0;    // While pages are dropped before a growth.
  uint64_t raised_size = 0;  // While the kernel is notified of a growth.
  // The lowest end of the short reads that were accepted below the kernel's size or `next_size`, since a drop began.
  uint64_t lowered_size = UINT64_MAX;
  bool was_readable = false;
  // A page can be locked only once the kernel has a handle. Read-ahead needs no read access.
  bool was_opened = false;
  bool needs_probe = false;        // The file has shrunk since ProbeSize has last succeeded.
  bool is_probing_size = false;    // ProbeSize has an entry in `probe_sizes`.
  bool holds_short_reads = false;  // From the last drop before a write's growth until its reply.
  size_t running_write_count = 0;
  bool has_parallel_writes = false;  // Since `running_write_count` was 0.
  // The offset or size of the last hidden call that was refused, once the kernel has been given another size.
  std::optional<uint64_t> refused_write_offset;
  std::optional<uint64_t> refused_truncation_size;
  uint64_t preallocated_bytes = 0;
  RetainedSizes retained_sizes;
  RetainedRecord record;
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
  TimePoint retry_deadline = TimePoint::min();  // For the repetition of a refused read.
  std::vector<ByteRange> refused_ranges;        // Since the attributes were last touched.
  std::vector<ByteRange> outgrown_sizes;        // The kernel's earlier sizes since the last write.
  std::multiset<uint64_t> probe_sizes;          // For which LowerKernelSize or ProbeSize waits.
  // While the kernel's size is being lowered: the end of the data of the page reads since the size was fetched.
  std::optional<uint64_t> probe_data_end_offset;
};

PageCache::PageCache(Kernel& kernel, NodeMap nodes, AttributeFetcher fetch_attributes, RetainedMemory* memory,
                     CurrencyChecker is_content_current)
    : kernel_(kernel),
      nodes_(nodes),
      fetch_attributes_(std::move(fetch_attributes)),
      memory_(memory),
      is_content_current_(std::move(is_content_current)),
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

bool PageCache::MayBeKernelSize(InodeId inode, uint64_t size) const {
  if (IsCached(inode)) return false;  // The offset of an append is then right.
  const auto file = FindFile(inode);
  return !file || (size >= file->min_size && size <= file->GetMaxSize()) || ContainsOffset(file->outgrown_sizes, size);
}

bool PageCache::HasParallelWrites(InodeId inode) const {
  const auto file = FindFile(inode);
  return file && file->has_parallel_writes;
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
  if (IsWritable(flags)) file.record.Store(file.retained_sizes);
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

Task<Status> PageCache::BeginCaching(Attributes attributes, uint64_t handle) {
  const InodeId inode = attributes.inode;
  const auto file = FindOrAddFile(attributes);
  AddHandle(*file, handle, O_RDONLY);
  while (size_changes_.contains(inode)) co_await size_change_ended_.Wait();
  ROWAN_CO_RETURN_IF_ERROR(co_await SetKernelSize(file, /*link=*/"", /*has_inode_lock=*/false));
  const Semaphore::Permit permit = co_await LockFile(*file);
  co_await kernel_.InvalidateContent(file->node, {});  // The kernel then also ignores all earlier replies.
  // A mount without root cannot probe a file that nobody has open. The replies of another path walk lower the size.
  if (file->size.MayBeLarger()) {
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
  if (inode.data_end_offset > attributes.size ||
      (attributes.size > inode.size.bytes && size_changes_.contains(attributes.inode))) {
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

Task<Result<Attributes>> PageCache::SetKernelSize(std::shared_ptr<File> file, std::string link, bool has_inode_lock) {
  const Semaphore::Permit permit = co_await LockFile(*file);
  if (!has_inode_lock) {
    co_await file->replies.WaitForSizeChanges(IsLocalChange, kernel_.runtime().Now() + kTruncationDropTimeout);
  }
  const absl::Cleanup finish = [&] { file->probe_data_end_offset.reset(); };
  Attributes attributes;
  bool is_probed = false;
  for (int count = 0; count < kMaxSizeProbeCount; ++count) {
    file->probe_data_end_offset = 0;
    ROWAN_CO_ASSIGN_OR_RETURN(attributes, co_await fetch_attributes_(file->inode));
    if (FindFile(file->inode) != file || (!has_inode_lock && size_changes_.contains(file->inode))) co_return attributes;
    co_await AdoptCurrentSize(*file, attributes);
    if (!file->size.MayBeLarger()) break;
    is_probed = co_await ProbeSize(*file, link);
    if (is_probed || !file->IsProbeOutdated()) break;
  }
  if (is_probed) {
    file->needs_probe = false;
    // Otherwise a write that has been answered may still raise the size.
    if (has_inode_lock || (!file->HasHandleWithFlags(IsWritable) && !size_changes_.contains(file->inode) &&
                           !file->replies.HasReply(IsLocalChange, ReplyStage::kApplied))) {
      file->size.max_bytes = file->size.bytes;
    }
  }
  // A short read may have lowered it further.
  if (file->size.may_be_smaller && !file->size.MayBeLarger()) co_await RaiseSize(*file, file->size.bytes);
  file->RetainSizes();
  attributes.size = file->size.bytes;
  co_return attributes;
}

Task<> PageCache::AdoptCurrentSize(File& file, Attributes attributes) {
  if (!file.IsOutdated(attributes)) file.attributes = attributes;
  if (attributes.size < file.size.bytes) file.RecordSmallerOffer(attributes.size);
  co_await DropPagesAndRaiseSize(file, attributes, HasOutdatedPages(file, attributes), /*is_binding=*/false);
}

// Afterwards the kernel ignores every earlier reply, whether or not it has taken the probe's.
Task<bool> PageCache::ProbeSize(File& file, std::string link) {
  const Semaphore::Permit permit = co_await probe_slots_.Acquire();
  const auto probe_size = file.probe_sizes.insert(file.size.bytes);
  file.is_probing_size = true;
  const absl::Cleanup finish = [&] {
    file.probe_sizes.erase(probe_size);
    file.is_probing_size = false;
  };
  for (int count = 0; count < kMaxSizeProbeCount && !file.IsProbeOutdated(); ++count) {
    const std::optional<InodeStatus> status = co_await kernel_.RefreshInode(file.node, link);
    if (!status) {
      // The descriptor of `link` may have been closed.
      if (std::exchange(link, {}).empty()) co_return false;
    } else if (status->size <= file.size.bytes) {
      file.size.may_be_smaller = status->size < file.size.bytes;
      co_return true;
    }
  }
  co_return false;
}

Task<> PageCache::RefreshFile(Attributes attributes) {
  const auto file = FindFile(attributes.inode);
  if (!file) co_return;
  co_await Synchronize(file, attributes, Purpose::kPageRefresh);
  if (!file->needs_probe || !file->size.MayBeLarger()) co_return;
  std::ignore = co_await SetKernelSize(file, /*link=*/"", /*has_inode_lock=*/false);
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

Task<bool> PageCache::WaitForSizeChange(Attributes attributes) {
  const auto may_have_larger_size = [&] {
    const auto file = FindFile(attributes.inode);
    return (file ? *file : FindOrAddClosedFile(attributes)).size.max_bytes > attributes.size;
  };
  if (!size_changes_.contains(attributes.inode) || IsCached(attributes.inode) || !may_have_larger_size())
    co_return false;
  while (size_changes_.contains(attributes.inode)) co_await size_change_ended_.Wait();
  co_return true;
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

Task<Semaphore::Permit> PageCache::LockFile(File& file) {
  const auto is_busy = [&] { return file.IsShrinking(kernel_.runtime().Now()); };
  while (true) {
    while (is_busy()) co_await kernel_.runtime().Sleep(ThreadProgress::kPollInterval);
    Semaphore::Permit permit = co_await file.mutex.Acquire();
    if (is_busy()) continue;
    file.refused_ranges.clear();
    co_return permit;
  }
}

bool PageCache::HasOutdatedPages(const File& file, const Attributes& attributes) const {
  return file.page_version < attributes.content_version && !(is_content_current_ && is_content_current_(file.inode));
}

Task<> PageCache::Synchronize(std::shared_ptr<File> file, Attributes attributes, Purpose purpose, bool is_binding) {
  const bool is_for_reply = purpose == Purpose::kReply;
  const bool has_new_permissions = file->attributes && !HasSamePermissions(*file->attributes, attributes);
  // RecordExactSize has run, and reads may be waiting for the reply.
  if ((is_for_reply || purpose == Purpose::kOpenReply) && file->replies.HasCurrentReply()) co_return;
  if (!file->IsOutdated(attributes)) file->attributes = attributes;

  const Semaphore::Permit permit = co_await LockFile(*file);
  if (FindFile(file->inode) != file) {  // It has been closed meanwhile.
    if (is_for_reply) co_await PrepareReply(attributes);
    co_return;
  }
  // No notification may make the kernel ignore a reply by which it checks permissions. Cached pages take precedence
  // over permissions, whose checks the mount repeats.
  if (is_for_reply && has_new_permissions && file->page_end_offset == 0) {
    file->RecordSmallerOffer(attributes.size);
    file->size.may_be_smaller = true;
    co_return file->WatchReplyWithSize(attributes.size);
  }
  const bool drops_pages = purpose != Purpose::kSizeRefresh && HasOutdatedPages(*file, attributes);
  // A newer reply has overtaken this one, or this host has truncated or written the file.
  if (file->HasOutdatedSize(attributes) ||
      (attributes.size < file->size.bytes && !co_await RecordSmallerSize(*file, attributes.size))) {
    kernel_.InvalidateAttributes(file->node);
    if (drops_pages) co_await DropPages(*file, {});
    co_return;
  }
  if (!co_await DropPagesAndRaiseSize(*file, attributes, drops_pages, is_binding) && is_for_reply &&
      file->size.MayBeLarger()) {
    file->WatchReplyWithSize(attributes.size);
  }
}

Task<bool> PageCache::DropPagesAndRaiseSize(File& file, Attributes& attributes, bool drops_pages, bool is_binding) {
  bool has_grown =
      attributes.size > file.size.bytes || (attributes.size == file.size.bytes && file.size.may_be_smaller);
  if (has_grown || drops_pages || (file.size.MayBeLarger() && file.data_end_offset > attributes.size)) {
    uint64_t size = co_await DropPages(file, {}, attributes.size, is_binding);
    // This host may have truncated the file during the drop.
    if (!is_binding && file.HasOutdatedSize(attributes)) size = std::min(size, file.attributes->size);
    if (std::exchange(attributes.size, size) != size) kernel_.InvalidateAttributes(file.node);
    file.page_version = std::max(file.page_version, attributes.content_version);
    // That truncation may also be older than `attributes`.
    has_grown |= !is_binding && attributes.size > file.size.bytes;
  }
  if (has_grown) co_await RaiseSize(file, attributes.size);
  co_return has_grown;
}

// Only a reply or a short read can lower the kernel's size, and it may ignore either. Returns false if `size` is
// outdated.
Task<bool> PageCache::RecordSmallerSize(File& file, uint64_t size) {
  const uint64_t old_size = file.size.bytes;
  const Result<Attributes> current = co_await fetch_attributes_(file.inode);
  if (!current.ok() || current->size >= old_size) co_return false;
  file.RecordSmallerOffer(size);
  co_return true;
}

Task<> PageCache::RaiseSize(File& file, uint64_t size) {
  const uint64_t end_of_old_sizes = std::min(file.GetMaxSize() + 1, size);
  file.size.RecordOffer(size);
  file.size.may_be_smaller = true;
  file.raised_size = size;
  file.RetainSizes();
  const absl::Cleanup finish = [&] { file.raised_size = 0; };
  // RecordExactSize has yet to run for a truncation that is unanswered.
  const bool may_be_undone =
      !size_changes_.contains(file.inode) && file.replies.HasReply(IsBindingReply, ReplyStage::kSizeChanged);
  if (size > 0) co_await kernel_.RaiseCachedSize(file.node, size, /*may_have_pages=*/file.was_opened);
  file.size.may_be_smaller = may_be_undone || file.size.bytes != size;
  file.RecordOutgrownSizes(end_of_old_sizes);
  file.min_size = may_be_undone ? std::min(file.min_size, file.size.bytes) : file.size.bytes;
  file.RetainSizes();
}

// The kernel locks a page before it sends the read, so the invalidation also covers the reads in progress.
Task<uint64_t> PageCache::DropPages(File& file, ByteRange range, uint64_t next_size, bool is_binding,
                                    int repetition_count) {
  const uint64_t read_count = file.started_read_count;
  const uint64_t short_read_count = file.short_read_count;
  file.lowered_size = UINT64_MAX;
  file.next_size = next_size;
  const absl::Cleanup finish = [&] {
    file.next_size = 0;
    file.holds_short_reads = false;
  };
  // The pages from before the first handle matter only to a smaller size, because the first open drops them.
  if (file.page_end_offset > range.offset || file.data_end_offset > next_size) {
    co_await kernel_.InvalidateContent(file.node, range);
    if (range.length == 0 && read_count == file.started_read_count) {
      file.page_end_offset = std::min(file.page_end_offset, range.offset);
      file.data_end_offset = std::min(file.data_end_offset, range.offset);
    }
  }
  // A thread that has lowered the size may have yet to zero the rest of its page, whichever page that is by then.
  // The read of the page that it waits for may not have arrived yet.
  const TimePoint read_deadline = kernel_.runtime().Now() + kReadRetryTimeout;
  const auto may_zero_page = [&](TimePoint now) {
    const bool may_be_reading = file.started_read_count > file.finished_read_count || now < read_deadline;
    return file.replies.HasReply(MakeZeroingFilter(next_size),
                                 may_be_reading ? ReplyStage::kApplied : ReplyStage::kWaitingForPage);
  };
  while (may_zero_page(kernel_.runtime().Now())) {
    co_await kernel_.runtime().Sleep(ThreadProgress::kPollInterval);
  }
  if (next_size > file.min_size && file.short_read_count > file.retired_short_read_count) {
    file.holds_short_reads = is_binding;
    co_await file.WaitForSplices(kernel_.inspector());
    file.holds_short_reads = false;
    file.retired_short_read_count = short_read_count;
  }
  // A page fault cannot be refused, so it may have left another padded page.
  if (next_size <= file.lowered_size) co_return next_size;
  // After a truncation every fault does that, so a growth to the outdated size would never finish. One that is binding
  // goes ahead, and the refresh for that truncation lowers the size again.
  const Result<Attributes> current = co_await fetch_attributes_(file.inode);
  const uint64_t current_size = current.ok() ? current->size : file.lowered_size;
  if (!is_binding) {
    next_size = std::min(next_size, current_size);
  } else if (current_size < next_size && ++repetition_count > kMaxDropRepetitionCount) {
    co_return next_size;
  }
  co_return co_await DropPages(file, {.offset = file.min_size}, next_size, is_binding, repetition_count);
}

Task<Result<BufferList>> PageCache::ReadPages(CallPart part, Task<Result<BufferList>> read) {
  const ByteRange range = part.range;
  const auto file = FindFile(part.inode);
  if (!file) co_return co_await read;
  file->replies.RecordRequest(part.thread_id);
  ++file->started_read_count;
  const absl::Cleanup finish = [&] { ++file->finished_read_count; };
  file->page_end_offset = std::max(file->page_end_offset, range.offset + range.length);
  const uint64_t next_size = file->next_size;
  ROWAN_CO_ASSIGN_OR_RETURN(BufferList data, co_await read);
  const uint64_t end_offset = range.offset + data.size();
  if (!data.empty()) {
    file->data_end_offset = std::max(file->data_end_offset, end_offset);
    if (auto& probed_end = file->probe_data_end_offset) probed_end = std::max(*probed_end, end_offset);
    // The kernel must have an earlier reply's smaller size before a splice can take the bytes that this reply zeroes.
    co_await file->replies.WaitForSizeChanges(MakeZeroingFilter(end_offset));
  }
  if (data.size() == range.length) co_return data;
  while (file->holds_short_reads) co_await kernel_.runtime().Sleep(ThreadProgress::kPollInterval);
  file->RecordShortRead(end_offset);
  if (!co_await MayAcceptShortRead(*file, part, end_offset, next_size)) co_return MakeError(ErrorCode::kInterrupted);
  file->RecordShortRead(end_offset);  // A growth during the wait has reset the first record.
  co_return data;
}

// A notification raises the size before it waits for any page.
Task<> PageCache::WaitForRaisedSize(File& file, std::string link, TimePoint deadline) {
  Runtime& runtime = kernel_.runtime();
  while (kernel_.ReadInode(file.node, link).value_or(InodeStatus{.size = kMaxFileBytes}).size < file.raised_size &&
         runtime.Now() < deadline) {
    co_await runtime.Sleep(ThreadProgress::kPollInterval);
  }
}

// After another host's truncation, the kernel's size exceeds `end_offset`. A short read lowers it only if the
// attributes have stayed untouched since the kernel sent that read, which is certain only for one that it has had to
// repeat. `next_size` is that of `file` when the read began.
Task<bool> PageCache::MayAcceptShortRead(File& file, CallPart read, uint64_t end_offset, uint64_t next_size) {
  const ByteRange range = read.range;
  Runtime& runtime = kernel_.runtime();
  const auto may_exceed_end = [&] { return std::max(file.size.max_bytes, next_size) > end_offset; };
  const auto is_repetition = [&] { return ContainsOffset(file.refused_ranges, range.offset); };
  // The kernel repeats a failed read-ahead page by page, but a page fault whose own read fails raises SIGBUS, which is
  // right only for a page without data.
  const bool is_partial_page = end_offset > range.offset && std::cmp_less_equal(range.length, getpagesize());
  const bool may_be_fault =
      may_exceed_end() && !is_repetition() && is_partial_page && !co_await ToleratesReadError(kernel_, read);
  const auto may_interfere = [&](const ReplyEffect& effect) {
    return effect.old_size > end_offset || IsShortRead(effect) || (IsLocalChange(effect) && may_exceed_end());
  };
  const auto is_extension = [&](const ReplyEffect& effect) {
    return effect.is_extension && effect.old_size > end_offset;
  };
  if (!co_await file.replies.WaitForSizeChanges(may_interfere, runtime.Now() + kTruncationTimeout) ||
      file.replies.HasReply(is_extension, ReplyStage::kApplied)) {
    co_return is_partial_page && !co_await ToleratesReadError(kernel_, read);
  }
  if (!may_exceed_end()) co_return true;
  if (is_repetition() || may_be_fault) {
    const bool was_repetition = is_repetition();
    file.size = {.bytes = end_offset, .max_bytes = std::max(file.size.max_bytes, next_size), .may_be_smaller = true};
    file.retry_deadline = TimePoint::min();
    file.refused_ranges.clear();
    file.replies.AddCurrentReply({.is_short_read = true});
    file.lowered_size = std::min(file.lowered_size, end_offset);
    if (!co_await LowerKernelSize(file, read.thread_id, end_offset)) {
      co_return is_partial_page && !co_await ToleratesReadError(kernel_, read);
    }
    if (was_repetition && file.size.bytes == end_offset) file.size.max_bytes = end_offset;
    co_return true;
  }
  // The kernel then ignores the replies that are on their way.
  if (file.refused_ranges.empty()) kernel_.InvalidateAttributes(file.node);
  // It also ignores every short read until a truncation has ended.
  if (file.mutex.available() > 0 && !file.replies.HasReply(IsLocalChange, ReplyStage::kApplied)) {
    file.refused_ranges.push_back(range);
  }
  file.retry_deadline = runtime.Now() + kReadRetryTimeout;
  co_return false;
}

Task<bool> PageCache::LowerKernelSize(File& file, pid_t thread_id, uint64_t size) {
  Runtime& runtime = kernel_.runtime();
  const std::string link = co_await kernel_.FindInodeLink(file.node, thread_id);
  if (link.empty()) co_return true;
  const TimePoint deadline = runtime.Now() + kTruncationTimeout;
  co_await WaitForRaisedSize(file, link, deadline);
  const auto probe_size = file.probe_sizes.insert(size);
  const absl::Cleanup finish = [&] { file.probe_sizes.erase(probe_size); };
  // A probe that has lowered the size then waits for the page of this read, so only one that has failed finishes.
  std::optional<Future<bool>> finished;
  for (int probe_count = 0; kernel_.ReadInode(file.node, link).value_or(InodeStatus()).size > size;) {
    if (runtime.Now() >= deadline) co_return false;
    if (!finished || finished->is_set()) {
      if (++probe_count > kMaxProbeCount) co_return false;
      notification_waits_.Spawn(RunProbe(file.node, link, finished.emplace()));
    }
    co_await runtime.Sleep(ThreadProgress::kPollInterval);
  }
  co_return true;
}

Task<> PageCache::RunProbe(uint64_t node, std::string link, Future<bool> finished) {
  finished.Set((co_await kernel_.RefreshInode(node, std::move(link))).has_value());
}

Task<> PageCache::PrepareReadReply(InodeId inode, uint64_t end_offset) {
  const auto file = FindFile(inode);
  if (!file || end_offset <= file->size.bytes) co_return;
  const Semaphore::Permit permit = co_await LockFile(*file);
  if (end_offset <= file->size.bytes) co_return;
  const uint64_t size = co_await DropPages(*file, {.offset = file->min_size}, end_offset, /*is_binding=*/false);
  co_await RaiseSize(*file, size);
}

Task<Status> PageCache::DropPagesOlderThanRead(InodeId inode, uint64_t offset) {
  const auto file = FindFile(inode);
  if (!file || file->page_end_offset <= offset) co_return Status{};
  ROWAN_CO_ASSIGN_OR_RETURN(const Attributes current, co_await fetch_attributes_(inode));
  if (file->page_version >= current.content_version) co_return Status{};
  const Semaphore::Permit permit = co_await LockFile(*file);
  if (file->page_version >= current.content_version) co_return Status{};
  co_await DropPages(*file, {});
  file->page_version = current.content_version;
  co_return Status{};
}

Task<> PageCache::DropAllPages(InodeId inode) {
  const auto file = FindFile(inode);
  if (!file || file->page_end_offset == 0) co_return;
  const Semaphore::Permit permit = co_await LockFile(*file);
  co_await DropPages(*file, {});
}

Task<Status> PageCache::RunWrite(CallPart part, Task<Status> change) {
  const ByteRange range = part.range;
  const auto file = FindFile(part.inode);
  if (!file) co_return co_await change;
  file->has_parallel_writes = ++file->running_write_count > 1;
  const absl::Cleanup finish = [&] {
    --file->running_write_count;
    // An append takes its offset under the inode's exclusive lock, and so not before this write has returned.
    file->outgrown_sizes.clear();
    file->RetainSizes();
  };
  ROWAN_CO_RETURN_IF_ERROR(co_await change);
  file->refused_write_offset.reset();
  // The kernel may have read the range again since it has dropped it, and older kernels do not drop it at all.
  if (file->page_end_offset > range.offset && file->min_size > range.offset) {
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
  if (end_offset > file->min_size) {
    co_await DropPages(*file, {.offset = file->min_size}, end_offset);
    file->min_size = end_offset;
  }
  // The writer touches the attributes when it wakes up.
  if (file->started_read_count > 0) file->replies.AddCurrentReply({.old_size = end_offset, .is_extension = true});
  if (end_offset <= file->size.bytes) co_return;
  file->size.RecordOffer(end_offset);
  file->size.extending_thread_id = thread_id;
  file->RetainSizes();
}

void PageCache::RecordWriterReturn(InodeId inode, pid_t thread_id) {
  const auto file = FindFile(inode);
  if (!file || thread_id == 0 || file->size.extending_thread_id != thread_id) return;
  file->size.extending_thread_id = 0;
  file->size.may_be_smaller = false;
}

Task<Status> PageCache::RefuseAmbiguousWrite(CallPart part) {
  const auto file = FindFile(part.inode);
  if (!file) co_return Status{};
  const std::string link = co_await kernel_.FindInodeLink(file->node, part.thread_id);
  ROWAN_CO_RETURN_IF_ERROR(co_await SetKernelSize(file, link, /*has_inode_lock=*/true));
  // If the kernel's size cannot be lowered, every repetition would be refused.
  const bool is_repetition = std::exchange(file->refused_write_offset, part.range.offset) == part.range.offset;
  co_return is_repetition && file->size.MayBeLarger() ? Status{} : MakeError(ErrorCode::kInterrupted);
}

Task<Result<std::optional<Attributes>>> PageCache::CheckTruncation(InodeId inode, uint64_t size, pid_t thread_id) {
  const std::optional<Attributes> commits;
  const auto file = FindFile(inode);
  if (!file || !MayBeKernelSize(inode, size)) co_return commits;
  CallerInspector& inspector = kernel_.inspector();
  if ((co_await inspector.FindSystemCall(thread_id, WaitingRequest::kOther)).kind == CallKind::kTruncate) {
    co_return commits;
  }
  const RequestOrigin origin = co_await inspector.FindRequestOrigin(thread_id);
  if (origin.is_of_write) co_return MakeError(ErrorCode::kInterrupted);
  if (origin.is_of_truncation) co_return commits;
  ROWAN_CO_ASSIGN_OR_RETURN(const Attributes current, co_await fetch_attributes_(inode));
  if (current.size == size) co_return std::optional(current);
  // The kernel has had other sizes ever since the refusal, so its own request would have one of those.
  if (std::exchange(file->refused_truncation_size, std::nullopt) == size && size > current.size) co_return commits;
  const Future<bool> raised;
  notification_waits_.Spawn(RefreshAfterTruncation(file, size, raised));
  TaskGroup wait;
  wait.Spawn([](Future<bool> future) -> Task<> { co_await future.Get(); }(raised));
  co_await JoinWithTimeout(kernel_.runtime(), wait, kTruncationDropTimeout);
  if (raised.is_set()) {
    file->outgrown_sizes.clear();
    if (co_await raised.Get()) file->refused_truncation_size = size;
  }
  co_return MakeError(ErrorCode::kInterrupted);
}

// Until the refusal of the truncation to `size`, the kernel does not lower its size.
// Afterwards, the next write may note its size at once. So only a larger size can tell the kernel's next request from a
// repetition.
Task<> PageCache::RefreshAfterTruncation(std::shared_ptr<File> file, uint64_t size, Future<bool> raised) {
  std::ignore = co_await RefreshSize(file->inode);
  if (size <= file->size.bytes) co_return raised.Set(false);
  {
    const Semaphore::Permit permit = co_await LockFile(*file);
    const uint64_t current_size = file->size.bytes;
    const uint64_t next_size = std::min(size + 1, kMaxFileBytes);
    co_await DropPages(*file, {.offset = file->min_size}, next_size);
    const bool is_unanswered = size_changes_.contains(file->inode);
    if (is_unanswered) {
      co_await RaiseSize(*file, next_size);
      file->RecordSmallerOffer(std::min(current_size, file->size.bytes));
    }
    raised.Set(is_unanswered);
  }
  while (size_changes_.contains(file->inode)) co_await size_change_ended_.Wait();
  std::ignore = co_await SetKernelSize(file, /*link=*/"", /*has_inode_lock=*/false);
}

Task<> PageCache::PrepareTruncation(InodeId inode, uint64_t size) {
  const auto file = FindFile(inode);
  if (!file) co_return;
  if (size > file->min_size && file->page_end_offset > file->min_size) {
    const Result<Attributes> current = co_await fetch_attributes_(inode);
    if (!current.ok() || current->size > file->min_size) {
      TaskGroup drop;
      drop.Spawn(kernel_.InvalidateContent(file->node, {.offset = file->min_size}));
      co_await JoinWithTimeout(kernel_.runtime(), drop, kTruncationDropTimeout);
      co_await file->WaitForSplices(kernel_.inspector());
    }
  }
  file->refused_ranges.clear();
  file->replies.AddCurrentReply({.zeroed_offset = size, .old_size = kMaxFileBytes});
}

// While a drop is incomplete, a page from before a truncation may remain, which only the older size discards.
void PageCache::AdoptNewerAttributes(Attributes& attributes) const {
  const auto file = FindFile(attributes.inode);
  if (!file || !file->IsOutdated(attributes) || file->mutex.available() == 0) return;
  const Attributes& newer = *file->attributes;
  if (file->page_version >= newer.content_version && file->size.bytes == newer.size) attributes = newer;
}

void PageCache::RecordExactSize(const Attributes& attributes) {
  if (!S_ISREG(attributes.mode)) return;
  if (const auto file = FindDirectOrCachedFile(attributes.inode)) {
    if (!file->IsOutdated(attributes)) file->attributes = attributes;
    file->preallocated_bytes = std::min(file->preallocated_bytes, attributes.size);
  }
  if (IsCached(attributes.inode)) return;
  const auto file = FindFile(attributes.inode);
  KernelInode& inode = file ? *file : FindOrAddClosedFile(attributes);
  if (inode.size.max_bytes > attributes.size) {
    inode.replies.AddCurrentReply({.old_size = inode.size.max_bytes});
    inode.WatchReplyWithSize(attributes.size);
  }
  inode.data_end_offset = std::min(inode.data_end_offset, attributes.size);
  // A notification that is under way may still raise it.
  const bool may_be_raised = file && file->mutex.available() == 0;
  inode.size = {.bytes = attributes.size,
                .max_bytes = std::max(attributes.size, may_be_raised ? inode.size.max_bytes : 0)};
  if (!file) return;
  file->min_size = attributes.size;
  file->retry_deadline = TimePoint::min();
  file->refused_ranges.clear();
  file->RetainSizes();
}

void PageCache::RecordAllocation(InodeId inode, uint64_t length, bool punches_hole) {
  const auto file = FindDirectOrCachedFile(inode);
  if (!file) return;
  uint64_t& bytes = file->preallocated_bytes;
  bytes = punches_hole ? bytes - std::min(bytes, length) : std::max(bytes, length);
}

uint64_t PageCache::GetPreallocatedBytes(InodeId inode) const {
  const auto file = FindDirectOrCachedFile(inode);
  return file ? file->preallocated_bytes : 0;
}

}  // namespace rowan
