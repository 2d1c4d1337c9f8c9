#include "fuse/live/privilege_remover.h"

#include <linux/capability.h>

namespace rowan {
namespace {

constexpr size_t kMaxFileCount = 4096;

// On a squashed host the servers refuse these removals, which must not make the file unwritable.
Status IgnoreRefusal(const Status& status) {
  return status.code == ErrorCode::kNoAttribute || status.code == ErrorCode::kNotPermitted ? Status{} : status;
}

bool ClearsPrivilegeBits(Caller& caller, const Attributes& file) {
  return (file.mode & (S_ISUID | S_ISGID)) == 0 ? caller.user_id() != 0 : !caller.HasCapability(CAP_FSETID, file);
}

}  // namespace

PrivilegeRemover::PrivilegeRemover(VolumeClient& client)
    : client_(client), checked_versions_(kMaxFileCount), deferred_removals_(kMaxFileCount) {}

bool PrivilegeRemover::TakeDeferredRemoval(InodeId inode) {
  const bool is_deferred = deferred_removals_.Find(inode) != nullptr;
  deferred_removals_.Erase(inode);
  return is_deferred;
}

Task<Status> PrivilegeRemover::RemoveCapabilities(InodeId inode) {
  const SetXattr removal{.inode = inode, .name = kCapabilityXattrName, .mode = XattrMode::kRemove};
  co_return IgnoreRefusal((co_await client_.Mutate(removal)).status());
}

Task<bool> PrivilegeRemover::HasCapabilities(Attributes file) {
  const Version* checked_version = checked_versions_.Find(file.inode);
  if (checked_version != nullptr && *checked_version == file.content_version && !IsPartial(file)) co_return false;
  const Result<std::string> value = co_await client_.reader().RunQuery(GetXattrQuery{file.inode, kCapabilityXattrName});
  if (value.code() == ErrorCode::kNoAttribute) checked_versions_.Insert(file.inode, file.content_version);
  co_return value.ok();
}

Task<Result<bool>> PrivilegeRemover::PrepareChange(Caller& caller, Attributes file) {
  if (file.has_xattrs && co_await HasCapabilities(file)) {
    ROWAN_CO_RETURN_IF_ERROR(co_await RemoveCapabilities(file.inode));
  }
  co_return ClearsPrivilegeBits(caller, file);
}

Task<Status> PrivilegeRemover::PrepareWrite(Caller& caller, Attributes file, WriteData& write) {
  write.clears_privilege_bits = ClearsPrivilegeBits(caller, file);
  write.removes_capabilities = file.has_xattrs && co_await HasCapabilities(file);
  co_return Status{};
}

Task<Status> PrivilegeRemover::RemoveSetgid(Caller& caller, Attributes file) {
  const auto needs_removal = [&] {
    return (file.mode & S_IXGRP) == 0 && (GetRemovedPrivilegeBits(caller, file) & S_ISGID) != 0;
  };
  if (needs_removal()) {
    ROWAN_CO_ASSIGN_OR_RETURN(file, co_await client_.reader().RunQuery(GetAttributesQuery{file.inode}));
  }
  if (needs_removal()) {
    ROWAN_CO_RETURN_IF_ERROR(IgnoreRefusal((co_await client_.Mutate(ClearSetgid{file.inode})).status()));
  }
  co_return Status{};
}

}  // namespace rowan
