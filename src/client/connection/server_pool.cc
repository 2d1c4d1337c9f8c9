#include "client/connection/server_pool.h"

#include <algorithm>
#include <set>

#include "base/log.h"
#include "client/connection/near_servers.h"
#include "client/connection/server_list.h"
#include "client/connection/slow_servers.h"

namespace rowan {
namespace {

// An overloaded server is healthy, and leaving it would overload the next one. One that completes none of this client's
// operations for this long may be stuck.
constexpr Duration kOverloadTimeout = 2s;
constexpr Duration kListTimeout = 1s;
// Between two requests to servers of the other kind, which all hosts send during an outage of their own.
constexpr Duration kReplacementSearchInterval = 3s;
// Connect tries this many servers even if io_timeout has passed, or if one has refused this client for good.
constexpr size_t kMinConnectAttempts = 4;
// A server that answers pings may still be cut off or fenced, and each return to it then costs a stall. So the interval
// doubles while the client keeps having to leave.
constexpr Duration kMinReturnInterval = 15s;
constexpr Duration kMaxReturnInterval = 8min;
constexpr Duration kMinFeatureVersionInterval = 5s;
// Further users share one window.
constexpr size_t kMaxUserWindowCount = 4096;
constexpr Duration kAdviceInterval = 1s;
// The clients of a failed gateway land unevenly, and so ask more often for a while. They are too few to overshoot.
constexpr Duration kAdviceIntervalAfterFailover = 200ms;
constexpr Duration kRebalancingDuration = 10s;
constexpr Duration kAdviceTimeout = 400ms;
// A client with fewer operations per interval adds too little load to be worth moving.
constexpr size_t kMinBalancedOperationCount = 8;
constexpr Duration kAvoidanceDuration = 60s;
// After a failure, this many servers are probed with staggered starts, so that a partition which cuts off many of them
// costs one silence timeout instead of one for each.
constexpr size_t kMaxProbeCount = 12;
constexpr Duration kProbeInterval = 50ms;
// With shorter round trips, the network between one pair of machines does not limit a client.
constexpr Duration kMaxNearRoundTripTime = 1ms;
constexpr size_t kMaxNearSiteCount = 4;
constexpr Duration kMinHealthyDuration = 10s;
// A server that runs in bursts is running when its reply arrives, so a probe follows after a random delay.
constexpr Duration kMinSlownessProbeDelay = 50ms;
constexpr Duration kSlownessProbeInterval = 500ms;
// One stall may be a single burst at the server, which all of its hosts see.
constexpr Duration kMaxRepeatedStallInterval = 10s;
// If all servers are overloaded, each is the slower one at times, and every move repeats the requests in progress.
constexpr Duration kMinSlowMoveInterval = 2s;
constexpr Duration kMinSuspectedSilence = 2 * RpcClientOptions::kPingInterval;
// Requests wait this long for admission only behind a backlog; an election is shorter.
constexpr Duration kMinBacklogDelay = 1200ms;
constexpr int kBacklogDelayFactor = 8;

struct RetainedServers {
  std::vector<Endpoint> servers;
  FeatureVersion feature_version = kFeatureVersion1;
};

std::string_view GetKindName(NodeKind kind) { return kind == NodeKind::kSite ? "site" : "gateway"; }

}  // namespace

ServerPool::Attempts::Attempts(ServerPool& pool, size_t spread_bytes)
    : pool_(pool),
      start_time_(pool.runtime().Now()),
      path_(pool.transfer_paths_, spread_bytes),
      address_(pool.SelectAddress(path_.path_index())),
      backoff_(pool.runtime(), 5ms, 200ms) {
  ++pool_.operation_count_;
}

ServerPool::Attempts::~Attempts() {
  if (is_retrying_) pool_.retry_budget_.RecordSuccess();
  if (has_host_io_ && (is_retrying_ || failure_count_ == 0) && address_ == pool_.current_address_) {
    pool_.last_completion_time_ = pool_.runtime().Now();
  }
  if (has_host_io_ && GetElapsedTime() >= kMinSlowResponseTime) pool_.SuspectServer(address_);
}

Task<> ServerPool::Attempts::SuspectSilentServer() {
  Runtime& runtime = pool_.runtime();
  while (true) {
    co_await runtime.Sleep(kMinSuspectedSilence);
    const Duration silence = runtime.Now() - std::max(pool_.rpc_client_.GetLastReceiveTime(address_), start_time_);
    if (silence < kMinSuspectedSilence || !pool_.rpc_client_.IsCongested()) continue;
    pool_.SuspectServer(address_);
    if (silence >= kSilenceTimeout && pool_.options_.kind == NodeKind::kSite && pool_.silent_site_check_.size() == 0) {
      pool_.silent_site_check_.Spawn(pool_.LeaveSiteIfSilent(address_));
    }
  }
}

Task<bool> ServerPool::Attempts::PrepareRetry(const Status& error) {
  if (!IsRetryable(error.code)) co_return false;
  is_retrying_ = false;
  ++failure_count_;
  path_.Reset();
  const bool is_same_on_every_server = error.code == ErrorCode::kRecallNeeded || error.code == ErrorCode::kVolumeHeld;
  const TimePoint progress_time = std::max(start_time_, pool_.last_completion_time_);
  const bool is_busy = error.code == ErrorCode::kOverloaded && pool_.runtime().Now() < progress_time + kOverloadTimeout;
  // Reads that wait for a cold class must not cost the others their server, their leases or their retries.
  const bool is_cold = error.cause == ErrorCause::kColdClassDown;
  if (!is_same_on_every_server && !is_busy && !is_cold) {
    pool_.ReportFailure(address_, /*was_slow=*/GetElapsedTime() >= kSilenceTimeout);
  }
  const Duration io_timeout = pool_.options_.io_timeout;
  // A quorum has asked this client to wait, so the cluster has not failed.
  if (error.code == ErrorCode::kVolumeHeld) timeout_start_time_ = pool_.runtime().Now();
  if (io_timeout != Duration::zero() && pool_.runtime().Now() - timeout_start_time_ >= io_timeout) co_return false;
  if (failure_count_ > 1) {
    co_await backoff_.Wait();
    if (!is_cold) co_await pool_.retry_budget_.WaitForRetry();
  }
  co_await pool_.failover_search_.Join();
  address_ = pool_.current_address_;
  is_retrying_ = true;
  co_return true;
}

ServerPool::ServerPool(RpcClient& rpc_client, ServerPoolOptions options)
    : rpc_client_(rpc_client), options_(std::move(options)), servers_(options_.servers) {
  rpc_client_.TolerateSlowLink();
}

Task<Status> ServerPool::Connect() {
  const std::string_view kind_name = GetKindName(options_.kind);
  if (servers_.empty()) co_return MakeError(ErrorCode::kInvalidArgument, "the configuration names no {}", kind_name);

  const auto find_preferred = [&] { return std::ranges::find(servers_, options_.preferred_server, &Endpoint::name); };
  const bool has_inherited_servers = InheritServers();
  // The predecessor has already continued elsewhere. Failing here would end a mount that is in use.
  if (options_.is_restart && options_.allows_failover && has_inherited_servers && find_preferred() == servers_.end()) {
    options_.preferred_server.clear();
  }
  const bool knows_servers =
      has_inherited_servers && (options_.preferred_server.empty() || find_preferred() != servers_.end());
  const size_t first_index = find_preferred() != servers_.end() ? find_preferred() - servers_.begin()
                                                                : runtime().GetRandomBelow(servers_.size());
  if (!knows_servers) ROWAN_CO_RETURN_IF_ERROR(co_await DiscoverServers(first_index));

  if (!options_.preferred_server.empty()) {
    if (find_preferred() == servers_.end()) {
      co_return MakeError(
          ErrorCode::kNotFound, "{} {:?} does not exist{}", kind_name, options_.preferred_server,
          options_.channel.empty() ? "" : fmt::format(", or does not carry channel {:?}", options_.channel));
    }
    preferred_address_ = find_preferred()->address;
  } else {
    preferred_address_ = servers_[runtime().GetRandomBelow(servers_.size())].address;
    if (options_.kind == NodeKind::kSite && servers_.size() > 1) {
      // A successor serves at once, and moves to the near site later.
      tasks_.Spawn(ChooseNearSites());
      if (!knows_servers) co_await tasks_.Join();
    }
  }
  current_address_ = preferred_address_;
  if (options_.allows_failover) tasks_.Spawn(ReturnToPreferredServer());
  tasks_.Spawn(WatchFeatureVersion());
  co_return {};
}

Task<> ServerPool::WatchFeatureVersion() {
  while (feature_version_ < kLatestFeatureVersion) {
    co_await runtime().Sleep(kMinFeatureVersionInterval + runtime().GetRandomDuration(kMinFeatureVersionInterval));
    std::ignore = co_await RefreshServers(current_address_);
  }
}

TransferWindow& ServerPool::GetUserWindow(std::map<uint32_t, TransferWindow>& windows) {
  const bool has_own_window = windows.size() < kMaxUserWindowCount || windows.contains(current_task_user_id);
  return windows.try_emplace(has_own_window ? current_task_user_id : kUnknownUserId, rpc_client_).first->second;
}

Task<Status> ServerPool::DiscoverServers(size_t first_index) {
  const TimePoint deadline =
      options_.io_timeout == Duration::zero() ? TimePoint::max() : runtime().GetDeadline(options_.io_timeout);
  // A certificate error at one of many addresses may be that server's fault, and the others may still be starting.
  const size_t max_refusal_count = std::min((servers_.size() + 1) / 2, kMinConnectAttempts);
  std::set<Address> refusing_addresses;
  Backoff backoff(runtime(), 1ms, 100ms);
  for (size_t attempt = 1;; ++attempt) {
    const Address address = servers_[(first_index + attempt - 1) % servers_.size()].address;
    const Status status = co_await RefreshServers(address);
    if (rpc_client_.HasCertificateError(address)) refusing_addresses.insert(address);
    if (status.ok() || status.code == ErrorCode::kNotFound || refusing_addresses.size() == max_refusal_count) {
      co_return status;
    }
    if (attempt >= servers_.size() && replacement_search_.size() == 0) {
      replacement_search_.Spawn(FindReplacementServers());
    }
    const bool is_final = runtime().Now() >= deadline || !IsRetryable(status.code);
    if (is_final && attempt >= std::min(servers_.size(), kMinConnectAttempts)) {
      co_return MakeError(ErrorCode::kUnavailable, "no {} answers: {}", GetKindName(options_.kind), status);
    }
    co_await backoff.Wait();
  }
}

bool ServerPool::InheritServers() {
  std::vector<RetainedRecord> records = TakeInheritedRecords(options_.retained_memory, RecordKind::kServerPool);
  if (records.empty()) return false;
  record_ = std::move(records.front());
  const auto inherited = record_.Load<RetainedServers>();
  feature_version_ = inherited.feature_version;
  for (const Endpoint& server : inherited.servers) {
    if (std::ranges::count(servers_, server.name, &Endpoint::name) == 0) servers_.push_back(server);
  }
  return true;
}

// `servers_` is in random order, so the hosts of one location spread over its sites.
Task<> ServerPool::ChooseNearSites() {
  near_addresses_ = co_await FindNearSites(rpc_client_, servers_);
  if (!near_addresses_.empty()) preferred_address_ = near_addresses_.front();
  near_addresses_.resize(options_.allows_failover ? std::min(near_addresses_.size(), kMaxNearSiteCount) : 0);
  MoveNearServersFirst();
}

// A failover takes the next server of the list.
void ServerPool::MoveNearServersFirst() {
  std::ranges::sort(servers_, {},
                    [&](const Endpoint& server) { return std::ranges::find(near_addresses_, server.address); });
}

Task<Status> ServerPool::RefreshServers(Address address) {
  ROWAN_CO_ASSIGN_OR_RETURN(ServerList list,
                            co_await FetchServerList(rpc_client_, address, kListTimeout, options_.channel));
  std::vector<Endpoint>& servers = options_.kind == NodeKind::kSite ? list.sites : list.gateways;
  if (servers.empty() && !list.excluded_sites.empty()) {
    co_return MakeError(ErrorCode::kNotFound, "no site carries channel {:?}; see `rowan node set --help`",
                        options_.channel);
  }
  if (servers.empty()) {
    co_return MakeError(ErrorCode::kUnavailable, "{} knows no {}", address, GetKindName(options_.kind));
  }
  servers_ = std::move(servers);
  other_servers_ = std::move(options_.kind == NodeKind::kSite ? list.gateways : list.sites);
  feature_version_ = std::max(feature_version_, list.feature_version);
  record_.Store(RetainedServers{servers_, feature_version_});
  // Each client has its own order, so that a failed server's clients spread over all others.
  for (size_t count = servers_.size(); count > 1; --count) {
    std::swap(servers_[count - 1], servers_[runtime().GetRandomBelow(count)]);
  }
  MoveNearServersFirst();
  co_return {};
}

Task<> ServerPool::FindReplacementServers() {
  if (!other_servers_.empty()) {
    const Status status =
        co_await RefreshServers(other_servers_[runtime().GetRandomBelow(other_servers_.size())].address);
    // Before Connect has chosen one, there is no preferred address.
    if (status.ok() && !preferred_address_.empty() &&
        std::ranges::count(servers_, preferred_address_, &Endpoint::address) == 0) {
      preferred_address_ = servers_.front().address;
    }
  }
  co_await runtime().Sleep(kReplacementSearchInterval + runtime().GetRandomDuration(kReplacementSearchInterval));
}

const Address& ServerPool::SelectAddress(size_t path_index) const {
  const size_t server_offset = path_index % TransferPaths::kThreadCount;
  if (server_offset == 0 || !options_.allows_failover) return current_address_;
  if (keeps_transfers_on_near_server_ && rpc_client_.GetRoundTripTime(current_address_) < kMaxNearRoundTripTime) {
    return current_address_;
  }
  const size_t current_index = std::ranges::find(servers_, current_address_, &Endpoint::address) - servers_.begin();
  const Address& address = servers_[(current_index + server_offset) % servers_.size()].address;
  return IsAvoided(address) ? current_address_ : address;
}

Address ServerPool::GetAlternativeAddress() const {
  for (const Endpoint& server : servers_) {
    if (options_.allows_failover && server.address != current_address_ && !IsAvoided(server.address)) {
      return server.address;
    }
  }
  return AddRouteKey(current_address_, 0);
}

bool ServerPool::IsAvoided(const Address& address) const {
  const auto avoided = avoided_until_.find(address);
  return avoided != avoided_until_.end() && runtime().Now() < avoided->second;
}

void ServerPool::AvoidServer(const Address& address) { avoided_until_[address] = runtime().Now() + kAvoidanceDuration; }

Task<> ServerPool::ReturnToPreferredServer() {
  for (Duration interval = kMinReturnInterval;;) {
    co_await runtime().Sleep(interval + runtime().GetRandomDuration(interval));
    const bool had_failed_over = current_address_ != preferred_address_;
    // A revoked server cannot serve, but does not learn of its revocation. Its successor has to tell.
    if (had_failed_over) std::ignore = co_await RefreshServers(current_address_);
    if (had_failed_over && co_await MayBeMuchSlower(rpc_client_, preferred_address_, current_address_)) continue;
    if (!(co_await RefreshServers(preferred_address_)).ok()) continue;
    // The site may no longer carry the channel.
    if (!options_.channel.empty() && std::ranges::count(servers_, preferred_address_, &Endpoint::address) == 0) {
      if (!options_.preferred_server.empty()) continue;
      preferred_address_ = servers_.front().address;
      co_await ChooseNearSites();
    }
    current_address_ = preferred_address_;
    interval = had_failed_over ? std::min(2 * interval, kMaxReturnInterval) : kMinReturnInterval;
  }
}

void ServerPool::SuspectServer(const Address& address) {
  if (!options_.allows_failover) return;
  suspected_address_ = address;
  if (slowness_check_.size() == 0) slowness_check_.Spawn(CheckSuspectedServers());
  if (backlog_check_.size() == 0 && address == current_address_ && options_.kind == NodeKind::kGateway) {
    backlog_check_.Spawn(LeaveServerIfBacklogged());
  }
  // A congested link loses packets to every server.
  if (loss_test_.size() == 0 && address == current_address_ && !rpc_client_.IsCongested() && DetectRepeatedStall()) {
    loss_test_.Spawn(LeaveServerIfLosingPackets(address));
  }
}

bool ServerPool::DetectRepeatedStall() {
  const TimePoint stall_time = rpc_client_.GetLastStallTime(current_address_);
  const bool is_same_server = std::exchange(stalled_address_, current_address_) == current_address_;
  // Each link records a pause separately, and a longer pause than the silence timeout causes a failover.
  if (is_same_server && stall_time < last_stall_time_ + Attempts::kSilenceTimeout) return false;
  const TimePoint previous_time = std::exchange(last_stall_time_, stall_time);
  return is_same_server && previous_time != TimePoint() && stall_time < previous_time + kMaxRepeatedStallInterval;
}

Task<> ServerPool::CheckSuspectedServers() {
  while (!suspected_address_.empty()) {
    const Address address = std::exchange(suspected_address_, {});
    // Slow calls may end after this client has left their server.
    if (address == current_address_ || !IsAvoided(address)) co_await LeaveServerIfSlow(address);
  }
}

Task<> ServerPool::LeaveServerIfSlow(Address address) {
  if (address != current_address_ && IsAvoided(address)) co_return;
  if (address == current_address_ && runtime().Now() < next_slow_move_time_) co_return;
  const Duration delay = kMinSlownessProbeDelay + runtime().GetRandomDuration(kMinSlownessProbeDelay);
  if (co_await MeasureResponseTime(rpc_client_, address, delay, kMinSlowResponseTime) < kMinSlowResponseTime) {
    comparison_backoff_.Reset();
    co_return co_await runtime().Sleep(kSlownessProbeInterval);
  }
  const Address alternative = FindAlternative(address);
  if (alternative.empty()) co_return co_await comparison_backoff_.Wait();
  if (!co_await IsMuchSlower(rpc_client_, address, alternative)) {
    // If all servers are overloaded, comparisons must become rare.
    co_await comparison_backoff_.Wait();
    // This also reorders `servers_`, so that the next comparison may be with another server.
    if (!(co_await RefreshServers(alternative)).ok()) AvoidServer(alternative);
    co_return;
  }
  LogInfo("leaving {}, which answers much more slowly than {}", address, alternative);
  if (address == current_address_) DelayNextSlowMove();
  LeaveServer(address, alternative);
}

// The hosts of an outage all reach the first gateway that returns. Advice moves no request that has been sent, and
// gateways that have just failed requests get none.
Task<> ServerPool::LeaveServerIfBacklogged() {
  const Address address = current_address_;
  const auto has_backlog = [&] {
    return address == current_address_ && rpc_client_.GetQueueingDelay(address) >= kMinBacklogDelay;
  };
  // Hosts leave one by one, and rarely look for another gateway if all have a backlog.
  for (Backoff backoff(runtime(), 200ms, 16s); has_backlog() && servers_.size() > 1; co_await backoff.Wait()) {
    const Address candidate = servers_[runtime().GetRandomBelow(servers_.size())].address;
    if (candidate == address || runtime().Now() < next_slow_move_time_) continue;
    if (co_await MeasureResponseTime(rpc_client_, candidate) >= kProbeTimeout) continue;
    if (kBacklogDelayFactor * rpc_client_.GetQueueingDelay(candidate) >= rpc_client_.GetQueueingDelay(address)) {
      continue;
    }
    // The outage has made this client avoid healthy gateways too.
    const bool is_slow =
        IsAvoided(candidate) && co_await MayBeMuchSlower(rpc_client_, candidate, address, /*tests_for_loss=*/false);
    if (is_slow || !has_backlog()) continue;
    LogInfo("leaving {}, which has a backlog while {} has none", address, candidate);
    DelayNextSlowMove();
    co_return LeaveServer(address, candidate);
  }
}

void ServerPool::DelayNextSlowMove() {
  const TimePoint now = runtime().Now();
  if (now > next_slow_move_time_ + kAvoidanceDuration) slow_move_interval_ = {};
  slow_move_interval_ = std::clamp<Duration>(4 * slow_move_interval_, kMinSlowMoveInterval, kAvoidanceDuration);
  next_slow_move_time_ = now + slow_move_interval_;
}

// Unlike LeaveServerIfSlow, this does not back off: overload before a failure must not delay its detection. A request
// to a site is cheap to repeat, so one answer from another site is enough evidence.
Task<> ServerPool::LeaveSiteIfSilent(Address address) {
  const TimePoint receive_time = rpc_client_.GetLastReceiveTime(address);
  std::vector<Endpoint> others = servers_;
  std::erase_if(others, [&](const Endpoint& server) { return server.address == address; });
  if (others.empty() || !options_.allows_failover) co_return;
  const Address alternative =
      std::ranges::min(others, {}, [&](const Endpoint& server) { return IsAvoided(server.address); }).address;
  if (co_await MeasureResponseTime(rpc_client_, alternative) >= kProbeTimeout) co_return AvoidServer(alternative);
  if (rpc_client_.GetLastReceiveTime(address) != receive_time) co_return;
  LogInfo("leaving {}, which is silent while {} answers", address, alternative);
  LeaveServer(address, alternative);
  // Also if the failure of another call has already made this client leave.
  transfer_paths_.AbandonCalls(address);
}

Task<> ServerPool::LeaveServerIfLosingPackets(Address address) {
  const TimePoint now = runtime().Now();
  if (std::exchange(last_loss_test_time_, now) + kAvoidanceDuration < now) loss_test_backoff_.Reset();
  const Address alternative = FindAlternative(address);
  if (alternative.empty() || !co_await HasPacketLoss(rpc_client_, address, alternative)) {
    co_return co_await loss_test_backoff_.Wait();
  }
  LogInfo("leaving {}, which loses packets while {} does not", address, alternative);
  LeaveServer(address, alternative);
}

Address ServerPool::FindAlternative(const Address& address) const {
  const auto found = std::ranges::find_if(
      servers_, [&](const Endpoint& server) { return server.address != address && !IsAvoided(server.address); });
  return found != servers_.end() ? found->address : Address();
}

void ServerPool::LeaveServer(const Address& address, const Address& alternative) {
  // Several tests may find the same fault.
  if (address != current_address_ && IsAvoided(address)) return;
  ++runtime().metrics().GetValue("client_slow_servers_total");
  AvoidServer(address);
  if (current_address_ == address) {
    current_address_ = alternative;
    last_failover_time_ = runtime().Now();
  }
  // The slow server would need seconds for the requests that it already has.
  transfer_paths_.AbandonCalls(address);
}

Task<> ServerPool::StartBalancing(VolumeId volume) {
  if (!options_.allows_failover || servers_.size() < 2) co_return;
  co_await FollowAdvice({volume, /*is_new_session=*/true});
  balancing_.Cancel();
  balancing_.Spawn(RunBalancing(volume));
}

Task<> ServerPool::RunBalancing(VolumeId volume) {
  for (bool is_active = true;;) {
    const TimePoint due_time = runtime().Now() + kAdviceInterval / 2 + runtime().GetRandomDuration(kAdviceInterval);
    // Only an active client wakes up in between, to see whether it has failed over.
    do {
      const Duration delay = due_time - runtime().Now();
      co_await runtime().Sleep(is_active ? std::min(delay, kAdviceIntervalAfterFailover) : delay);
    } while (runtime().Now() < due_time && (last_failover_time_ < runtime().Now() - kRebalancingDuration ||
                                            operation_count_ < kMinBalancedOperationCount));
    is_active = std::exchange(operation_count_, 0) >= kMinBalancedOperationCount;
    if (is_active) co_await FollowAdvice({volume});
  }
}

Task<> ServerPool::FollowAdvice(ChooseGatewayRequest request) {
  const Address origin = current_address_;
  const bool has_named_server = !options_.preferred_server.empty();
  if (has_named_server && origin == preferred_address_) co_return;
  const Result<std::optional<Endpoint>> advice = co_await rpc_client_.Call(origin, request, kAdviceTimeout);
  if (!advice.ok() || !advice->has_value()) co_return;
  const Address target = (*advice)->address;
  if (IsAvoided(target)) co_return;
  // A slow gateway that its clients have left has the lowest load. A new session does not wait for this check.
  // One that loses packets on all its paths is not advised, so only one that has failed this client is tested for that.
  const bool is_slow =
      !request.is_new_session &&
      co_await MayBeMuchSlower(rpc_client_, target, origin, /*tests_for_loss=*/avoided_until_.contains(target));
  // This also opens the connection, so that no operation waits for the handshake.
  if (is_slow || !(co_await RefreshServers(target)).ok()) {
    AvoidServer(target);
  } else if (current_address_ == origin) {
    ++runtime().metrics().GetValue("client_gateway_moves_total");
    current_address_ = target;
    if (!has_named_server) preferred_address_ = target;
  }
}

void ServerPool::ReportFailure(const Address& address, bool was_slow) {
  if (!options_.allows_failover) return;
  AvoidServer(address);
  if (address != current_address_) return;
  if (replacement_search_.size() == 0 &&
      std::ranges::all_of(servers_, [&](const Endpoint& server) { return IsAvoided(server.address); })) {
    replacement_search_.Spawn(FindReplacementServers());
  }
  const auto failed = std::ranges::find(servers_, address, &Endpoint::address);
  const size_t next_index = failed == servers_.end() ? 0 : (failed - servers_.begin() + 1) % servers_.size();
  LogDebug("failing over from {} to {}", address, servers_[next_index].name);
  ++runtime().metrics().GetValue("client_failovers_total");
  current_address_ = servers_[next_index].address;

  // Only for a server that falls silent after a healthy period. When many clients reconnect at once, handshakes are
  // slow everywhere, and probes would multiply them.
  const TimePoint now = runtime().Now();
  const bool was_healthy = std::exchange(last_failover_time_, now) < now - kMinHealthyDuration;
  if (!was_slow || !was_healthy) return;
  std::vector<Address> candidates;
  while (candidates.size() < std::min(servers_.size() - 1, kMaxProbeCount)) {
    candidates.push_back(servers_[(next_index + candidates.size()) % servers_.size()].address);
  }
  if (candidates.size() > 1 && failover_search_.size() == 0) {
    failover_search_.Spawn(FindResponsiveServer(std::move(candidates)));
  }
}

Task<> ServerPool::FindResponsiveServer(std::vector<Address> candidates) {
  const Future<Address> first_responsive;
  TaskGroup probes;
  for (size_t index = 0; index < candidates.size(); ++index) {
    probes.Spawn(ProbeServer(candidates[index], index * kProbeInterval, first_responsive));
  }
  const Timer timeout(runtime(), runtime().Now() + candidates.size() * kProbeInterval,
                      [&] { first_responsive.Set(current_address_); });
  current_address_ = co_await first_responsive.Get();
}

Task<> ServerPool::ProbeServer(Address address, Duration delay, Future<Address> first_responsive) {
  co_await runtime().Sleep(delay);
  if (co_await MeasureResponseTime(rpc_client_, address) < kProbeTimeout) first_responsive.Set(address);
}

}  // namespace rowan
