#include "nbd/send_threads.h"

#include <algorithm>

#include "base/log.h"

namespace rowan::nbd {
namespace {

constexpr size_t kMaxThreadCount = 2;
constexpr size_t kCoresPerThread = 8;

}  // namespace

SendThreads::SendThreads(Runtime& runtime)
    : runtime_(runtime), max_thread_count_(std::min(runtime.GetCoreCount() / kCoresPerThread, kMaxThreadCount)) {}

std::optional<Remote<Empty>> SendThreads::AssignThread() {
  if (threads_.size() < max_thread_count_) {
    auto thread = LoopOwner<Empty>::Start(runtime_, fmt::format("send-{}", threads_.size() + 1),
                                          [](Runtime&) { return std::make_unique<Empty>(); });
    if (thread.ok()) {
      threads_.push_back(*std::move(thread));
    } else {
      LogWarning("NBD replies use fewer threads: {}", thread.status());
      max_thread_count_ = threads_.size();
    }
  }
  if (threads_.empty()) return std::nullopt;
  return threads_[assignment_count_++ % threads_.size()]->remote();
}

}  // namespace rowan::nbd
