#include "fuse/caller.h"

#include <fcntl.h>

#include <algorithm>
#include <climits>

namespace rowan {

bool IsCallerPrivileged(fuse_req_t request) { return fuse_req_ctx(request)->uid == 0; }

bool IsCallerInGroup(fuse_req_t request, gid_t group_id) {
  if (fuse_req_ctx(request)->gid == group_id) return true;
  std::vector<gid_t> groups(NGROUPS_MAX);
  groups.resize(std::clamp(fuse_req_getgroups(request, NGROUPS_MAX, groups.data()), 0, NGROUPS_MAX));
  return std::ranges::find(groups, group_id) != groups.end();
}

uint32_t GetRequiredBits(int open_flags) {
  constexpr int kExecuteFlag = 040;  // The kernel's __FMODE_EXEC.
  if ((open_flags & kExecuteFlag) != 0) return S_IXOTH;
  const int access_mode = open_flags & O_ACCMODE;
  return (access_mode != O_WRONLY ? S_IROTH : 0) |
         (access_mode != O_RDONLY || (open_flags & O_TRUNC) != 0 ? S_IWOTH : 0);
}

bool IsOpenAllowedByMode(fuse_req_t request, const Attributes& attributes, int flags) {
  const uint32_t required_bits = GetRequiredBits(flags);
  const auto allows = [&](int shift) { return (attributes.mode >> shift & required_bits) == required_bits; };
  if (fuse_req_ctx(request)->uid == attributes.user_id) return allows(6);
  return !attributes.has_xattrs && allows(IsCallerInGroup(request, attributes.group_id) ? 3 : 0);
}

CreateInode MakeCreation(fuse_req_t request, fuse_ino_t directory, std::string name, mode_t mode) {
  const fuse_ctx& caller = *fuse_req_ctx(request);
  return {.directory = InodeId(directory),
          .name = std::move(name),
          .mode = mode,
          .umask = caller.umask,
          .user_id = caller.uid,
          .group_id = caller.gid};
}

}  // namespace rowan
