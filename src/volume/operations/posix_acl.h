// POSIX access control lists, in the xattr encoding of linux/posix_acl_xattr.h.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "rpc/schema/root_squash.h"
#include "rpc/schema/tree_job.h"

namespace rowan::volume {

class PosixAcl {
 public:
  // kInvalidArgument unless `value` is empty, has no entries, or is a complete list in canonical order.
  static Result<PosixAcl> Parse(std::string_view value);
  std::string Encode() const;

  bool empty() const { return entries_.empty(); }
  // False if the mode's permission bits say the same.
  bool IsExtended() const { return entries_.size() > 3; }
  // The nine permission bits of the mode, whose group class is the mask entry if there is one.
  uint32_t GetPermissions() const;
  void SetPermissions(uint32_t mode);
  // Whether `caller` has all of `bits` on `inode`, which has another owner.
  bool GrantsAccess(const Attributes& inode, const Credentials& caller, uint32_t bits) const;

 private:
  struct AclEntry {
    uint16_t tag;
    uint16_t permissions;
    uint32_t id;
  };

  // The position in the mode of the entry's bits, or -1.
  int GetModeShift(const AclEntry& entry) const;

  std::vector<AclEntry> entries_;
};

}  // namespace rowan::volume
