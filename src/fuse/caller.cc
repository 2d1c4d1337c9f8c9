#include "fuse/caller.h"

#include <fcntl.h>
#include <linux/capability.h>

#include <algorithm>

#include "fuse/process_status.h"

namespace rowan {
namespace {

// Each line of the map has the first id inside the namespace, the first id in the reader's, and a count.
bool IsIdMapped(pid_t thread_id, std::string_view map_name, uint64_t id) {
  const std::vector<uint64_t> numbers = ParseNumbers(ReadProcessFile(thread_id, map_name), 10);
  for (size_t index = 0; index + 2 < numbers.size(); index += 3) {
    if (id - numbers[index + 1] < numbers[index + 2]) return true;
  }
  return false;
}

}  // namespace

Caller::Caller(fuse_req_t request, bool squashes_root)
    : user_id_(fuse_req_ctx(request)->uid),
      group_id_(fuse_req_ctx(request)->gid),
      thread_id_(fuse_req_ctx(request)->pid),
      is_squashed_(squashes_root && user_id_ == 0) {
  if (!is_squashed_) return;
  user_id_ = group_id_ = kNobodyId;
  credentials_ = Credentials{.is_known = true};
}

const Caller::Credentials& Caller::LoadCredentials() {
  if (credentials_) return *credentials_;
  Credentials& credentials = credentials_.emplace(Credentials{});
  const std::string status = ReadProcessFile(thread_id_, "status");
  const std::vector<uint64_t> user_ids = ParseStatusField(status, "Uid", 10);  // Real, effective, saved, file system.
  const std::vector<uint64_t> effective = ParseStatusField(status, "CapEff", 16);
  // overlayfs, nfsd and io_uring can act with other credentials than those that /proc shows.
  if (user_ids.empty() || effective.empty() || user_ids.back() != user_id_) return credentials;
  credentials = {
      .is_known = true, .group_ids = ParseStatusField(status, "Groups", 10), .capabilities = effective.front()};
  return credentials;
}

bool Caller::IsInGroup(gid_t group_id) {
  return group_id == group_id_ || std::ranges::count(LoadCredentials().group_ids, group_id) > 0;
}

bool Caller::HasCapability(int capability, const Attributes& inode) {
  if (!LoadCredentials().is_known) return user_id_ == 0;
  return (LoadCredentials().capabilities >> capability & 1) != 0 && IsIdMapped(thread_id_, "uid_map", inode.user_id) &&
         IsIdMapped(thread_id_, "gid_map", inode.group_id);
}

bool Caller::MayActAsOwner(const Attributes& inode) {
  return inode.user_id == user_id_ || HasCapability(CAP_FOWNER, inode);
}

bool Caller::MayKeepSetgid(const Attributes& inode) {
  return IsInGroup(inode.group_id) || HasCapability(CAP_FSETID, inode);
}

uint32_t GetRemovedPrivilegeBits(Caller& caller, const Attributes& file) {
  const bool loses_setgid = (file.mode & S_ISGID) != 0 && ((file.mode & S_IXGRP) != 0 || !caller.MayKeepSetgid(file));
  return (file.mode & S_ISUID) | (loses_setgid ? S_ISGID : 0);
}

uint32_t GetRequiredBits(int open_flags) {
  constexpr int kExecuteFlag = 040;  // The kernel's __FMODE_EXEC.
  if ((open_flags & kExecuteFlag) != 0) return S_IXOTH;
  const int access_mode = open_flags & O_ACCMODE;
  return (access_mode != O_WRONLY ? S_IROTH : 0) |
         (access_mode != O_RDONLY || (open_flags & O_TRUNC) != 0 ? S_IWOTH : 0);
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
