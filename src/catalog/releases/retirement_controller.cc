#include "catalog/releases/retirement_controller.h"

#include <algorithm>

#include "base/log.h"
#include "catalog/service/keyed_tasks.h"
#include "cluster/site_channels.h"

namespace rowan {
namespace {

constexpr size_t kMaxBatchSize = 4096;
constexpr size_t kMaxSessionsPerChannel = 262144;
constexpr size_t kMaxListedHosts = 8;
// Nobody waits for a retirement, and each pass reads every session.
constexpr Duration kRetirementCheckInterval = 500ms;

// Hosts report only through the sites that carry their channel.
bool AreAllSitesDead(const Topology& topology, const std::string& channel) {
  bool has_site = false;
  for (const auto& [id, node] : topology.nodes) {
    if (node.kind != NodeKind::kSite || node.state == NodeState::kRemoved) continue;
    if (!CarriesChannel(topology, id, channel)) continue;
    if (node.is_live) return false;
    has_site = true;
  }
  return has_site;
}

ChannelState GetChannelState(const CatalogState& state, const std::string& name) {
  const auto found = state.channels.find(name);
  if (found == state.channels.end()) return {name};
  ChannelState channel{name, found->second.version, found->second.GetCurrentNumber()};
  channel.history = found->second.history;
  for (const auto& [number, record] : found->second.releases) {
    if (record.state == ReleaseState::kStaging) continue;
    channel.active_releases.push_back(number);
    channel.creation_times.push_back(record.release.creation_time);
    if (record.state == ReleaseState::kRetiring) channel.retiring_releases.push_back(number);
  }
  return channel;
}

}  // namespace

void RetirementController::Reset() {
  reachable_since_ = replica_.runtime().Now();
  sessions_.clear();
  inherited_channels_.clear();
  for (const auto& [name, channel] : replica_.state().channels) {
    const auto is_candidate = [](const auto& entry) { return entry.second.is_candidate; };
    if (channel.last_activated_number || std::ranges::any_of(channel.releases, is_candidate)) {
      inherited_channels_.insert(name);
    }
  }
}

Status RetirementController::RecordReport(HostReport report) {
  const auto channel = replica_.state().channels.find(report.channel);
  if (channel == replica_.state().channels.end()) return {};
  std::map<SessionId, HostSession>& sessions = sessions_[report.channel];
  if (report.is_closing) {
    sessions.erase(report.session);
    return {};
  }
  if (sessions.size() >= kMaxSessionsPerChannel && !sessions.contains(report.session)) {
    return MakeError(ErrorCode::kUnavailable, "channel {:?} already has {} host sessions", report.channel,
                     kMaxSessionsPerChannel);
  }
  HostSession& session = sessions[report.session];
  session.receive_time = replica_.runtime().Now();
  // Keeps a copy of bounded size, whatever the host sent.
  session.report = {.host_name = report.host_name.substr(0, kMaxNameBytes), .known_version = report.known_version};
  for (const auto& [number, record] : channel->second.releases) {
    if (std::ranges::count(report.used_releases, number) > 0) session.report.used_releases.push_back(number);
    if (std::ranges::count(report.idle_releases, number) > 0) session.report.idle_releases.push_back(number);
  }
  return {};
}

Task<Result<std::vector<ChannelState>>> RetirementController::HandleReadChannels(const PeerIdentity&,
                                                                                 ReadChannelsRequest request) {
  ROWAN_CO_RETURN_IF_ERROR(replica_.CheckLeadership());
  if (request.channels.size() > kMaxBatchSize || request.host_reports.size() > kMaxBatchSize) {
    co_return MakeError(ErrorCode::kTooLarge, "a batch has at most {} channels and reports, not {} and {}",
                        kMaxBatchSize, request.channels.size(), request.host_reports.size());
  }
  for (HostReport& report : request.host_reports) ROWAN_CO_RETURN_IF_ERROR(RecordReport(std::move(report)));
  ROWAN_CO_RETURN_IF_ERROR(co_await replica_.ConfirmLeadership());
  std::vector<ChannelState> channels;
  for (const std::string& name : request.channels) {
    channels.push_back(GetChannelState(replica_.state(), name));
    channels.back().lease = replica_.GrantLease(request.lease_holder, name);
  }
  co_return channels;
}

void RetirementController::AddHostUsage(ChannelOverview& channel) const {
  channel.may_have_unknown_hosts = inherited_channels_.contains(channel.name);
  const auto sessions = sessions_.find(channel.name);
  if (sessions == sessions_.end()) return;
  channel.host_count = sessions->second.size();
  for (ReleaseOverview& release : channel.releases) {
    for (const auto& [id, session] : sessions->second) {
      if (std::ranges::count(session.report.used_releases, release.release.number) == 0) continue;
      if (std::ranges::count(session.report.idle_releases, release.release.number) > 0) continue;
      if (++release.host_count <= kMaxListedHosts) release.host_names.push_back(session.report.host_name);
    }
  }
}

void RetirementController::ExpireSessions() {
  const TimePoint expiry_time = replica_.runtime().Now() - replica_.options().host_session_timeout;
  if (expiry_time < reachable_since_) return;
  std::erase_if(outage_times_, [&](const auto& entry) { return entry.second <= expiry_time; });
  std::erase_if(inherited_channels_, [&](const std::string& channel) { return !outage_times_.contains(channel); });
  for (auto& [channel, sessions] : sessions_) {
    if (outage_times_.contains(channel)) continue;
    std::erase_if(sessions, [&](const auto& entry) { return entry.second.receive_time <= expiry_time; });
  }
}

bool RetirementController::CanRetire(const ReleaseRecord& record) const {
  if (record.state != ReleaseState::kRetiring || inherited_channels_.contains(record.release.channel)) return false;
  const auto sessions = sessions_.find(record.release.channel);
  return sessions == sessions_.end() || std::ranges::all_of(sessions->second, [&](const auto& entry) {
           const HostReport& report = entry.second.report;
           return report.known_version >= record.retiring_version &&
                  std::ranges::count(report.used_releases, record.release.number) == 0;
         });
}

Task<> RetirementController::RetireRelease(RetireReleaseCommand command) {
  if ((co_await replica_.ProposeUntilApplied(command)).ok()) {
    LogInfo("retired release {} of channel {:?}", command.release.number, command.release.channel);
  }
}

Task<> RetirementController::Run() {
  KeyedTasks<ReleaseKey> retirements(replica_.changed());
  while (true) {
    const TimePoint sleep_time = replica_.runtime().Now();
    co_await replica_.runtime().Sleep(kRetirementCheckInterval);
    const bool was_paused = replica_.runtime().Now() - sleep_time > 4 * kRetirementCheckInterval;
    if (was_paused) reachable_since_ = replica_.runtime().Now();
    for (const auto& [name, channel] : replica_.state().channels) {
      if (!channel.releases.empty() && AreAllSitesDead(replica_.state().topology, name)) {
        outage_times_[name] = replica_.runtime().Now();
      }
    }
    ExpireSessions();
    for (const auto& [name, channel] : replica_.state().channels) {
      for (const auto& [number, record] : channel.releases) {
        if (!CanRetire(record)) continue;
        retirements.SpawnUnlessRunning({name, number}, RetireRelease({{name, number}, record.retiring_version}));
      }
    }
  }
}

}  // namespace rowan
