#include "meta/shard/expiry_monitor.h"

#include <algorithm>

#include "base/log.h"

namespace rowan {
namespace {

constexpr Duration kMaxTick = 500ms;
constexpr int kListingsPerTimeout = 12;
constexpr Duration kPurgeInterval = 5min;

}  // namespace

ExpiryMonitor::ExpiryMonitor(Runtime& runtime, Shard& shard, ShardOptions options)
    : runtime_(runtime), shard_(shard), options_(options) {
  tasks_.Spawn(Run());
  tasks_.Spawn(RunPurges());
}

Result<RenewResponse> ExpiryMonitor::Renew(RenewRequest request) {
  ShardState& state = shard_.state();
  const auto& attachments = state.queries().GetAttachments();
  if (const auto found = attachments.find(request.node);
      found == attachments.end() || found->second != request.generation) {
    return MakeError(ErrorCode::kFenced, "generation {} of node {} is fenced", request.generation, request.node);
  }
  attachment_silences_[request.generation] = {};

  RenewResponse response{shard_.GetCommitPoint()};
  for (SessionReport& report : request.session_reports) {
    const Result<VolumeSummary> summary = state.queries().GetVolumeSummary(report.volume);
    if (!summary.ok() || !state.queries().HasSession(report.volume, report.session, report.principal)) {
      response.session_results.emplace_back(summary.ok() ? MakeError(ErrorCode::kSessionExpired) : summary.status());
      continue;
    }
    SessionState& session = sessions_[report.volume][report.session];
    session.silence = {};
    if (report.as_of_version >= session.as_of_version) {
      session.as_of_version = report.as_of_version;
      session.held_inodes = std::move(report.held_inodes);
    }
    response.session_results.emplace_back(summary->version);
  }
  return response;
}

bool ExpiryMonitor::RecordActivity(VolumeId volume, SessionId session, PrincipalId principal) {
  if (!shard_.state().queries().HasSession(volume, session, principal)) return true;
  SessionState& state = sessions_[volume][session];
  state.silence = {};
  state.principal = principal;
  return !state.is_expiring;
}

void ExpiryMonitor::RecordMutations(std::span<const Mutation> mutations) {
  for (const Mutation& mutation : mutations) {
    if (const auto volume = sessions_.find(mutation.volume); volume != sessions_.end()) {
      const auto found = volume->second.find(mutation.session);
      if (found != volume->second.end() && found->second.principal == mutation.principal) {
        found->second.silence = {};
        continue;
      }
    }
    RecordActivity(mutation.volume, mutation.session, mutation.principal);
  }
}

FreeUnlinkedInodes ExpiryMonitor::CombineReports(VolumeId volume, Version current_version) {
  FreeUnlinkedInodes combined{volume, current_version};
  for (const auto& [id, opened_version] : shard_.state().queries().ListSessions(volume)) {
    const SessionState& session = sessions_[volume][id];
    // Without a report, only what was unlinked before the session began is out of its reach.
    combined.as_of_version =
        std::min(combined.as_of_version, session.as_of_version ? session.as_of_version : opened_version);
    combined.held_inodes.insert(combined.held_inodes.end(), session.held_inodes.begin(), session.held_inodes.end());
  }
  return combined;
}

Task<Status> ExpiryMonitor::PurgeSnapshots(Duration min_age) {
  for (const VolumeId volume : shard_.state().queries().ListVolumes()) {
    const Result<VolumeSummary> summary = shard_.state().queries().GetVolumeSummary(volume);
    if (!summary.ok() || !summary->has_deleted_snapshots) continue;
    ROWAN_CO_RETURN_IF_ERROR(co_await PurgeVolumeSnapshots(volume, min_age));
  }
  co_return Status{};
}

Task<Status> ExpiryMonitor::PurgeVolumeSnapshots(VolumeId volume, Duration min_age) {
  std::optional<WallTime> time;
  if (min_age > Duration::zero()) {
    ROWAN_CO_ASSIGN_OR_RETURN(time, co_await shard_.GetExpiryTime());
  }
  co_return (co_await shard_.Propose(PurgeDeletedSnapshots{volume, min_age}, time)).status();
}

Task<> ExpiryMonitor::PurgeAuditRecords() {
  for (const VolumeId volume : shard_.state().queries().ListVolumes()) {
    if (!shard_.state().queries().HasExpiredAuditRecords(volume, runtime_.GetWallTime())) continue;
    const Result<WallTime> time = co_await shard_.GetExpiryTime();
    if (time.ok()) std::ignore = co_await shard_.Propose(ExpireAuditRecords{volume}, *time);
  }
}

Task<> ExpiryMonitor::RunPurges() {
  while (true) {
    co_await runtime_.Sleep(kPurgeInterval);
    std::ignore = co_await PurgeSnapshots(ShardOptions::kDeletedSnapshotLifetime);
    co_await PurgeAuditRecords();
  }
}

// A failed proposal is ignored throughout: the next tick repeats it.
Task<> ExpiryMonitor::Run() {
  const Duration tick = std::min(kMaxTick, options_.attachment_timeout / 4);
  while (true) {
    co_await runtime_.Sleep(tick);
    co_await ExpireAttachments(tick);
    const std::vector<VolumeId> volumes = shard_.state().queries().ListVolumes();
    for (const VolumeId volume : volumes) {
      co_await ExpireVolumeSessions(volume, tick);
      co_await ExpireHold(volume, tick);
    }
    const auto is_gone = [&](const auto& entry) {
      return !shard_.state().queries().GetVolumeSummary(entry.first).ok();
    };
    std::erase_if(sessions_, is_gone);
    std::erase_if(listing_ages_, is_gone);
  }
}

Task<> ExpiryMonitor::ExpireAttachments(Duration tick) {
  std::map<Generation, Duration> silences;
  std::vector<ExpireAttachment> commands;
  for (const auto& [node, generation] : shard_.state().queries().GetAttachments()) {
    const Duration silence = silences[generation] = attachment_silences_[generation] + tick;
    if (silence > options_.attachment_timeout) commands.push_back({node, generation});
  }
  attachment_silences_ = std::move(silences);
  for (const ExpireAttachment& command : commands) {
    LogWarning("shard {}: fencing silent node {}, generation {}", shard_.group().id(), command.node,
               command.generation);
    ++runtime_.metrics().GetValue("shard_expired_attachments_total");
    std::ignore = co_await shard_.Propose(command);
  }
}

// Renewals and mutations name the sessions. So the store is scanned only before an expiry, and now and then for the
// sessions that have been silent from their start.
Task<> ExpiryMonitor::ExpireVolumeSessions(VolumeId volume, Duration tick) {
  auto& sessions = sessions_[volume];
  const auto [listing_age, is_first_tick] = listing_ages_.try_emplace(volume);
  bool needs_listing = is_first_tick || (listing_age->second += tick) >= options_.session_timeout / kListingsPerTimeout;
  for (auto& [id, session] : sessions) {
    session.silence += tick;
    needs_listing |= session.is_expiring || session.silence > options_.session_timeout;
  }
  if (!needs_listing) co_return;
  listing_age->second = {};
  const std::map<SessionId, Version> open_sessions = shard_.state().queries().ListSessions(volume);
  absl::erase_if(sessions, [&](const auto& entry) { return !open_sessions.contains(entry.first); });
  ExpireSessions command{volume};
  for (const auto& [id, opened_version] : open_sessions) {
    SessionState& session = sessions.try_emplace(id, tick).first->second;
    session.is_expiring = session.silence > options_.session_timeout;
    if (session.is_expiring) command.sessions.push_back(id);
  }
  if (command.sessions.empty() || !shard_.CheckStorage().ok()) co_return;
  LogInfo("volume {}: expiring {} silent sessions", volume, command.sessions.size());
  runtime_.metrics().GetValue("shard_expired_sessions_total") += command.sessions.size();
  std::ignore = co_await shard_.Propose(std::move(command));
}

Task<> ExpiryMonitor::ExpireHold(VolumeId volume, Duration tick) {
  const Result<VolumeSummary> summary = shard_.state().queries().GetVolumeSummary(volume);
  const std::optional<VolumeHold> hold = summary.ok() ? summary->hold : std::nullopt;
  if (!hold) {
    hold_ages_.erase(volume);
    co_return;
  }
  // The first tick that sees a hold does not count, since the hold may have just begun.
  auto& [hold_id, age] = hold_ages_[volume];
  age = std::exchange(hold_id, hold->hold_id) == hold->hold_id ? age + tick : Duration::zero();
  if (age < hold->timeout) co_return;
  ++runtime_.metrics().GetValue("shard_expired_holds_total");
  std::ignore = co_await shard_.Propose(ResumeVolumeCommand{shard_.group().id(), volume, hold->hold_id});
}

}  // namespace rowan
