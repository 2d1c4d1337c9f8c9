#include "transfer/local_metadata.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <linux/limits.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <array>

#include "base/timespec.h"
#include "transfer/nfs4_acl.h"

namespace rowan {
namespace {

// The host's policy assigns it, so it is not part of a file's content.
constexpr std::string_view kSecurityLabel = "security.selinux";

// The xattr calls have no form that takes a directory descriptor before Linux 6.13.
std::string GetProcPath(int directory, const std::string& name) {
  return fmt::format("/proc/self/fd/{}/{}", directory, name);
}

Result<std::vector<std::string>> ListXattrNames(const std::string& path) {
  std::array<char, XATTR_LIST_MAX> buffer;
  // Most inodes have none, and the kernel allocates a buffer of the size that it is given.
  ssize_t size = llistxattr(path.c_str(), nullptr, 0);
  if (size > 0) size = llistxattr(path.c_str(), buffer.data(), buffer.size());
  if (size < 0 && errno != ENOTSUP) return MakeSystemError(errno, "cannot list xattrs");
  std::vector<std::string> names =
      absl::StrSplit(absl::string_view(buffer.data(), std::max<ssize_t>(size, 0)), '\0', absl::SkipEmpty());
  std::erase(names, kSecurityLabel);
  return names;
}

Status ReplaceXattrs(const std::string& path, const std::map<std::string, std::string>& xattrs) {
  ROWAN_ASSIGN_OR_RETURN(const std::vector<std::string> old_names, ListXattrNames(path));
  for (const std::string& name : old_names) {
    if (!xattrs.contains(name) && !IsNfs4AclName(name) && lremovexattr(path.c_str(), name.c_str()) != 0) {
      return MakeSystemError(errno, fmt::format("cannot remove xattr {:?}", name));
    }
  }
  // In reverse order, because "user." names need the write permission that a "system." ACL may remove.
  for (auto xattr = xattrs.rbegin(); xattr != xattrs.rend(); ++xattr) {
    const auto& [name, value] = *xattr;
    if (lsetxattr(path.c_str(), name.c_str(), value.data(), value.size(), 0) != 0) {
      Status error = MakeSystemError(errno, fmt::format("cannot set xattr {:?}", name));
      // ENOSPC usually means that this inode has no room for it, which concerns no other file.
      if (error.code == ErrorCode::kNoSpace) error.code = ErrorCode::kTooLarge;
      return error;
    }
  }
  return {};
}

}  // namespace

Result<InodeMetadata> ReadLocalMetadata(int directory, const std::string& name) {
  struct stat status{};
  if (fstatat(directory, name.c_str(), &status, AT_SYMLINK_NOFOLLOW) != 0) return MakeSystemError(errno, "cannot stat");
  InodeMetadata metadata{.attributes = {.inode = InodeId(status.st_ino),
                                        .mode = status.st_mode,
                                        .link_count = static_cast<uint32_t>(status.st_nlink),
                                        .user_id = status.st_uid,
                                        .group_id = status.st_gid,
                                        .size = static_cast<uint64_t>(status.st_size),
                                        .allocated_bytes = static_cast<uint64_t>(status.st_blocks) * S_BLKSIZE,
                                        .device = status.st_rdev,
                                        .access_time = ConvertToWallTime(status.st_atim),
                                        .modification_time = ConvertToWallTime(status.st_mtim),
                                        .change_time = ConvertToWallTime(status.st_ctim)},
                         .file_system_id = status.st_dev};
  std::array<char, XATTR_SIZE_MAX> buffer;
  if (S_ISLNK(status.st_mode)) {
    const ssize_t size = readlinkat(directory, name.c_str(), buffer.data(), buffer.size());
    if (size < 0) return MakeSystemError(errno, "cannot read the symlink");
    metadata.symlink_target.assign(buffer.data(), size);
  }
  const std::string path = GetProcPath(directory, name);
  ROWAN_ASSIGN_OR_RETURN(const std::vector<std::string> xattr_names, ListXattrNames(path));
  for (const std::string& xattr_name : xattr_names) {
    if (IsNfs4AclName(xattr_name) && xattr_name != kNfs4AclName) continue;
    const ssize_t size = lgetxattr(path.c_str(), xattr_name.c_str(), buffer.data(), buffer.size());
    if (size < 0) {
      metadata.xattr_error = MakeSystemError(errno, fmt::format("cannot read xattr {:?}", xattr_name));
    } else if (xattr_name != kNfs4AclName) {
      metadata.xattrs[xattr_name].assign(buffer.data(), size);
    } else if (Status status = CheckNfs4AclMatchesMode({buffer.data(), static_cast<size_t>(size)}); !status.ok()) {
      metadata.xattr_error = std::move(status);
    }
  }
  return metadata;
}

Status ApplyLocalMetadata(int directory, const std::string& name, const InodeMetadata& metadata) {
  const Attributes& attributes = metadata.attributes;
  // First, because a change of owner clears the setuid bit and the xattr security.capability.
  if (fchownat(directory, name.c_str(), attributes.user_id, attributes.group_id, AT_SYMLINK_NOFOLLOW) != 0) {
    return MakeSystemError(errno, fmt::format("cannot set owner {}:{}", attributes.user_id, attributes.group_id));
  }
  ROWAN_RETURN_IF_ERROR(ReplaceXattrs(GetProcPath(directory, name), metadata.xattrs));
  if (!S_ISLNK(attributes.mode) &&
      fchmodat(directory, name.c_str(), attributes.mode & ALLPERMS, AT_SYMLINK_NOFOLLOW) != 0) {
    return MakeSystemError(errno, fmt::format("cannot set mode {:#o}", attributes.mode & ALLPERMS));
  }
  const std::array times{ConvertToTimespec(attributes.access_time), ConvertToTimespec(attributes.modification_time)};
  if (utimensat(directory, name.c_str(), times.data(), AT_SYMLINK_NOFOLLOW) != 0) {
    return MakeSystemError(errno, "cannot set times");
  }
  return {};
}

void AdaptMetadataToProcess(InodeMetadata& metadata) {
  static const uid_t user_id = geteuid();
  metadata.xattrs.erase(std::string(kSecurityLabel));
  if (user_id == 0) return;
  Attributes& attributes = metadata.attributes;
  if (std::exchange(attributes.user_id, user_id) != user_id) attributes.mode &= ~S_ISUID;
  if (attributes.group_id != getegid() && group_member(attributes.group_id) == 0) {
    attributes.group_id = getegid();
    attributes.mode &= ~S_ISGID;
  }
  std::erase_if(metadata.xattrs, [](const auto& xattr) {
    return xattr.first.starts_with("trusted.") || xattr.first.starts_with("security.");
  });
}

}  // namespace rowan
