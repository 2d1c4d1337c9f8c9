#include "base/check.h"

#include <cstdlib>

#include "base/log.h"

namespace rowan {

void FailCheck(const char* expression, const char* file, int line) {
  SetLogLevel(LogLevel::kError);  // The simulator turns logging off.
  LogError("{}:{}: check failed: {}", file, line, expression);
  std::abort();
}

}  // namespace rowan
