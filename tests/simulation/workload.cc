#include "simulation/workload.h"

#include "base/log.h"

namespace rowan {

void WorkloadContext::ReportViolation(SimulatedClient& client, const std::string& message) {
  LogError("violation: {}", message);
  ADD_FAILURE() << client.host().name() << ": " << message;
}

bool WorkloadContext::CheckStatus(SimulatedClient& client, std::string_view operation, const Status& status) {
  if (status.ok()) return true;
  CountEvent(client, status.code == ErrorCode::kFenced ? "fenced_operations" : "failed_operations");
  const bool is_floor_stalled = status.code == ErrorCode::kIoError && status.message.ends_with("the disk is stalled") &&
                                cluster().runtime().Now() <= slow_disk_end_times[client.host().name()];
  const bool is_caused_by_fault =
      IsRetryable(status.code) || (allows_full_disks && status.code == ErrorCode::kNoSpace) || is_floor_stalled;
  if (expects_success || !is_caused_by_fault) {
    ReportViolation(client, fmt::format("{} failed with {}: {}", operation, GetErrorName(status.code), status));
  }
  return false;
}

Task<> WorkloadContext::CheckSessionHasExpired(SimulatedClient& client, SessionId session, std::string operation) {
  // The client learns of an expiry with its next mutation.
  const Result<MutationResult> probe = co_await client.volume().Mutate(CloseFile{kRootInode});
  if (probe.ok() && client.volume().session() == session) {
    ReportViolation(client, fmt::format("{} is stale, although session {} is open", operation, session));
  }
}

}  // namespace rowan
