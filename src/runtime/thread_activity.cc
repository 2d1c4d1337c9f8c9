#include "runtime/thread_activity.h"

#include <linux/genetlink.h>
#include <linux/taskstats.h>
#include <sys/socket.h>
#include <unistd.h>

#include <cstring>
#include <ctime>

#include "runtime/process_status.h"

namespace rowan {
namespace {

constexpr size_t kMaxReplyBytes = 4096;
constexpr size_t kHeaderBytes = NLMSG_HDRLEN + GENL_HDRLEN;

// The payload of the netlink attribute `type` among `attributes`. Empty if there is none.
std::string_view FindAttribute(std::string_view attributes, uint16_t type) {
  for (nlattr header{}; attributes.size() >= sizeof(header);) {
    std::memcpy(&header, attributes.data(), sizeof(header));
    if (header.nla_len < sizeof(header)) break;
    if ((header.nla_type & NLA_TYPE_MASK) == type) return attributes.substr(0, header.nla_len).substr(sizeof(header));
    attributes.remove_prefix(std::min<size_t>(NLA_ALIGN(header.nla_len), attributes.size()));
  }
  return {};
}

// Returns the attributes of the reply, or nothing after an error. The kernel answers during `send`.
std::string CallNetlinkFamily(uint16_t family, uint8_t command, uint16_t attribute_type, std::string_view payload) {
  const struct {
    nlmsghdr message;
    genlmsghdr call;
    nlattr attribute;
  } headers{{static_cast<uint32_t>(kHeaderBytes + NLA_HDRLEN + payload.size()), family, NLM_F_REQUEST},
            {command, 1},
            {static_cast<uint16_t>(NLA_HDRLEN + payload.size()), attribute_type}};
  const std::string request = std::string(reinterpret_cast<const char*>(&headers), sizeof(headers)).append(payload);
  const FileDescriptor link(socket(AF_NETLINK, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, NETLINK_GENERIC));
  if (send(link.get(), request.data(), request.size(), 0) < 0) return {};
  std::string reply(kMaxReplyBytes, 0);
  const ssize_t size = recv(link.get(), reply.data(), reply.size(), 0);
  nlmsghdr header{};
  std::memcpy(&header, reply.data(), sizeof(header));
  if (std::cmp_less(size, kHeaderBytes) || header.nlmsg_type != family) return {};
  return reply.substr(kHeaderBytes, size - kHeaderBytes);
}

// /proc has these times only scaled to the thread's CPU time (`cputime_adjust`).
std::optional<SampledTimes> ReadTaskStatistics(uint16_t family, pid_t thread_id) {
  const std::string reply = CallNetlinkFamily(family, TASKSTATS_CMD_GET, TASKSTATS_CMD_ATTR_PID,
                                              {reinterpret_cast<const char*>(&thread_id), sizeof(thread_id)});
  const std::string_view bytes = FindAttribute(FindAttribute(reply, TASKSTATS_TYPE_AGGR_PID), TASKSTATS_TYPE_STATS);
  taskstats statistics{};
  if (bytes.copy(reinterpret_cast<char*>(&statistics), sizeof(statistics)) == 0) return std::nullopt;
  return SampledTimes{std::chrono::microseconds(statistics.ac_utime), std::chrono::microseconds(statistics.ac_stime)};
}

// 0 unless this process may use that family.
uint16_t FindTaskStatisticsFamily() {
  const std::string reply = CallNetlinkFamily(GENL_ID_CTRL, CTRL_CMD_GETFAMILY, CTRL_ATTR_FAMILY_NAME,
                                              {TASKSTATS_GENL_NAME, sizeof(TASKSTATS_GENL_NAME)});
  uint16_t family = 0;
  FindAttribute(reply, CTRL_ATTR_FAMILY_ID).copy(reinterpret_cast<char*>(&family), sizeof(family));
  return family != 0 && ReadTaskStatistics(family, getpid()) ? family : 0;
}

// The C library can name only the third of a process's clocks (`make_process_cpuclock` in the kernel).
std::optional<Duration> ReadProcessClock(pid_t process_id, bool includes_system_time) {
  const auto clock = static_cast<clockid_t>(~static_cast<unsigned>(process_id) << 3 | (includes_system_time ? 0 : 1));
  timespec time{};
  if (clock_gettime(clock, &time) != 0) return std::nullopt;
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

// The two sources differ by the times of exited threads, so a process uses only one.
std::optional<SampledTimes> ReadSampledTimes(pid_t thread_id, std::string_view status) {
  static const uint16_t kFamily = FindTaskStatisticsFamily();
  if (kFamily != 0) return ReadTaskStatistics(kFamily, thread_id);
  if (ParseStatusField(status, "Threads", 10) != std::vector<uint64_t>{1}) return std::nullopt;
  const std::optional<Duration> user_time = ReadProcessClock(thread_id, /*includes_system_time=*/false);
  const std::optional<Duration> total_time = ReadProcessClock(thread_id, /*includes_system_time=*/true);
  if (!user_time || !total_time) return std::nullopt;
  return SampledTimes{*user_time, *total_time - *user_time};
}

}  // namespace

std::optional<ThreadActivity> ReadThreadActivity(pid_t thread_id) {
  const std::string status = ReadProcessFile(thread_id, "status");
  if (status.empty() && !HasThreadExited(thread_id)) return std::nullopt;
  if (status.find("\nState:\tR") == std::string::npos) return ThreadActivity();
  const std::vector<uint64_t> fields = ParseNumbers(ReadProcessFile(thread_id, "schedstat"), 10);
  const ThreadActivity activity{.is_runnable = true,
                                .cpu_time = std::chrono::nanoseconds(fields.empty() ? 0 : fields.front()),
                                .sampled_times = ReadSampledTimes(thread_id, status)};
  // A kernel whose scheduler statistics are off always reports 0.
  if (activity.cpu_time == Duration::zero() && !activity.sampled_times) return std::nullopt;
  return activity;
}

}  // namespace rowan
