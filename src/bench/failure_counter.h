// Counts a benchmark's failures, and separates wrong answers from errors. Thread-safe.
#pragma once

#include <mutex>
#include <string>
#include <vector>

#include "base/status.h"

namespace rowan {

struct Failures {
  uint64_t wrong_answer_count = 0;
  uint64_t error_count = 0;
  // The first few of each kind.
  std::vector<std::string> wrong_answers;
  std::vector<std::string> errors;

  // Fails, naming the first, if there are any.
  Status ToStatus() const;
};

// The result of a call that succeeded with the wrong data.
template <typename... Arguments>
Status MakeWrongAnswer(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return MakeError(ErrorCode::kConflict, format, std::forward<Arguments>(arguments)...);
}

class FailureCounter {
 public:
  // Returns status.ok(). kNotFound is a wrong answer too, because the benchmarks open only what must exist.
  bool Record(const Status& status);
  Failures GetFailures() const;

 private:
  mutable std::mutex mutex_;
  Failures failures_;
};

}  // namespace rowan
