#include "client/jobs/job_tag.h"

#include <sys/resource.h>

#include <algorithm>
#include <cerrno>
#include <fstream>
#include <optional>
#include <sstream>
#include <string>

#include "base/checksum.h"

namespace rowan {
namespace {

constexpr int kTagBitCount = 20;
constexpr int kAllTagsBitCount = 3 * kTagBitCount;
constexpr uint64_t kEmptySlot = (uint64_t{1} << kTagBitCount) - 1;
constexpr uint64_t kMarkBit = uint64_t{1} << kAllTagsBitCount;
constexpr uint64_t kEmptyMark = 2 * kMarkBit - 1;

struct Resource {
  decltype(RLIMIT_LOCKS) id;
  std::string_view description;  // As in /proc/PID/limits.
};
constexpr Resource kResources[] = {{RLIMIT_LOCKS, "Max file locks"}, {RLIMIT_RSS, "Max resident set"}};

// The bit offset of the first slot of `limit` that has `tag`.
std::optional<int> FindSlot(uint64_t limit, uint64_t tag) {
  if (limit == RLIM_INFINITY) limit = kEmptyMark;
  for (int offset = 0; limit >> kAllTagsBitCount == 1 && offset < kAllTagsBitCount; offset += kTagBitCount) {
    if ((limit >> offset & kEmptySlot) == tag) return offset;
  }
  return std::nullopt;
}

// Asking about another user's thread needs CAP_SYS_RESOURCE, while the slower /proc is open to all.
rlimit ReadLimit(pid_t thread_id, const Resource& resource) {
  if (rlimit limit{}; prlimit(thread_id, resource.id, nullptr, &limit) == 0) return limit;
  const auto parse = [](const std::string& text) {
    return text == "unlimited" ? RLIM_INFINITY : std::strtoull(text.c_str(), nullptr, 10);
  };
  std::ifstream file(fmt::format("/proc/{}/limits", thread_id));
  for (std::string line; std::getline(file, line);) {
    if (!line.starts_with(resource.description)) continue;
    std::string soft_limit, hard_limit;
    std::istringstream(line.substr(resource.description.size())) >> soft_limit >> hard_limit;
    return {parse(soft_limit), parse(hard_limit)};
  }
  return {RLIM_INFINITY, RLIM_INFINITY};
}

}  // namespace

uint32_t ComputeJobTag(std::string_view mount_point) {
  return std::min(1 + ComputeChecksum(mount_point) % kEmptySlot, kEmptySlot - 1);
}

Status AddJobTag(uint32_t tag) {
  for (const Resource& resource : kResources) {
    rlimit limit = ReadLimit(0, resource);
    if (FindSlot(limit.rlim_max, tag)) return {};
    const std::optional<int> offset = FindSlot(limit.rlim_max, kEmptySlot);
    if (!offset) continue;
    limit.rlim_max = std::min<uint64_t>(limit.rlim_max, kEmptyMark) - ((kEmptySlot - tag) << *offset);
    // A mount of release 0.3 reads only the soft RLIMIT_LOCKS.
    limit.rlim_cur = resource.id == RLIMIT_LOCKS ? limit.rlim_max : std::min(limit.rlim_cur, limit.rlim_max);
    return setrlimit(resource.id, &limit) == 0 ? Status() : MakeSystemError(errno, "cannot tag the job");
  }
  return MakeError(ErrorCode::kNotSupported,
                   "cannot tag the job: it has pins on six mounts, or its hard RLIMIT_LOCKS and RLIMIT_RSS are finite");
}

bool HasJobTag(pid_t thread_id, uint32_t tag) {
  if (thread_id == 0) return false;
  for (const Resource& resource : kResources) {
    const rlimit limit = ReadLimit(thread_id, resource);
    // A `release exec` of release 0.3 tags only the soft limit.
    if (FindSlot(limit.rlim_max, tag) || FindSlot(limit.rlim_cur, tag)) return true;
    if (FindSlot(limit.rlim_max, kEmptySlot)) break;
  }
  return false;
}

}  // namespace rowan
