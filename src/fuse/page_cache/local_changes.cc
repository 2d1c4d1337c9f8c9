// The methods of PageCache for this host's writes, allocations and truncations, whose replies change the kernel's size.
#include <absl/cleanup/cleanup.h>
#include <sys/stat.h>

#include "fuse/page_cache/open_file_pages.h"

namespace rowan {
namespace {

// For a thread that has the reply to its truncation, and has not run since.
constexpr Duration kTruncationReplyTimeout = 5s;

// Whether `call` is a synchronous write to which a request for `range` can belong.
bool MayIncludeWrite(const SystemCall& call, ByteRange range) {
  const uint64_t offset = call.offset.value_or(range.offset);
  return call.kind == CallKind::kWrite && offset <= range.offset &&
         (call.is_vectored || range.offset - offset + range.length <= call.count);
}

}  // namespace

bool PageCache::MayBeKernelSize(InodeId inode, uint64_t size) const {
  if (IsCached(inode)) return false;  // The offset of an append is then right.
  const auto file = FindFile(inode);
  return !file || (size >= file->min_size && size <= file->GetMaxSize()) || ContainsOffset(file->outgrown_sizes, size);
}

bool PageCache::HasParallelWrites(InodeId inode) const {
  const auto file = FindFile(inode);
  return file && file->has_parallel_writes;
}

Task<bool> PageCache::WaitForSizeChange(Attributes attributes) {
  const auto may_have_larger_size = [&] {
    const auto file = FindFile(attributes.inode);
    return (file ? *file : FindOrAddClosedFile(attributes)).size.max_bytes > attributes.size;
  };
  if (!size_changes_.contains(attributes.inode) || IsCached(attributes.inode) || !may_have_larger_size()) {
    co_return false;
  }
  while (size_changes_.contains(attributes.inode)) co_await size_change_ended_.Wait();
  co_return true;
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
  co_await RestoreSizeAfterWrite(*file, part);
  // The kernel may have read the range again since it has dropped it, and older kernels do not drop it at all.
  if (file->page_end_offset > range.offset && file->min_size > range.offset) {
    const Semaphore::Permit permit = co_await LockFile(*file);
    co_await DropPages(*file, range);
  }
  co_await PrepareExtension(part.inode, range.offset + range.length, part.thread_id);
  co_return Status{};
}

Task<> PageCache::RestoreSizeAfterWrite(File& file, CallPart part) {
  const uint64_t end_offset = part.range.offset + part.range.length;
  if (end_offset > file.peak_size) co_return;
  // A synchronous write holds the inode's lock, and so overlaps no size change of this host.
  const bool overlaps_size_change = size_changes_.contains(file.inode);
  while (size_changes_.contains(file.inode)) co_await size_change_ended_.Wait();
  std::ignore = co_await LockFile(file);  // A refresh may be lowering the size.
  if (end_offset <= file.min_size) co_return;
  if (!overlaps_size_change) {
    const SystemCall call = co_await kernel_.inspector().FindSystemCall(part.thread_id, WaitingRequest::kTransfer);
    if (MayIncludeWrite(call, part.range)) co_return;
  }
  co_await file.replies.WaitForSizeChanges(IsBindingReply, kernel_.runtime().Now() + kTruncationReplyTimeout);
  std::ignore = co_await RefreshSize(file.inode);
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
    inode.has_unconfirmed_truncation = true;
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
