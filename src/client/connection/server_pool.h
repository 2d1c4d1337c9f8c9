// The gateways or the sites that a client may use, failover between them (I8), and moves from busy or slow ones.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "client/connection/transfer_paths.h"
#include "client/connection/transfer_window.h"
#include "client/direct/store_links.h"
#include "client/state/retained_memory.h"
#include "rpc/retry_budget.h"
#include "rpc/rpc_client.h"
#include "rpc/schema/gateway.h"
#include "runtime/hypervisor_clock.h"
#include "runtime/synchronization.h"

namespace rowan {

struct ServerPoolOptions {
  NodeKind kind = NodeKind::kGateway;
  // From the configuration; the pool learns the others from them.
  std::vector<Endpoint> servers;
  // Those of the other kind. They are asked for the list if no server of `kind` answers, as after its replacement.
  std::vector<Endpoint> other_servers;
  // The name of the first choice; if empty, one of the nearest sites, or the gateway that the cluster advises.
  std::string preferred_server;
  bool allows_failover = true;
  // How long one operation keeps trying; zero is forever.
  Duration io_timeout = 60s;
  // Leases rely on the rate of this host's clock. Turn them off on a virtual machine that may be paused and has no
  // `hypervisor_clock`; every read then costs a quorum round (journal/leases.md).
  bool uses_leases = true;
  // Of each live volume. With 0, leases only spare the gateway its validation.
  uint64_t cache_bytes = 256 * kMiB;
  // If set, the pool and its one client keep their state there, and resume a predecessor's without any server.
  RetainedMemory* retained_memory = nullptr;
  // If set, a lease also ends when its duration has passed on this clock.
  HypervisorClock hypervisor_clock;
  DirectPathOptions direct_path;
  // If set, the pool omits the sites that do not carry this channel.
  std::string channel;
  // The process resumes a mount after a crash, so `preferred_server` may have gone since the user has named it.
  bool is_restart = false;
};

class ServerPool {
 public:
  // The attempts of one operation: `do { ...Call(...) } while (co_await attempts.PrepareRetry(error));`.
  class Attempts {
   public:
    // An attempt fails if its server sends nothing for this long, not even a reply to a ping. A slow link extends
    // this and kAttemptTimeout (RpcClient::TolerateSlowLink).
    static constexpr Duration kSilenceTimeout = 700ms;

    // `spread_bytes` is 0, or the size of a read or write whose first attempt may use any of the TransferPaths. These
    // lead to different servers, because one pair of machines has a fraction of either's bandwidth. Only path 0 reaches
    // the grantor of this client's leases for certain. Retries use that path.
    explicit Attempts(ServerPool& pool, size_t spread_bytes = 0);
    Attempts(const Attempts&) = delete;
    ~Attempts();

    // The server of this attempt.
    const Address& address() const { return address_; }
    template <typename Request>
    Task<Result<typename Request::Response>> Call(const Request& request) {
      has_host_io_ |= Request::kMethod.kind == MethodKind::kHostIo;
      const bool checks_silence = pool_.rpc_client_.IsCongested() || pool_.options_.kind == NodeKind::kSite;
      if (checks_silence && silence_check_.size() == 0) silence_check_.Spawn(SuspectSilentServer());
      return path_.Call(address_, request, kAttemptTimeout, kSilenceTimeout);
    }
    // Moves to another server and backs off. Returns false, at once, if `error` is final or io_timeout has passed.
    Task<bool> PrepareRetry(const Status& error);
    Duration GetElapsedTime() const { return pool_.runtime().Now() - start_time_; }

   private:
    static constexpr Duration kAttemptTimeout = 10s;

    // Congestion extends the silence timeout even if only a server's link is saturated. A comparison with another
    // server then detects a failure sooner.
    Task<> SuspectSilentServer();

    ServerPool& pool_;
    TimePoint start_time_;
    TimePoint timeout_start_time_ = start_time_;  // Of io_timeout.
    TransferPaths::Reservation path_;
    Address address_;
    size_t failure_count_ = 0;
    // True from the start of a repeated attempt until it has failed.
    bool is_retrying_ = false;
    // Other requests, such as long polls, may take long on a fast server.
    bool has_host_io_ = false;
    Backoff backoff_;
    TaskGroup silence_check_;
  };

  ServerPool(RpcClient& rpc_client, ServerPoolOptions options);

  // Learns the cluster's servers. Fails if none answers within io_timeout, if several handshakes fail because of a
  // certificate, or if `preferred_server` does not exist.
  Task<Status> Connect();
  // Moves to the gateway that suits `volume`, and later follows the gateways' advice for the volume of the last call.
  // Does nothing while the client uses its `preferred_server`, or without failover.
  Task<> StartBalancing(VolumeId volume);

  // Makes all TransferPaths lead to the current server while that is near. Its workers then supply the bandwidth, and
  // its cache has all that this client has written.
  void KeepTransfersOnNearServer() { keeps_transfers_on_near_server_ = true; }
  void EnableOffloading() { transfer_paths_.EnableOffloading(); }

