// Invariant checks. A broken invariant aborts the process in every build type; expected failures return a Status.
#pragma once

namespace rowan {

[[noreturn]] void FailCheck(const char* expression, const char* file, int line);

}  // namespace rowan

#define ROWAN_CHECK(condition) \
  (__builtin_expect(static_cast<bool>(condition), 1) ? void() : ::rowan::FailCheck(#condition, __FILE__, __LINE__))
