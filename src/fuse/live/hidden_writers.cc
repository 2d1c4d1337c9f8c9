#include "fuse/live/hidden_writers.h"

#include <algorithm>

namespace rowan {
namespace {

// The times in which the INTERRUPT follows the FLUSH of a dying thread that keeps its CPU, and of a preempted one.
constexpr Duration kImmediateInterruptDelay = 100us;
constexpr Duration kMaxInterruptDelay = 10ms;
constexpr Duration kSuspicionTimeout = 1s;
constexpr Duration kSignalHandlerTimeout = 1s;
constexpr size_t kMaxSignalHandlerCount = 1024;

}  // namespace

HiddenWriters::HiddenWriters(Runtime& runtime) : runtime_(runtime), signal_handlers_(kMaxSignalHandlerCount) {}

void HiddenWriters::RecordWrite(InodeId inode, uint64_t lock_owner) {
  writers_[inode][lock_owner] = false;
  RecordSurvival(lock_owner);
  ForgetNonWriters(inode);
  const auto is_helper = [inode](const auto& entry) {
    return entry.first.first == inode && entry.second.may_be_helper;
  };
  if (std::erase_if(suspects_, is_helper) > 0) suspects_changed_.NotifyAll();
}

Task<bool> HiddenWriters::RecordClose(fuse_req_t request, InodeId inode, uint64_t lock_owner) {
  // Without a WRITE, any holder may be the writer: mapped pages, copies and truncations name no lock owner.
  const auto writers = writers_.find(inode);
  const bool is_writer = writers != writers_.end();
  if (is_writer && !writers->second.contains(lock_owner)) co_return false;
  const bool may_be_helper = is_writer && std::exchange(writers->second[lock_owner], true);
  if (fuse_req_interrupted(request) == 0) co_await runtime_.Sleep(kImmediateInterruptDelay);
  const bool is_immediate = fuse_req_interrupted(request) != 0;
  if (!is_immediate) co_await runtime_.Sleep(kMaxInterruptDelay);
  if (fuse_req_interrupted(request) == 0) {
    RecordSurvival(lock_owner);
    ForgetNonWriters(inode);
    co_return false;
  }
  const TimePoint now = runtime_.Now();
  if (TimePoint* const deadline = signal_handlers_.Find(lock_owner); deadline != nullptr && now < *deadline) {
    *deadline = now + kSignalHandlerTimeout;
    co_return false;
  }
  const bool has_exited = is_writer && is_immediate;
  if (has_exited && !may_be_helper) co_return true;
  const Suspect suspect{now + kSuspicionTimeout, is_writer, may_be_helper};
  suspects_.try_emplace({inode, lock_owner}, suspect).first->second.has_exited |= has_exited;
  co_return false;
}

Task<bool> HiddenWriters::WaitForSuspects(InodeId inode) {
  while (true) {
    const auto found = suspects_.lower_bound({inode, 0});
    if (found == suspects_.end() || found->first.first != inode) co_return false;
    const TimePoint deadline = found->second.deadline;
    if (runtime_.Now() >= deadline) co_return true;
    co_await WaitUntil(runtime_, suspects_changed_, deadline);
  }
}

void HiddenWriters::ForgetFile(InodeId inode) {
  writers_.erase(inode);
  if (std::erase_if(suspects_, [inode](const auto& entry) { return entry.first.first == inode; }) > 0) {
    suspects_changed_.NotifyAll();
  }
}

void HiddenWriters::RecordSurvival(uint64_t lock_owner) {
  const TimePoint now = runtime_.Now();
  const auto is_refuted = [&](const auto& entry) {
    return entry.first.second == lock_owner && !entry.second.has_exited;
  };
  if (std::erase_if(suspects_, is_refuted) == 0) return;
  signal_handlers_.Insert(lock_owner, now + kSignalHandlerTimeout);
  suspects_changed_.NotifyAll();
}

// A holder that has not written is no suspect once another one writes the file, or closes it regularly.
void HiddenWriters::ForgetNonWriters(InodeId inode) {
  const auto is_non_writer = [inode](const auto& entry) {
    return entry.first.first == inode && !entry.second.is_writer;
  };
  if (std::erase_if(suspects_, is_non_writer) > 0) suspects_changed_.NotifyAll();
}

}  // namespace rowan
