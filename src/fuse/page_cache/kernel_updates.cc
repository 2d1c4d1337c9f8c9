// The methods of PageCache that drop the kernel's pages and set its size, by notifications and probes.
#include <absl/cleanup/cleanup.h>

#include "fuse/page_cache/open_file_pages.h"

namespace rowan {
namespace {

// Only a request that was already in progress can overtake the GETATTR of ProbeSize.
constexpr int kMaxSizeProbeCount = 8;
constexpr int kMaxDropRepetitionCount = 3;

bool HasSamePermissions(const Attributes& left, const Attributes& right) {
  return left.mode == right.mode && left.user_id == right.user_id && left.group_id == right.group_id;
}

}  // namespace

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
  return file.page_version < attributes.content_version &&
         !(has_only_local_changes_ && has_only_local_changes_(file.inode, file.page_version));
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
    file.holds_short_reads = file.is_waiting_for_splices = false;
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
    file.is_waiting_for_splices = true;
    co_await file.WaitForSplices(kernel_.inspector());
    file.holds_short_reads = file.is_waiting_for_splices = false;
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

Task<> PageCache::DropAllPages(InodeId inode) {
  const auto file = FindFile(inode);
  if (!file || file->page_end_offset == 0) co_return;
  const Semaphore::Permit permit = co_await LockFile(*file);
  co_await DropPages(*file, {});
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
    if (has_inode_lock || (!file->HasWritableHandle() && !size_changes_.contains(file->inode) &&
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

}  // namespace rowan
