#include "client/session/recall_watcher.h"

#include <algorithm>

namespace rowan {
namespace {

constexpr Duration kIdleTimeout = 60s;
constexpr Duration kFirstAnswerTimeout = 100ms;
constexpr Duration kRetryInterval = 200ms;
// On a slow link, a watch can wait for seconds behind a large frame or for a retransmission.
constexpr Duration kHeartbeatDelay = kMaxRecallWait + 500ms;
constexpr Duration kHeartbeatInterval = 500ms;
// A single `ls -l` from another host should cost a renderer little, and files that hosts keep sharing should stay
// written through.
constexpr Duration kMinSharingBackoff = 20ms;
constexpr Duration kMaxSharingBackoff = 10s;
constexpr size_t kMaxSharedFileCount = 4096;

}  // namespace

RecallWatcher::RecallWatcher(ServerPool& pool, VolumeId volume, std::function<SessionId()> get_session,
                             std::function<void(const RecallNotice&)> on_notice)
    : pool_(pool),
      volume_(volume),
      get_session_(std::move(get_session)),
      on_notice_(std::move(on_notice)),
      shared_files_(kMaxSharedFileCount) {}

Task<bool> RecallWatcher::ShouldRequestLease(LeaseKind kind, InodeId inode) {
  Runtime& runtime = pool_.runtime();
  const Sharing* sharing = shared_files_.Find({kind, inode});
  if (sharing != nullptr && runtime.Now() < sharing->time + sharing->backoff) co_return false;
  KeepWatching();
  if (!AreLeasesValid(get_session_()) && runtime.Now() < first_answer_deadline_) {
    co_await WaitUntil(runtime, answered_, first_answer_deadline_);
  }
  co_return AreLeasesValid(get_session_());
}

void RecallWatcher::KeepWatching() {
  use_time_ = pool_.runtime().Now();
  if (watches_.size() > 0) return;
  first_answer_deadline_ = use_time_ + kFirstAnswerTimeout;
  watches_.Spawn(RunWatches());
}

void RecallWatcher::RecordSharing(LeaseKind kind, InodeId inode) {
  const TimePoint now = pool_.runtime().Now();
  const Sharing* previous = shared_files_.Find({kind, inode});
  // The lease was not worth its recall if it lasted only a few times as long as the wait for it.
  const bool is_repeated = previous != nullptr && now < previous->time + 8 * previous->backoff;
  shared_files_.Insert({kind, inode},
                       {now, is_repeated ? std::min(2 * previous->backoff, kMaxSharingBackoff) : kMinSharingBackoff});
}

bool RecallWatcher::AreLeasesValid(SessionId session) const {
  return session == watched_session_ && !expiry_.HasPassed(pool_, kWriteLeaseDuration);
}

Task<> RecallWatcher::RunWatches() {
  Runtime& runtime = pool_.runtime();
  std::vector<Recall> known_recalls;
  std::optional<ServerPool::Attempts> attempts(pool_);
  heartbeat_time_ = runtime.Now() + kHeartbeatDelay;
  TaskGroup heartbeats;
  heartbeats.Spawn(SendHeartbeats());
  while (runtime.Now() < use_time_ + kIdleTimeout) {
    const SessionId session = get_session_();
    const LeaseExpiry renewal = LeaseExpiry::ReadClocks(pool_);
    const bool waits = AreLeasesValid(session) && expiry_.time > runtime.Now() + 2 * kMaxRecallWait;
    const WatchRecallsRequest request{volume_, session, waits, known_recalls};
    Result<RecallNotice> notice = co_await attempts->Call(request);
    if (!notice.ok() && co_await attempts->PrepareRetry(notice.status())) continue;
    const bool is_brief = !notice.ok() || notice->validity <= 2 * kMaxRecallWait + kRetryInterval;
    if (notice.ok()) {
      watched_session_ = session;
      heartbeat_time_ = runtime.Now() + kHeartbeatDelay;
      expiry_ = renewal.Extend(notice->validity);
      ApplyNotice(*std::move(notice), known_recalls);
    }
    if (is_brief) co_await runtime.Sleep(kRetryInterval);
    attempts.emplace(pool_);
  }
}

// Their answers are ignored. Without an answered watch the leases become invalid, and the client then returns them all.
Task<> RecallWatcher::SendHeartbeats() {
  Runtime& runtime = pool_.runtime();
  const auto send_heartbeat = [this]() -> Task<> {
    const WatchRecallsRequest request{volume_, get_session_()};
    std::ignore = co_await pool_.rpc_client().Call(pool_.GetAlternativeAddress(), request, kWriteLeaseDuration);
  };
  for (TaskGroup calls;;) {
    while (runtime.Now() < heartbeat_time_) co_await runtime.Sleep(heartbeat_time_ - runtime.Now());
    heartbeat_time_ = runtime.Now() + kHeartbeatInterval;
    if (pool_.rpc_client().IsCongested()) calls.Spawn(send_heartbeat());
  }
}

void RecallWatcher::ApplyNotice(RecallNotice notice, std::vector<Recall>& known_recalls) {
  const std::vector<Recall> previous_recalls = std::exchange(known_recalls, notice.recalls);
  std::erase_if(notice.recalls,
                [&](const Recall& recall) { return std::ranges::binary_search(previous_recalls, recall); });
  highest_named_epoch_ = std::max(highest_named_epoch_, notice.last_break_version);
  for (const Recall& recall : notice.recalls) {
    highest_named_epoch_ = std::max(highest_named_epoch_, recall.epoch);
    RecordSharing(recall.kind, recall.inode);
  }
  on_notice_(notice);
  answered_.NotifyAll();
}

}  // namespace rowan
