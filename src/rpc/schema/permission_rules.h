// The rules of Linux that both a shard and a mount apply. Permission bits are those of others: S_IROTH, S_IWOTH,
// S_IXOTH.
#pragma once

#include <sys/stat.h>

#include <cstdint>
#include <string_view>

namespace rowan {

// What adding, replacing or removing a name needs of its directory.
inline constexpr uint32_t kChangeEntryBits = S_IWOTH | S_IXOTH;
// What fs.protected_hardlinks needs of another user's file.
inline constexpr uint32_t kLinkSourceBits = S_IROTH | S_IWOTH;

inline constexpr std::string_view kAccessAclName = "system.posix_acl_access";
inline constexpr std::string_view kDefaultAclName = "system.posix_acl_default";

inline bool IsAclName(std::string_view name) { return name == kAccessAclName || name == kDefaultAclName; }

// Whether an inode's permissions decide who may use the extended attribute. The kernel alone decides for the others.
inline bool IsGovernedByMode(std::string_view xattr_name) {
  return !xattr_name.starts_with("security.") && !xattr_name.starts_with("trusted.") &&
         !xattr_name.starts_with("system.");
}

// The bits of `mode` that give a program privileges, and that an unprivileged change of its data or owner removes.
inline uint32_t GetPrivilegeBits(uint32_t mode) { return mode & (S_ISUID | ((mode & S_IXGRP) != 0 ? S_ISGID : 0)); }

}  // namespace rowan
