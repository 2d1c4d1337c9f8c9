#include "runtime/task.h"

namespace rowan {
namespace {

thread_local internal::IntrusiveList<Waiter> ready_queue;

// When a batch completes, many tasks become ready whose frames have left the CPU's cache. The frames of the next task,
// and the waiter after that, are loaded while the current task runs (journal/read-path.md).
void PrefetchFrames(const Waiter& waiter) {
  for (const internal::FrameLines lines : waiter.frames) {
    if (lines == 0) break;
    internal::PrefetchFrame(lines);
  }
}

void PrefetchWaiter(const Waiter& waiter) {
  __builtin_prefetch(&waiter);
  __builtin_prefetch(&waiter.frames[waiter.frames.size() / 2]);
  __builtin_prefetch(&waiter.frames.back());
}

}  // namespace

void Waiter::Schedule() {
  unlink();
  ready_queue.push_back(*this);
}

void Waiter::RecordFrames(const internal::FrameLink& innermost) {
  const internal::FrameLink* frame = &innermost;
  for (size_t index = 0; index < frames.size() && frame != nullptr; ++index, frame = frame->parent) {
    frames[index] = frame->lines;
  }
}

void WaitQueue::ScheduleWaiters() { ready_queue.splice(ready_queue.end(), waiters_); }

void RunReadyTasks() {
  internal::IntrusiveList<Waiter>& queue = ready_queue;
  for (const Waiter* prefetched = nullptr; !queue.empty();) {
    const Waiter& current = queue.front();
    if (&current != prefetched) PrefetchFrames(current);
    const std::coroutine_handle<> handle = current.handle;
    current_task_context = current.context;
    current_task_user_id = current.user_id;
    queue.pop_front();
    if (auto next = queue.begin(); next != queue.end()) {
      prefetched = &*next;
      if (++next != queue.end()) PrefetchWaiter(*next);
      PrefetchFrames(*prefetched);
    }
    handle.resume();
  }
  current_task_context = 0;
  current_task_user_id = kUnknownUserId;
}

// The root coroutine of a spawned task. It destroys itself when the task completes.
struct TaskGroup::Member {
  struct promise_type : MemberLink, internal::FrameLink {
    ~promise_type() {
      if (--group->size_ == 0) group->emptied_.NotifyAll();
    }
    Member get_return_object() {
      start.handle = std::coroutine_handle<promise_type>::from_promise(*this);
      return {this};
    }
    std::suspend_always initial_suspend() noexcept { return {}; }
    std::suspend_never final_suspend() noexcept { return {}; }
    void return_void() {}
    void unhandled_exception() noexcept { std::terminate(); }

    TaskGroup* group = nullptr;
  };

  promise_type* promise;
};

TaskGroup::Member TaskGroup::RunMember(Task<> task) { co_await task; }

void TaskGroup::Spawn(Task<> task) {
  Member::promise_type& member = *RunMember(std::move(task)).promise;
  member.group = this;
  members_.push_back(member);
  ++size_;
  member.start.Schedule();
}

Task<> TaskGroup::Join() {
  while (size_ > 0) co_await emptied_.Wait();
}

void TaskGroup::Cancel() {
  while (!members_.empty()) members_.back().start.handle.destroy();
}

}  // namespace rowan
