// Objects on other event loops of the same process, and calls to them.
//
// An object belongs to one loop, and other loops reach it only through a Remote. A function that is sent to another
// loop must own what it uses, because its sender may be cancelled or destroyed at any time. Values and Buffers may
// cross loops; a Task, Future, WaitQueue, Semaphore or File may not. The functions that one loop sends to another start
// in the order in which they were sent.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <type_traits>

#include "base/status.h"
#include "runtime/loop.h"
#include "runtime/runtime.h"

namespace rowan {
namespace internal {

// Other loops use only `mailbox`.
struct ReceiverState {
  void Close() {
    object = nullptr;
    calls.Cancel();
  }

  const std::shared_ptr<Mailbox> mailbox;
  void* object = nullptr;
  TaskGroup calls;
};

// Succeeds if the task of `function` has completed.
Task<Status> CallReceiverObject(Runtime& caller, std::shared_ptr<ReceiverState> receiver,
                                absl::AnyInvocable<Task<>(void* object)> function);

}  // namespace internal

// A reference to an object of type T on some loop. Any thread may copy and use it, also after the object's destruction.
template <typename T>
class Remote {
 public:
  explicit Remote(std::shared_ptr<internal::ReceiverState> receiver) : receiver_(std::move(receiver)) {}

  // Runs `function`, which is callable as Task<Status>(T&) or Task<Result<R>>(T&), on the object's loop. It lives until
  // its task ends, so it may be a coroutine lambda with captures. `caller` is the calling loop's runtime. Cancelling
  // the returned task cancels the remote one a little later. If the object is destroyed, the call fails with
  // kUnavailable, or with kOutcomeUnknown if it had started.
  template <typename Function>
  std::invoke_result_t<Function&, T&> Call(Runtime& caller, Function function) const {
    return AwaitCall(caller, receiver_, std::move(function));
  }

  // As Call, but a caller on the object's own loop runs `function` directly, so there the object must outlive the task.
  template <typename Function>
  std::invoke_result_t<Function&, T&> CallOrRun(Runtime& caller, Function function) const {
    if (caller.mailbox() != receiver_->mailbox || receiver_->object == nullptr) {
      return Call(caller, std::move(function));
    }
    return RunDirectly(*static_cast<T*>(receiver_->object), std::move(function));
  }

  // Runs `function`, which is callable as void(T&), on the object's loop, unless the object is destroyed first.
  template <typename Function>
  void Post(Function function) const {
    receiver_->mailbox->Post([receiver = receiver_, function = std::move(function)]() mutable {
      if (receiver->object != nullptr) function(*static_cast<T*>(receiver->object));
    });
  }

 private:
  template <typename Function>
  static std::invoke_result_t<Function&, T&> RunDirectly(T& object, Function function) {
    co_return co_await function(object);
  }

  template <typename Function, typename CallTask = std::invoke_result_t<Function&, T&>>
  static CallTask AwaitCall(Runtime& caller, std::shared_ptr<internal::ReceiverState> receiver, Function function) {
    const auto result = std::make_shared<std::optional<decltype(std::declval<CallTask>().await_resume())>>();
    ROWAN_CO_RETURN_IF_ERROR(co_await internal::CallReceiverObject(
        caller, std::move(receiver), [function = std::move(function), result](void* object) mutable {
          return internal::StoreResult(function(*static_cast<T*>(object)), *result);
        }));
    auto& value = *result;
    ROWAN_CHECK(value.has_value());
    co_return *std::move(value);
  }

  std::shared_ptr<internal::ReceiverState> receiver_;
};

// Lets other loops call `object`, which belongs to the loop of `runtime`. Its destructor cancels the calls in progress,
// so like a TaskGroup it follows the members that they use.
template <typename T>
class CallReceiver {
 public:
  CallReceiver(Runtime& runtime, T& object)
      : state_(std::make_shared<internal::ReceiverState>(runtime.mailbox(), &object)) {}
  CallReceiver(const CallReceiver&) = delete;
  CallReceiver& operator=(const CallReceiver&) = delete;
  ~CallReceiver() { Close(); }

  Remote<T> remote() const { return Remote<T>(state_); }
  // From now on, callers find the object destroyed.
  void Close() { state_->Close(); }

 private:
  const std::shared_ptr<internal::ReceiverState> state_;
};

// Owns an event loop and one object of type T, which is constructed and destroyed on that loop.
template <typename T>
class LoopOwner {
 public:
  // `create` is callable as std::unique_ptr<T>(RuntimeType&), and receives the new loop's runtime. It runs before any
  // call through remote(). See Runtime::StartLoop for `thread_name` and the errors.
  template <typename RuntimeType, typename Factory>
  static Result<std::unique_ptr<LoopOwner>> Start(RuntimeType& parent, const std::string& thread_name, Factory create) {
    ROWAN_ASSIGN_OR_RETURN(std::unique_ptr<ChildLoop> loop, parent.StartLoop(thread_name));
    std::unique_ptr<LoopOwner> owner(new LoopOwner(std::move(loop)));
    owner->receiver_->mailbox->Post([self = owner.get(), create = std::move(create)]() mutable {
      self->object_ = create(static_cast<RuntimeType&>(self->loop_->runtime()));
      self->receiver_->object = self->object_.get();
    });
    return owner;
  }

  // Cancels the calls in progress, and blocks until the object has been destroyed.
  ~LoopOwner() {
    loop_->Stop([this] {
      receiver_->Close();
      object_.reset();
    });
  }

  Remote<T> remote() const { return Remote<T>(receiver_); }

 private:
  explicit LoopOwner(std::unique_ptr<ChildLoop> loop)
      : loop_(std::move(loop)), receiver_(std::make_shared<internal::ReceiverState>(loop_->runtime().mailbox())) {}

  const std::unique_ptr<ChildLoop> loop_;
  const std::shared_ptr<internal::ReceiverState> receiver_;
  // Only the owned loop uses it.
  std::unique_ptr<T> object_;
};

}  // namespace rowan
