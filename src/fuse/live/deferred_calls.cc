#include "fuse/live/deferred_calls.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/stat.h>

#include "rpc/schema/volume_drain.h"

namespace rowan {
namespace {

constexpr size_t kMaxCallCount = 16384;
// Longer than the hold for a snapshot.
constexpr Duration kCreationHoldTimeout = 30ms;
// A drain admits the removal of an open file only after it has deferred that same mutation for 0.3 s.
constexpr Duration kNameChangeHoldTimeout = 600ms;
constexpr Duration kPathWalkTimeout = 5s;
// smbd polls each second, for a minute.
constexpr Duration kMaxPollInterval = 5s;
constexpr Duration kMaxPollDuration = 45s;

struct RetainedCall {
  pid_t thread_id = 0;
  VolumeId volume;
};

// A drain defers this creation like any other, but it can never succeed.
Task<Status> SendProbe(VolumeClient& client) {
  const CreateInode probe{.directory = kDrainProbeDirectory, .name = "probe", .mode = S_IFREG};
  co_return (co_await client.Mutate(probe)).status();
}

Task<bool> IsDeferring(VolumeClient& client, Duration hold_timeout) {
  co_return (co_await client.RunWithHoldTimeout(hold_timeout, SendProbe(client))).code == ErrorCode::kVolumeHeld;
}

}  // namespace

DeferredCalls::DeferredCalls(FuseConnection& connection)
    : connection_(connection),
      repeated_calls_(kMaxCallCount),
      call_records_(kMaxCallCount),
      polled_opens_(kMaxCallCount) {
  for (RetainedRecord& record : connection.retained_memory().TakeInheritedRecords(RecordKind::kRepeatedCall)) {
    const auto call = record.Load<RetainedCall>();
    repeated_calls_.Insert(call.thread_id, {call.volume});
    call_records_.Insert(call.thread_id, std::move(record));
  }
}

Task<Status> DeferredCalls::RunUnlessHeld(pid_t thread_id, VolumeClient& client, Duration hold_timeout,
                                          Task<Status> handler) {
  const bool is_repeated = repeated_calls_.Find(thread_id) != nullptr;
  if (is_repeated) repeated_calls_.Erase(thread_id);
  if (!is_repeated && !client.mutation_journal().HasInheritedMutation()) {
    co_return co_await client.RunWithHoldTimeout(hold_timeout, std::move(handler));
  }
  const Status status = co_await handler;
  // The reply has been sent, so the thread may already be repeating its next call.
  if (repeated_calls_.Find(thread_id) == nullptr) call_records_.Erase(thread_id);
  co_return status;
}

void DeferredCalls::RecordRepetition(pid_t thread_id, const VolumeClient& client) {
  repeated_calls_.Insert(thread_id, {client.volume().id});
  call_records_.Insert(thread_id, {&connection_.retained_memory(), RecordKind::kRepeatedCall})
      .Store(RetainedCall{thread_id, client.volume().id});
}

Status DeferredCalls::RequestRepetition(pid_t thread_id, const VolumeClient& client) {
  RecordRepetition(thread_id, client);
  return MakeError(ErrorCode::kStale);
}

Task<Status> DeferredCalls::RunCreation(fuse_req_t request, VolumeClient& client, std::string name, int flags,
                                        Task<Status> handler) {
  const pid_t thread_id = fuse_req_ctx(request)->pid;
  const Status status = co_await RunUnlessHeld(thread_id, client, kCreationHoldTimeout, std::move(handler));
  if (status.code != ErrorCode::kVolumeHeld) co_return status;
  if (IsSambaOpen(thread_id, flags) && MayPollAgain(thread_id, name)) co_return MakeError(ErrorCode::kWouldBlock);
  co_return RequestRepetition(thread_id, client);
}

Task<Status> DeferredCalls::RunNameChange(fuse_req_t request, VolumeClient& client, Task<Status> handler) {
  const pid_t thread_id = fuse_req_ctx(request)->pid;
  const Status status = co_await RunUnlessHeld(thread_id, client, kNameChangeHoldTimeout, std::move(handler));
  co_return status.code == ErrorCode::kVolumeHeld ? RequestRepetition(thread_id, client) : status;
}

Task<Status> DeferredCalls::RunSambaOpen(fuse_req_t request, VolumeClient& client, uint64_t node,
                                         Task<Status> handler) {
  // No name has a slash.
  if (co_await IsDeferring(client, kCreationHoldTimeout) &&
      MayPollAgain(fuse_req_ctx(request)->pid, fmt::format("/{}", node))) {
    co_return MakeError(ErrorCode::kWouldBlock);
  }
  co_return co_await handler;
}

bool DeferredCalls::IsSambaOpen(pid_t thread_id, int flags) {
  return (flags & O_NONBLOCK) != 0 && connection_.inspector().IsSambaServer(thread_id);
}

bool DeferredCalls::MayPollAgain(pid_t thread_id, const std::string& name) {
  const TimePoint now = connection_.runtime().Now();
  const PolledOpen* previous = polled_opens_.Find({thread_id, name});
  const bool is_same_open = previous != nullptr && now < previous->last_time + kMaxPollInterval;
  const TimePoint first_time = is_same_open ? previous->first_time : now;
  polled_opens_.Insert({thread_id, name}, {first_time, now});
  return now < first_time + kMaxPollDuration;
}

bool DeferredCalls::ShouldWait(pid_t thread_id, const VolumeClient& client) {
  RepeatedCall* call = repeated_calls_.Find(thread_id);
  return call != nullptr && call->volume == client.volume().id && !std::exchange(call->has_waited, true);
}

bool DeferredCalls::IsRepeating(pid_t thread_id, const VolumeClient& client) {
  const RepeatedCall* call = repeated_calls_.Find(thread_id);
  return call != nullptr && call->volume == client.volume().id && connection_.runtime().Now() < call->walk_deadline;
}

Task<Status> DeferredCalls::WaitAndRepeat(fuse_req_t request, VolumeClient& client) {
  const pid_t thread_id = fuse_req_ctx(request)->pid;
  // A signal that cancels this wait ends the call, so the thread's next one is no repetition.
  absl::Cleanup forget_call = [&] { repeated_calls_.Erase(thread_id); };
  for (bool is_deferring = true; is_deferring;) is_deferring = co_await IsDeferring(client, kNameChangeHoldTimeout);
  std::move(forget_call).Cancel();
  if (RepeatedCall* call = repeated_calls_.Find(thread_id)) {
    call->walk_deadline = connection_.runtime().Now() + kPathWalkTimeout;
  }
  connection_.DispatchAgain(request);
  co_return Status{};
}

}  // namespace rowan
