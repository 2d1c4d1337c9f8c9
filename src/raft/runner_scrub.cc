// GroupRunner's scrub, which finds latent damage while the peers can still replace it.
#include "base/log.h"
#include "raft/group_runner.h"

namespace rowan {
namespace {

constexpr Duration kScrubPartInterval = 1s;

}  // namespace

Task<> GroupRunner::RunScrubs() {
  Runtime& runtime = host_.runtime;
  // A random start spreads the groups' passes, and reaches a member that restarts more often than the interval.
  Duration delay = runtime.GetRandomDuration(host_.options.scrub_interval);
  while (is_running()) {
    co_await WaitUntil(runtime, failed_, runtime.Now() + delay);
    Result<bool> is_pass_complete = co_await ScrubStorePart();
    if (!is_pass_complete.ok()) co_return Fail(is_pass_complete.status());
    delay = *is_pass_complete ? host_.options.scrub_interval : kScrubPartInterval;
    if (!*is_pass_complete || !is_running()) continue;
    if (const Status status = co_await ScrubLog(); !status.ok()) {
      co_return Fail({ErrorCode::kIoError, status.ToString()});
    }
    CountEvent("raft_scrub_passes_total");
  }
}

Task<Result<bool>> GroupRunner::ScrubStorePart() {
  const Semaphore::Permit permit = co_await store_mutex_.Acquire();
  if (!is_running()) co_return true;
  co_return co_await state_->store.records->VerifyNextPart();
}

// Memory has everything that the damaged records held. A checkpoint replaces their entries, and the next record repeats
// the hard state.
Task<Status> GroupRunner::ScrubLog() {
  ROWAN_CO_ASSIGN_OR_RETURN(const uint64_t damaged_count, co_await log_->FindDamagedRecords());
  if (damaged_count == 0 || !is_running()) co_return Status();
  LogError("group {}: {} records of the log are corrupt; writing their content again", config_.id, damaged_count);
  CountEvent("raft_log_repairs_total");
  core_->RewriteHardState();
  required_checkpoint_index_ = state_->applied.index;
  checkpoint_needed_.NotifyAll();
  ScheduleStep();
  co_return Status();
}

}  // namespace rowan
