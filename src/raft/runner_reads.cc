// How GroupRunner keeps its event loop from waiting for the state machine's disk reads (journal/group-loops.md).
#include <absl/cleanup/cleanup.h>

#include "raft/group_runner.h"

namespace rowan {
namespace {

// Each attempt finds one more level of dependent records, or one more part of a scan. After the last, the reads block,
// so that they end even if the cache is too small for them or the disk fails.
constexpr int kMaxAttemptCount = 16;
// A large load completes in batches, so that it neither looks like a stalled disk nor delays other loads.
constexpr ptrdiff_t kMaxBatchReadCount = 256;
// Preloading decodes each entry twice, which a shard whose records are all in memory should not pay for.
constexpr Duration kPreloadDuration = 1s;

}  // namespace

Task<Status> GroupRunner::RunReads(std::function<void()> read) {
  for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    std::vector<KeyValueRead> misses = state_->cache.RunWithoutDisk(read);
    if (misses.empty()) co_return Status();
    ROWAN_CO_RETURN_IF_ERROR(co_await RunUntilFirstCompletes(LoadRecords(std::move(misses)), FailOnLeadershipChange()));
  }
  read();
  co_return Status();
}

Task<Status> GroupRunner::LoadRecords(std::vector<KeyValueRead> reads) {
  disk_use_end_time_ = host_.runtime.Now() + kPreloadDuration;
  host_.runtime.metrics().GetValue("raft_background_reads_total") += reads.size();
  ++pending_load_count_;
  const absl::Cleanup end_load = [this] {
    --pending_load_count_;
    time_without_completed_load_ = {};
  };
  for (auto first = reads.begin(); first != reads.end();) {
    const auto last = first + std::min(reads.end() - first, kMaxBatchReadCount);
    co_await state_->store.records->LoadIntoCache({std::move_iterator(first), std::move_iterator(last)});
    time_without_completed_load_ = {};
    first = last;
  }
  co_return Status();
}

// A leader whose disk is stalled hands over, and its callers should follow.
Task<Status> GroupRunner::FailOnLeadershipChange() {
  co_await leadership_changed_.Wait();
  co_return MakeNotLeaderError();
}

bool GroupRunner::IsDiskInUse() {
  if (const uint64_t count = state_->observed_store.TakeBlockingReadCount(); count > 0) {
    host_.runtime.metrics().GetValue("raft_blocking_reads_total") += count;
    disk_use_end_time_ = host_.runtime.Now() + kPreloadDuration;
  }
  return host_.runtime.Now() < disk_use_end_time_;
}

Task<> GroupRunner::PreloadRecords(std::function<void()> read) {
  if (IsDiskInUse()) std::ignore = co_await RunReads(std::move(read));
}

LogIndex GroupRunner::PreloadEntries(LogIndex last_index) {
  if (preloaded_index_ > state_->applied.index) return std::min(last_index, preloaded_index_);
  if (entry_preload_.size() == 0) {
    if (!IsDiskInUse()) return last_index;
    entry_preload_.Spawn(RunEntryPreload(last_index));
  }
  return state_->applied.index;
}

Task<> GroupRunner::RunEntryPreload(LogIndex last_index) {
  // A snapshot or a storage error may replace the state and the log between two attempts.
  const Status status = co_await RunReads([&] {
    if (!is_running() || !has_store()) return;
    for (LogIndex index = state_->applied.index + 1; index <= std::min(last_index, core_->commit_index()); ++index) {
      const Buffer* command = std::get_if<Buffer>(&core_->log().GetEntry(index).content);
      if (command != nullptr) state_->machine->TouchRecords(*command);
    }
  });
  if (status.ok()) preloaded_index_ = last_index;
  ScheduleStep();
}

}  // namespace rowan
