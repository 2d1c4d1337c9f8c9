// The replies about one file whose effect on the kernel's size and pages may still be to come. The kernel applies a
// reply in the thread that has sent the request, when that thread next runs, which can be seconds later.
#pragma once

#include <vector>

#include "fuse/caller/thread_progress.h"
#include "fuse/device/kernel.h"

namespace rowan {

struct ReplyEffect {
  // The kernel may take this size, and then zeroes the rest of the page that contains it.
  uint64_t zeroed_offset = UINT64_MAX;
  // Until the reply is applied, the kernel's size may be this large.
  uint64_t old_size = 0;
  // The reply is a short read, which lowers the size only if nothing touches the attributes first.
  bool is_short_read = false;
  // The kernel drops the written pages, for which it may wait, and only then raises its size to `old_size`.
  bool is_extension = false;
};

enum class ReplyStage : uint8_t {
  kNotApplied,
  kSizeChanged,
  kWaitingForPage,  // That may also be a page of another file, long after the reply.
  kApplied,
};

class PendingReplies {
 public:
  using Filter = std::function<bool(const ReplyEffect&)>;

  explicit PendingReplies(Kernel& kernel) : kernel_(&kernel) {}

  bool empty() const { return entries_.empty(); }
  // The current request's handler must not wait for a page or for another reply afterwards.
  void AddCurrentReply(ReplyEffect effect);
  void RemoveAppliedReplies();
  bool HasCurrentReply() const;
  // The current request shows that its thread has applied the replies to its earlier ones.
  void RecordRequest(pid_t thread_id);
  // Whether a reply that matches `filter` has yet to reach `stage`.
  bool HasReply(const Filter& filter, ReplyStage stage);
  // Waits until those that match `filter` have reached kSizeChanged. Returns false at `deadline`.
  Task<bool> WaitForSizeChanges(Filter filter, TimePoint deadline = TimePoint::max());

 private:
  struct Entry {
    ReplyStage UpdateStage(Kernel& kernel);

    std::shared_ptr<const WatchedReply> reply;
    ReplyEffect effect;
    ThreadProgress progress;
    TimePoint start_time;
    uint64_t request_id = current_task_context;  // The kernel assigns ascending ids.
    ReplyStage stage = ReplyStage::kNotApplied;
  };

  Kernel* kernel_;
  std::vector<Entry> entries_;
};

}  // namespace rowan
