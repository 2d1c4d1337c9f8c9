#include "meta/shard/recall_manager.h"

#include <algorithm>

#include "base/log.h"

namespace rowan {
namespace {

// A recall first checks its lease after every commit. One that takes longer than this checks at this interval.
constexpr Duration kPollInterval = 20ms;
constexpr size_t kInodesPerYield = 256;

}  // namespace

// The validity is safe while no leader's clock runs 25% faster than the holder's. A lock delegation also ends with its
// session, whose expiry each watch postpones.
RecallManager::RecallManager(Runtime& runtime, Shard& shard, const ShardOptions& options)
    : runtime_(runtime),
      shard_(shard),
      term_(shard.group().GetLeaderTerm()),
      validity_(std::min(kWriteLeaseDuration * 4 / 5, options.session_timeout / 2)),
      start_time_(runtime.Now()) {}

void RecallManager::Stop() {
  tasks_.Cancel();
  for (const auto& [key, holder] : holders_) {
    if (holder.watch) holder.watch->NotifyAll();
    for (const auto& [recall, result] : holder.recalls) result.Set(RecallState::kPending);
  }
}

std::vector<Recall> RecallManager::ListRecalls(const WatchRecallsRequest& watch) const {
  std::vector<Recall> recalls;
  const auto holder = holders_.find({watch.volume, watch.session});
  if (holder == holders_.end()) return recalls;
  for (const auto& [recall, result] : holder->second.recalls) {
    if (recalls.size() == kMaxRecallsPerNotice) break;
    recalls.push_back(recall);
  }
  return recalls;
}

Task<Result<std::vector<Result<RecallNotice>>>> RecallManager::HandleWatches(std::vector<WatchRecallsRequest> watches) {
  ForgetSilentHolders();
  const auto recalled = std::make_shared<WaitQueue>();
  bool waits = true;
  std::vector<Status> admissions;
  for (const WatchRecallsRequest& watch : watches) {
    admissions.push_back(
        shard_.state().queries().GetLastBreakVersion(watch.volume, watch.session, watch.principal).status());
    waits &= admissions.back().ok() && watch.waits && std::ranges::includes(watch.known_recalls, ListRecalls(watch));
    if (!admissions.back().ok()) continue;
    Holder& holder = holders_[{watch.volume, watch.session}];
    holder.watch_time = runtime_.Now();
    // An earlier watch may be the live one, if this one was delayed.
    if (const auto previous = std::exchange(holder.watch, recalled)) previous->NotifyAll();
  }
  if (waits) co_await WaitUntil(runtime_, *recalled, runtime_.Now() + kMaxRecallWait);
  co_return co_await shard_.ReadFresh([&](ShardState& state) -> Result<std::vector<Result<RecallNotice>>> {
    if (!IsLeader()) return shard_.group().MakeNotLeaderError();
    std::vector<Result<RecallNotice>> notices;
    for (const WatchRecallsRequest& watch : watches) {
      const Status& admission = admissions[notices.size()];
      const Result<Version> version = state.queries().GetLastBreakVersion(watch.volume, watch.session, watch.principal);
      if (!admission.ok() || !version.ok()) {
        notices.emplace_back(version.ok() ? MakeError(ErrorCode::kOverloaded) : version.status());
        continue;
      }
      RecallNotice notice{ListRecalls(watch), *version};
      // A notice that may omit recalls vouches for no lease.
      if (notice.recalls.size() < kMaxRecallsPerNotice) notice.validity = validity_;
      notices.emplace_back(std::move(notice));
    }
    return notices;
  });
}

Task<RecallState> RecallManager::HandleRecall(RecallRequest request, Duration timeout) {
  const TimePoint deadline = runtime_.Now() + timeout;
  const Result<std::vector<InodeId>> inodes = co_await ListRecalledFiles(request.volume, request.inode);
  // The query or mutation that the client now repeats reports the error.
  if (!inodes.ok()) co_return RecallState::kEnded;
  co_return co_await RecallFiles(request, *inodes, deadline);
}

Task<RecallState> RecallManager::RecallFiles(RecallRequest request, const std::vector<InodeId>& inodes,
                                             TimePoint deadline) {
  if (!IsLeader()) co_return RecallState::kPending;
  std::vector<RecallResult> results;
  for (const InodeId inode : inodes) {
    request.inode = inode;
    if (std::optional<RecallResult> result = StartRecall(request)) results.push_back(*std::move(result));
  }
  for (const RecallResult& result : results) {
    const Result<RecallState> state =
        co_await RunWithTimeout(runtime_, std::max(deadline - runtime_.Now(), Duration::zero()), result.Get());
    if (!state.ok() || *state != RecallState::kEnded) co_return state.ok() ? *state : RecallState::kPending;
  }
  co_return RecallState::kEnded;
}

Task<Status> RecallManager::RecallWriteLeases(VolumeId volume, InodeId inode) {
  const TimePoint deadline = runtime_.Now() + 2 * kWriteLeaseDuration;
  ROWAN_CO_ASSIGN_OR_RETURN(const VolumeSummary initial, shard_.state().queries().GetVolumeSummary(volume));
  ROWAN_CO_ASSIGN_OR_RETURN(const std::vector<InodeId> inodes, co_await ListRecalledFiles(volume, inode));
  co_await RecallFiles({.volume = volume}, inodes, deadline);
  // A recall also ends when a move freezes the volume, which may then return with its leases.
  ROWAN_CO_ASSIGN_OR_RETURN(const VolumeSummary current, shard_.state().queries().GetVolumeSummary(volume));
  const auto is_leased = [&](InodeId file) {
    return shard_.state().queries().FindLease(volume, file, LeaseKind::kWriteLease).has_value();
  };
  if (current.last_move_id == initial.last_move_id && std::ranges::none_of(inodes, is_leased)) co_return Status();
  co_return MakeError(ErrorCode::kUnavailable, "a host is still saving its buffered writes");
}

Task<Status> RecallManager::RecallUnlinkedFiles(VolumeId volume) {
  size_t count = 0;
  for (const InodeId inode : shard_.state().garbage().ListUnlinkedInodes(volume, SIZE_MAX)) {
    ROWAN_CO_RETURN_IF_ERROR(co_await RecallWriteLeases(volume, inode));
    if (++count % kInodesPerYield == 0) co_await runtime_.Yield();
  }
  co_return Status();
}

Task<Result<std::vector<InodeId>>> RecallManager::ListRecalledFiles(VolumeId volume, InodeId inode) {
  if (inode) co_return std::vector{inode};
  std::vector<InodeId> inodes;
  for (ListUnfinishedQuery query;; co_await runtime_.Yield()) {
    const Result<Answer> answer = shard_.state().queries().AnswerQuery({.view = {volume}, .query = query}).answer;
    ROWAN_CO_RETURN_IF_ERROR(answer);
    const auto& page = std::get<UnfinishedPage>(*answer);
    for (const UnfinishedFile& file : page.files) inodes.push_back(file.inode);
    if (page.next_cursor.empty()) co_return inodes;
    query.cursor = page.next_cursor;
  }
}

void RecallManager::StartRecallsFor(const Mutation& mutation) {
  if (const auto* set = std::get_if<SetLock>(&mutation.operation)) {
    StartRecall({mutation.volume, LeaseKind::kLockDelegation, set->inode}, mutation.session);
    if (IsCacheLock(set->lock.type)) {
      StartRecall({mutation.volume, LeaseKind::kWriteLease, set->inode}, mutation.session);
    }
  }
  // The sender's own allowances are recalled too.
  for (const InodeId inode : shard_.state().queries().ListBlockingAllowances(mutation, runtime_.GetWallTime())) {
    StartRecall({mutation.volume, LeaseKind::kWriteLease, inode});
  }
  for (const OperationTarget& target : GetProperties(mutation.operation).targets) {
    const Result<Answer> answer =
        shard_.state().queries().AnswerQuery({.view = {mutation.volume}, .query = MakeTargetQuery(target)}).answer;
    if (const Attributes* file = GetAttributes(answer)) {
      StartRecall({mutation.volume, LeaseKind::kWriteLease, file->inode}, mutation.session);
    }
  }
}

std::optional<RecallManager::RecallResult> RecallManager::StartRecall(const RecallRequest& request,
                                                                      SessionId requester) {
  const std::optional<HeldLease> lease =
      shard_.state().queries().FindLease(request.volume, request.inode, request.kind);
  if (!lease || lease->holder == requester || (request.max_epoch && lease->epoch > request.max_epoch)) {
    return std::nullopt;
  }
  const HolderKey key{request.volume, lease->holder};
  Holder& holder = holders_[key];
  const auto [entry, is_new] = holder.recalls.try_emplace({request.kind, request.inode, lease->epoch});
  if (is_new) {
    ++runtime_.metrics().GetValue("shard_recalls_total");
    if (holder.watch) holder.watch->NotifyAll();
    tasks_.Spawn(RunRecall(key, entry->first, entry->second));
  }
  return entry->second;
}

Task<> RecallManager::RunRecall(HolderKey key, Recall recall, RecallResult result) {
  const VolumeId volume = key.first;
  for (const TimePoint polling_time = runtime_.Now() + kPollInterval;;) {
    const std::optional<HeldLease> lease = shard_.state().queries().FindLease(volume, recall.inode, recall.kind);
    if (!lease || lease->epoch != recall.epoch || lease->holder != key.second) break;
    if (IsSilent(key) && recall.kind == LeaseKind::kLockDelegation) {
      result.Set(RecallState::kHolderSilent);
    } else if (IsSilent(key) && (co_await shard_.group().ConfirmLeadership()).ok() && IsSilent(key)) {
      // Every holder seems silent to a leader that was replaced during a pause. The count precedes the proposal, which
      // may commit without a result.
      LogInfo("volume {}: breaking the write lease of silent session {} on inode {}", volume, key.second, recall.inode);
      ++runtime_.metrics().GetValue("shard_write_lease_breaks_total");
      if ((co_await shard_.ProposeInTerm(term_, BreakWriteLeaseCommand{volume, recall.inode, recall.epoch})).ok()) {
        break;
      }
    }
    if (runtime_.Now() < polling_time) {
      co_await WaitUntil(runtime_, shard_.proposal_completed(), polling_time);
    } else {
      co_await runtime_.Sleep(kPollInterval);
    }
  }
  holders_[key].recalls.erase(recall);
  result.Set(RecallState::kEnded);
}

void RecallManager::RecordFlush(const Mutation& mutation) {
  const Operation& operation = mutation.operation;
  const auto* write = std::get_if<WriteData>(&operation);
  const bool is_flush = (write != nullptr && write->buffered) || std::holds_alternative<CommitAttributes>(operation) ||
                        std::holds_alternative<ReturnWriteLease>(operation);
  const auto holder = is_flush ? holders_.find({mutation.volume, mutation.session}) : holders_.end();
  if (holder != holders_.end()) holder->second.watch_time = runtime_.Now();
}

bool RecallManager::IsSilent(const HolderKey& key) {
  const TimePoint now = runtime_.Now();
  TimePoint silence_start_time = std::max(start_time_, holders_[key].watch_time);
  const Result<VolumeSummary> summary = shard_.state().queries().GetVolumeSummary(key.first);
  if (summary.ok() && summary->last_move_id) {
    silence_start_time =
        std::max(silence_start_time, arrival_times_.try_emplace(summary->last_move_id, now).first->second);
  }
  return now - silence_start_time >= kWriteLeaseDuration;
}

void RecallManager::ForgetSilentHolders() {
  const TimePoint now = runtime_.Now();
  if (now < next_sweep_time_) return;
  next_sweep_time_ = now + kWriteLeaseDuration;
  std::erase_if(holders_, [&](const auto& entry) {
    return entry.second.recalls.empty() && entry.second.watch_time < now - kWriteLeaseDuration;
  });
}

}  // namespace rowan
