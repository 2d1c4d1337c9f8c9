#include "runtime/hypervisor_clock.h"

#include <fcntl.h>

#include <cerrno>
#include <filesystem>
#include <fstream>
#include <memory>

#include "base/log.h"
#include "base/status.h"
#include "base/timespec.h"
#include "runtime/file_descriptor.h"

namespace rowan {
namespace {

std::string ReadFirstLine(const std::filesystem::path& path) {
  std::string line;
  std::getline(std::ifstream(path), line);
  return line;
}

// The drivers of KVM and VMware ask the host at each reading. That of Hyper-V extrapolates from the host's last
// message, which the host also sends when it resumes the guest.
std::optional<std::string> FindClockDevice() {
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator("/sys/class/ptp", error)) {
    const std::string name = ReadFirstLine(entry.path() / "clock_name");
    if (name == "KVM virtual PTP" || name == "ptp_vmw" || name == "hyperv") return "/dev" / entry.path().filename();
  }
  return std::nullopt;
}

std::optional<WallTime> ReadClockDevice(int descriptor) {
  const auto clock_id = static_cast<clockid_t>(~static_cast<unsigned>(descriptor) << 3 | 3);  // FD_TO_CLOCKID.
  timespec time{};
  return clock_gettime(clock_id, &time) == 0 ? std::optional(ConvertToWallTime(time)) : std::nullopt;
}

}  // namespace

bool IsVirtualMachine() {
  std::ifstream processors("/proc/cpuinfo");
  for (std::string line; std::getline(processors, line);) {
    if (line.starts_with("flags")) return line.find(" hypervisor") != std::string::npos;
  }
  return false;
}

HypervisorClock OpenHypervisorClock() {
  const std::optional<std::string> path = FindClockDevice();
  if (!path) return nullptr;
  const auto device = std::make_shared<FileDescriptor>(open(path->c_str(), O_RDONLY | O_CLOEXEC));
  if (!device->is_valid() || !ReadClockDevice(device->get())) {
    LogWarning("{}; if this virtual machine may be paused, make that device readable or pass --no-leases",
               MakeSystemError(errno, fmt::format("cannot read the hypervisor's clock {}", *path)));
    return nullptr;
  }
  return [device] { return ReadClockDevice(device->get()); };
}

}  // namespace rowan
