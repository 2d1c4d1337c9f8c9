#include "bench/cpu_meter.h"

#include <sys/resource.h>
#include <unistd.h>

#include <ctime>
#include <filesystem>
#include <fstream>
#include <optional>

namespace rowan {
namespace {

std::optional<double> ReadProcessSeconds(pid_t process_id) {
  clockid_t clock{};
  timespec time{};
  if (clock_getcpuclockid(process_id, &clock) != 0 || clock_gettime(clock, &time) != 0) return std::nullopt;
  return time.tv_sec + time.tv_nsec * 1e-9;
}

CpuUsage ReadLocalUsage() {
  std::string label;
  double user = 0, nice = 0, system = 0, idle = 0, io_wait = 0, irq = 0, soft_irq = 0, steal = 0;
  std::ifstream("/proc/stat") >> label >> user >> nice >> system >> idle >> io_wait >> irq >> soft_irq >> steal;
  const double tick_rate = sysconf(_SC_CLK_TCK);
  rusage jobs{};
  getrusage(RUSAGE_CHILDREN, &jobs);
  const double job_seconds =
      jobs.ru_utime.tv_sec + jobs.ru_stime.tv_sec + (jobs.ru_utime.tv_usec + jobs.ru_stime.tv_usec) * 1e-6;
  return {.benchmark = ReadProcessSeconds(getpid()).value_or(0) + job_seconds,
          .machine = (user + nice + system + irq + soft_irq) / tick_rate,
          .steal = steal / tick_rate};
}

}  // namespace

Result<CpuMeter> CpuMeter::Create(std::string cluster_directory) {
  CpuMeter meter;
  meter.cluster_directory_ = std::move(cluster_directory);
  meter.Restart();
  if (!meter.cluster_directory_.empty() && meter.start_server_seconds_.empty()) {
    return MakeError(ErrorCode::kNotFound, "cluster directory {:?} has no running node", meter.cluster_directory_);
  }
  return meter;
}

void CpuMeter::Restart() {
  start_server_seconds_ = ReadServerSeconds();
  start_usage_ = ReadLocalUsage();
}

CpuUsage CpuMeter::GetUsage() const {
  CpuUsage usage = ReadLocalUsage();
  usage.benchmark -= start_usage_.benchmark;
  usage.machine -= start_usage_.machine;
  usage.steal -= start_usage_.steal;
  for (const auto& [process, seconds] : ReadServerSeconds()) {
    const auto start = start_server_seconds_.find(process);
    usage.servers[process.first] += seconds - (start == start_server_seconds_.end() ? 0 : start->second);
  }
  return usage;
}

CpuMeter::ProcessSeconds CpuMeter::ReadServerSeconds() const {
  ProcessSeconds server_seconds;
  if (cluster_directory_.empty()) return server_seconds;
  std::error_code error;
  for (const auto& node : std::filesystem::directory_iterator(cluster_directory_ + "/nodes", error)) {
    pid_t process_id = 0;
    std::ifstream(node.path() / "pid") >> process_id;
    const std::string name = node.path().filename();
    if (const std::optional<double> seconds = process_id > 0 ? ReadProcessSeconds(process_id) : std::nullopt) {
      server_seconds[{name.substr(0, name.rfind('-')), process_id}] = *seconds;
    }
  }
  return server_seconds;
}

}  // namespace rowan
