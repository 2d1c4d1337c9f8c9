#include "client/release/release_client.h"

#include <algorithm>
#include <atomic>
#include <map>

#include "base/log.h"
#include "client/read/client_leases.h"
#include "client/state/state_file.h"
#include "rpc/schema/release_history.h"
#include "rpc/schema/site.h"
#include "runtime/batcher.h"

namespace rowan {
namespace {

constexpr Duration kCloseTimeout = 2s;
constexpr Duration kUnboundedTimeout = std::chrono::hours(24 * 365);

struct FloorKey {
  using Format = StoredRecordFormat;
  ClusterId cluster_id;
  std::string channel;

  auto operator<=>(const FloorKey&) const = default;
};

// The newest release that the host has resolved, if the catalog has told its creation time.
struct ReleaseIdentity {
  using Format = StoredRecordFormat;
  ReleaseNumber number;
  WallTime creation_time{};
  bool is_lost = false;  // The cluster has given `number` to another release.
};

struct FloorRecord {
  using Format = StoredRecordFormat;
  std::map<FloorKey, ReleaseNumber> floors;

  static constexpr size_t kBaseFieldCount = 1;
  std::map<FloorKey, ReleaseIdentity> identities;  // From feature version 4 on.
};

std::optional<WallTime> FindCreationTime(const ChannelState& state, ReleaseNumber number) {
  const size_t index = std::ranges::find(state.active_releases, number) - state.active_releases.begin();
  if (index >= std::min(state.active_releases.size(), state.creation_times.size())) return std::nullopt;
  return state.creation_times[index];
}

// Whether the cluster of `state` may have given the number of `identity` to another release.
bool IsNumberReused(const ChannelState& state, const ReleaseIdentity& identity) {
  if (const auto time = FindCreationTime(state, identity.number)) return *time != identity.creation_time;
  const auto next = state.history.upper_bound(identity.number);
  if (next == state.history.begin()) return state.history.size() >= kMaxHistoryLength;
  return identity.creation_time < std::prev(next)->second;
}

bool ContainsRelease(const std::vector<ReleaseNumber>& releases, ReleaseNumber number) {
  return std::ranges::find(releases, number) != releases.end();
}

BatcherOptions MakeResolutionOptions(const ServerPoolOptions& pool_options) {
  return {.timeout = pool_options.io_timeout == Duration::zero() ? kUnboundedTimeout : pool_options.io_timeout};
}

class SiteReleaseClient final : public ReleaseClient, private ExternalCache {
 public:
  SiteReleaseClient(ServerPool& pool, ReleaseClientOptions options)
      : pool_(pool),
        options_(std::move(options)),
        floor_key_{options_.cluster_id, options_.channel},
        session_(pool.runtime().GetRandom() | 1),
        resolutions_(pool.runtime(), MakeResolutionOptions(pool.options()),
                     [this](std::vector<Empty> items, Duration) { return RunResolution(items.size()); }) {
    leases_.SetExternalCache(this);
  }

  Task<Status> Start() {
    ROWAN_CO_RETURN_IF_ERROR(co_await LoadFloor());
    if (const auto inherited_session = session_record_.Inherit<SessionId>()) {
      // The first report waits for the lister, because it would otherwise give up the predecessor's releases.
      session_ = *inherited_session;
      is_report_due_ = true;
      co_return {};
    }
    session_record_.Store(session_);
    ROWAN_CO_RETURN_IF_ERROR(co_await SaveRecord());  // Reserves its disk space.
    const Status status = co_await SendReport(/*is_closing=*/false);
    if (!status.ok()) co_return MakeError(status.code, "cannot read channel {:?}: {}", options_.channel, status);
    // A channel's first release may be a candidate.
    if (!state_.current && ListKnownReleases().empty()) co_return MakeNoReleaseError();
    tasks_.Spawn(RunReports());
    co_return {};
  }

  Task<Result<ReleaseNumber>> ResolveCurrent() override {
    if (leased_release_ != floor_ || !leases_.CanAnswer(leases_.BeginRead(), ticket_)) {
      co_return co_await resolutions_.Submit({});
    }
    shared_release_ = floor_.value();
    shared_expiry_time_ = leases_.expiry().time;
    shared_hypervisor_time_ = leases_.expiry().hypervisor_time;
    co_return floor_;
  }

  ReleaseNumber FindLeasedCurrent() const override {
    const bool is_leased =
        !LeaseExpiry{shared_expiry_time_, shared_hypervisor_time_}.HasPassed(pool_, kUsableLeaseDuration);
    return ReleaseNumber(is_leased ? shared_release_.load() : 0);
  }

  Task<Result<Release>> GetRelease(ReleaseNumber number, bool is_in_use) override {
    ROWAN_CO_ASSIGN_OR_RETURN(GetReleaseResponse response,
                              co_await pool_.Call(GetReleaseRequest{{options_.channel, number}}));
    ROWAN_CO_RETURN_IF_ERROR(co_await CheckHistory(response.state));
    ObserveState(std::move(response.state));
    if (is_in_use ? !ContainsRelease(state_.active_releases, number) : !IsUsable(number)) {
      co_return MakeError(ErrorCode::kNotFound, "release {} of channel {:?} is beyond the retention count", number,
                          options_.channel);
    }
    co_return std::move(response.release);
  }

