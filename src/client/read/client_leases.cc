#include "client/read/client_leases.h"

#include "lease/renewal_intervals.h"

namespace rowan {
namespace {

// After this long without a cached answer or a revocation, the interval grows to kIdleRenewalInterval. It grows slowly,
// because the grantor's timeout follows the previous interval.
constexpr Duration kActiveDuration = 5s;
constexpr int kIdleTimePerIntervalGrowth = 10;
constexpr Duration kMaxRenewalInterval = 5s;
constexpr Duration kIdleTimeout = 60s;
constexpr size_t kMaxReturnedKeyCount = 64;  // A gateway refuses a mutation with more.
// A host's handler takes well under that unless its kernel makes it wait, and the delay saves a request.
constexpr Duration kMaxPollDelay = 10ms;

Task<> DoNothing() { co_return; }

Task<> RunBoth(Task<> first, Task<> second) {
  co_await first;
  co_await second;
}

}  // namespace

ClientLeases::ClientLeases(ServerPool& pool, VolumeId volume)
    : pool_(pool),
      volume_(volume),
      holder_(pool.runtime(), std::bind_front(&ClientLeases::Send, this),
              std::bind_front(&ClientLeases::HandleRevocations, this), {.max_poll_delay = kMaxPollDelay}) {}

void ClientLeases::SetExternalCache(ExternalCache* cache) {
  if (std::exchange(external_cache_, cache) == nullptr) return;
  renewals_.Cancel();
  holder_.CancelAcknowledgements();
}

Task<> ClientLeases::HandleRevocations(std::span<const LeaseRevocation> revocations) {
  was_used_ = true;
  std::vector<LeaseKey> keys;
  std::vector<LeaseRevocation> notices;
  for (const LeaseRevocation& revocation : revocations) {
    if (!revocation.notice) {
      keys.push_back(revocation.key);
    } else if (external_cache_ == nullptr) {
      holder_.DropWatch(revocation.key);
    } else {
      notices.push_back(revocation);
    }
  }
  std::optional<Task<>> update = notices.empty() ? std::nullopt : external_cache_->HandleNotices(notices);
  if (!update) return DropFromExternalCache(std::move(keys));
  return keys.empty() ? *std::move(update) : RunBoth(DropFromExternalCache(std::move(keys)), *std::move(update));
}

Task<> ClientLeases::DropFromExternalCache(std::vector<LeaseKey> keys) {
  return external_cache_ != nullptr ? external_cache_->Drop(std::move(keys)) : DoNothing();
}

LeaseClaim ClientLeases::BeginRead() const {
  return {holder_.id(), !is_floor_unconfirmed_ && !expiry_.HasPassed(pool_, kUsableLeaseDuration),
          pool_.options().cache_bytes > 0};
}

std::optional<LeaseTicket> ClientLeases::Accept(const std::optional<LeaseGrant>& grant) {
  if (!grant || !pool_.options().uses_leases) return std::nullopt;
  was_used_ = true;
  if (renewals_.size() == 0) renewals_.Spawn(RunRenewals());
  const std::optional<LeaseTicket> ticket = holder_.Accept(grant);
  return ticket && holder_.Holds(*ticket) ? ticket : std::nullopt;
}

bool ClientLeases::CanAnswer(LeaseClaim claim, const LeaseTicket& ticket) {
  const bool is_fresh = claim.is_unexpired && claim.holder == holder_.id() && holder_.Holds(ticket);
  was_used_ |= is_fresh;
  has_answered_ |= is_fresh;
  return is_fresh;
}

LeaseReturn ClientLeases::ReturnKeys(std::span<const LeaseKey> keys) {
  // The gateway may hold them all the same, from grants that it could only offer to this client.
  if (!holder_.id()) return {.keys = {keys.begin(), keys.end()}};
  for (const LeaseKey key : keys) {
    if (external_cache_ == nullptr || external_cache_->TryDrop(key)) holder_.Drop(key);
  }
  return holder_.TakeReturn(kMaxReturnedKeyCount);
}

Task<> ClientLeases::Close() {
  renewals_.Cancel();
  expiry_ = {};
  co_await DropFromExternalCache({kAllLeaseKeys});
  co_await holder_.Close();
}

Task<Result<LeaseUpdate>> ClientLeases::Send(LeaseSync sync, Duration timeout) {
  // Until another server has answered a renewal, the watch and the acknowledgements still belong to the previous one.
  const bool is_renewal = sync.kind == LeaseSyncKind::kRenew;
  const Address address = is_renewal ? pool_.current_address() : grantor_address_;
  Result<LeaseUpdate> update =
      co_await pool_.rpc_client().Call(address, SyncClientLeasesRequest{volume_, sync}, timeout);
  if (is_renewal && update.ok()) grantor_address_ = address;
  co_return update;
}

// Renewals do not wait for admission. At an overloaded server, those that save no request must not crowd out the work.
Duration ClientLeases::GetRenewalInterval(Duration idle_duration) const {
  // A grantor of release 0.4 would give up on an idle host too early.
  const bool may_idle = volume_ && pool_.feature_version() >= kFeatureVersion5;
  const Duration growth = may_idle ? (idle_duration - kActiveDuration) / kIdleTimePerIntervalGrowth : Duration::zero();
  const Duration min_interval = std::clamp(kRenewalInterval + growth, kRenewalInterval, kIdleRenewalInterval);
  if (has_answered_ || external_cache_ != nullptr) return min_interval;
  return std::clamp(8 * pool_.rpc_client().GetQueueingDelay(pool_.current_address()), min_interval,
                    kMaxRenewalInterval);
}

Task<> ClientLeases::RunRenewals() {
  Runtime& runtime = pool_.runtime();
  has_answered_ = false;
  TimePoint use_time = runtime.Now();
  for (TimePoint need_time = use_time; runtime.Now() - need_time < kIdleTimeout;) {
    const TimePoint send_time = runtime.Now();
    const LeaseExpiry renewal = LeaseExpiry::ReadClocks(pool_);
    if (std::exchange(was_used_, false)) need_time = use_time = send_time;
    if (std::exchange(is_needed_, false)) need_time = send_time;
    const Address previous_address = grantor_address_;
    const LeaseHolderId previous_id = holder_.id();
    const bool is_renewed = (co_await holder_.Renew()).ok();
    if (is_renewed) expiry_ = renewal.Extend(kUsableLeaseDuration);
    // The first renewal directly follows an answer.
    if (volume_ && (previous_id ? holder_.id() != previous_id : !is_renewed)) is_floor_unconfirmed_ = true;
    // The leases of the previous server or worker have been dropped. Its revocations would otherwise wait until they
    // expire.
    if (previous_id && holder_.id() != previous_id) {
      co_await DropFromExternalCache({kAllLeaseKeys});
      pool_.rpc_client().Send(previous_address, SyncClientLeasesRequest{volume_, {LeaseSyncKind::kClose, previous_id}});
    }
    co_await runtime.Sleep(
        std::max(send_time + GetRenewalInterval(send_time - use_time) - runtime.Now(), Duration::zero()));
  }
  expiry_ = {};
  co_await holder_.Close();
}

}  // namespace rowan
