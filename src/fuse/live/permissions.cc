#include "fuse/live/permissions.h"

#include <fcntl.h>
#include <linux/capability.h>
#include <linux/posix_acl.h>
#include <linux/posix_acl_xattr.h>

#include <cstring>

namespace rowan {
namespace {

constexpr uint32_t kAllExecuteBits = S_IXUSR | S_IXGRP | S_IXOTH;

bool HasAllBits(uint32_t mode, uint32_t bits) { return (mode & bits) == bits; }

// Whether fs.protected_regular forbids opening `file` with O_CREAT.
bool IsProtected(const Caller& caller, const Attributes& directory, const Attributes& file) {
  if ((directory.mode & S_ISVTX) == 0 || file.user_id == caller.user_id() || file.user_id == directory.user_id) {
    return false;
  }
  const bool is_public = (directory.mode & S_IWOTH) != 0;
  return (is_public || (directory.mode & S_IWGRP) != 0) &&
         caller.inspector().GetProtectionLevel("regular") >= (is_public ? 1 : 2);
}

// `acl` is an access ACL as the volume stores it, in canonical order. The caller is not the owner.
bool IsGrantedByAcl(Caller& caller, const Attributes& inode, std::string_view acl, uint32_t bits) {
  bool matches_group = false;
  for (size_t offset = sizeof(posix_acl_xattr_header); offset + sizeof(posix_acl_xattr_entry) <= acl.size();
       offset += sizeof(posix_acl_xattr_entry)) {
    posix_acl_xattr_entry entry{};
    std::memcpy(&entry, acl.data() + offset, sizeof(entry));
    const bool is_granted = HasAllBits(entry.e_perm, bits);
    const bool is_granted_under_mask = is_granted && HasAllBits(inode.mode >> 3, bits);
    if (entry.e_tag == ACL_USER && entry.e_id == caller.user_id()) return is_granted_under_mask;
    if (entry.e_tag == ACL_OTHER) return is_granted && !matches_group && caller.HasKnownGroups();
    if ((entry.e_tag == ACL_GROUP_OBJ && caller.IsInGroup(inode.group_id)) ||
        (entry.e_tag == ACL_GROUP && caller.IsInGroup(entry.e_id))) {
      if (is_granted) return is_granted_under_mask;
      matches_group = true;
    }
  }
  return false;
}

bool IsGrantedByCapability(Caller& caller, const Attributes& inode, uint32_t bits) {
  const bool is_directory = S_ISDIR(inode.mode);
  const bool can_override = is_directory || (bits & S_IXOTH) == 0 || (inode.mode & kAllExecuteBits) != 0;
  const bool is_read_or_search = is_directory ? (bits & S_IWOTH) == 0 : bits == S_IROTH;
  return (can_override && caller.HasCapability(CAP_DAC_OVERRIDE, inode)) ||
         (is_read_or_search && caller.HasCapability(CAP_DAC_READ_SEARCH, inode));
}

bool MayChangeOwner(Caller& caller, const Attributes& inode, const SetAttributes& change) {
  const uint32_t group_id = change.group_id.value_or(inode.group_id);
  return (inode.user_id == caller.user_id() && change.user_id.value_or(inode.user_id) == inode.user_id &&
          (group_id == inode.group_id || caller.IsInGroup(group_id))) ||
         caller.HasCapability(CAP_CHOWN, inode);
}

bool RemovesOnlyPrivilegeBits(const Attributes& inode, uint32_t new_mode) {
  const uint32_t changed_bits = (inode.mode ^ new_mode) & ALLPERMS;
  return HasAllBits(inode.mode & (S_ISUID | S_ISGID), changed_bits);
}

// For a change that needs the owner's rights. Another host's chown may commit between the check and the change.
std::optional<uint32_t> GetRequiredOwner(const Caller& caller, const Attributes& inode) {
  const bool needs_ownership = caller.user_id() != 0 && caller.user_id() == inode.user_id;
  return needs_ownership ? std::optional(inode.user_id) : std::nullopt;
}

Status RequirePrivilege(bool is_permitted) { return is_permitted ? Status{} : MakeError(ErrorCode::kNotPermitted); }
Status RequireAccess(bool is_granted) { return is_granted ? Status{} : MakeError(ErrorCode::kPermissionDenied); }

Task<Result<bool>> IsGrantedByModeOrAcl(ViewReader& reader, Caller& caller, Attributes inode, uint32_t bits) {
  if (inode.user_id == caller.user_id()) co_return HasAllBits(inode.mode >> 6, bits);
  // As Linux does, this ignores an ACL whose mask is empty.
  if (inode.has_xattrs && (inode.mode & S_IRWXG) != 0) {
    const Result<std::string> acl = co_await reader.RunQuery(GetXattrQuery{inode.inode, std::string(kAccessAclName)});
    if (acl.ok()) co_return IsGrantedByAcl(caller, inode, *acl, bits);
    if (acl.code() != ErrorCode::kNoAttribute) co_return acl.status();
  }
  const bool grants_group = HasAllBits(inode.mode >> 3, bits);
  const bool grants_others = HasAllBits(inode.mode, bits);
  if (grants_group == grants_others || caller.IsInGroup(inode.group_id)) co_return grants_group;
  co_return grants_others&& caller.HasKnownGroups();
}

}  // namespace

Task<Status> CheckPermissionBits(ViewReader& reader, Caller& caller, Attributes inode, uint32_t bits) {
  ROWAN_CO_ASSIGN_OR_RETURN(const bool is_granted, co_await IsGrantedByModeOrAcl(reader, caller, inode, bits));
  co_return RequireAccess(is_granted || IsGrantedByCapability(caller, inode, bits));
}

Task<Result<Attributes>> PermissionChecker::GetPermissions(InodeId inode) {
  return reader_.RunQuery(GetAttributesQuery{inode, /*is_for_traversal=*/true});
}

bool PermissionChecker::TrustsKernel(Caller& caller, InodeId inode) {
  if (caller.is_squashed()) return false;
  const KernelPermissions::Entry* const entry = kernel_permissions_.Find(inode);
  if (entry != nullptr && !entry->has_changed) return true;
  // Without the caller's groups the mount would refuse their members, so it does that only to enforce a restriction.
  return !caller.HasKnownGroups() && (entry == nullptr || !entry->has_pending_restriction);
}

bool PermissionChecker::TrustsKernelOwner(Caller& caller, InodeId inode) {
  const KernelPermissions::Entry* const entry = kernel_permissions_.Find(inode);
  return (entry == nullptr || entry->former_owner_id != caller.user_id()) && TrustsKernel(caller, inode);
}

Task<Result<Attributes>> PermissionChecker::GetCheckedPermissions(Caller& caller, InodeId inode) {
  const KernelPermissions::Entry* const entry = kernel_permissions_.Find(inode);
  if (entry != nullptr && TrustsKernel(caller, inode)) co_return entry->attributes;
  co_return co_await GetPermissions(inode);
}

Task<Result<Attributes>> PermissionChecker::RefreshPermissions(GetAttributesQuery query) {
  ROWAN_CO_ASSIGN_OR_RETURN(const Attributes attributes, co_await reader_.RunQuery(query));
  kernel_permissions_.RecordUnsentAttributes(attributes);
  co_return attributes;
}

Status PermissionChecker::CheckOwner(Caller& caller, const Attributes& inode) {
  return RequirePrivilege(TrustsKernelOwner(caller, inode.inode) || caller.MayActAsOwner(inode));
}

Task<Status> PermissionChecker::CheckAccess(Caller& caller, InodeId inode, uint32_t bits) {
  if (TrustsKernel(caller, inode)) co_return Status{};
  ROWAN_CO_ASSIGN_OR_RETURN(const Attributes attributes, co_await GetPermissions(inode));
  co_return co_await CheckPermissionBits(reader_, caller, attributes, bits);
}

Task<Status> PermissionChecker::CheckOpen(Caller& caller, Attributes file, int flags) {
  if (TrustsKernel(caller, file.inode)) co_return Status{};
  co_return co_await CheckPermissionBits(reader_, caller, file, GetRequiredBits(flags));
}

Task<Status> PermissionChecker::CheckOpenInsteadOfCreation(Caller& caller, InodeId directory, Attributes file,
                                                           int flags) {
  ROWAN_CO_ASSIGN_OR_RETURN(const Attributes parent, co_await GetPermissions(directory));
  ROWAN_CO_RETURN_IF_ERROR(RequireAccess(!IsProtected(caller, parent, file)));
  if ((flags & O_NOATIME) != 0) ROWAN_CO_RETURN_IF_ERROR(RequirePrivilege(caller.MayActAsOwner(file)));
  co_return co_await CheckPermissionBits(reader_, caller, file, GetRequiredBits(flags));
}

Task<Status> PermissionChecker::CheckReadXattr(Caller& caller, InodeId inode, std::string name) {
  if (!IsGovernedByMode(name)) co_return Status{};
  co_return co_await CheckAccess(caller, inode, S_IROTH);
}

Task<Status> PermissionChecker::CheckMutation(Caller& caller, Operation& operation) {
  if (auto* change = std::get_if<SetXattr>(&operation)) {
    co_return co_await CheckXattrChange(caller, *change);
  }
  if (auto* change = std::get_if<SetAttributes>(&operation)) {
    co_return co_await CheckAttributeChange(caller, *change);
  }
  if (auto* creation = std::get_if<CreateInode>(&operation)) co_return co_await CheckCreation(caller, *creation);
  if (const auto* link = std::get_if<CreateLink>(&operation)) co_return co_await CheckLink(caller, *link);
  if (const auto* removal = std::get_if<RemoveEntry>(&operation)) {
    co_return co_await CheckEntryChange(caller, removal->directory, removal->name);
  }
  if (const auto* rename = std::get_if<RenameEntry>(&operation)) co_return co_await CheckRename(caller, *rename);
  co_return Status{};
}

// In the order of Linux, which decides between EACCES and EPERM.
Task<Status> PermissionChecker::CheckRename(Caller& caller, const RenameEntry& rename) {
  ROWAN_CO_RETURN_IF_ERROR(co_await CheckEntryChange(caller, rename.source_directory, rename.source_name));
  if (rename.mode == RenameMode::kNoReplace) {
    ROWAN_CO_RETURN_IF_ERROR(co_await CheckAccess(caller, rename.target_directory, kChangeEntryBits));
  } else {
    ROWAN_CO_RETURN_IF_ERROR(co_await CheckEntryChange(caller, rename.target_directory, rename.target_name));
  }
  if (rename.source_directory == rename.target_directory) co_return Status{};
  ROWAN_CO_RETURN_IF_ERROR(co_await CheckNewParent(caller, rename.source_directory, rename.source_name));
  if (rename.mode != RenameMode::kExchange) co_return Status{};
  co_return co_await CheckNewParent(caller, rename.target_directory, rename.target_name);
}

Task<Status> PermissionChecker::CheckEntryChange(Caller& caller, InodeId directory, std::string name) {
  ROWAN_CO_ASSIGN_OR_RETURN(const Attributes parent, co_await GetCheckedPermissions(caller, directory));
  if (!TrustsKernel(caller, directory)) {
    ROWAN_CO_RETURN_IF_ERROR(co_await CheckPermissionBits(reader_, caller, parent, kChangeEntryBits));
  }
  if ((parent.mode & S_ISVTX) == 0 || parent.user_id == caller.user_id()) co_return Status{};
  const Result<Attributes> child = co_await reader_.RunQuery(MakePathLookup(directory, std::move(name)));
  if (child.code() == ErrorCode::kNotFound) co_return Status{};
  ROWAN_CO_RETURN_IF_ERROR(child);
  co_return CheckOwner(caller, *child);
}

Task<Status> PermissionChecker::CheckNewParent(Caller& caller, InodeId directory, std::string name) {
  const Result<Attributes> child = co_await reader_.RunQuery(MakePathLookup(directory, std::move(name)));
  ROWAN_CO_RETURN_IF_ERROR(child);
  if (!S_ISDIR(child->mode) || TrustsKernel(caller, child->inode)) co_return Status{};
  co_return co_await CheckPermissionBits(reader_, caller, *child, S_IWOTH);  // Its entry ".." changes.
}

Task<Status> PermissionChecker::CheckCreation(Caller& caller, CreateInode& creation) {
  if (TrustsKernel(caller, creation.directory)) co_return Status{};
  ROWAN_CO_ASSIGN_OR_RETURN(const Attributes parent, co_await GetPermissions(creation.directory));
  if (!S_ISDIR(creation.mode) && HasAllBits(creation.mode, S_ISGID | S_IXGRP) && (parent.mode & S_ISGID) != 0 &&
      !caller.MayKeepSetgid(parent)) {
    creation.mode &= ~S_ISGID;
  }
  co_return co_await CheckPermissionBits(reader_, caller, parent, kChangeEntryBits);
}

// The kernel still makes the parts of fs.protected_hardlinks that concern the type and the setuid and setgid bits.
Task<Status> PermissionChecker::CheckLink(Caller& caller, const CreateLink& link) {
  ROWAN_CO_ASSIGN_OR_RETURN(const Attributes source, co_await GetCheckedPermissions(caller, link.inode));
  if (!CheckOwner(caller, source).ok() && caller.inspector().GetProtectionLevel("hardlinks") > 0) {
    const Status status = co_await CheckPermissionBits(reader_, caller, source, kLinkSourceBits);
    ROWAN_CO_RETURN_IF_ERROR(status.code == ErrorCode::kPermissionDenied ? RequirePrivilege(false) : status);
  }
  co_return co_await CheckAccess(caller, link.directory, kChangeEntryBits);
}

Task<Status> PermissionChecker::CheckAttributeChange(Caller& caller, SetAttributes& change) {
  const bool changes_owner = change.user_id || change.group_id;
  const bool changes_times = change.access_time || change.modification_time || change.sets_access_time_to_now ||
                             (change.sets_modification_time_to_now && !change.size);
  // A SETATTR without any field is a chown to the ids -1, or precedes a write.
  const bool is_empty_chown =
      !changes_owner && !change.mode && !changes_times && !change.size && !is_open_for_writing_(change.inode);
  const bool is_chown = changes_owner || is_empty_chown;
  if (!is_chown && !change.mode && !changes_times) co_return Status{};
  // A write clears the setuid bit without ending the lease on permissions.
  ROWAN_CO_ASSIGN_OR_RETURN(const Attributes inode,
                            co_await RefreshPermissions({change.inode, /*is_for_traversal=*/!is_chown}));
  if (is_chown && !S_ISDIR(inode.mode)) {
    if (const uint32_t bits = GetRemovedPrivilegeBits(caller, inode)) {
      if (is_empty_chown) ROWAN_CO_RETURN_IF_ERROR(RequirePrivilege(caller.MayActAsOwner(inode)));
      change.mode = change.mode.value_or(inode.mode & ALLPERMS) & ~bits;
    }
  }
  const bool sets_current_times = change.sets_access_time_to_now && change.sets_modification_time_to_now;
  if (!sets_current_times) change.required_owner_id = GetRequiredOwner(caller, inode);
  if (TrustsKernelOwner(caller, change.inode)) co_return Status{};

  if (changes_owner) ROWAN_CO_RETURN_IF_ERROR(RequirePrivilege(MayChangeOwner(caller, inode, change)));
  if (change.mode) {
    // The kernel sends such a mode in the name of any writer, for example before an allocation. It is the current mode
    // if another write has just cleared the bits, but from a former owner that is taken for an fchmod.
    const bool is_former_owner_call = *change.mode == (inode.mode & ALLPERMS) &&
                                      kernel_permissions_.Find(change.inode)->former_owner_id == caller.user_id();
    const bool is_for_write = !changes_owner && !is_former_owner_call && !caller.is_squashed() &&
                              is_open_for_writing_(change.inode) && RemovesOnlyPrivilegeBits(inode, *change.mode);
    ROWAN_CO_RETURN_IF_ERROR(RequirePrivilege(is_for_write || caller.MayActAsOwner(inode)));
    Attributes changed = inode;
    changed.group_id = change.group_id.value_or(inode.group_id);
    if ((*change.mode & S_ISGID) != 0 && !caller.MayKeepSetgid(changed)) *change.mode &= ~S_ISGID;
  }
  if (!changes_times || caller.MayActAsOwner(inode)) co_return Status{};
  ROWAN_CO_RETURN_IF_ERROR(RequirePrivilege(sets_current_times));
  co_return co_await CheckPermissionBits(reader_, caller, inode, S_IWOTH);
}

Task<Status> PermissionChecker::CheckXattrChange(Caller& caller, SetXattr& change) {
  const bool sets_access_acl = change.name == kAccessAclName && change.mode != XattrMode::kRemove;
  change.clears_setgid &= sets_access_acl;
  const bool is_acl = change.name.starts_with("system.");
  if (!is_acl && (!IsGovernedByMode(change.name) || TrustsKernel(caller, change.inode))) co_return Status{};
  ROWAN_CO_ASSIGN_OR_RETURN(const Attributes inode,
                            co_await RefreshPermissions({change.inode, /*is_for_traversal=*/true}));
  if (sets_access_acl) {
    change.clears_setgid =
        (change.clears_setgid || !TrustsKernel(caller, change.inode)) && !caller.MayKeepSetgid(inode);
  }
  const bool is_sticky_directory = S_ISDIR(inode.mode) && (inode.mode & S_ISVTX) != 0;
  if (is_acl || (change.name.starts_with("user.") && is_sticky_directory)) {
    ROWAN_CO_RETURN_IF_ERROR(CheckOwner(caller, inode));
    change.required_owner_id = GetRequiredOwner(caller, inode);
  }
  co_return is_acl ? Status{} : co_await CheckPermissionBits(reader_, caller, inode, S_IWOTH);
}

}  // namespace rowan
