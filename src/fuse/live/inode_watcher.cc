#include "fuse/live/inode_watcher.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>

#include "base/log.h"
#include "lease/lease_keys.h"

namespace rowan {
namespace {

constexpr Duration kSweepInterval = 400ms;
constexpr Duration kLateRenewalTimeout = 2s;
// For a refresh that may itself be waiting for the change that waits for it, and after the loss of all covers, for
// which renewals and leadership transfers wait.
constexpr Duration kShortRefreshTimeout = 500ms;
// Of the checks what a refresh is waiting for.
constexpr Duration kRefreshPollInterval = 2ms;
constexpr Duration kWarningInterval = 1s;
constexpr size_t kMaxRefreshCount = 256;
// Each update may start a thread. On a starved host, a turn of the loop with hundreds would delay the renewal that
// keeps their change waiting.
constexpr size_t kMaxUpdatesPerTurn = 8;
constexpr Duration kMinRetryDelay = 1ms;
// A grant is refused if it has crossed a revocation, and also until the first renewal of this host's leases.
constexpr Duration kMaxRefreshRetryDelay = 4ms;
constexpr Duration kMaxPersistentRetryDelay = 128ms;
constexpr Duration kPersistentRetryPause = 5s;
// Up to this many uncovered inodes are all polled, without a recovery.
constexpr size_t kMaxPolledInodeCount = 32;
// For this long, a recovery tries one inode at growing delays. Then it polls kMaxPolledInodeCount in each sweep.
constexpr Duration kFastRecoveryDuration = 2s;
constexpr Duration kMaxRecoveryDelay = 100ms;
// Longer than a query takes to leave a silent gateway, so that the next one does not wait for that gateway too.
constexpr Duration kRecoveryStepTimeout = 1s;

bool HasSamePermissions(const Attributes& left, const Attributes& right) {
  return left.mode == right.mode && left.user_id == right.user_id && left.group_id == right.group_id;
}

// Whether `attributes` lack no change that preceded the grant of `cover`.
bool IncludesCover(const Attributes& attributes, const Attributes& cover, InodeWatcher::Usage usage) {
  return (!IsPartial(cover) && cover.content_version <= attributes.content_version) ||
         (!usage.is_readable && HasSamePermissions(cover, attributes));
}

}  // namespace

InodeWatcher::Usage InodeWatcher::Usage::FromOpenFlags(int flags) {
  // The kernel derives the position after an append from its own size.
  return {.is_readable = (flags & O_ACCMODE) != O_WRONLY || (flags & O_APPEND) != 0,
          .is_writable = (flags & O_ACCMODE) != O_RDONLY};
}

InodeWatcher::Usage InodeWatcher::OpenInode::GetUsage() const {
  Usage total;
  for (const auto& [handle, usage] : handles) {
    total = {total.is_readable || usage.is_readable, total.is_writable || usage.is_writable};
  }
  return total;
}

bool InodeWatcher::OpenInode::HasOvertaken(const MutationReply& reply) const {
  // Partial attributes have no version.
  return newest_attributes.content_version > reply.attributes.content_version ||
         (update_number > reply.start_update_count && !HasSamePermissions(update_attributes, reply.attributes));
}

void InodeWatcher::OpenInode::RecordAttributes(const Attributes& attributes) {
  if (attributes.content_version > newest_attributes.content_version) newest_attributes = attributes;
}

InodeWatcher::InodeWatcher(Runtime& runtime, VolumeClient& client, bool uses_leases, KernelUpdater update_kernel,
                           const PageCache& page_cache)
    : runtime_(runtime),
      client_(client),
      uses_leases_(uses_leases),
      update_kernel_(std::move(update_kernel)),
      page_cache_(page_cache),
      session_(client.session()),
      refresh_slots_(kMaxRefreshCount),
      turn_slots_(kMaxUpdatesPerTurn) {}

void InodeWatcher::Start() {
  is_running_ = true;
  for (const auto& [id, inode] : inodes_) RequestRefresh(inode);
  sweep_.Spawn(SweepInodes());
}

void InodeWatcher::Stop() {
  is_running_ = false;
  sweep_.Cancel();
  recovery_.Cancel();
  refreshes_.Cancel();
  for (const auto& [id, inode] : inodes_) MarkUncovered(*inode);
}

bool InodeWatcher::CanWatch() const { return is_running_ && uses_leases_; }

WatchInodeQuery InodeWatcher::MakeWatchQuery(InodeId inode, bool includes_content) const {
  return {inode, session_, includes_content, /*is_shared=*/true};
}

std::optional<Attributes> InodeWatcher::FindAttributes(const Query& query, Validity validity) {
  ViewReader& reader = client_.reader();
  const auto found =
      validity == Validity::kHeld ? reader.FindHeldAttributes(query) : reader.FindLeasedAttributes(query);
  return found ? std::optional(found->attributes) : std::nullopt;
}

bool InodeWatcher::HoldsWatch(InodeId inode, bool includes_content, Validity validity) {
  return FindAttributes(MakeWatchQuery(inode, includes_content), validity).has_value();
}

std::optional<Attributes> InodeWatcher::FindCover(InodeId inode, Usage usage, Validity validity) {
  std::optional<Attributes> cover = FindAttributes(MakeWatchQuery(inode, true), validity);
  // This host's writes end a lease. Only a watch proves that a new version has no other host's change.
  if (!cover && !(usage.is_readable && usage.is_writable && CanWatch())) {
    cover = FindAttributes(GetAttributesQuery{inode}, validity);
  }
  if (cover || usage.is_readable) return cover;
  cover = FindAttributes(MakeWatchQuery(inode, false), validity);
  return cover ? cover : FindAttributes(GetAttributesQuery{inode, /*is_for_traversal=*/true}, validity);
}

Task<Result<Attributes>> InodeWatcher::AcquireWatch(InodeId inode, Usage usage, Duration max_retry_delay) {
  for (Duration delay = kMinRetryDelay;; delay *= 2) {
    Result<Attributes> attributes = co_await client_.reader().RunQuery(MakeWatchQuery(inode, usage.is_readable));
    if (!attributes.ok() || HoldsWatch(inode, usage.is_readable, Validity::kHeld) || delay > max_retry_delay) {
      co_return attributes;
    }
    co_await runtime_.Sleep(delay);
  }
}

Task<Result<Attributes>> InodeWatcher::AcquireWatchPersistently(InodeId inode, Usage usage,
                                                                Duration max_delay_after_failure) {
  if (runtime_.Now() < next_retry_time_) co_return co_await AcquireWatch(inode, usage, max_delay_after_failure);
  const Result<Attributes> attributes = co_await AcquireWatch(inode, usage, kMaxPersistentRetryDelay);
  if (attributes.ok() && !FindCover(inode, usage, Validity::kHeld)) {
    next_retry_time_ = runtime_.Now() + kPersistentRetryPause;
  }
  co_return attributes;
}

Task<Attributes> InodeWatcher::PrepareOpen(Attributes attributes, Usage usage) {
  const InodeId inode = attributes.inode;
  // Under this host's write lease, another host's change waits for a recall, which the refresh of AddHandle precedes.
  if (!CanWatch() || (attributes.write_lease_holder && !usage.is_readable)) co_return attributes;
  if (const auto found = inodes_.find(inode); found != inodes_.end()) {
    const Usage old_usage = found->second->GetUsage();
    usage = {usage.is_readable || old_usage.is_readable, usage.is_writable || old_usage.is_writable};
  }
  const std::optional<Attributes> cover = FindCover(inode, usage);
  if (cover && IncludesCover(attributes, *cover, usage)) co_return attributes;
  const Result<Attributes> current = co_await AcquireWatchPersistently(inode, usage, Duration::zero());
  co_return current.ok() && HasSamePermissions(*current, attributes) ? *current : attributes;
}

void InodeWatcher::AddHandle(InodeId id, uint64_t handle, Usage usage, const Attributes& attributes) {
  SharedInode& inode = inodes_[id];
  if (!inode) {
    inode = std::make_shared<OpenInode>(id);
    inodes_by_key_[GetContentKey(client_.volume().id, id)] = inode;
    inodes_by_key_[GetPermissionsKey(client_.volume().id, id)] = inode;
  }
  const bool was_readable = inode->GetUsage().is_readable;
  inode->handles[handle] = usage;
  inode->RecordAttributes(attributes);
  usage = inode->GetUsage();
  const std::optional<Attributes> cover = is_running_ ? FindCover(id, usage) : std::nullopt;
  if (cover && inode->is_covered && was_readable == usage.is_readable) return;
  if (cover && inode->handles.size() == 1 && IncludesCover(attributes, *cover, usage)) {
    inode->is_covered = true;
    inode->open_version = attributes.content_version;
  } else if (cover || CanWatch()) {
    RequestRefresh(inode);
  } else {
    MarkUncovered(*inode);
  }
}

void InodeWatcher::RemoveHandle(InodeId id, uint64_t handle) {
  const auto found = inodes_.find(id);
  if (found == inodes_.end()) return;
  OpenInode& inode = *found->second;
  inode.handles.erase(handle);
  if (!inode.handles.empty()) return;
  inode.changed.NotifyAll();
  uncovered_inodes_.erase(id);
  inodes_by_key_.erase(GetContentKey(client_.volume().id, id));
  inodes_by_key_.erase(GetPermissionsKey(client_.volume().id, id));
  inodes_.erase(found);
}

Task<> InodeWatcher::RecordAppend(InodeId id, uint64_t handle) {
  const auto found = inodes_.find(id);
  if (found == inodes_.end()) co_return;
  const std::vector<SharedInode> inodes{found->second};
  OpenInode& inode = *inodes.front();
  const auto usage = inode.handles.find(handle);
  if (usage == inode.handles.end() || usage->second.is_readable) co_return;
  const bool was_readable = inode.GetUsage().is_readable;
  usage->second.is_readable = true;
  if (!was_readable) co_await RefreshInodes(inodes, kMaxAcknowledgementDelay);
}

Task<Status> InodeWatcher::RunChange(InodeId id, Task<Status> change) {
  absl::Cleanup on_failure = [&] {
    if (const auto found = inodes_.find(id); found != inodes_.end()) RequestRefresh(found->second);
  };
  const Status status = co_await change;
  if (status.ok() || status.code == ErrorCode::kInterrupted) std::move(on_failure).Cancel();
  co_return status;
}

void InodeWatcher::WatchMutationReply(Kernel& kernel, const Attributes& result, uint64_t start_update_count,
                                      std::function<void()> invalidate_permissions) {
  const auto found = inodes_.find(result.inode);
  if (found == inodes_.end() || !is_running_) return;
  PendingReplies pending_reply(kernel);
  pending_reply.AddCurrentReply({});
  const uint64_t request_id = std::exchange(current_task_context, 0);
  refreshes_.Spawn(RefreshAfterReply(found->second, {result, start_update_count}, std::move(pending_reply),
                                     std::move(invalidate_permissions)));
  current_task_context = request_id;
}

void InodeWatcher::WatchWriteReply(Kernel& kernel, InodeId id, uint64_t end_offset, uint64_t start_update_count) {
  const auto found = inodes_.find(id);
  if (found == inodes_.end() || !found->second->GetUsage().is_readable) return;
  const OpenInode& inode = *found->second;
  if (inode.update_number <= start_update_count || inode.update_attributes.size >= end_offset) return;
  // Without a version, the reply counts as overtaken.
  Attributes result = inode.update_attributes;
  result.content_version = Version();
  WatchMutationReply(kernel, result, start_update_count, [] {});
}

Task<> InodeWatcher::RefreshAfterReply(SharedInode inode, MutationReply reply, PendingReplies pending_reply,
                                       std::function<void()> invalidate_permissions) {
  const auto position = inode->replies.insert(inode->replies.end(), reply);
  const absl::Cleanup finish = [&] { inode->replies.erase(position); };
  co_await pending_reply.WaitForSizeChanges([](const ReplyEffect&) { return true; });
  if (inode->handles.empty() || !inode->HasOvertaken(reply)) co_return;
  if (!HasSamePermissions(inode->update_attributes, reply.attributes)) invalidate_permissions();
  RequestRefresh(inode);
}

bool InodeWatcher::IsContentCurrent(InodeId id) {
  const auto found = inodes_.find(id);
  return found != inodes_.end() && found->second->is_covered && found->second->GetUsage().is_readable &&
         HoldsWatch(id, /*includes_content=*/true);
}

bool InodeWatcher::HasOnlyLocalChanges(InodeId id, Version page_version) {
  return IsContentCurrent(id) && page_version >= inodes_.at(id)->open_version;
}

bool InodeWatcher::MayHaveOutdatedContent(InodeId id) {
  const auto found = inodes_.find(id);
  if (found == inodes_.end() || !found->second->GetUsage().is_readable) return false;
  const OpenInode& inode = *found->second;
  return !IsContentCurrent(id) || std::ranges::any_of(inode.replies, std::bind_front(&OpenInode::HasOvertaken, &inode));
}

InodeWatcher::SharedInode InodeWatcher::FindUncoveredInode(LeaseKey key) {
  for (const LeaseKey watched_key : {GetSharedWatchKey(key), GetWatchKey(key, session_)}) {
    if (const auto watched = inodes_by_key_.find(watched_key); watched != inodes_by_key_.end()) return watched->second;
  }
  // The revocation of a lease precedes its change, so any other cover suffices.
  const auto leased = inodes_by_key_.find(key);
  if (leased == inodes_by_key_.end()) return nullptr;
  const SharedInode& inode = leased->second;
  return inode->is_covered && FindCover(inode->inode, inode->GetUsage()) ? nullptr : inode;
}

// The lease is still held here, so ReplaceReturnedLeases decides whether it was needed.
bool InodeWatcher::TryDrop(LeaseKey key) {
  const auto found = inodes_by_key_.find(key);
  if (found != inodes_by_key_.end() && !HoldsWatch(found->second->inode, /*includes_content=*/true)) {
    returned_inodes_.push_back(found->second);
  }
  return true;
}

Task<> InodeWatcher::ReplaceReturnedLeases(InodeId removed_inode) {
  if (returned_inodes_.empty()) co_return;
  std::vector<SharedInode> inodes = std::exchange(returned_inodes_, {});
  std::erase_if(inodes, [&](const SharedInode& inode) {
    if (inode->handles.empty() || !inode->is_covered) return true;
    const std::optional<Attributes> cover = FindCover(inode->inode, inode->GetUsage());
    // A lease that has come with the result may follow another host's write.
    if (cover && !inode->GetUsage().is_readable) return true;
    MarkUncovered(*inode);
    return (!cover && !CanWatch()) || (inode->inode == removed_inode && !inode->GetUsage().is_readable);
  });
  co_await RefreshInodes(inodes, kMaxAcknowledgementDelay);
}

// Not a coroutine: the inodes stop being covered before this returns.
Task<> InodeWatcher::Drop(std::vector<LeaseKey> keys) {
  std::vector<SharedInode> inodes;
  const bool drops_all = std::ranges::count(keys, kAllLeaseKeys) > 0;
  if (drops_all && CanWatch() && inodes_.size() > kMaxPolledInodeCount) {
    for (const auto& [id, inode] : inodes_) {
      MarkUncovered(*inode);
      if (inode->is_refreshing) RequestRefresh(inode);
    }
    StartRecovery();
    return WaitForRecoveryPass(started_pass_count_ + 1);
  }
  if (drops_all) {
    for (const auto& [id, inode] : inodes_) inodes.emplace_back(inode)->prefers_lease = true;
  } else {
    for (const LeaseKey key : keys) {
      if (SharedInode inode = FindUncoveredInode(key)) inodes.push_back(std::move(inode));
    }
  }
  // Without a watch, the change follows this acknowledgement at an unknown time.
  for (const SharedInode& inode : inodes) {
    inode->poll_interval = kMinRetryDelay;
    inode->precedes_acknowledgement = !drops_all;
  }
  return RefreshInodes(inodes, drops_all ? kShortRefreshTimeout : kMaxAcknowledgementDelay);
}

std::optional<Task<>> InodeWatcher::HandleNotices(std::span<const LeaseRevocation> notices) {
  ViewReader& reader = client_.reader();
  std::vector<SharedInode> inodes;
  for (const auto& [key, notice] : notices) {
    const auto found = inodes_by_key_.find(GetSharedWatchKey(key));
    if (found == inodes_by_key_.end()) {
      reader.DropWatch(key);
      continue;
    }
    const SharedInode& inode = found->second;
    const bool includes_content = found->first == GetContentKey(client_.volume().id, inode->inode);
    if (includes_content != inode->GetUsage().is_readable) {
      reader.DropWatch(key);
      inode->needs_query = true;
    } else if (notice->attributes) {
      reader.ApplyNotice(MakeWatchQuery(inode->inode, includes_content), *notice);
    } else {
      continue;
    }
    if (inodes.empty() || inodes.back() != inode) inodes.push_back(inode);
  }
  if (inodes.empty()) return std::nullopt;
  for (const SharedInode& inode : inodes) {
    inode->poll_interval = kMinRetryDelay;
    inode->precedes_acknowledgement = true;
  }
  return RefreshInodes(inodes, kMaxAcknowledgementDelay, /*is_for_notice=*/true);
}

void InodeWatcher::MarkUncovered(OpenInode& inode) {
  inode.is_covered = false;
  if (!inode.handles.empty()) uncovered_inodes_.insert(inode.inode);
}

void InodeWatcher::RequestRefresh(const SharedInode& inode, bool is_for_notice) {
  MarkUncovered(*inode);
  inode->needs_query |= !is_for_notice;
  inode->notice_floor = is_for_notice ? std::optional(client_.reader().floor()) : std::nullopt;
  if (!is_running_) return;
  ++inode->request_count;
  inode->changed.NotifyAll();
  if (std::exchange(inode->is_refreshing, true)) return;
  // The refresh belongs to no request, although a handler may have asked for it.
  const uint64_t request_id = std::exchange(current_task_context, 0);
  refreshes_.Spawn(RunRefreshes(inode));
  current_task_context = request_id;
}

Task<> InodeWatcher::RefreshInodes(const std::vector<SharedInode>& inodes, Duration timeout, bool is_for_notice) {
  std::vector<std::pair<SharedInode, uint64_t>> requests;
  for (const SharedInode& inode : inodes) {
    RequestRefresh(inode, is_for_notice);
    if (CanWatch()) requests.emplace_back(inode, inode->request_count);
  }
  return WaitForRefreshes(std::move(requests), timeout);
}

Task<> InodeWatcher::WaitForRefreshes(std::vector<std::pair<SharedInode, uint64_t>> requests, Duration timeout) {
  const TimePoint start_time = runtime_.Now();
  for (const auto& [inode, request_count] : requests) {
    co_await WaitForRefresh(*inode, request_count, start_time, timeout);
  }
}

Task<> InodeWatcher::WaitForRefresh(OpenInode& inode, uint64_t request_count, TimePoint start_time, Duration timeout) {
  const auto is_pending = [&] { return inode.satisfied_request_count < request_count && !inode.handles.empty(); };
  if (!is_pending() || inode.has_timed_out) co_return;
  const TimePoint wait_start_time = runtime_.Now();
  const bool is_budget_exhausted = splice_budget_.IsExhausted(inode.inode, wait_start_time);
  bool has_waited_for_splices = false;
  for (TimePoint now = wait_start_time; is_pending(); now = runtime_.Now()) {
    has_waited_for_splices |= page_cache_.IsWaitingForSplices(inode.inode);
    if (has_waited_for_splices && is_budget_exhausted) {
      co_return ReportLateRefresh(inode.inode, "it grows continuously while its last page is spliced or mapped");
    }
    const Duration elapsed = now - start_time;
    if (elapsed >= timeout) {
      inode.has_timed_out = elapsed >= kMaxAcknowledgementDelay;
      if (inode.has_timed_out) ReportLateRefresh(inode.inode, "the update of the kernel has timed out");
      break;
    }
    if (elapsed >= kShortRefreshTimeout &&
        (page_cache_.MayWaitForTruncation(inode.inode) || client_.reader().MayWaitForMutation(inode.inode))) {
      ReportLateRefresh(inode.inode, "the update of the kernel waits for a concurrent change");
      break;
    }
    co_await WaitUntil(runtime_, inode.changed, now + kRefreshPollInterval);
  }
  if (has_waited_for_splices) splice_budget_.RecordWait(inode.inode, wait_start_time, runtime_.Now());
}

void InodeWatcher::ReportLateRefresh(InodeId inode, std::string_view reason) {
  ++runtime_.metrics().GetValue("mount_late_refreshes_total");
  if (runtime_.Now() < next_warning_time_) return;
  next_warning_time_ = runtime_.Now() + kWarningInterval;
  LogWarning("mappings and splices of inode {} may briefly miss another host's change: {}", inode, reason);
}

Task<> InodeWatcher::RunRefreshes(SharedInode inode) {
  while (!inode->handles.empty()) {
    const uint64_t request_count = inode->request_count;
    const bool is_covered = co_await Refresh(inode);
    inode->satisfied_request_count = request_count;
    inode->has_timed_out = false;
    inode->changed.NotifyAll();
    if (inode->request_count != request_count || inode->handles.empty()) continue;
    if (is_covered) {
      inode->is_covered = true;
      uncovered_inodes_.erase(inode->inode);
    }
    if (is_covered || inode->poll_interval >= kSweepInterval) break;
    const Duration interval = std::exchange(inode->poll_interval, 2 * inode->poll_interval);
    co_await WaitUntil(runtime_, inode->changed, runtime_.Now() + interval);
  }
  inode->poll_interval = Duration::max();
  inode->is_refreshing = false;
}

Task<std::optional<Attributes>> InodeWatcher::FetchAttributes(OpenInode& inode, Usage usage) {
  ViewReader& reader = client_.reader();
  const bool needs_query = std::exchange(inode.needs_query, false);
  const bool precedes_acknowledgement = std::exchange(inode.precedes_acknowledgement, false);
  const bool prefers_lease = std::exchange(inode.prefers_lease, false) && !(usage.is_readable && usage.is_writable);
  if (std::exchange(inode.notice_floor, std::nullopt) == reader.floor() && !needs_query) {
    const std::optional<Attributes> watch =
        FindAttributes(MakeWatchQuery(inode.inode, usage.is_readable), Validity::kHeld);
    if (watch) co_return watch;
  }
  // A gateway answers all its hosts from one lease, but each watch is a query at the leader.
  if (prefers_lease || !NeedsWatch(inode.inode, usage)) {
    const GetAttributesQuery query{inode.inode, /*is_for_traversal=*/!usage.is_readable};
    std::optional<Attributes> attributes;
    if (!usage.is_readable) {
      attributes = co_await reader.PeekAttributes(query);
    } else if (const Result<Attributes> answer = co_await reader.RunQuery(query); answer.ok()) {
      attributes = *answer;
    }
    if (!prefers_lease || !attributes || !NeedsWatch(inode.inode, usage)) co_return attributes;
  }
  const Result<Attributes> answer =
      co_await (precedes_acknowledgement ? AcquireWatchPersistently(inode.inode, usage, kMaxRefreshRetryDelay)
                                         : AcquireWatch(inode.inode, usage, kMaxRefreshRetryDelay));
  co_return answer.ok() ? std::optional(*answer) : std::nullopt;
}

Task<bool> InodeWatcher::Refresh(const SharedInode& shared_inode) {
  OpenInode& inode = *shared_inode;
  const Semaphore::Permit permit = co_await refresh_slots_.Acquire();
  if (inode.handles.empty()) co_return false;
  const Usage usage = inode.GetUsage();
  const std::optional<Attributes> attributes = co_await FetchAttributes(inode, usage);
  if (kMaxRefreshCount - refresh_slots_.available() > kMaxUpdatesPerTurn) {
    const Semaphore::Permit turn_permit = co_await turn_slots_.Acquire();
    co_await runtime_.Yield();
  }
  if (!attributes || inode.handles.empty()) co_return false;
  const std::optional<Attributes> cover = FindCover(inode.inode, usage, Validity::kHeld);
  inode.update_attributes = *attributes;
  inode.update_number = ++update_count_;
  inode.RecordAttributes(*attributes);
  co_await update_kernel_(*attributes, usage.is_readable);
  // A mutation of this host may have returned the lease meanwhile.
  co_return cover&& IncludesCover(*attributes, *cover, usage) && FindCover(inode.inode, usage, Validity::kHeld);
}

void InodeWatcher::StartRecovery() {
  recovery_start_time_ = runtime_.Now();
  needs_recovery_pass_ = true;
  recovery_changed_.NotifyAll();
  if (recovery_.size() == 0) recovery_.Spawn(RunRecovery());
}

Task<> InodeWatcher::RunRecovery() {
  while (needs_recovery_pass_ || !uncovered_inodes_.empty()) {
    needs_recovery_pass_ = false;
    const Duration age = runtime_.Now() - recovery_start_time_;
    const bool is_fast = age < kFastRecoveryDuration;
    if (!is_fast && uncovered_inodes_.size() <= kMaxPolledInodeCount) co_return;
    ++started_pass_count_;
    if (co_await RefreshUncoveredInodes(is_fast ? 1 : kMaxPolledInodeCount)) co_await RefreshUncoveredInodes(SIZE_MAX);
    finished_pass_count_ = started_pass_count_;
    recovery_changed_.NotifyAll();
    if (needs_recovery_pass_ || uncovered_inodes_.empty()) continue;
    const Duration delay = is_fast ? std::clamp(age, kMinRetryDelay, kMaxRecoveryDelay) : kSweepInterval;
    co_await WaitUntil(runtime_, recovery_changed_, runtime_.Now() + delay);
  }
}

Task<> InodeWatcher::WaitForRecoveryPass(uint64_t pass_count) {
  const TimePoint deadline = runtime_.Now() + kShortRefreshTimeout;
  while (finished_pass_count_ < pass_count && co_await WaitUntil(runtime_, recovery_changed_, deadline)) {
  }
}

Task<bool> InodeWatcher::RefreshUncoveredInodes(size_t max_count) {
  std::vector<std::pair<SharedInode, uint64_t>> requests;
  for (size_t count = 0; count < uncovered_inodes_.size() && requests.size() < max_count; ++count) {
    const auto next = uncovered_inodes_.upper_bound(last_sampled_inode_);
    last_sampled_inode_ = *(next != uncovered_inodes_.end() ? next : uncovered_inodes_.begin());
    const SharedInode& inode = inodes_.at(last_sampled_inode_);
    if (inode->is_refreshing) continue;
    inode->prefers_lease = true;
    RequestRefresh(inode);
    requests.emplace_back(inode, inode->request_count);
  }
  const TimePoint deadline = runtime_.Now() + kRecoveryStepTimeout;
  for (const auto& [inode, request_count] : requests) {
    while (inode->satisfied_request_count < request_count && !inode->handles.empty() && !needs_recovery_pass_ &&
           co_await WaitUntil(runtime_, inode->changed, deadline)) {
    }
  }
  co_return !needs_recovery_pass_ &&
      std::ranges::any_of(requests, [](const auto& request) { return request.first->is_covered; });
}

// All leases expire together, so one inode that is still covered stands for the rest, and checking it keeps the
// renewals running. Most expiries end with a late renewal. So at first only one inode is refreshed, whose query makes
// this host leave a silent gateway.
void InodeWatcher::CheckCovers() {
  const bool is_unexpired = client_.reader().HasUnexpiredLeases();
  if (is_unexpired) last_unexpired_time_ = runtime_.Now();
  const bool may_be_renewed = !is_unexpired && last_unexpired_time_ > runtime_.Now() - kLateRenewalTimeout;
  for (size_t count = 0; count < std::min(inodes_.size(), may_be_renewed ? 1 : kMaxRefreshCount); ++count) {
    const auto next = inodes_.upper_bound(last_checked_inode_);
    OpenInode& inode = *(next != inodes_.end() ? next : inodes_.begin())->second;
    last_checked_inode_ = inode.inode;
    if (is_unexpired && inode.is_covered && FindCover(inode.inode, inode.GetUsage(), Validity::kHeld)) break;
    MarkUncovered(inode);
  }
}

Task<> InodeWatcher::SweepInodes() {
  while (true) {
    co_await runtime_.Sleep(kSweepInterval);
    if (std::exchange(session_, client_.session()) != session_) {
      for (const auto& [id, inode] : inodes_) RequestRefresh(inode);
    }
    // Those of mutations that have failed, or that no handler has sent.
    if (!returned_inodes_.empty()) refreshes_.Spawn(ReplaceReturnedLeases());
    CheckCovers();
    if (CanWatch() && uncovered_inodes_.size() > kMaxPolledInodeCount) {
      if (recovery_.size() == 0) StartRecovery();
      continue;
    }
    for (const InodeId id : uncovered_inodes_) {
      if (const SharedInode& inode = inodes_.at(id); !inode->is_refreshing) RequestRefresh(inode);
    }
  }
}

}  // namespace rowan
