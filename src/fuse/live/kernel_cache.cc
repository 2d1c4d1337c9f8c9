#include "fuse/live/kernel_cache.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "fuse/device/replies.h"
#include "lease/lease_keys.h"
#include "runtime/system_clocks.h"

namespace rowan {
namespace {

constexpr Duration kTimeout = 10ms;
// Covers kTimeout, its rounding to timer ticks, and the delay until the caller runs and starts it.
constexpr Duration kTermMargin = 300ms;
// Renaming or removing a cached name waits for its timeout, so it is cached only once its lookups have cost as much.
constexpr size_t kMinLookupCount = 64;
constexpr Duration kMaxLookupInterval = 50ms;
constexpr Duration kRecordLifetime = 5s;
constexpr Duration kBypassDuration = 1s;
constexpr size_t kMaxRecordCount = 64 * 1024;

// The kernel rounds a timeout up to ticks, and includes the last tick. The coarse clock advances after its tick count.
Duration GetNameExpiry() {
  static const Duration kTick = ReadClock(CLOCK_MONOTONIC_COARSE, clock_getres);
  return ReadClock(CLOCK_MONOTONIC) + kTimeout + 2 * kTick;
}

}  // namespace

KernelCache::KernelCache(FuseConnection& connection, NodeMap nodes, ViewReader& reader, bool is_enabled,
                         ExternalCache& open_inodes)
    : connection_(connection), nodes_(nodes), reader_(reader), is_enabled_(is_enabled), open_inodes_(open_inodes) {
  reader_.SetExternalCache(this);
}

KernelCache::~KernelCache() { reader_.SetExternalCache(nullptr); }

std::optional<LeasedAttributes> KernelCache::FindDirectory(const Query& query) {
  if (!is_enabled_) return std::nullopt;
  std::optional<LeasedAttributes> found = reader_.FindLeasedAttributes(query);
  const bool is_cacheable =
      found && S_ISDIR(found->attributes.mode) && connection_.runtime().Now() < found->expiry_time - kTermMargin;
  return is_cacheable ? found : std::nullopt;
}

KernelCache::Record* KernelCache::UseRecord(LeaseKey key) {
  const TimePoint now = connection_.runtime().Now();
  if (now >= next_sweep_time_) {
    next_sweep_time_ = now + kRecordLifetime;
    absl::erase_if(records_, [&](const auto& entry) { return entry.second.use_time + kRecordLifetime < now; });
    absl::erase_if(unconfirmed_names_, [&](const auto& entry) { return entry.second.expiry_time < now; });
  }
  if (records_.size() >= kMaxRecordCount && !records_.contains(key)) return nullptr;
  Record& record = records_[key];
  record.use_time = now;
  return &record;
}

// The attributes get no timeout here: a notification could precede the kernel's creation of the inode, and miss it.
bool KernelCache::TryReplyEntry(fuse_req_t request, const LookupQuery& lookup) {
  const pid_t thread = fuse_req_ctx(request)->pid;  // 0 if it is outside this process's namespace.
  const std::optional<LeasedAttributes> directory = FindDirectory(lookup);
  Record* record = directory && thread != 0 ? UseRecord(directory->keys.entry) : nullptr;
  if (record == nullptr) return false;
  if (std::exchange(record->lookup_time, record->use_time) + kMaxLookupInterval < record->use_time) {
    record->lookup_count = 0;
  }
  if (++record->lookup_count < kMinLookupCount || expiry_wait_count_ > 0) return false;
  record->has_cached_name = true;
  unconfirmed_names_[thread] = {directory->keys.entry, directory->expiry_time};
  fuse_entry_param entry = MakeEntry(directory->attributes, nodes_.GetNode(directory->attributes.inode), 0);
  entry.entry_timeout = ConvertToSeconds(kTimeout);
  connection_.SetReplyDeadline(directory->expiry_time - kTermMargin, offsetof(fuse_entry_out, entry_valid_nsec));
  return ReplyEntry(request, entry).ok();
}

bool KernelCache::TryReplyAttributes(fuse_req_t request, InodeId inode) {
  const std::optional<LeasedAttributes> directory = FindDirectory(GetAttributesQuery{inode});
  Record* record = directory ? UseRecord(directory->keys.subject) : nullptr;
  if (record == nullptr || record->use_time < record->bypass_end_time) return false;
  record->cached_inode = inode;
  connection_.SetReplyDeadline(directory->expiry_time - kTermMargin, offsetof(fuse_attr_out, attr_valid_nsec));
  return ReplyAttributes(request, directory->attributes, nodes_.GetNode(inode), ConvertToSeconds(kTimeout)).ok();
}

bool KernelCache::TryKeepAcl(InodeId inode) {
  const std::optional<LeasedAttributes> directory = FindDirectory(GetAttributesQuery{inode});
  Record* record = directory && acl_timers_.size() < kMaxRecordCount ? UseRecord(directory->keys.subject) : nullptr;
  if (record == nullptr) return false;
  record->cached_inode = inode;
  acl_timers_.Spawn(DropAclAfterTimeout(inode));
  return true;
}

// The kernel gives an ACL no timeout of its own.
Task<> KernelCache::DropAclAfterTimeout(InodeId inode) {
  co_await connection_.runtime().Sleep(kTermMargin / 2);
  connection_.InvalidateAttributes(nodes_.GetNode(inode));
}

void KernelCache::RecordRequest(fuse_req_t request) {
  const auto name = unconfirmed_names_.extract(fuse_req_ctx(request)->pid);
  if (name.empty()) return;
  if (const auto found = records_.find(name.mapped().key); found != records_.end()) {
    found->second.name_expiry = GetNameExpiry();
  }
}

void KernelCache::Bypass(InodeId directory) {
  if (Record* record = UseRecord(GetContentKey(reader_.view().volume, directory))) {
    DropAttributes(*record);
    record->bypass_end_time = record->use_time + kBypassDuration;
  }
}

// The kernel also discards the reply to any GETATTR that it sent before the notification.
void KernelCache::DropAttributes(Record& record) {
  if (const InodeId inode = std::exchange(record.cached_inode, {})) {
    connection_.InvalidateAttributes(nodes_.GetNode(inode));
  }
}

bool KernelCache::MayHaveName(LeaseKey key) const {
  const auto is_unexpired = [now = ReadClock(CLOCK_MONOTONIC_COARSE)](const auto& entry) {
    return now <= entry.second.name_expiry;
  };
  if (key == kAllLeaseKeys) {
    if (std::ranges::any_of(records_, is_unexpired)) return true;
  } else if (const auto found = records_.find(key); found == records_.end() || !found->second.has_cached_name) {
    return false;
  } else if (is_unexpired(*found)) {
    return true;
  }
  return std::ranges::any_of(unconfirmed_names_, [&, now = connection_.runtime().Now()](const auto& entry) {
    return (key == kAllLeaseKeys || entry.second.key == key) && now < entry.second.expiry_time;
  });
}

bool KernelCache::TryDrop(LeaseKey key) { return TryDropRecord(key) && open_inodes_.TryDrop(key); }

bool KernelCache::TryDropRecord(LeaseKey key) {
  if (key == kAllLeaseKeys) {
    for (auto& [record_key, record] : records_) DropAttributes(record);
    return !MayHaveName(key);
  }
  const auto found = records_.find(key);
  if (found == records_.end()) return true;
  DropAttributes(found->second);
  if (MayHaveName(key)) return false;
  found->second.lookup_count = 0;
  found->second.has_cached_name = false;
  return true;
}

// Not a coroutine: the attributes are dropped before this returns.
Task<> KernelCache::Drop(std::vector<LeaseKey> keys) {
  Task<> refresh = open_inodes_.Drop(keys);
  std::erase_if(keys, [this](LeaseKey key) { return TryDropRecord(key); });
  return WaitForExpiry(std::move(keys), std::move(refresh));
}

Task<> KernelCache::WaitForExpiry(std::vector<LeaseKey> keys, Task<> refresh) {
  {
    // A key may be leased again meanwhile, and new timeouts would prolong the wait.
    ++expiry_wait_count_;
    const absl::Cleanup finish = [this] { --expiry_wait_count_; };
    for (const LeaseKey key : keys) {
      while (!TryDropRecord(key)) co_await connection_.runtime().Sleep(1ms);
    }
  }
  co_await refresh;
}

}  // namespace rowan
