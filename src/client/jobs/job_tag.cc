#include "client/jobs/job_tag.h"

#include <sys/resource.h>

#include <fstream>
#include <string>

#include "base/checksum.h"
#include "base/status.h"

namespace rowan {
namespace {

constexpr int kTagBitCount = 20;
constexpr int kAllTagsBitCount = 3 * kTagBitCount;
constexpr uint64_t kTagMask = (uint64_t{1} << kTagBitCount) - 1;
constexpr uint64_t kMarkBit = uint64_t{1} << kAllTagsBitCount;

uint64_t GetTags(uint64_t limit) { return limit >> kAllTagsBitCount == 1 ? limit - kMarkBit : 0; }

bool ContainsTag(uint64_t tags, uint32_t tag) {
  while (tags != 0 && (tags & kTagMask) != tag) tags >>= kTagBitCount;
  return tags != 0;
}

// Asking about another user's thread needs CAP_SYS_RESOURCE, while the slower /proc is open to all.
uint64_t ReadSoftLimit(pid_t thread_id) {
  if (rlimit limit{}; prlimit(thread_id, RLIMIT_LOCKS, nullptr, &limit) == 0) return limit.rlim_cur;
  constexpr std::string_view kName = "Max file locks";
  std::ifstream file(fmt::format("/proc/{}/limits", thread_id));
  for (std::string line; std::getline(file, line);) {
    if (line.starts_with(kName)) return std::strtoull(line.c_str() + kName.size(), nullptr, 10);
  }
  return 0;
}

}  // namespace

uint32_t ComputeJobTag(std::string_view mount_point) { return 1 + ComputeChecksum(mount_point) % kTagMask; }

void AddJobTag(uint32_t tag) {
  rlimit limit{};
  if (getrlimit(RLIMIT_LOCKS, &limit) != 0 || ContainsTag(GetTags(limit.rlim_cur), tag)) return;
  limit.rlim_cur = kMarkBit + (GetTags(limit.rlim_cur) << kTagBitCount | tag) % kMarkBit;
  setrlimit(RLIMIT_LOCKS, &limit);
}

bool HasJobTag(pid_t thread_id, uint32_t tag) {
  return thread_id != 0 && ContainsTag(GetTags(ReadSoftLimit(thread_id)), tag);
}

}  // namespace rowan
