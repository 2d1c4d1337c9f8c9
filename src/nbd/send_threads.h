// Threads that send the replies of a busy export, so that its main loop neither copies the payload nor wakes the
// clients (journal/nbd-threads.md). Only the main loop may use this class.
#pragma once

#include <memory>
#include <vector>

#include "base/codec.h"
#include "runtime/cross_loop.h"

namespace rowan::nbd {

class SendThreads {
 public:
  explicit SendThreads(Runtime& runtime);

  // Returns the threads in turn, and starts each on first use. Returns nullopt on a machine with few cores, or if no
  // thread can be started.
  std::optional<Remote<Empty>> AssignThread();

 private:
  Runtime& runtime_;
  size_t max_thread_count_;
  size_t assignment_count_ = 0;
  std::vector<std::unique_ptr<LoopOwner<Empty>>> threads_;
};

}  // namespace rowan::nbd
