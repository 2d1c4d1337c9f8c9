#include "meta/shard/lock_queues.h"

#include <algorithm>

#include "rpc/schema/lock_list.h"

namespace rowan {
namespace {

constexpr size_t kMaxWaiterCount = 256 * 1024;
// Also the timeout of a turn. The checks find the locks that end without a mutation of their file, as with a session.
constexpr Duration kCheckInterval = 100ms;
// For this long after its request has ended, a waiter keeps its position.
constexpr Duration kPositionRetention = 1s;
// A waiter is compared with this many other locks before the shard's records are read for it.
constexpr size_t kMaxComparedLockCount = 16;

bool HaveSameRange(const FileLock& left, const FileLock& right) {
  return left.first_offset == right.first_offset && left.last_offset == right.last_offset;
}

Task<Result<bool>> WaitForTurn(Runtime& runtime, Future<Result<bool>> result) {
  std::ignore = co_await RunWithTimeout(runtime, kMaxLockWait, result.Get());
  result.Set(false);
  co_return co_await result.Get();
}

}  // namespace

LockQueues::LockQueues(Runtime& runtime, Shard& shard, RecallManager& recalls)
    : runtime_(runtime), shard_(shard), recalls_(recalls) {}

LockQueues::~LockQueues() {
  for (const auto& [file, queue] : queues_) {
    for (const Waiter& waiter : queue.waiters) waiter.result.Set(MakeError(ErrorCode::kNotLeader));
  }
}

Task<Result<bool>> LockQueues::Wait(const WaitForLockRequest& request) {
  const FileLock& lock = request.lock;
  const Future<Result<bool>> result;
  if (const Status status = ValidateLock(lock); !status.ok()) {
    result.Set(status);
  } else if (!shard_.state().queries().HasSession(request.volume, request.session, request.principal)) {
    result.Set(MakeError(ErrorCode::kSessionExpired));
  } else if (waiter_count_ >= kMaxWaiterCount) {
    result.Set(MakeError(ErrorCode::kBusy, "{} hosts wait for locks", waiter_count_));
  }
  if (result.is_set()) return result.Get();

  const auto [entry, is_new] = queues_.try_emplace({request.volume, request.inode});
  if (is_new) tasks_.Spawn(RunQueue(entry->first));
  Queue& queue = entry->second;
  const OwnerId owner{request.session, lock.owner, lock.is_flock};
  const auto [first, last] = queue.positions.equal_range(owner);
  auto position = std::find_if(first, last, [&](const auto& known) { return HaveSameRange(known.second->lock, lock); });
  if (position == last) {
    position = queue.positions.emplace(owner, queue.waiters.emplace(queue.waiters.end()));
    ++waiter_count_;
  }
  Waiter& waiter = *position->second;
  waiter.result.Set(false);
  waiter = {request.session, lock, result, runtime_.Now()};
  // Behind a long queue, a free lock is found by the next check.
  if (queue.waiters.size() <= kMaxComparedLockCount) {
    queue.has_changed = true;
    queue.changed.NotifyAll();
  }
  return WaitForTurn(runtime_, result);
}

void LockQueues::HandleMutations(std::span<const Mutation> mutations, std::span<const Result<MutationResult>> results) {
  if (queues_.empty()) return;
  for (size_t index = 0; index < mutations.size(); ++index) {
    const Mutation& mutation = mutations[index];
    const auto* set = std::get_if<SetLock>(&mutation.operation);
    const auto* returned = std::get_if<ReturnLockDelegation>(&mutation.operation);
    if (set == nullptr && returned == nullptr) continue;
    const auto found = queues_.find({mutation.volume, set != nullptr ? set->inode : returned->inode});
    if (found == queues_.end()) continue;
    Queue& queue = found->second;
    queue.has_changed = true;
    queue.changed.NotifyAll();
    if (set == nullptr || set->lock.type == LockType::kUnlocked) continue;
    const auto [first, last] = queue.positions.equal_range({mutation.session, set->lock.owner, set->lock.is_flock});
    const auto position =
        std::find_if(first, last, [&](const auto& known) { return HaveSameRange(known.second->lock, set->lock); });
    if (position == last) continue;
    if (std::exchange(position->second->turn_time, std::nullopt)) queue.turn_limit = 1;
    // Otherwise another host has been faster, and the waiter keeps its position.
    if (results[index].ok()) RemoveWaiter(queue, position->second);
  }
}

void LockQueues::RemoveWaiter(Queue& queue, std::list<Waiter>::iterator waiter) {
  const auto [first, last] = queue.positions.equal_range({waiter->session, waiter->lock.owner, waiter->lock.is_flock});
  queue.positions.erase(std::find_if(first, last, [&](const auto& known) { return known.second == waiter; }));
  waiter->result.Set(false);
  queue.waiters.erase(waiter);
  --waiter_count_;
}

Task<> LockQueues::RunQueue(FileId file) {
  Queue& queue = queues_.at(file);
  while (true) {
    queue.has_changed = false;
    const TestLockQuery test{file.second, SessionId(), {.type = LockType::kShared}};
    co_await shard_.group().PreloadRecords(
        [&] { shard_.state().queries().AnswerQuery({.view = {file.first}, .query = test}); });
    RemoveExpiredWaiters(queue);
    if (queue.waiters.empty()) break;
    StartTurns(file, queue);
    if (!queue.has_changed) co_await WaitUntil(runtime_, queue.changed, runtime_.Now() + kCheckInterval);
  }
  queues_.erase(file);
}

void LockQueues::RemoveExpiredWaiters(Queue& queue) {
  const TimePoint now = runtime_.Now();
  for (auto next = queue.waiters.begin(); next != queue.waiters.end();) {
    const auto waiter = next++;
    const bool is_turn_unused = waiter->turn_time && *waiter->turn_time <= now - kCheckInterval;
    if (is_turn_unused) ++queue.turn_limit;
    if (is_turn_unused || waiter->request_time <= now - kMaxLockWait - kPositionRetention) RemoveWaiter(queue, waiter);
  }
}

// A lock of another owner conflicts in the same way whichever session has it.
void LockQueues::StartTurns(FileId file, Queue& queue) {
  const auto& [volume, inode] = file;
  LockList held_locks;  // Some of them.
  LockList turns;       // Some of them.
  const auto add_lock = [](LockList& locks, const FileLock& lock) {
    if (locks.size() < kMaxComparedLockCount) locks.push_back(lock);
  };
  size_t turn_count = 0;
  for (const Waiter& waiter : queue.waiters) {
    if (!waiter.turn_time) continue;
    add_lock(turns, waiter.lock);
    ++turn_count;
  }
  if (const auto delegation = shard_.state().queries().FindLease(volume, inode, LeaseKind::kLockDelegation)) {
    // Its holder knows when its own waiters can have the lock.
    const auto needs_recall = [&](const Waiter& waiter) {
      return waiter.session != delegation->holder && !waiter.result.is_set();
    };
    if (std::ranges::any_of(queue.waiters, needs_recall)) {
      recalls_.StartRecallsFor({.volume = volume, .operation = SetLock{inode}});
    }
    return;
  }
  for (Waiter& waiter : queue.waiters) {
    if (waiter.result.is_set() || FindConflictInSession(held_locks, waiter.lock).type != LockType::kUnlocked ||
        (turn_count >= queue.turn_limit &&
         FindConflictWithSession(turns, waiter.lock, /*is_first_lock=*/false).type != LockType::kUnlocked)) {
      continue;
    }
    const TestLockQuery test{inode, waiter.session, waiter.lock};
    const Result<Answer> answer = shard_.state().queries().AnswerQuery({.view = {volume}, .query = test}).answer;
    if (!answer.ok()) {
      waiter.result.Set(answer.status());
      continue;
    }
    if (const auto& conflict = std::get<FileLock>(*answer); conflict.type != LockType::kUnlocked) {
      add_lock(held_locks, conflict);
      continue;
    }
    waiter.turn_time = runtime_.Now();
    waiter.result.Set(true);
    add_lock(turns, waiter.lock);
    ++turn_count;
  }
}

}  // namespace rowan
