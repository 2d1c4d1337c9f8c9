// The roofline of one FUSE request: a server that does no work answers LOOKUP with ENOENT, with each way of waiting for
// the device. It needs root, and prints calls per second and CPU time per call (journal/mount-threads.md).
#include <fcntl.h>
#include <linux/fuse.h>
#include <sched.h>
#include <sys/epoll.h>
#include <sys/mount.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <string>
#include <thread>
#include <vector>

namespace {

using Clock = std::chrono::steady_clock;

enum class WaitMethod : uint8_t { kBlockingRead, kEpoll, kPolling };

struct Strategy {
  const char* name;
  WaitMethod wait_method;
  // Reader N shares a core with caller N.
  bool is_pinned = false;
  // The readers have the policy SCHED_IDLE.
  bool has_idle_priority = false;
  int max_reader_count = 1024;
};

void Require(bool condition, const char* operation) {
  if (condition) return;
  std::perror(operation);
  std::exit(EXIT_FAILURE);
}

void PinThread(int index) {
  cpu_set_t cores;
  CPU_ZERO(&cores);
  CPU_SET(index % std::thread::hardware_concurrency(), &cores);
  sched_setaffinity(0, sizeof(cores), &cores);
}

void RunReader(int device, const Strategy& strategy, int index) {
  if (strategy.is_pinned) PinThread(index);
  if (const sched_param parameters{}; strategy.has_idle_priority) sched_setscheduler(0, SCHED_IDLE, &parameters);
  const int epoll = epoll_create1(0);
  epoll_event event{.events = EPOLLIN | EPOLLEXCLUSIVE};
  if (strategy.wait_method == WaitMethod::kEpoll) epoll_ctl(epoll, EPOLL_CTL_ADD, device, &event);
  std::vector<fuse_in_header> request(FUSE_MIN_READ_BUFFER);
  while (true) {
    if (read(device, request.data(), request.size() * sizeof(fuse_in_header)) < 0) {
      if (errno != EAGAIN && errno != EINTR) break;
      strategy.wait_method == WaitMethod::kEpoll ? epoll_wait(epoll, &event, 1, -1) : sched_yield();
      continue;
    }
    struct {
      fuse_out_header header;
      fuse_init_out init{.major = FUSE_KERNEL_VERSION, .minor = 31, .flags = FUSE_PARALLEL_DIROPS};
    } reply{{sizeof(fuse_out_header), -ENOENT, request[0].unique}};
    if (request[0].opcode == FUSE_INIT) reply.header = {sizeof(reply), 0, request[0].unique};
    Require(write(device, &reply, reply.header.len) > 0, "write");
  }
  close(epoll);
}

double GetCpuSeconds() { return static_cast<double>(clock()) / CLOCKS_PER_SEC; }

void Measure(const std::string& mount_point, const Strategy& strategy, int caller_count) {
  const int device = open("/dev/fuse", O_RDWR | (strategy.wait_method == WaitMethod::kBlockingRead ? 0 : O_NONBLOCK));
  const std::string options = "rootmode=40000,user_id=0,group_id=0,fd=" + std::to_string(device);
  Require(mount("benchmark", mount_point.c_str(), "fuse", 0, options.c_str()) == 0, "mount");
  std::vector<std::jthread> readers;
  for (int index = 0; index < std::min(caller_count, strategy.max_reader_count); ++index) {
    readers.emplace_back(RunReader, device, strategy, index);
  }
  constexpr std::chrono::duration<double> kDuration(0.5);
  const auto deadline = Clock::now() + kDuration;
  const double initial_cpu_seconds = GetCpuSeconds();
  std::atomic<uint64_t> total_count = 0;
  std::vector<std::jthread> callers;
  for (int index = 0; index < caller_count; ++index) {
    callers.emplace_back([&, index] {
      if (strategy.is_pinned) PinThread(index);
      const std::string path = mount_point + "/" + std::to_string(index);
      uint64_t call_count = 0;
      for (struct stat status{}; Clock::now() < deadline; ++call_count) stat(path.c_str(), &status);
      total_count += call_count;
    });
  }
  callers.clear();
  const auto call_count = static_cast<double>(total_count);
  std::printf(" %7.0f/s %3.0f us", call_count / kDuration.count(),
              (GetCpuSeconds() - initial_cpu_seconds) * 1e6 / call_count);
  Require(umount2(mount_point.c_str(), MNT_FORCE | MNT_DETACH) == 0, "umount");
  readers.clear();
  close(device);
}

}  // namespace

int main() {
  std::string mount_point = "/tmp/fuse-request-benchmark-XXXXXX";
  Require(mkdtemp(mount_point.data()) != nullptr, "mkdtemp");
  std::printf("Calls per second and CPU time per call, with 1, 4, 16 and 32 callers\n");
  for (const Strategy& strategy : {
           Strategy{"blocking read", WaitMethod::kBlockingRead},
           Strategy{"epoll", WaitMethod::kEpoll},
           Strategy{.name = "epoll, 1 reader", .wait_method = WaitMethod::kEpoll, .max_reader_count = 1},
           Strategy{"polling", WaitMethod::kPolling},
           Strategy{.name = "polling, 4 readers", .wait_method = WaitMethod::kPolling, .max_reader_count = 4},
           Strategy{.name = "polling, 8 readers", .wait_method = WaitMethod::kPolling, .max_reader_count = 8},
           Strategy{.name = "polling, idle", .wait_method = WaitMethod::kPolling, .has_idle_priority = true},
           Strategy{"pinned, blocking", WaitMethod::kBlockingRead, true},
           Strategy{"pinned, polling", WaitMethod::kPolling, true},
           Strategy{"pinned, polling, idle", WaitMethod::kPolling, true, true},
       }) {
    std::printf("%-22s", strategy.name);
    for (const int caller_count : {1, 4, 16, 32}) Measure(mount_point, strategy, caller_count);
    std::printf("\n");
  }
  rmdir(mount_point.c_str());
}