  Task<Result<std::vector<ReleaseNumber>>> ListReleases() override {
    ROWAN_CO_RETURN_IF_ERROR(co_await ReadChannel(/*requires_staged_release=*/false));
    co_return ListKnownReleases();
  }

  void SetChannelObserver(ChannelObserver observer) override {
    observer_ = std::move(observer);
    NotifyObserver();
  }

  void SetUsedReleaseLister(
      std::function<std::vector<ReleaseNumber>(const std::vector<ReleaseNumber>&)> lister) override {
    lister_ = std::move(lister);
    if (tasks_.size() == 0) tasks_.Spawn(RunReports());
  }

  void SetIdleReleaseLister(std::function<std::vector<ReleaseNumber>(std::vector<ReleaseNumber>)> lister) override {
    idle_lister_ = std::move(lister);
  }

  Task<Status> Close() override {
    tasks_.Cancel();
    co_await leases_.Close();
    co_return co_await RunWithTimeout(pool_.runtime(), kCloseTimeout, SendReport(/*is_closing=*/true));
  }

 private:
  bool TryDrop(LeaseKey /*key*/) override {
    shared_expiry_time_ = TimePoint::min();
    return true;
  }
  Task<> Drop(std::vector<LeaseKey> /*keys*/) override {
    TryDrop(kAllLeaseKeys);
    co_return;
  }

  Status MakeNoReleaseError() const {
    return MakeError(ErrorCode::kNotFound, "channel {:?} has no release", options_.channel);
  }

  // The retirement of a retiring release may already be proposed, so no new use of it starts (I14).
  bool IsUsable(ReleaseNumber number) const {
    return ContainsRelease(state_.active_releases, number) && !ContainsRelease(state_.retiring_releases, number);
  }

  std::vector<ReleaseNumber> ListKnownReleases() const {
    std::vector<ReleaseNumber> releases = state_.active_releases;
    std::erase_if(releases,
                  [&](ReleaseNumber number) { return !IsUsable(number) && !ContainsRelease(used_releases_, number); });
    return releases;
  }

  // A release can be retired without this host's report, while the host is silent.
  std::vector<ReleaseNumber> ListExpiredReleases() const {
    std::vector<ReleaseNumber> releases = state_.retiring_releases;
    for (const ReleaseNumber number : used_releases_) {
      if (state_.version && !ContainsRelease(state_.active_releases, number)) releases.push_back(number);
    }
    return releases;
  }

  void NotifyObserver() const {
    if (observer_ && (state_.current || !state_.active_releases.empty())) {
      observer_(std::max(floor_, state_.current), ListKnownReleases());
    }
  }

  Task<Status> LoadFloor() {
    ROWAN_CO_ASSIGN_OR_RETURN(record_, co_await floor_file_.Load<FloorRecord>());
    floor_ = record_.floors[floor_key_];
    co_return {};
  }

  Task<Status> SaveRecord() { return floor_file_.Save(record_, pool_.options().io_timeout); }

  Task<Status> RaiseFloor(ReleaseNumber number) {
    if (number <= floor_) co_return {};
    record_.floors[floor_key_] = std::max(record_.floors[floor_key_], number);
    const std::optional<WallTime> creation_time = FindCreationTime(state_, number);
    if (creation_time) {
      ReleaseIdentity& identity = record_.identities[floor_key_];
      if (!identity.is_lost && number > identity.number) identity = {number, *creation_time};
    }
    ROWAN_CO_RETURN_IF_ERROR(co_await SaveRecord());
    floor_ = std::max(floor_, number);
    NotifyObserver();
    co_return {};
  }

  // A restored cluster reaches the floor again, but with other releases. The refusal is saved, because the catalog
  // keeps its evidence only for a while.
  Task<Status> CheckHistory(const ChannelState& state) {
    const auto found = record_.identities.find(floor_key_);
    if (found == record_.identities.end()) co_return {};
    ReleaseIdentity& identity = found->second;
    if (!identity.is_lost) {
      if (!IsNumberReused(state, identity)) co_return {};
      identity.is_lost = true;
      std::ignore = co_await SaveRecord();
    }
    co_return MakeError(ErrorCode::kIoError,
                        "the cluster was restored from a backup that lacks this host's floor, release {}; to accept "
                        "that, mount with an empty state directory",
                        identity.number);
  }

