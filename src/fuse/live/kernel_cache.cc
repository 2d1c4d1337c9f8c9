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
// A reply gets a timeout only with this much of its lease left, and that timeout is revoked with half as much left.
constexpr Duration kTermMargin = 300ms;
constexpr Duration kMaxRounding = 50ms;  // Of a timeout, by the kernel's ticks.
static_assert(kMaxTimeout + kMaxRounding < kTermMargin, "rule 3");
constexpr Duration kSweepInterval = 100ms;
// The CPU time after which a running thread has applied its reply.
constexpr Duration kApplyRunTime = 2ms;
constexpr Duration kBypassDuration = 1s;
constexpr size_t kMaxRecordCount = 64 * 1024;

// The kernel rounds a timeout up to ticks, and includes the last tick. The coarse clock advances after its tick count.
Duration GetExpiryOfAppliedReply(Duration timeout) {
  static const Duration kTick = ReadClock(CLOCK_MONOTONIC_COARSE, clock_getres);
  return ReadClock(CLOCK_MONOTONIC) + timeout + 2 * kTick;
}

}  // namespace

KernelCache::KernelCache(FuseConnection& connection, NodeMap nodes, ViewReader& reader, bool is_enabled,
                         ExternalCache& open_inodes)
    : connection_(connection),
      nodes_(nodes),
      reader_(reader),
      is_enabled_(is_enabled),
      is_successor_(connection.is_resuming()),
      start_time_(connection.runtime().Now()),
      open_inodes_(open_inodes),
      cached_names_(kMaxRecordCount) {
  reader_.SetExternalCache(this);
  if (is_enabled_) sweeps_.Spawn(RunSweeps());
}

KernelCache::~KernelCache() {
  reader_.SetExternalCache(nullptr);
  RevokeKey(kAllLeaseKeys);
}

// A notification reaches no alias of a directory.
std::optional<LeasedAttributes> KernelCache::FindCacheable(InodeId directory, const Query& query) {
  if (!is_enabled_ || connection_.GetCurrentNode() != nodes_.GetNode(directory)) return std::nullopt;
  std::optional<LeasedAttributes> found = reader_.FindLeasedAttributes(query);
  const bool is_cacheable =
      found && S_ISDIR(found->attributes.mode) && connection_.runtime().Now() < found->expiry_time - kTermMargin;
  return is_cacheable ? found : std::nullopt;
}

KernelCache::Directory* KernelCache::UseDirectory(InodeId directory) {
  return directories_.size() < kMaxRecordCount || directories_.contains(directory) ? &directories_[directory] : nullptr;
}

Duration KernelCache::ChooseTimeout(const LeasedAttributes& answer) const {
  Runtime& runtime = connection_.runtime();
  const Duration limit =
      last_delay_time_ ? (runtime.Now() - *last_delay_time_) / kUndelayedTimePerTimeout : kMaxTimeout;
  if (limit < kMinTimeout) return {};
  const WallTime now = runtime.GetWallTime();
  const Duration age = now - std::clamp(answer.attributes.change_time, now - kAgePerTimeout * kMaxTimeout, now);
  // It should expire before it is revoked, also if the lease's renewal is late.
  const Duration term_limit = answer.expiry_time - runtime.Now() - kTermMargin / 2 - kMaxRounding;
  return std::max(std::min({age / kAgePerTimeout, limit, term_limit}), kMinTimeout);
}

std::optional<Duration> KernelCache::AddTimeout(pid_t thread_id, InodeId inode, Subject subject,
                                                const LeasedAttributes& answer) {
  const Duration duration = ChooseTimeout(answer);
  Directory* const directory = duration > Duration::zero() ? UseDirectory(inode) : nullptr;
  if (directory == nullptr || connection_.runtime().Now() < directory->bypass_end_time || HasRevokedTimeouts(inode)) {
    return std::nullopt;
  }
  const auto conflicts = [subject](const auto& other) { return other->subject != subject && !other->expiry; };
  // Without the thread's state, nothing would show that it has applied the reply.
  if (std::ranges::any_of(directory->timeouts, conflicts) || !connection_.inspector().FindRunTime(thread_id)) {
    return std::nullopt;
  }
  const LeaseKey key = subject == Subject::kName ? answer.keys.entry : answer.keys.subject;
  const TimePoint lease_expiry = answer.expiry_time;
  last_timeouts_[thread_id] = directory->timeouts.emplace_back(
      std::make_shared<Timeout>(Timeout{subject, key, duration, lease_expiry - kTermMargin / 2,
                                        connection_.WatchCurrentReply(), ThreadProgress(thread_id, kApplyRunTime)}));
  directories_by_key_[key] = inode;
  connection_.SetReplyDeadline(lease_expiry - kTermMargin, subject == Subject::kName
                                                               ? offsetof(fuse_entry_out, entry_valid_nsec)
                                                               : offsetof(fuse_attr_out, attr_valid_nsec));
  return duration;
}

// The attributes get no timeout here: a notification could precede the kernel's creation of the inode, and miss it.
bool KernelCache::TryReplyEntry(fuse_req_t request, const LookupQuery& lookup) {
  const std::optional<LeasedAttributes> found = FindCacheable(lookup.directory, lookup);
  const std::optional<Duration> timeout =
      found ? AddTimeout(fuse_req_ctx(request)->pid, lookup.directory, Subject::kName, *found) : std::nullopt;
  if (!timeout) return false;
  const InodeId inode = found->attributes.inode;
  if (const CachedName* last = cached_names_.Find(inode);
      last == nullptr || last->parent != lookup.directory || last->name != lookup.name) {
    cached_names_.Insert(inode, {lookup.directory, lookup.name, /*has_had_other_name=*/last != nullptr});
  }
  fuse_entry_param entry = MakeEntry(found->attributes, nodes_.GetNode(inode), 0);
  entry.entry_timeout = ConvertToSeconds(*timeout);
  return ReplyEntry(request, entry).ok();
}

