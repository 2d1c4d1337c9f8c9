#include "bench/failure_counter.h"

namespace rowan {
namespace {

constexpr size_t kMaxMessageCount = 10;

}  // namespace

Status Failures::ToStatus() const {
  if (wrong_answer_count == 0 && error_count == 0) return {};
  return MakeError(ErrorCode::kIoError, "{} wrong answers and {} errors; the first: {}", wrong_answer_count,
                   error_count, (wrong_answer_count > 0 ? wrong_answers : errors).front());
}

bool FailureCounter::Record(const Status& status) {
  if (status.ok()) return true;
  const std::lock_guard lock(mutex_);
  const bool is_wrong_answer = status.code == ErrorCode::kConflict || status.code == ErrorCode::kNotFound;
  ++(is_wrong_answer ? failures_.wrong_answer_count : failures_.error_count);
  std::vector<std::string>& messages = is_wrong_answer ? failures_.wrong_answers : failures_.errors;
  if (messages.size() < kMaxMessageCount) messages.push_back(status.ToString());
  return false;
}

Failures FailureCounter::GetFailures() const {
  const std::lock_guard lock(mutex_);
  return failures_;
}

}  // namespace rowan
