// Root squash. A host is trusted to say which user makes a call, so the servers cannot tell its root from a user that
// root has become. They confine a squashed host to what some other user could do; its mount confines root to nobody.
#pragma once

#include "rpc/schema/file_types.h"
#include "rpc/schema/permission_rules.h"

namespace rowan {

// In descending order.
enum class Privilege : uint8_t { kUnrestricted, kAnyUserButRoot, kNobody };

// The user id and the group id of nobody.
inline constexpr uint32_t kNobodyId = 65534;

inline bool MayActAsOwner(Privilege privilege, const Attributes& attributes) {
  if (privilege == Privilege::kUnrestricted) return true;
  return privilege == Privilege::kAnyUserButRoot ? attributes.user_id != 0 : attributes.user_id == kNobodyId;
}

// `bits` combines S_IROTH, S_IWOTH and S_IXOTH. With an ACL, the group bits are the mask of its named entries.
inline bool MayAccess(Privilege privilege, const Attributes& attributes, uint32_t bits, bool has_acl = false) {
  const auto allows = [&](int shift) { return (attributes.mode >> shift & bits) == bits; };
  if (privilege == Privilege::kNobody) {
    return allows(attributes.user_id == kNobodyId ? 6 : attributes.group_id == kNobodyId ? 3 : 0);
  }
  return MayActAsOwner(privilege, attributes) || allows(0) || ((attributes.group_id != 0 || has_acl) && allows(3));
}

// The kernel reads a program in order to execute it.
inline bool MayReadData(Privilege privilege, const Attributes& attributes, bool has_acl = false) {
  return MayAccess(privilege, attributes, S_IROTH, has_acl) || MayAccess(privilege, attributes, S_IXOTH, has_acl);
}

inline Status MakeSquashError(ErrorCode code, InodeId inode) {
  return MakeError(code, "root is squashed, and lacks the permission for inode {}", inode);
}

}  // namespace rowan
