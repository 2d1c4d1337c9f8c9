#include "client/jobs/job_tag.h"

#include <linux/audit.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <fstream>
#include <optional>
#include <sstream>
#include <string>

#include "base/checksum.h"
#include "runtime/process_status.h"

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
constexpr Resource kBackupResource{RLIMIT_RTTIME, "Max realtime timeout"};

constexpr int kDefaultTimerSlackNanoseconds = 50'000;

// In the unused fifth argument of prlimit64, it passes the filter of ProtectJobTag. That stops mistakes, not attacks.
constexpr uint32_t kFilterBypass = 0x726f776e;
#ifdef __aarch64__
constexpr uint32_t kAuditArchitecture = AUDIT_ARCH_AARCH64;
#else
constexpr uint32_t kAuditArchitecture = AUDIT_ARCH_X86_64;
#endif

// An odd number, which no program would choose, and less than 17 us more than the default.
uint64_t ComputeTimerSlack(uint32_t tag) { return kDefaultTimerSlackNanoseconds + 1 + 2 * (tag % 8192); }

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

// Returns false if the limit has no empty slot.
Result<bool> AddTagToLimit(uint32_t tag, const Resource& resource) {
  rlimit limit = ReadLimit(0, resource);
  if (FindSlot(limit.rlim_max, tag)) return true;
  const std::optional<int> offset = FindSlot(limit.rlim_max, kEmptySlot);
  if (!offset) return false;
  limit.rlim_max = std::min<uint64_t>(limit.rlim_max, kEmptyMark) - ((kEmptySlot - tag) << *offset);
  // A mount of release 0.3 reads only the soft RLIMIT_LOCKS.
  limit.rlim_cur = resource.id == RLIMIT_LOCKS ? limit.rlim_max : std::min(limit.rlim_cur, limit.rlim_max);
  if (syscall(SYS_prlimit64, 0, resource.id, &limit, nullptr, kFilterBypass) != 0) {
    return MakeSystemError(errno, "cannot tag the job");
  }
  return true;
}

// Installs a seccomp filter under which setrlimit and prlimit64 of `resource` return 0, unless they read it.
// A call that does both fails with EPERM.
Status IgnoreLimitChanges(const Resource& resource) {
  // Both architectures are little-endian. A jump skips that many instructions.
  const auto load = [](size_t offset) { return sock_filter BPF_STMT(BPF_LD | BPF_W | BPF_ABS, uint32_t(offset)); };
  const auto load_argument = [&](size_t index) { return load(offsetof(seccomp_data, args) + 8 * index); };
  const auto compare = [](uint32_t value, uint8_t equal_jump, uint8_t other_jump) {
    return sock_filter BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, value, equal_jump, other_jump);
  };
  const auto load_high_half = [&](size_t index) { return load(offsetof(seccomp_data, args) + 8 * index + 4); };
  sock_filter instructions[] = {load(offsetof(seccomp_data, arch)),
                                compare(kAuditArchitecture, 0, 19),
                                load(offsetof(seccomp_data, nr)),
                                compare(SYS_setrlimit, 0, 2),
                                load_argument(0),
                                compare(resource.id, 13, 15),
                                compare(SYS_prlimit64, 0, 14),
                                load_argument(1),
                                compare(resource.id, 0, 12),
                                load_argument(4),
                                compare(kFilterBypass, 10, 0),
                                load_argument(2),  // The new limit.
                                compare(0, 0, 2),
                                load_high_half(2),
                                compare(0, 6, 0),
                                load_argument(3),  // The old limit, which a filter cannot write.
                                compare(0, 0, 3),
                                load_high_half(3),
                                compare(0, 0, 1),
                                BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO),
                                BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EPERM),
                                BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)};
  const sock_fprog program{std::size(instructions), instructions};
  // Without the flag, kernels before 5.16 would slow the job down by disabling speculation.
  const auto install = [&] {
    return syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_SPEC_ALLOW, &program) == 0;
  };
  if (install() || (errno == EACCES && prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0 && install())) return {};
  return MakeSystemError(errno, "cannot install a seccomp filter");
}

}  // namespace

uint32_t ComputeJobTag(std::string_view mount_point) {
  return std::min(1 + ComputeChecksum(mount_point) % kEmptySlot, kEmptySlot - 1);
}

Status AddJobTag(uint32_t tag) {
  ROWAN_RETURN_IF_ERROR(AddTagToLimit(tag, kBackupResource));
  if (prctl(PR_GET_TIMERSLACK) == kDefaultTimerSlackNanoseconds) prctl(PR_SET_TIMERSLACK, ComputeTimerSlack(tag));
  for (const Resource& resource : kResources) {
    ROWAN_ASSIGN_OR_RETURN(const bool is_added, AddTagToLimit(tag, resource));
    if (is_added) return {};
  }
  return MakeError(ErrorCode::kNotSupported,
                   "cannot tag the job: it has pins on six mounts, or its hard RLIMIT_LOCKS and RLIMIT_RSS are finite");
}

Status ProtectJobTag(uint32_t tag) {
  // HasJobTag reads the limits in this order.
  for (const Resource& resource : kResources) {
    ROWAN_RETURN_IF_ERROR(IgnoreLimitChanges(resource));
    if (FindSlot(ReadLimit(0, resource).rlim_max, tag)) break;
  }
  return {};
}

bool MayHaveJobTag() {
  const auto is_marked = [](const Resource& resource) {
    return ReadLimit(0, resource).rlim_max >> kAllTagsBitCount == 1;
  };
  return std::ranges::any_of(kResources, is_marked) || is_marked(kBackupResource);
}

bool HasJobTag(pid_t thread_id, uint32_t tag, bool checks_timer_slack) {
  if (thread_id == 0) return false;
  const auto has_timer_slack = [&] {
    return checks_timer_slack &&
           ParseNumbers(ReadProcessFile(thread_id, "timerslack_ns"), 10) == std::vector{ComputeTimerSlack(tag)};
  };
  for (const Resource& resource : kResources) {
    const rlimit limit = ReadLimit(thread_id, resource);
    // A `release exec` of release 0.3 tags only the soft limit.
    if (FindSlot(limit.rlim_max, tag) || FindSlot(limit.rlim_cur, tag)) return true;
    // The limit is intact or has been reset, and no tag has gone to the next one.
    if (resource.id == RLIMIT_LOCKS && FindSlot(limit.rlim_max, kEmptySlot)) {
      return limit.rlim_max == RLIM_INFINITY && has_timer_slack();
    }
  }
  return FindSlot(ReadLimit(thread_id, kBackupResource).rlim_max, tag) || has_timer_slack();
}

}  // namespace rowan
