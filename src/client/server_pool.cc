#include "client/server_pool.h"

#include <algorithm>

#include "base/log.h"

namespace rowan {
namespace {

constexpr Duration kConnectTimeout = 3s;
constexpr Duration kListTimeout = 1s;
constexpr size_t kMinConnectAttempts = 4;
// A server that answers pings may still be cut off or fenced, and each return to it then costs a stall. So the interval
// doubles while the client keeps having to leave.
constexpr Duration kMinReturnInterval = 15s;
constexpr Duration kMaxReturnInterval = 8min;

std::string_view GetKindName(NodeKind kind) { return kind == NodeKind::kSite ? "site" : "gateway"; }

}  // namespace

ServerPool::Attempts::Attempts(ServerPool& pool)
    : pool_(pool),
      start_time_(pool.runtime().Now()),
      address_(pool.current_address_),
      backoff_(pool.runtime(), 5ms, 200ms) {}

Task<bool> ServerPool::Attempts::PrepareRetry(const Status& error) {
  if (!IsRetryable(error.code)) co_return false;
  pool_.ReportFailure(address_);
  const Duration io_timeout = pool_.options_.io_timeout;
  if (io_timeout != Duration::zero() && GetElapsedTime() >= io_timeout) co_return false;
  if (failure_count_++ > 0) co_await backoff_.Wait();
  address_ = pool_.current_address_;
  co_return true;
}

ServerPool::ServerPool(RpcClient& rpc_client, ServerPoolOptions options)
    : rpc_client_(rpc_client), options_(std::move(options)), servers_(options_.servers) {}

Task<Status> ServerPool::Connect() {
  const std::string_view kind_name = GetKindName(options_.kind);
  if (servers_.empty()) co_return MakeError(ErrorCode::kInvalidArgument, "the configuration names no {}", kind_name);

  const auto find_preferred = [&] { return std::ranges::find(servers_, options_.preferred_server, &Endpoint::name); };
  size_t index = find_preferred() != servers_.end() ? find_preferred() - servers_.begin()
                                                    : runtime().GetRandomBelow(servers_.size());
  const TimePoint deadline = runtime().Now() + kConnectTimeout;
  Backoff backoff(runtime(), 1ms, 100ms);
  for (size_t attempt = 1;; ++attempt) {
    preferred_address_ = servers_[index++ % servers_.size()].address;
    const Status status = co_await RefreshServers(preferred_address_);
    if (status.ok()) break;
    if (runtime().Now() >= deadline && attempt >= std::min(servers_.size(), kMinConnectAttempts)) {
      co_return MakeError(ErrorCode::kUnavailable, "no {} answers: {}", kind_name, status);
    }
    co_await backoff.Wait();
  }

  if (!options_.preferred_server.empty()) {
    if (find_preferred() == servers_.end()) {
      co_return MakeError(ErrorCode::kNotFound, "{} {:?} does not exist", kind_name, options_.preferred_server);
    }
    preferred_address_ = find_preferred()->address;
  } else {
    preferred_address_ = servers_[runtime().GetRandomBelow(servers_.size())].address;
  }
  current_address_ = preferred_address_;
  if (options_.allows_failover) tasks_.Spawn(ReturnToPreferredServer());
  co_return {};
}

Task<Status> ServerPool::RefreshServers(Address address) {
  ROWAN_CO_ASSIGN_OR_RETURN(ServerList list, co_await rpc_client_.Call(address, ListServersRequest{}, kListTimeout));
  std::vector<Endpoint>& servers = options_.kind == NodeKind::kSite ? list.sites : list.gateways;
  if (servers.empty())
    co_return MakeError(ErrorCode::kUnavailable, "{} knows no {}", address, GetKindName(options_.kind));
  servers_ = std::move(servers);
  // Each client has its own order, so that a failed server's clients spread over all others.
  for (size_t count = servers_.size(); count > 1; --count) {
    std::swap(servers_[count - 1], servers_[runtime().GetRandomBelow(count)]);
  }
  co_return {};
}

Task<> ServerPool::ReturnToPreferredServer() {
  for (Duration interval = kMinReturnInterval;;) {
    co_await runtime().Sleep(interval + runtime().GetRandomDuration(interval));
    const bool was_away = current_address_ != preferred_address_;
    if ((co_await RefreshServers(preferred_address_)).ok()) {
      current_address_ = preferred_address_;
      interval = was_away ? std::min(2 * interval, kMaxReturnInterval) : kMinReturnInterval;
    } else if (was_away) {
      std::ignore = co_await RefreshServers(current_address_);
    }
  }
}

void ServerPool::ReportFailure(const Address& address) {
  if (!options_.allows_failover || address != current_address_) return;
  const auto failed = std::ranges::find(servers_, address, &Endpoint::address);
  const Endpoint& next = servers_[failed == servers_.end() ? 0 : (failed - servers_.begin() + 1) % servers_.size()];
  LogDebug("failing over from {} to {}", address, next.name);
  ++runtime().metrics().GetValue("client_failovers_total");
  current_address_ = next.address;
}

}  // namespace rowan
