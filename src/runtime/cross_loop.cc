#include "runtime/cross_loop.h"

#include <absl/cleanup/cleanup.h>

namespace rowan::internal {
namespace {

using RemoteFunction = absl::AnyInvocable<Task<>(void*)>;

// A flag that one loop sets and waits for.
struct Event {
  void Set() {
    is_set = true;
    waiters.NotifyAll();
  }

  bool is_set = false;
  WaitQueue waiters;
};

struct CallState {
  const std::shared_ptr<Mailbox> caller;
  // Of the caller's loop.
  Event answered;
  // Of the receiver's loop. The caller reads `outcome` once `answered` is set.
  Event completed_or_cancelled;
  ErrorCode outcome = ErrorCode::kUnavailable;
};

// Wakes the caller when it is destroyed, so that a call is also answered if it is discarded or cancelled.
class PendingAnswer {
 public:
  explicit PendingAnswer(std::shared_ptr<CallState> call) : call_(std::move(call)) {}
  PendingAnswer(PendingAnswer&&) = default;
  ~PendingAnswer() {
    if (call_ != nullptr) call_->caller->Post([call = call_] { call->answered.Set(); });
  }

  CallState& call() const { return *call_; }

 private:
  std::shared_ptr<CallState> call_;
};

Task<> RunFunction(CallState& call, RemoteFunction function, void* object) {
  co_await function(object);
  call.outcome = ErrorCode::kOk;
  call.completed_or_cancelled.Set();
}

Task<> ServeCall(PendingAnswer answer, RemoteFunction function, void* object) {
  CallState& call = answer.call();
  call.outcome = ErrorCode::kOutcomeUnknown;
  TaskGroup task;
  task.Spawn(RunFunction(call, std::move(function), object));
  while (!call.completed_or_cancelled.is_set) co_await call.completed_or_cancelled.waiters.Wait();
}

}  // namespace

Task<Status> CallReceiverObject(Runtime& caller, std::shared_ptr<ReceiverState> receiver, RemoteFunction function) {
  const auto call = std::make_shared<CallState>(caller.mailbox());
  receiver->mailbox->Post([receiver, answer = PendingAnswer(call), function = std::move(function)]() mutable {
    if (receiver->object == nullptr) return;
    receiver->calls.Spawn(ServeCall(std::move(answer), std::move(function), receiver->object));
  });
  const absl::Cleanup cancel_if_unanswered = [&] {
    if (!call->answered.is_set) receiver->mailbox->Post([call] { call->completed_or_cancelled.Set(); });
  };
  while (!call->answered.is_set) co_await call->answered.waiters.Wait();
  if (call->outcome == ErrorCode::kOk) co_return Status();
  co_return MakeError(call->outcome, "a component on another event loop has stopped");
}

}  // namespace rowan::internal
