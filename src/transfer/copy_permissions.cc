#include "transfer/copy_permissions.h"

#include <linux/posix_acl_xattr.h>
#include <linux/xattr.h>

#include <cstring>

namespace rowan {
namespace {

// Empty if there is none.
std::string_view GetAccessAcl(const InodeMetadata& metadata) {
  const auto found = metadata.xattrs.find(XATTR_NAME_POSIX_ACL_ACCESS);
  return found != metadata.xattrs.end() ? std::string_view(found->second) : std::string_view();
}

// The rights that every user has, as S_IRWXO bits.
uint32_t GetUniversalRights(const InodeMetadata& metadata) {
  const uint32_t mode = metadata.attributes.mode;
  uint32_t rights = mode >> 6 & mode >> 3 & mode & S_IRWXO;
  const std::string_view acl = GetAccessAcl(metadata);
  posix_acl_xattr_entry entry{};
  for (size_t offset = sizeof(posix_acl_xattr_header); offset + sizeof(entry) <= acl.size(); offset += sizeof(entry)) {
    std::memcpy(&entry, &acl[offset], sizeof(entry));
    rights &= entry.e_perm;
  }
  return rights;
}

}  // namespace

uint32_t GetCreationMode(const InodeMetadata& source, const InodeMetadata& parent) {
  const uint32_t mode = source.attributes.mode & ~(S_ISUID | S_ISGID);
  const bool inherits_other_group =
      (parent.attributes.mode & S_ISGID) != 0 && parent.attributes.group_id != source.attributes.group_id;
  const bool has_acl = !GetAccessAcl(source).empty() || parent.xattrs.contains(XATTR_NAME_POSIX_ACL_DEFAULT);
  return inherits_other_group || has_acl ? mode & ~(S_IRWXG | S_IRWXO) : mode;
}

std::optional<uint32_t> FindInterimMode(const InodeMetadata& source, const InodeMetadata& target) {
  const Attributes& expected = source.attributes;
  const Attributes& current = target.attributes;
  const uint32_t sticky_bit = (expected.mode | current.mode) & S_ISVTX;
  if (expected.user_id == current.user_id && expected.group_id == current.group_id &&
      GetAccessAcl(source) == GetAccessAcl(target)) {
    const uint32_t mode = (current.mode & (expected.mode | S_IRWXU | S_ISGID) & ALLPERMS) | sticky_bit;
    return mode != (current.mode & ALLPERMS) ? std::optional(mode | S_IRWXU) : std::nullopt;
  }
  // The group bits are also the mask of an ACL, so they bound its named entries.
  const uint32_t rights = GetUniversalRights(source) & GetUniversalRights(target);
  return sticky_bit | S_IRWXU | rights << 3 | rights;
}

}  // namespace rowan
