#include "runtime/task.h"

#include <array>

namespace rowan {
namespace {

thread_local internal::IntrusiveList<Waiter> ready_queue;

constexpr size_t kPrefetchedTaskCount = 8;
constexpr size_t kCacheLineBytes = 64;
constexpr size_t kPrefetchedFrameBytes = 6 * kCacheLineBytes;

// When a batch completes, many tasks become ready whose frames have left the CPU's cache. Each would then take its
// misses one after another. This walks the frames of several tasks in turn, so that their misses overlap, and returns
// the number of those tasks (journal/read-path.md).
size_t PrefetchReadyTasks() {
  std::array<const internal::FrameLink*, kPrefetchedTaskCount> frames{};
  size_t count = 0;
  for (auto waiter = ready_queue.begin(); waiter != ready_queue.end() && count < frames.size(); ++waiter) {
    frames[count++] = waiter->frame;
  }
  for (bool has_frames = count > 1; std::exchange(has_frames, false);) {
    for (const internal::FrameLink*& frame : frames) {
      if (frame == nullptr) continue;
      for (size_t offset = kCacheLineBytes; offset < kPrefetchedFrameBytes; offset += kCacheLineBytes) {
        __builtin_prefetch(reinterpret_cast<const char*>(frame) + offset);
      }
      frame = frame->parent;
      has_frames = true;
    }
  }
  return count;
}

}  // namespace

void Waiter::Schedule() {
  unlink();
  ready_queue.push_back(*this);
}

void RunReadyTasks() {
  for (size_t prefetched_count = 0; !ready_queue.empty(); --prefetched_count) {
    if (prefetched_count == 0) prefetched_count = PrefetchReadyTasks();
    const std::coroutine_handle<> handle = ready_queue.front().handle;
    current_task_context = ready_queue.front().context;
    current_task_user_id = ready_queue.front().user_id;
    ready_queue.pop_front();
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