bool KernelCache::TryReplyAttributes(fuse_req_t request, InodeId inode) {
  const std::optional<LeasedAttributes> found = FindCacheable(inode, GetAttributesQuery{inode});
  const std::optional<Duration> timeout =
      found ? AddTimeout(fuse_req_ctx(request)->pid, inode, Subject::kAttributes, *found) : std::nullopt;
  return timeout && ReplyAttributes(request, found->attributes, nodes_.GetNode(inode), ConvertToSeconds(*timeout)).ok();
}

bool KernelCache::TryKeepAcl(InodeId inode) {
  if (is_successor_ || handle_counts_.contains(inode)) return false;
  const std::optional<LeasedAttributes> found = FindCacheable(inode, GetAttributesQuery{inode});
  Directory* const directory = found ? UseDirectory(inode) : nullptr;
  if (directory == nullptr) return false;
  directory->has_cached_acl = true;
  directories_by_key_[found->keys.subject] = inode;
  return true;
}

void KernelCache::AddDirectoryHandle(InodeId inode) {
  if (!is_enabled_) return;
  ++handle_counts_[inode];
  const auto found = directories_.find(inode);
  if (found != directories_.end() && found->second.has_cached_acl) InvalidateDirectory(inode, found->second);
}

void KernelCache::RemoveDirectoryHandle(InodeId inode) {
  const auto found = handle_counts_.find(inode);
  if (found != handle_counts_.end() && --found->second == 0) handle_counts_.erase(found);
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
    if (progress.HasAdvanced(connection_.inspector().FindRunTime(progress.thread_id())).value_or(false)) {
      timeout->expiry = GetExpiryOfAppliedReply(timeout->duration);
    }
  }
  std::erase_if(directory.timeouts, [now = ReadClock(CLOCK_MONOTONIC_COARSE)](const auto& timeout) {
    return timeout->expiry && now > *timeout->expiry;
  });
}

bool KernelCache::HasRevokedTimeouts(InodeId inode) {
  const TimePoint now = connection_.runtime().Now();
  if (is_enabled_ && is_successor_ && now < start_time_ + kMaxTimeout + kMaxRounding) return true;
  const auto found = directories_.find(inode);
  if (found == directories_.end()) return false;
  RemoveExpiredTimeouts(found->second);
  return std::ranges::any_of(found->second.timeouts,
                             [now](const auto& timeout) { return now >= timeout->revocation_time; });
}

Task<> KernelCache::WaitForRevokedTimeouts(InodeId directory) {
  while (is_enabled_ && HasRevokedTimeouts(directory)) {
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

void KernelCache::Bypass(InodeId inode) {
  if (Directory* const directory = is_enabled_ ? UseDirectory(inode) : nullptr) {
    InvalidateDirectory(inode, *directory);
    directory->bypass_end_time = connection_.runtime().Now() + kBypassDuration;
  }
}

void KernelCache::InvalidateDirectory(InodeId inode, Directory& directory) {
  directory.has_cached_acl = false;
  connection_.InvalidateAttributes(nodes_.GetNode(inode));
}

void KernelCache::RevokeTimeouts(InodeId inode, Directory& directory, LeaseKey key) {
  for (const std::shared_ptr<Timeout>& timeout : directory.timeouts) {
    if (key == kAllLeaseKeys || timeout->key == key) timeout->revocation_time = TimePoint::min();
  }
  InvalidateDirectory(inode, directory);
}

void KernelCache::RevokeKey(LeaseKey key) {
  if (key == kAllLeaseKeys) {
    for (auto& [inode, directory] : directories_) RevokeTimeouts(inode, directory, key);
    return;
  }
  const auto entry = directories_by_key_.extract(key);
  const auto found = entry.empty() ? directories_.end() : directories_.find(entry.mapped());
  if (found != directories_.end()) RevokeTimeouts(found->first, found->second, key);
}

// The kernel gives an ACL no timeout, so it lasts as long as those of its directory, and a late timeout of attributes
// could outlast its lease.
Task<> KernelCache::RunSweeps() {
  while (true) {
    co_await connection_.runtime().Sleep(kSweepInterval);
    for (auto& [inode, directory] : directories_) {
      if (HasRevokedTimeouts(inode) || (directory.has_cached_acl && directory.timeouts.empty())) {
        InvalidateDirectory(inode, directory);
      }
    }
    std::erase_if(directories_, [now = connection_.runtime().Now()](const auto& entry) {
      return entry.second.timeouts.empty() && now >= entry.second.bypass_end_time;
    });
    absl::erase_if(directories_by_key_, [this](const auto& entry) { return !directories_.contains(entry.second); });
    absl::erase_if(last_timeouts_, [](const auto& entry) { return entry.second.expired(); });
  }
}

bool KernelCache::TryDrop(LeaseKey key) {
  RevokeKey(key);
  return open_inodes_.TryDrop(key);
}

// Not a coroutine: the attributes are invalidated before this returns.
Task<> KernelCache::Drop(std::vector<LeaseKey> keys) {
  for (const LeaseKey key : keys) RevokeKey(key);
  return open_inodes_.Drop(std::move(keys));
}

}  // namespace rowan
