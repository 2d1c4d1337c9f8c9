// Tells whether an smbd closes a file for its SMB client or because that client has left (I17). Both are a regular
// `close`. journal/unfinished-files.md derives the signs from Samba's source.
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/xattr.h>

#include <algorithm>
#include <array>

#include "base/log.h"
#include "fuse/caller/proc_inspector.h"
#include "runtime/process_stack.h"

namespace rowan {
namespace {

// Returns 0 unless `link`, an entry of /proc/PID/fd, refers to a socket.
uint64_t ReadSocketInode(const std::string& link) {
  constexpr std::string_view kPrefix = "socket:[";
  const std::string target = ReadLink(link);
  return target.starts_with(kPrefix) ? ParseNumbers(target.substr(kPrefix.size()), 10).front() : 0;
}

std::set<uint64_t> ListTcpSockets(pid_t process_id) {
  std::set<uint64_t> inodes;
  for (const int descriptor : ListNumericEntries(fmt::format("/proc/{}/fd", process_id))) {
    const std::string path = fmt::format("/proc/{}/fd/{}", process_id, descriptor);
    const uint64_t inode = ReadSocketInode(path);
    if (inode == 0) continue;
    // The process may reuse the descriptor for a file of this mount, for which getxattr would wait for this thread.
    const FileDescriptor socket(open(path.c_str(), O_PATH | O_CLOEXEC));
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
bool AreCleanupCredentials(const std::optional<CallerCredentials>& credentials) {
  return credentials && credentials->user_id == 0 && credentials->group_ids.empty();
}

}  // namespace

bool ProcInspector::IsSambaServer(pid_t process_id) {
  const std::string name = ReadProcessFile(process_id, "comm");
  return name == "smbd\n" || name.starts_with("smbd[");  // Newer versions append the client's address.
}

std::optional<std::set<uint64_t>> ProcInspector::ListSambaSockets(pid_t process_id) {
  return IsSambaServer(process_id) ? std::optional(ListTcpSockets(process_id)) : std::nullopt;
}

// The credentials alone decide nothing: an administrator's message closes files with those of the client's last
// request, and so does a CLOSE that has waited for a write.
bool ProcInspector::MayBeSambaCleanup(pid_t process_id) {
  // The function of every close, the one that calls it without a CLOSE, and the latter's callers for a share, a session
  // and a single file.
  static constexpr std::array<std::string_view, 5> kFunctionNames = {"close_file_smb", "close_file_free", "close_cnum",
                                                                     "file_close_user", "msg_close_file"};
  const auto names = FindFunctionsOnStack(process_id, "/libsmbd-base", kFunctionNames);
  if (!names.ok()) {
    LogWarning("a file that smbd has closed stays unfinished: {}", names.status());
    return true;
  }
  const auto cleanup_call = std::ranges::find(*names, kFunctionNames[1]);
  if (AreCleanupCredentials(FindCredentials(process_id))) {
    return cleanup_call != names->end() || std::ranges::count(*names, kFunctionNames[0]) == 0;
  }
  return std::any_of(cleanup_call, names->end(),
                     [](std::string_view name) { return name != kFunctionNames[0] && name != kFunctionNames[1]; });
}

}  // namespace rowan
