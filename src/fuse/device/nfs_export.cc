#include "fuse/device/nfs_export.h"

#include <linux/posix_acl.h>
#include <linux/posix_acl_xattr.h>
#include <sys/stat.h>

#include <cstring>

namespace rowan {

// A named user may be in the file's group, and a named user or group is among the others. The group bits of `mode` are
// the ACL's mask.
uint32_t RestrictModeByAcl(uint32_t mode, std::string_view acl) {
  const uint32_t mask = mode >> 3 & S_IRWXO;
  uint32_t group_bits = mask;
  uint32_t other_bits = mode & S_IRWXO;
  for (size_t offset = sizeof(posix_acl_xattr_header); offset + sizeof(posix_acl_xattr_entry) <= acl.size();
       offset += sizeof(posix_acl_xattr_entry)) {
    posix_acl_xattr_entry entry{};
    std::memcpy(&entry, acl.data() + offset, sizeof(entry));
    if (entry.e_tag == ACL_USER || entry.e_tag == ACL_GROUP_OBJ) group_bits &= entry.e_perm;
    if (entry.e_tag == ACL_USER || entry.e_tag == ACL_GROUP) other_bits &= entry.e_perm & mask;
  }
  return (mode & ~uint32_t{S_IRWXG | S_IRWXO}) | group_bits << 3 | other_bits;
}

void NfsListings::RemoveHandle(uint64_t handle) {
  std::erase_if(listings_, [handle](const auto& entry) { return entry.second.handle == handle; });
}

std::optional<Attributes> NfsListings::FindEntry(pid_t thread_id, const LookupQuery& lookup) const {
  if (!IsListing(thread_id, lookup.directory)) return std::nullopt;
  for (const auto& entry : listings_.at({thread_id, lookup.directory}).entries) {
    if (entry.name == lookup.name) return entry.attributes;
  }
  return std::nullopt;
}

Result<Attributes> NfsListings::ReplaceIfRemoved(pid_t thread_id, InodeId inode, Result<Attributes> answer) const {
  const bool is_removed = answer.ok() ? answer->link_count == 0 : answer.code() == ErrorCode::kStale;
  if (!is_removed) return answer;
  for (const auto& [key, listing] : listings_) {
    for (const auto& entry : listing.entries) {
      if (key.first != thread_id || entry.attributes.inode != inode) continue;
      // A file that is still open somewhere may have changed, and the kernel's size must not go back.
      Attributes attributes = answer.ok() ? *answer : entry.attributes;
      attributes.link_count = 1;
      return attributes;
    }
  }
  return answer;
}

}  // namespace rowan
