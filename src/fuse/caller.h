// The credentials of the process that sent a FUSE request.
#pragma once

#include <fuse_lowlevel.h>

#include <string>

#include "rpc/schema/mutation.h"

namespace rowan {

bool IsCallerPrivileged(fuse_req_t request);
// Includes supplementary groups.
bool IsCallerInGroup(fuse_req_t request, gid_t group_id);
// The permissions that an open needs, as a combination of S_IROTH, S_IWOTH and S_IXOTH.
uint32_t GetRequiredBits(int open_flags);
// True only if the mode alone shows that the caller may open the file with `flags`. An ACL may allow more.
bool IsOpenAllowedByMode(fuse_req_t request, const Attributes& attributes, int flags);
// The creation of `name`, with the caller's ids and umask.
CreateInode MakeCreation(fuse_req_t request, fuse_ino_t directory, std::string name, mode_t mode);

}  // namespace rowan