  // Returns the current release, or ReleaseNumber() if the channel has none.
  Task<Result<ReleaseNumber>> ReadChannel(bool requires_staged_release) {
    for (ServerPool::Attempts attempts(pool_);;) {
      const ReadChannelRequest request{options_.channel, floor_, requires_staged_release, leases_.BeginRead()};
      Result<ChannelState> state = co_await attempts.Call(request);
      Status error = state.status();
      if (state.ok()) {
        ROWAN_CO_RETURN_IF_ERROR(co_await CheckHistory(*state));
        const ReleaseNumber current = state->current;
        if (!current || current >= request.floor) {
          if (const std::optional<LeaseTicket> ticket = leases_.Accept(state->lease); ticket && current) {
            leased_release_ = current;
            ticket_ = *ticket;
          }
          ObserveState(*std::move(state));
          co_return current;
        }
        ++pool_.runtime().metrics().GetValue("client_replies_below_floor_total");
        error = MakeError(ErrorCode::kUnavailable, "site answered with release {}, below the floor {}", current,
                          request.floor);
      }
      if (!co_await attempts.PrepareRetry(error)) co_return error;
    }
  }

  Task<Result<std::vector<Result<ReleaseNumber>>>> RunResolution(size_t caller_count) {
    ROWAN_CO_ASSIGN_OR_RETURN(const ReleaseNumber current, co_await ReadChannel(/*requires_staged_release=*/true));
    if (!current) co_return MakeNoReleaseError();
    ROWAN_CO_RETURN_IF_ERROR(co_await RaiseFloor(current));
    // An overlapping round may have raised the floor further.
    co_return std::vector<Result<ReleaseNumber>>(caller_count, floor_);
  }

  void ObserveState(ChannelState state) {
    if (state.version <= state_.version) return NotifyObserver();  // `used_releases_` may have changed.
    const bool has_new_retirement = !std::ranges::all_of(state.retiring_releases, [&](ReleaseNumber number) {
      return ContainsRelease(state_.retiring_releases, number);
    });
    state_ = std::move(state);
    NotifyObserver();
    if (has_new_retirement) {
      is_report_due_ = true;
      report_due_.NotifyAll();
    }
  }

  Task<Status> SendReport(bool is_closing) {
    is_report_due_ = false;
    HostReport report{.session = session_,
                      .channel = options_.channel,
                      .host_name = options_.host_name,
                      .known_version = state_.version};
    if (lister_) report.used_releases = lister_(ListExpiredReleases());
    if (idle_lister_) {
      std::vector<ReleaseNumber> older_releases = report.used_releases;
      std::erase_if(older_releases, [&](ReleaseNumber number) { return number >= state_.current; });
      report.idle_releases = idle_lister_(std::move(older_releases));
    }
    report.is_closing = is_closing && report.used_releases.empty();
    used_releases_ = report.used_releases;
    ROWAN_CO_ASSIGN_OR_RETURN(ChannelState state, co_await pool_.Call(ReportHostRequest{std::move(report)}));
    ROWAN_CO_RETURN_IF_ERROR(co_await CheckHistory(state));
    ObserveState(std::move(state));
    co_return {};
  }

  Task<> RunReports() {
    Runtime& runtime = pool_.runtime();
    while (true) {
      if (!is_report_due_) co_await WaitUntil(runtime, report_due_, runtime.GetDeadline(options_.report_interval));
      if (const Status status = co_await SendReport(/*is_closing=*/false); !status.ok()) {
        LogWarning("cannot report the used releases of channel {:?}: {}", options_.channel, status);
      }
    }
  }

  ServerPool& pool_;
  const ReleaseClientOptions options_;
  const FloorKey floor_key_;
  SessionId session_;
  RetainedRecord session_record_{pool_.options().retained_memory, RecordKind::kReleaseClient};

  FloorRecord record_;
  ReleaseNumber floor_;  // Saved in `floor_file_`.
  StateFile floor_file_{
      pool_.runtime(), options_.state_path, {pool_.options().retained_memory, RecordKind::kReleaseFloor}};

  ClientLeases leases_{pool_, VolumeId()};
  // The current release for as long as `ticket_` is held. It is used only once it is the durable floor.
  ReleaseNumber leased_release_;
  LeaseTicket ticket_;
  // Their copy for other threads. The release only grows, and is written before the times and read after them.
  std::atomic<uint64_t> shared_release_ = 0;
  std::atomic<WallTime> shared_hypervisor_time_{};
  std::atomic<TimePoint> shared_expiry_time_ = TimePoint::min();

  ChannelState state_;                        // The newest seen.
  std::vector<ReleaseNumber> used_releases_;  // As of the last report.
  std::function<std::vector<ReleaseNumber>(const std::vector<ReleaseNumber>&)> lister_;
  std::function<std::vector<ReleaseNumber>(std::vector<ReleaseNumber>)> idle_lister_;
  ChannelObserver observer_;
  bool is_report_due_ = false;
  WaitQueue report_due_;

  Batcher<Empty, Result<ReleaseNumber>> resolutions_;
  TaskGroup tasks_;
};

}  // namespace

Task<Result<std::unique_ptr<ReleaseClient>>> ReleaseClient::Open(ServerPool& pool, ReleaseClientOptions options) {
  auto client = std::make_unique<SiteReleaseClient>(pool, std::move(options));
  ROWAN_CO_RETURN_IF_ERROR(co_await client->Start());
  co_return std::unique_ptr<ReleaseClient>(std::move(client));
}

}  // namespace rowan
