// The methods of PageCache for reads. A short read of pages can lower the kernel's size, and leaves a padded page.
#include <absl/cleanup/cleanup.h>

#include "fuse/page_cache/open_file_pages.h"

namespace rowan {
namespace {

// For a truncation by this host to end.
constexpr Duration kTruncationTimeout = 5s;
// The kernel ignores every GETATTR while this host changes the size.
constexpr int kMaxProbeCount = 3;

// Whether the thread that has sent a page read is certain not to get SIGBUS if that fails.
Task<bool> ToleratesReadError(Kernel& kernel, CallPart read) {
  CallerInspector& inspector = kernel.inspector();
  const pid_t thread_id = read.thread_id;
  // The call of a preempted thread is not visible.
  for (ThreadProgress thread(thread_id); thread.HasAdvanced(inspector.FindActivity(thread_id)) == false;) {
    co_await kernel.runtime().Sleep(ThreadProgress::kPollInterval);
  }
  // A thread that waits for the page, and not for the reply, has sent a read-ahead.
  if (inspector.FindWaitState(thread_id) == WaitState::kPage) co_return true;
  co_return !read.IsOfExecutedProgram() &&
      (co_await inspector.FindSystemCall(thread_id, WaitingRequest::kOther)).kind == CallKind::kSplice;
}

}  // namespace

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

// A thread's CPU time also advances while a hypervisor has descheduled its CPU, so it does not prove that a
// truncation's reply has been applied. Only the kernel's size does, which a descriptor of the reader `thread_id` shows.
Task<bool> PageCache::WaitForSettledSize(File& file, pid_t thread_id, PendingReplies::Filter filter) {
  Runtime& runtime = kernel_.runtime();
  const TimePoint deadline = runtime.Now() + kTruncationTimeout;
  std::optional<std::string> link;
  while (co_await file.replies.WaitForSizeChanges(filter, deadline)) {
    if (!file.has_unconfirmed_truncation) co_return true;
    if (!link) {
      link = co_await kernel_.FindInodeLink(file.node, thread_id);
      continue;
    }
    const std::optional<InodeStatus> status = link->empty() ? std::nullopt : kernel_.ReadInode(file.node, *link);
    if (!status) co_return true;
    file.has_unconfirmed_truncation = status->size > file.size.max_bytes;
    if (!file.has_unconfirmed_truncation) co_return true;
    if (runtime.Now() >= deadline) break;
    co_await runtime.Sleep(ThreadProgress::kPollInterval);
  }
  co_return false;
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
  if (!co_await WaitForSettledSize(file, read.thread_id, may_interfere) ||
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

}  // namespace rowan
