#include "client/jobs/user_namespace.h"

#include <fcntl.h>
#include <linux/capability.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <cerrno>

#include "runtime/process_status.h"

namespace rowan {
namespace {

constexpr uint64_t kIdMappingCapabilities = 1 << CAP_SETUID | 1 << CAP_SETGID;

Status WriteProcessFile(pid_t process_id, std::string_view name, const std::string& text) {
  const std::string path = fmt::format("/proc/{}/{}", process_id, name);
  const FileDescriptor file(open(path.c_str(), O_WRONLY | O_CLOEXEC));
  if (file.is_valid() && write(file.get(), text.data(), text.size()) >= 0) return {};
  return MakeSystemError(errno, fmt::format("cannot write {}", path));
}

// Maps each id of this process's namespace to itself. `name` is uid_map or gid_map.
std::string FormatIdentityMap(std::string_view name) {
  const std::vector<uint64_t> fields = ParseNumbers(ReadProcessFile(getpid(), name), 10);
  std::string text;
  for (size_t index = 0; index + 2 < fields.size(); index += 3) {
    text += fmt::format("{0} {0} {1}\n", fields[index], fields[index + 2]);
  }
  return text;
}

Status WriteIdMaps(pid_t process_id, bool maps_all_ids) {
  if (!maps_all_ids) ROWAN_RETURN_IF_ERROR(WriteProcessFile(process_id, "setgroups", "deny"));
  for (const auto& [name, id] : {std::pair("uid_map", geteuid()), std::pair("gid_map", getegid())}) {
    const std::string text = maps_all_ids ? FormatIdentityMap(name) : fmt::format("{0} {0} 1", id);
    ROWAN_RETURN_IF_ERROR(WriteProcessFile(process_id, name, text));
  }
  return {};
}

// A security module may allow the namespace and deny its capabilities, so the child also tries one.
[[noreturn]] void HoldNewNamespace(int channel) {
  const bool is_usable = unshare(CLONE_NEWUSER | CLONE_NEWUTS) == 0 && sethostname("", 0) == 0;
  int error_number = is_usable ? 0 : errno;
  std::ignore = write(channel, &error_number, sizeof(error_number));
  std::ignore = read(channel, &error_number, sizeof(error_number));
  _exit(EXIT_SUCCESS);
}

Status JoinNamespace(pid_t child_id, int channel, bool maps_all_ids) {
  int error_number = EIO;
  std::ignore = read(channel, &error_number, sizeof(error_number));
  if (error_number != 0) return MakeSystemError(error_number, "cannot create a user namespace");
  ROWAN_RETURN_IF_ERROR(WriteIdMaps(child_id, maps_all_ids));
  if (setns(OpenProcessFile(child_id, "ns/user").get(), CLONE_NEWUSER) == 0) return {};
  return MakeSystemError(errno, "cannot enter a user namespace");
}

}  // namespace

// No process can leave a user namespace, and one whose ids are not mapped is useless. So a child creates it first.
Status EnterUserNamespace(uint64_t kept_capabilities) {
  const std::string status_text = ReadProcessFile(getpid(), "status");
  const std::vector<uint64_t> effective = ParseStatusField(status_text, "CapEff", 16);
  const std::vector<uint64_t> bounding = ParseStatusField(status_text, "CapBnd", 16);
  if (effective.empty() || bounding.empty()) {
    return MakeError(ErrorCode::kNotSupported, "cannot read /proc/self/status");
  }
  const bool maps_all_ids = (effective[0] & kIdMappingCapabilities) == kIdMappingCapabilities;
  if ((effective[0] & kept_capabilities) != 0 && !maps_all_ids) {
    return MakeError(ErrorCode::kNotPermitted, "a user namespace would end the capabilities {:#x}", effective[0]);
  }
  int ends[2];
  if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends) != 0) {
    return MakeSystemError(errno, "cannot create a socket");
  }
  FileDescriptor parent_end(ends[0]);
  FileDescriptor child_end(ends[1]);
  const pid_t child_id = fork();
  if (child_id < 0) return MakeSystemError(errno, "cannot fork");
  (child_id == 0 ? parent_end : child_end) = FileDescriptor();
  if (child_id == 0) HoldNewNamespace(child_end.get());
  const Status status = JoinNamespace(child_id, parent_end.get(), maps_all_ids);
  parent_end = FileDescriptor();
  waitpid(child_id, nullptr, 0);
  for (int capability = 0; status.ok() && capability < 64; ++capability) {
    if ((bounding[0] >> capability & 1) == 0) prctl(PR_CAPBSET_DROP, capability);
  }
  return status;
}

}  // namespace rowan
