#include "volume/operations/posix_acl.h"

#include <linux/posix_acl.h>
#include <linux/posix_acl_xattr.h>

#include <bit>
#include <cstring>

namespace rowan::volume {
namespace {

static_assert(std::endian::native == std::endian::little);

constexpr uint32_t kAclVersion = POSIX_ACL_XATTR_VERSION;
constexpr uint32_t kAllPermissions = ACL_READ | ACL_WRITE | ACL_EXECUTE;
constexpr uint32_t kRequiredTags = ACL_USER_OBJ | ACL_GROUP_OBJ | ACL_OTHER;
constexpr uint32_t kNamedTags = ACL_USER | ACL_GROUP;

}  // namespace

Result<PosixAcl> PosixAcl::Parse(std::string_view value) {
  static_assert(sizeof(AclEntry) == sizeof(posix_acl_xattr_entry));
  const auto make_error = [&] {
    return MakeError(ErrorCode::kInvalidArgument, "ACL of {} bytes is invalid", value.size());
  };
  PosixAcl acl;
  if (value.empty()) return acl;
  if (value.size() % sizeof(AclEntry) != sizeof(kAclVersion) ||
      std::memcmp(value.data(), &kAclVersion, sizeof(kAclVersion)) != 0) {
    return make_error();
  }
  acl.entries_.resize(value.size() / sizeof(AclEntry));
  if (acl.empty()) return acl;
  std::memcpy(acl.entries_.data(), value.data() + sizeof(kAclVersion), value.size() - sizeof(kAclVersion));

  // Tags are single bits that ascend in canonical order, and only named ones repeat.
  uint32_t seen_tags = 0;
  for (const AclEntry& entry : acl.entries_) {
    const bool is_in_order =
        entry.tag > seen_tags || ((entry.tag & kNamedTags) && entry.tag == std::bit_floor(seen_tags));
    if (!std::has_single_bit(entry.tag) || entry.tag > ACL_OTHER || !is_in_order ||
        entry.permissions > kAllPermissions) {
      return make_error();
    }
    seen_tags |= entry.tag;
  }
  if ((seen_tags & kRequiredTags) != kRequiredTags || ((seen_tags & kNamedTags) && !(seen_tags & ACL_MASK))) {
    return make_error();
  }
  return acl;
}

std::string PosixAcl::Encode() const {
  std::string value(reinterpret_cast<const char*>(&kAclVersion), sizeof(kAclVersion));
  return value.append(reinterpret_cast<const char*>(entries_.data()), entries_.size() * sizeof(AclEntry));
}

uint32_t PosixAcl::GetPermissions() const {
  uint32_t mode = 0;
  for (const AclEntry& entry : entries_) {
    if (const int shift = GetModeShift(entry); shift >= 0) mode |= entry.permissions << shift;
  }
  return mode;
}

void PosixAcl::SetPermissions(uint32_t mode) {
  for (AclEntry& entry : entries_) {
    if (const int shift = GetModeShift(entry); shift >= 0) entry.permissions = (mode >> shift) & kAllPermissions;
  }
}

bool PosixAcl::GrantsAccess(const Attributes& inode, const Credentials& caller, uint32_t bits) const {
  const bool is_within_mask = (inode.mode >> 3 & bits) == bits;
  bool matches_group = false;
  for (const AclEntry& entry : entries_) {
    const bool is_granted = (entry.permissions & bits) == bits;
    if (entry.tag == ACL_USER && entry.id == caller.user_id) return is_granted && is_within_mask;
    if ((entry.tag == ACL_GROUP_OBJ && caller.IsInGroup(inode.group_id)) ||
        (entry.tag == ACL_GROUP && caller.IsInGroup(entry.id))) {
      if (is_granted) return is_within_mask;
      matches_group = true;
    }
  }
  return !matches_group && (inode.mode & bits) == bits;
}

int PosixAcl::GetModeShift(const AclEntry& entry) const {
  if (entry.tag == ACL_USER_OBJ) return 6;
  if (entry.tag == (IsExtended() ? ACL_MASK : ACL_GROUP_OBJ)) return 3;
  return entry.tag == ACL_OTHER ? 0 : -1;
}

}  // namespace rowan::volume
