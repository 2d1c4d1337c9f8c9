#include "fuse/live/kernel_cache.h"

#include <algorithm>

#include "fuse/device/replies.h"
#include "lease/lease_keys.h"
#include "runtime/system_clocks.h"

namespace rowan {
namespace {

constexpr Duration kMinTimeout = 10ms;
constexpr Duration kMaxTimeout = 200ms;
// A change delays the walks through a directory by up to its timeout. So that is at most these fractions of the time
// since the directory has changed, and since any walk was delayed.
constexpr int kAgePerTimeout = 4;
constexpr int kUndelayedTimePerTimeout = 16;
constexpr Duration kMaxUnretainedTimeout = 60ms;
constexpr Duration kSweepInterval = 100ms;
constexpr size_t kMaxRecordCount = 64 * 1024;

// The kernel rounds a timeout up to ticks, and includes the last tick. The coarse clock advances after its tick count.
Duration GetExpiryOfAppliedReply(Duration timeout) {
  static const Duration kTick = ReadClock(CLOCK_MONOTONIC_COARSE, clock_getres);
  return ReadClock(CLOCK_MONOTONIC) + timeout + 2 * kTick;
}

}  // namespace

KernelCache::KernelCache(FuseConnection& connection, NodeMap nodes, ViewReader& reader, RetainedMemory* memory,
                         bool is_enabled, ExternalCache& open_inodes)
    : connection_(connection),
      nodes_(nodes),
      reader_(reader),
      memory_(memory),
      is_enabled_(is_enabled),
      unretained_expiry_(is_enabled && connection.is_resuming() ? ReadClock(CLOCK_MONOTONIC) + kMaxUnretainedTimeout
                                                                : Duration::zero()),
      open_inodes_(open_inodes),
      cached_names_(kMaxRecordCount) {
  reader_.SetExternalCache(this);
  for (RetainedRecord& record : TakeInheritedRecords(memory, RecordKind::kNameTimeout)) {
    const auto inherited = record.Load<RetainedTimeout>();
    const auto thread_id = static_cast<pid_t>(inherited.thread_id);
    AddTimeout(inherited.directory, {.duration = kMaxTimeout,
                                     .reply = std::make_shared<WatchedReply>(thread_id, /*is_written=*/true),
                                     .progress = ThreadProgress(thread_id),
                                     .record = std::move(record)});
  }
  RevokeKey(kAllLeaseKeys);
  if (is_enabled_ || !directories_.empty()) sweeps_.Spawn(RunSweeps());
}

Duration KernelCache::ChooseTimeout(const Attributes& directory) const {
  Runtime& runtime = connection_.runtime();
  const Duration limit =
      last_delay_time_ ? (runtime.Now() - *last_delay_time_) / kUndelayedTimePerTimeout : kMaxTimeout;
  if (limit < kMinTimeout || timeout_count_ >= kMaxRecordCount) return {};
  const WallTime now = runtime.GetWallTime();
  const Duration age = now - std::clamp(directory.change_time, now - kAgePerTimeout * kMaxTimeout, now);
  return std::clamp(age / kAgePerTimeout, kMinTimeout, limit);
}

// The name also depends on the lease of its inode, because some checks use the owner that a LOOKUP has refreshed.
void KernelCache::IndexTimeout(InodeId directory, const Timeout& timeout) {
  for (const LeaseKey key : {timeout.keys.subject, timeout.keys.entry}) directories_by_key_[key].insert(directory);
}

void KernelCache::AddTimeout(InodeId directory, Timeout timeout) {
  IndexTimeout(directory, timeout);
  const pid_t thread_id = timeout.progress.thread_id();
  last_timeouts_[thread_id] =
      directories_[directory].timeouts.emplace_back(std::make_shared<Timeout>(std::move(timeout)));
  ++timeout_count_;
}

bool KernelCache::TryReplyEntry(fuse_req_t request, const LookupQuery& lookup) {
  if (!is_enabled_ || connection_.GetCurrentNode() != nodes_.GetNode(lookup.directory)) return false;
  const std::optional<LeasedAttributes> found = reader_.FindLeasedAttributes(lookup);
  if (!found || !S_ISDIR(found->attributes.mode)) return false;
  const Duration duration = ChooseTimeout(found->attributes);
  const pid_t thread_id = fuse_req_ctx(request)->pid;
  // Without the thread's state, nothing would show that it has applied the reply.
  if (duration == Duration::zero() || HasRevokedTimeouts(lookup.directory) ||
      !connection_.inspector().FindActivity(thread_id)) {
    return false;
  }
  RetainedRecord record(memory_, RecordKind::kNameTimeout);
  record.Store(RetainedTimeout{lookup.directory, static_cast<uint32_t>(thread_id)});
  AddTimeout(lookup.directory,
             {found->keys, duration, connection_.WatchCurrentReply(), ThreadProgress(thread_id), std::move(record)});
  const InodeId inode = found->attributes.inode;
  if (const CachedName* last = cached_names_.Find(inode);
      last == nullptr || last->parent != lookup.directory || last->name != lookup.name) {
    cached_names_.Insert(inode, {lookup.directory, lookup.name, /*has_had_other_name=*/last != nullptr});
  }
  fuse_entry_param entry = MakeEntry(found->attributes, nodes_.GetNode(inode), 0);
  entry.entry_timeout = ConvertToSeconds(duration);
  return ReplyEntry(request, entry).ok();
}

void KernelCache::RecordRequest(fuse_req_t request) {
  const auto entry = last_timeouts_.extract(fuse_req_ctx(request)->pid);
  const std::shared_ptr<Timeout> timeout = entry.empty() ? nullptr : entry.mapped().lock();
  if (timeout && !timeout->expiry) timeout->expiry = GetExpiryOfAppliedReply(timeout->duration);
}

void KernelCache::RemoveExpiredTimeouts(Directory& directory) {
  for (const std::shared_ptr<Timeout>& timeout : directory.timeouts) {
    if (timeout->expiry || !timeout->reply->is_written) continue;
    ThreadProgress& progress = timeout->progress;
    if (progress.HasAdvanced(connection_.inspector().FindActivity(progress.thread_id())).value_or(false)) {
      timeout->expiry = GetExpiryOfAppliedReply(timeout->duration);
    }
  }
  timeout_count_ -= std::erase_if(directory.timeouts, [now = ReadClock(CLOCK_MONOTONIC_COARSE)](const auto& timeout) {
    return timeout->expiry && now > *timeout->expiry;
  });
  directory.has_revoked_timeouts = std::ranges::any_of(directory.timeouts, &Timeout::is_revoked);
}

bool KernelCache::HasRevokedTimeouts(InodeId inode) {
  if (unretained_expiry_ > Duration::zero() && ReadClock(CLOCK_MONOTONIC_COARSE) < unretained_expiry_) return true;
  const auto found = directories_.find(inode);
  if (found == directories_.end()) return false;
  Directory& directory = found->second;
  if (!reader_.HasUnexpiredLeases()) RevokeTimeouts(directory, kAllLeaseKeys);
  if (directory.has_revoked_timeouts) RemoveExpiredTimeouts(directory);
  return directory.has_revoked_timeouts;
}

Task<> KernelCache::WaitForRevokedTimeouts(InodeId directory) {
  while (HasRevokedTimeouts(directory)) {
    co_await connection_.runtime().Sleep(ThreadProgress::kPollInterval);
    last_delay_time_ = connection_.runtime().Now();
  }
}

Task<bool> KernelCache::MayBeTargetOfCachedSource(pid_t thread_id, LookupQuery lookup, InodeId directory) {
  const CachedName* const last = cached_names_.Find(directory);
  if (last == nullptr) co_return false;
  const bool is_other_name = last->parent != lookup.directory || last->name != lookup.name;
  if (!is_other_name && !last->has_had_other_name) co_return false;
  // The kernel moves its entry to this name, and an unapplied reply would then give it a timeout.
  if (is_other_name) co_await WaitForRevokedTimeouts(last->parent);
  const RequestOrigin origin = co_await connection_.inspector().FindRequestOrigin(thread_id);
  if (origin.is_known) co_return origin.is_of_renamed_entry&& origin.is_first_lookup;
  const CallKind call = (co_await connection_.inspector().FindSystemCall(thread_id, WaitingRequest::kPathWalk)).kind;
  co_return is_other_name && (call == CallKind::kRename || call == CallKind::kUnknown);
}

void KernelCache::RevokeTimeouts(Directory& directory, LeaseKey key) {
  for (const std::shared_ptr<Timeout>& timeout : directory.timeouts) {
    if (key == kAllLeaseKeys || key == timeout->keys.subject || key == timeout->keys.entry) {
      directory.has_revoked_timeouts = timeout->is_revoked = true;
    }
  }
}

void KernelCache::RevokeKey(LeaseKey key) {
  if (key == kAllLeaseKeys) {
    for (auto& [inode, directory] : directories_) RevokeTimeouts(directory, key);
  } else if (const auto entry = directories_by_key_.extract(key)) {
    for (const InodeId inode : entry.mapped()) {
      if (const auto found = directories_.find(inode); found != directories_.end()) RevokeTimeouts(found->second, key);
    }
  }
}

Task<> KernelCache::RunSweeps() {
  while (is_enabled_ || !directories_.empty()) {
    co_await connection_.runtime().Sleep(kSweepInterval);
    directories_by_key_.clear();
    for (auto& [inode, directory] : directories_) {
      RemoveExpiredTimeouts(directory);
      for (const std::shared_ptr<Timeout>& timeout : directory.timeouts) IndexTimeout(inode, *timeout);
    }
    absl::erase_if(directories_, [](const auto& entry) { return entry.second.timeouts.empty(); });
    absl::erase_if(last_timeouts_, [](const auto& entry) { return entry.second.expired(); });
  }
}

bool KernelCache::TryDrop(LeaseKey key) {
  RevokeKey(key);
  return open_inodes_.TryDrop(key);
}

// Not a coroutine: the timeouts are revoked before this returns.
Task<> KernelCache::Drop(std::vector<LeaseKey> keys) {
  for (const LeaseKey key : keys) RevokeKey(key);
  return open_inodes_.Drop(std::move(keys));
}

}  // namespace rowan
