// The ACL of a file on an NFSv4 mount. A volume enforces only modes and POSIX ACLs.
#pragma once

#include <string_view>

#include "base/status.h"

namespace rowan {

// Every file on such a mount has it. Its value is the XDR encoding of the attribute `acl` (RFC 7530, section 6.2.1).
inline constexpr std::string_view kNfs4AclName = "system.nfs4_acl";
// It and the two xattrs that show parts of it.
inline bool IsNfs4AclName(std::string_view name) { return name.starts_with("system.nfs4_"); }
// Succeeds if `acl` allows and denies only to the owner, the group and everyone, as the file's mode does.
Status CheckNfs4AclMatchesMode(std::string_view acl);

}  // namespace rowan
