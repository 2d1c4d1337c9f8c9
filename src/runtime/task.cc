#include "runtime/task.h"

namespace rowan {
namespace {

thread_local internal::IntrusiveList<Waiter> ready_queue;

}  // namespace

void Waiter::Schedule() {
  unlink();
  ready_queue.push_back(*this);
}

void RunReadyTasks() {
  while (!ready_queue.empty()) {
    const std::coroutine_handle<> handle = ready_queue.front().handle;
    current_task_context = ready_queue.front().context;
    ready_queue.pop_front();
    handle.resume();
  }
  current_task_context = 0;
}

// The root coroutine of a spawned task. It destroys itself when the task completes.
struct TaskGroup::Member {
  struct promise_type : MemberLink {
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
