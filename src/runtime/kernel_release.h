// For the few behaviors of the kernel that no flag announces.
#pragma once

#include <sys/utsname.h>

#include <cstring>
#include <string>

namespace rowan {

inline std::string GetKernelRelease() {
  utsname system{};
  uname(&system);
  return system.release;
}

inline bool IsKernelAtLeast(const char* version) { return strverscmp(GetKernelRelease().c_str(), version) >= 0; }

}  // namespace rowan
