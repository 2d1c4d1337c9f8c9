#include "fuse/caller/samba_writers.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/xattr.h>

#include <algorithm>
#include <array>
#include <filesystem>

#include "base/log.h"
#include "fuse/caller/process_stack.h"
#include "fuse/caller/process_status.h"
#include "runtime/file_descriptor.h"

namespace rowan {
namespace {

bool IsSambaServer(pid_t process_id) {
  const std::string name = ReadProcessFile(process_id, "comm");
  return name == "smbd\n" || name.starts_with("smbd[");  // Newer versions append the client's address.
}

// Returns 0 unless `link`, an entry of /proc/PID/fd, refers to a socket.
uint64_t ReadSocketInode(const std::filesystem::path& link) {
  constexpr std::string_view kPrefix = "socket:[";
  std::error_code error;
  const std::string target = std::filesystem::read_symlink(link, error);
  return target.starts_with(kPrefix) ? ParseNumbers(target.substr(kPrefix.size()), 10).front() : 0;
}

std::set<uint64_t> ListTcpSockets(pid_t process_id) {
  std::set<uint64_t> inodes;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(fmt::format("/proc/{}/fd", process_id), error), end; entry != end;
       entry.increment(error)) {
    const uint64_t inode = ReadSocketInode(entry->path());
    if (inode == 0) continue;
    // The process may reuse the descriptor for a file of this mount, for which getxattr would wait for this thread.
    const FileDescriptor socket(open(entry->path().c_str(), O_PATH | O_CLOEXEC));
    const std::string link = fmt::format("/proc/self/fd/{}", socket.get());
    std::array<char, 32> protocol{};
    if (ReadSocketInode(link) == inode &&
        getxattr(link.c_str(), "system.sockprotoname", protocol.data(), protocol.size()) > 0 &&
        std::string_view(protocol.data()).starts_with("TCP")) {
      inodes.insert(inode);
    }
  }
  return inodes;
}

// smbd executes a client's CLOSE with that client's credentials, which have a supplementary group even for root. It
// cleans up as root without any.
bool HasCleanupCredentials(pid_t process_id) {
  const std::string status = ReadProcessFile(process_id, "status");
  const std::vector<uint64_t> user_ids = ParseStatusField(status, "Uid", 10);  // Real, effective, saved, file system.
  return !user_ids.empty() && user_ids.back() == 0 && ParseStatusField(status, "Groups", 10).empty();
}

// An administrator's message makes smbd close files with the credentials of its client's last request, so only the call
// stack differs from a CLOSE. Returns true if the stack cannot be read.
bool HasCleanupOnStack(pid_t process_id) {
  // The function that closes a file without a CLOSE, and then its callers for a share, a session and a single file.
  static constexpr std::array<std::string_view, 4> kFunctionNames = {"close_file_free", "close_cnum", "file_close_user",
                                                                     "msg_close_file"};
  const auto names = FindFunctionsOnStack(process_id, "/libsmbd-base", kFunctionNames);
  if (!names.ok()) {
    LogWarning("a file that smbd has closed stays unfinished: {}", names.status());
    return true;
  }
  return std::any_of(std::ranges::find(*names, kFunctionNames[0]), names->end(),
                     [](std::string_view name) { return name != kFunctionNames[0]; });
}

}  // namespace

void SambaWriters::AddProcess(pid_t process_id) {
  if (!IsSambaServer(process_id)) return;
  std::erase_if(connections, [](const auto& entry) { return !IsSambaServer(entry.first); });
  connections[process_id] = ListTcpSockets(process_id);
}

// smbd closes files on its main thread.
bool SambaWriters::RecordClose(pid_t thread_id) {
  const auto found = connections.find(thread_id);
  if (found == connections.end()) return false;
  // If only one of a client's connections ends, smbd cleans up with the credentials of the others' last request.
  const std::set<uint64_t> previous_sockets = std::exchange(found->second, ListTcpSockets(thread_id));
  return !std::ranges::includes(found->second, previous_sockets) || HasCleanupCredentials(thread_id) ||
         HasCleanupOnStack(thread_id);
}

}  // namespace rowan
