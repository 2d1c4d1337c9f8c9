#include "fuse/caller/thread_progress.h"

#include <cerrno>
#include <csignal>

#include "fuse/caller/process_status.h"

namespace rowan {
namespace {

// Far more than a context switch and the few instructions that a thread has to pass.
constexpr Duration kMinRunTime = std::chrono::microseconds(250);

}  // namespace

std::optional<bool> ThreadProgress::HasAdvanced() {
  if (has_advanced_) return true;
  const std::string status = ReadProcessFile(thread_id_, "status");
  const bool is_hidden = status.empty() && (thread_id_ == 0 || kill(thread_id_, 0) == 0 || errno != ESRCH);
  if (is_hidden) return std::nullopt;
  has_advanced_ = status.find("\nState:\tR") == std::string::npos;
  if (has_advanced_) return true;
  const std::vector<uint64_t> fields = ParseNumbers(ReadProcessFile(thread_id_, "schedstat"), 10);
  // A kernel whose scheduler statistics are off always reports 0.
  if (fields.empty() || fields.front() == 0) return std::nullopt;
  const Duration run_time = std::chrono::nanoseconds(fields.front());
  if (!first_run_time_) first_run_time_ = run_time;
  has_advanced_ = run_time >= *first_run_time_ + kMinRunTime;
  return has_advanced_;
}

bool IsWaitingForPage(pid_t thread_id) {
  const std::string function_name = ReadProcessFile(thread_id, "wchan");
  const auto contains = [&](std::string_view text) { return function_name.find(text) != std::string::npos; };
  // The last two are the names before Linux 5.16.
  return contains("folio_") || contains("lock_page") || contains("wait_on_page");
}

}  // namespace rowan
