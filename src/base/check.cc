#include "base/check.h"

#include <cstdlib>

#include "base/log.h"

namespace rowan {

void FailCheck(const char* expression, const char* file, int line) {
  LogError("{}:{}: check failed: {}", file, line, expression);
  std::abort();
}

}  // namespace rowan