  // Whether a read or write of `byte_count` bytes should try the direct path to the stores.
  bool MayUseDirectPath(size_t byte_count) const {
    return byte_count >= options_.direct_path.min_transfer_bytes && options_.direct_path.is_enabled &&
           options_.kind == NodeKind::kGateway && !keeps_transfers_on_near_server_;
  }
  StoreLinks& store_links() { return store_links_; }
  // Those of the calling task's user. A rate limit looks like a slow link, and must not hold up other users.
  TransferWindow& upload_window() { return GetUserWindow(upload_windows_); }
  TransferWindow& download_window() { return GetUserWindow(download_windows_); }

  // For a request that is safe to repeat: tries servers until the result is final or io_timeout passes.
  template <typename Request>
  Task<Result<typename Request::Response>> Call(Request request) {
    for (Attempts attempts(*this);;) {
      auto result = co_await attempts.Call(request);
      if (result.ok() || !co_await attempts.PrepareRetry(result.status())) co_return result;
    }
  }

  Runtime& runtime() const { return rpc_client_.runtime(); }
  RpcClient& rpc_client() const { return rpc_client_; }
  const Address& current_address() const { return current_address_; }
  // An address that shares no connection with current_address(): another server's, if this client may use one.
  Address GetAlternativeAddress() const;
  // The nearest sites, among which background reads may be spread. Empty with a `preferred_server`, or without
  // failover.
  const std::vector<Address>& near_addresses() const { return near_addresses_; }
  // True for a while after this client has failed to use `address`, or has found it slow.
  bool IsAvoided(const Address& address) const;
  // The cluster's feature version, as last reported by a server.
  FeatureVersion feature_version() const { return feature_version_; }
  const ServerPoolOptions& options() const { return options_; }

 private:
  bool InheritServers();
  Task<Status> DiscoverServers(size_t first_index);
  Task<Status> RefreshServers(Address address);
  Task<> FindReplacementServers();
  Task<> ChooseNearSites();
  void MoveNearServersFirst();
  const Address& SelectAddress(size_t path_index) const;
  void AvoidServer(const Address& address);
  Task<> ReturnToPreferredServer();
  Task<> WatchFeatureVersion();
  TransferWindow& GetUserWindow(std::map<uint32_t, TransferWindow>& windows);
  void SuspectServer(const Address& address);
  // Counts the current server's latest stall, and returns whether it is new and follows a recent one.
  bool DetectRepeatedStall();
  Task<> CheckSuspectedServers();
  Task<> LeaveServerIfSlow(Address address);
  Task<> LeaveServerIfBacklogged();
  void DelayNextSlowMove();
  Task<> LeaveSiteIfSilent(Address address);
  void LeaveServer(const Address& address, const Address& alternative);
  Task<> LeaveServerIfLosingPackets(Address address);
  // A server other than `address` that is not avoided; empty if there is none.
  Address FindAlternative(const Address& address) const;
  Task<> RunBalancing(VolumeId volume);
  Task<> FollowAdvice(ChooseGatewayRequest request);
  void ReportFailure(const Address& address, bool was_slow);
  Task<> FindResponsiveServer(std::vector<Address> candidates);
  Task<> ProbeServer(Address address, Duration delay, Future<Address> first_responsive);

  RpcClient& rpc_client_;
  ServerPoolOptions options_;
  TransferPaths transfer_paths_{rpc_client_};
  StoreLinks store_links_{rpc_client_};
  // By user id.
  std::map<uint32_t, TransferWindow> upload_windows_;
  std::map<uint32_t, TransferWindow> download_windows_;
  bool keeps_transfers_on_near_server_ = false;
  std::vector<Endpoint> servers_;
  std::vector<Endpoint> other_servers_ = options_.other_servers;
  FeatureVersion feature_version_ = kMinFeatureVersion;
  RetainedRecord record_{options_.retained_memory, RecordKind::kServerPool};
  Address preferred_address_;
  Address current_address_;
  std::vector<Address> near_addresses_;
  // Operations since the last request for advice.
  size_t operation_count_ = 0;
  // Servers that this client could not use, or found slow. Until the given time, only a failover leads there.
  std::map<Address, TimePoint> avoided_until_;
  TimePoint last_failover_time_ = TimePoint::min();
  // The server of the latest slow operation, until its check begins.
  Address suspected_address_;
  // When a read, query or mutation last ended without a retryable error.
  TimePoint last_completion_time_ = TimePoint::min();
  Backoff comparison_backoff_{runtime(), 1s, 16s};
  // Before this time, no server is left for being slow. The interval grows while such moves follow each other.
  TimePoint next_slow_move_time_;
  Duration slow_move_interval_{};
  // The latest stall that has been counted, and its server.
  TimePoint last_stall_time_;
  Address stalled_address_;
  TimePoint last_loss_test_time_;
  Backoff loss_test_backoff_{runtime(), 1s, 16s};
  RetryBudget retry_budget_{runtime()};
  TaskGroup failover_search_;
  TaskGroup replacement_search_;
  TaskGroup slowness_check_;
  TaskGroup backlog_check_;
  TaskGroup silent_site_check_;
  TaskGroup loss_test_;
  TaskGroup balancing_;
  TaskGroup tasks_;
};

}  // namespace rowan
