#include "fuse/supervisor/resource_limits.h"

#include <sys/resource.h>

#include "base/units.h"

namespace rowan {
namespace {

constexpr uint64_t kMinFileBytes = 128 * kGiB;
constexpr uint64_t kMinAddressSpaceBytes = 3 * kGiB;

Status RaiseLimit(decltype(RLIMIT_AS) resource, char ulimit_option, uint64_t min_bytes) {
  rlimit limit{RLIM_INFINITY, RLIM_INFINITY};
  if (setrlimit(resource, &limit) == 0 || getrlimit(resource, &limit) != 0) return {};
  limit.rlim_cur = limit.rlim_max;
  if (limit.rlim_cur >= min_bytes && setrlimit(resource, &limit) == 0) return {};
  return MakeError(ErrorCode::kInvalidArgument,
                   "cannot mount under a hard `ulimit -{}` of {} bytes: raise it to at least {} GiB", ulimit_option,
                   limit.rlim_max, min_bytes / kGiB);
}

}  // namespace

Status RaiseMountResourceLimits() {
  ROWAN_RETURN_IF_ERROR(RaiseLimit(RLIMIT_FSIZE, 'f', kMinFileBytes));
  return RaiseLimit(RLIMIT_AS, 'v', kMinAddressSpaceBytes);
}

}  // namespace rowan
