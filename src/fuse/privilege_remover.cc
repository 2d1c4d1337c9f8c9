#include "fuse/privilege_remover.h"

#include <linux/capability.h>

#include "rpc/schema/derived_operations.h"

namespace rowan {
namespace {

constexpr size_t kMaxFileCount = 4096;
constexpr const char* kCapabilityXattrName = "security.capability";

// On a squashed host the servers refuse these removals, which must not make the file unwritable.
Status IgnoreRefusal(const Status& status) {
  return status.code == ErrorCode::kNoAttribute || status.code == ErrorCode::kNotPermitted ? Status{} : status;
}

}  // namespace

PrivilegeRemover::PrivilegeRemover(VolumeClient& client) : client_(client), checked_versions_(kMaxFileCount) {}

Task<Result<bool>> PrivilegeRemover::PrepareChange(Caller& caller, Attributes file) {
  const Version* checked_version = checked_versions_.Find(file.inode);
  if (file.has_xattrs && (checked_version == nullptr || *checked_version != file.content_version || IsPartial(file))) {
    if ((co_await client_.reader().RunQuery(GetXattrQuery{file.inode, kCapabilityXattrName})).ok()) {
      const SetXattr removal{.inode = file.inode, .name = kCapabilityXattrName, .mode = XattrMode::kRemove};
      ROWAN_CO_RETURN_IF_ERROR(IgnoreRefusal((co_await client_.Mutate(removal)).status()));
    }
    checked_versions_.Insert(file.inode, file.content_version);
  }
  if ((file.mode & (S_ISUID | S_ISGID)) == 0) co_return caller.user_id() != 0;
  co_return !caller.HasCapability(CAP_FSETID, file);
}

Task<Status> PrivilegeRemover::RemoveSetgid(Caller& caller, Attributes file) {
  const auto needs_removal = [&] {
    return (file.mode & S_IXGRP) == 0 && (GetRemovedPrivilegeBits(caller, file) & S_ISGID) != 0;
  };
  if (needs_removal()) {
    ROWAN_CO_ASSIGN_OR_RETURN(file, co_await client_.reader().RunQuery(GetAttributesQuery{file.inode}));
  }
  if (needs_removal()) {
    ROWAN_CO_RETURN_IF_ERROR(IgnoreRefusal((co_await client_.Mutate(MakeSetgidRemoval(file.inode))).status()));
  }
  co_return Status{};
}

}  // namespace rowan
