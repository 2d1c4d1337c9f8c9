#include "fuse/write_back_queue.h"

#include <algorithm>

namespace rowan {
namespace {

// Only this many writes at the front of the queue are considered for starting.
constexpr size_t kMaxConcurrentWriteCount = 32;
// A write of this size gains nothing from waiting for more data.
constexpr size_t kFullWriteBytes = kMiB;
constexpr size_t kMinWriteCostBytes = 4 * kKiB;

}  // namespace

bool WriteBackQueue::QueuedWrite::CanAbsorb(const WriteData& next, size_t size) const {
  return !is_started && write.is_append == next.is_append &&
         write.clears_privilege_bits == next.clears_privilege_bits &&
         (next.is_append || next.offset == GetEndOffset()) && data.size() + size <= kMaxIoBytes;
}

bool WriteBackQueue::QueuedWrite::MustFollow(const QueuedWrite& earlier) const {
  if (write.is_append || earlier.write.is_append) return true;
  if (write.offset == earlier.GetEndOffset()) return data.size() < kFullWriteBytes;
  return write.offset < earlier.GetEndOffset() && earlier.write.offset < GetEndOffset();
}

Task<Status> WriteBackQueue::Add(WriteData write, Buffer data) {
  Semaphore::Permit permit = co_await memory_.Acquire(std::max(data.size(), kMinWriteCostBytes));
  ROWAN_CO_RETURN_IF_ERROR(error_);
  if (writes_.empty() || !writes_.back().CanAbsorb(write, data.size())) {
    writes_.push_back({.sequence = ++last_sequence_, .write = std::move(write)});
  }
  writes_.back().data.Append(std::move(data));
  writes_.back().permits.push_back(std::move(permit));
  StartReadyWrites();
  co_return Status{};
}

Task<> WriteBackQueue::Drain() {
  const uint64_t sequence = last_sequence_;
  while (!writes_.empty() && writes_.front().sequence <= sequence) co_await write_ended_.Wait();
}

void WriteBackQueue::StartReadyWrites() {
  auto queued = writes_.begin();
  for (size_t index = 0; index < kMaxConcurrentWriteCount && queued != writes_.end(); ++index, ++queued) {
    const auto is_blocking = [&](const QueuedWrite& earlier) { return queued->MustFollow(earlier); };
    if (queued->is_started || std::any_of(writes_.begin(), queued, is_blocking)) continue;
    queued->is_started = true;
    commits_.Spawn(Commit(queued));
  }
}

Task<> WriteBackQueue::Commit(std::list<QueuedWrite>::iterator queued) {
  if (error_.ok()) {
    Status status = co_await commit_(queued->write, queued->data);
    if (error_.ok()) error_ = std::move(status);
  }
  writes_.erase(queued);
  StartReadyWrites();
  write_ended_.NotifyAll();
}

}  // namespace rowan
