#pragma once

#include <sys/resource.h>

namespace rowan {

// The usual soft limit of 1,024 is below a node's connection count.
inline void RaiseDescriptorLimit() {
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

}  // namespace rowan
