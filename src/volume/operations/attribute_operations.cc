// Operations that change attributes, xattrs and ACLs.
#include <linux/limits.h>

#include "volume/map/extent_editor.h"
#include "volume/operations/audit_trail.h"
#include "volume/operations/change_feed.h"
#include "volume/operations/operations.h"
#include "volume/operations/posix_acl.h"
#include "volume/operations/unfinished_files.h"

namespace rowan::volume {
namespace {

// Of the names and values of one inode.
constexpr size_t kMaxTotalXattrBytes = 256 * kKiB;

const std::string* FindXattr(LiveVolume& volume, const Inode& inode, std::string_view name) {
  if (!inode.attributes.has_xattrs) return nullptr;
  const auto& values = volume.map.Load<Xattrs>(inode.id())->values;
  const auto found = values.find(name);
  return found != values.end() ? &found->second : nullptr;
}

std::optional<PosixAcl> FindAcl(LiveVolume& volume, const Inode& inode, std::string_view name) {
  const std::string* value = FindXattr(volume, inode, name);
  if (value == nullptr) return std::nullopt;
  Result<PosixAcl> acl = PosixAcl::Parse(*value);
  if (acl.ok()) return *std::move(acl);
  volume.store().SetError({ErrorCode::kCorrupt, acl.status().message});
  return std::nullopt;
}

// Removes the xattr if `value` is nullopt. The caller saves the inode.
void StoreXattr(LiveVolume& volume, Inode& inode, std::string_view name, std::optional<std::string> value) {
  Cached<Xattrs>& xattrs = volume.map.Load<Xattrs>(inode.id());
  if (value) {
    xattrs->values[std::string(name)] = *std::move(value);
  } else if (xattrs->values.erase(std::string(name)) == 0) {
    return;
  }
  inode.attributes.has_xattrs = !xattrs->values.empty();
  inode.attributes.has_xattrs ? volume.map.Save(xattrs) : volume.map.Delete(xattrs);
}

Status CheckXattrCapacity(LiveVolume& volume, const Inode& inode, const SetXattr& operation) {
  size_t name_bytes = operation.name.size() + 1;
  size_t value_bytes = operation.value.size();
  for (const auto& [name, value] : volume.map.Load<Xattrs>(inode.id())->values) {
    if (name == operation.name) continue;
    name_bytes += name.size() + 1;
    value_bytes += value.size();
  }
  if (name_bytes <= XATTR_LIST_MAX && name_bytes + value_bytes <= kMaxTotalXattrBytes) return {};
  return MakeError(ErrorCode::kNoSpace, "xattrs would have {} bytes of names and {} in total; the limits are {} and {}",
                   name_bytes, name_bytes + value_bytes, XATTR_LIST_MAX, kMaxTotalXattrBytes);
}

Status ValidateXattr(const SetXattr& operation) {
  if (operation.mode > XattrMode::kRemove) {
    return MakeError(ErrorCode::kInvalidArgument, "xattr mode {} is unknown", static_cast<int>(operation.mode));
  }
  if (operation.name.size() > XATTR_NAME_MAX || operation.value.size() > XATTR_SIZE_MAX) {
    return MakeError(ErrorCode::kTooLarge, "xattr has a name of {} bytes and a value of {}; the limits are {} and {}",
                     operation.name.size(), operation.value.size(), XATTR_NAME_MAX, XATTR_SIZE_MAX);
  }
  if (operation.name.empty() || operation.name.find('\0') != std::string::npos) {
    return MakeError(ErrorCode::kInvalidArgument, "{:?} is not a valid xattr name", operation.name);
  }
  return {};
}

// As in Linux, an ACL ignores kCreate and kReplace, and removing an absent one succeeds.
Status SetAcl(LiveVolume& volume, Inode& inode, const SetXattr& operation) {
  uint32_t& mode = inode.attributes.mode;
  if (S_ISLNK(mode)) {
    return MakeError(ErrorCode::kNotSupported, "symbolic link inode {} cannot have an ACL", inode.id());
  }
  const bool is_removal = operation.mode == XattrMode::kRemove;
  ROWAN_ASSIGN_OR_RETURN(const PosixAcl acl, PosixAcl::Parse(is_removal ? std::string_view() : operation.value));
  bool is_stored = !acl.empty();
  if (operation.name == kDefaultAclName) {
    if (is_stored && !inode.IsDirectory()) {
      return MakeError(ErrorCode::kPermissionDenied, "inode {} is not a directory and has no default ACL", inode.id());
    }
  } else if (is_stored) {
    mode = (mode & ~ACCESSPERMS) | acl.GetPermissions();
    is_stored = acl.IsExtended();
  }
  StoreXattr(volume, inode, operation.name, is_stored ? std::optional(acl.Encode()) : std::nullopt);
  return {};
}

Status SetPlainXattr(LiveVolume& volume, Inode& inode, const SetXattr& operation) {
  const bool exists = FindXattr(volume, inode, operation.name) != nullptr;
  const bool is_removal = operation.mode == XattrMode::kRemove;
  if (exists && operation.mode == XattrMode::kCreate) {
    return MakeError(ErrorCode::kAlreadyExists, "xattr {:?} already exists", operation.name);
  }
  if (!exists && (is_removal || operation.mode == XattrMode::kReplace)) {
    return MakeError(ErrorCode::kNoAttribute, "xattr {:?} does not exist", operation.name);
  }
  StoreXattr(volume, inode, operation.name, is_removal ? std::nullopt : std::optional(operation.value));
  return {};
}

Status ResizeFile(const OperationContext& context, Inode& file, const SetAttributes& operation) {
  const uint64_t size = *operation.size;
  ROWAN_RETURN_IF_ERROR(ValidateRegularFile(file));
  ROWAN_RETURN_IF_ERROR(ValidateRange({0, size}));
  if (context.volume.header.is_block && size != file.attributes.size) {
    return MakeError(ErrorCode::kNotPermitted, "block volume has the fixed size {}, not {}", file.attributes.size,
                     size);
  }
  ExtentEditor editor(context.volume, file, context.feature_version);
  ROWAN_RETURN_IF_ERROR(editor.CheckRemovalCapacity());
  editor.Resize(size);
  file.attributes.modification_time = context.time;
  // An import sets the size after the xattrs. Before a privileged caller's truncation, the kernel removes capabilities.
  if (operation.clears_privilege_bits) RemovePrivileges(context, file, /*clears_privilege_bits=*/true);
  if (size == 0) ClearEndedMarks(context, file);
  if (operation.is_open_for_writing) MarkUnfinished(context, file);
  return {};
}

Status CheckOwner(const Inode& inode, std::optional<uint32_t> required_owner_id) {
  if (!required_owner_id || *required_owner_id == inode.attributes.user_id) return {};
  return MakeError(ErrorCode::kNotPermitted, "inode {} belongs to user {}, not {}", inode.id(),
                   inode.attributes.user_id, *required_owner_id);
}

// Records each attribute that `operation` has set to another value than that in `previous`.
void AuditAttributeChanges(const OperationContext& context, const SetAttributes& operation, const Attributes& previous,
                           const Inode& inode) {
  const auto audit = [&](AuditAction action, uint64_t old_value, uint64_t new_value) {
    if (old_value == new_value) return;
    AuditInodeChange(
        context, inode,
        {.action = action, .user_id = operation.caller_id, .old_value = old_value, .new_value = new_value});
  };
  const Attributes& current = inode.attributes;
  audit(AuditAction::kTruncate, previous.size, current.size);
  audit(AuditAction::kChangeOwner, previous.user_id, current.user_id);
  audit(AuditAction::kChangeGroup, previous.group_id, current.group_id);
  if (operation.mode) audit(AuditAction::kChangeMode, previous.mode & ALLPERMS, current.mode & ALLPERMS);
}

// As SetAcl, and records the change of the ACL, or else that of the mode.
Status SetAndAuditAcl(const OperationContext& context, Inode& inode, const SetXattr& operation) {
  const auto copy_acl = [&] {
    const std::string* value = FindXattr(context.volume, inode, operation.name);
    return value != nullptr ? *value : std::string();
  };
  const std::string previous_acl = copy_acl();
  const Attributes previous = inode.attributes;
  ROWAN_RETURN_IF_ERROR(SetAcl(context.volume, inode, operation));
  if (copy_acl() == previous_acl) {
    AuditAttributeChanges(context, {.mode = inode.attributes.mode, .caller_id = operation.caller_id}, previous, inode);
  } else {
    const auto action =
        operation.name == kAccessAclName ? AuditAction::kChangeAccessAcl : AuditAction::kChangeDefaultAcl;
    AuditInodeChange(context, inode, {.action = action, .user_id = operation.caller_id});
  }
  return {};
}

}  // namespace

void RemoveCapabilities(LiveVolume& volume, Inode& inode) {
  StoreXattr(volume, inode, kCapabilityXattrName, std::nullopt);
}

void RemovePrivileges(const OperationContext& context, Inode& file, bool clears_privilege_bits) {
  if (clears_privilege_bits) file.attributes.mode &= ~GetPrivilegeBits(file.attributes.mode);
  if (file.attributes.has_xattrs && context.feature_version >= kFeatureVersion4) {
    RemoveCapabilities(context.volume, file);
  }
}

void InheritPermissions(LiveVolume& volume, const Inode& parent, Inode& inode, uint32_t umask) {
  uint32_t& mode = inode.attributes.mode;
  std::optional<PosixAcl> acl = FindAcl(volume, parent, kDefaultAclName);
  if (!acl) {
    mode &= ~(umask & ACCESSPERMS);
    return;
  }
  if (inode.IsDirectory()) StoreXattr(volume, inode, kDefaultAclName, acl->Encode());
  mode &= ~ACCESSPERMS | acl->GetPermissions();
  acl->SetPermissions(mode);
  if (acl->IsExtended()) StoreXattr(volume, inode, kAccessAclName, acl->Encode());
}

OperationResult ApplyOperation(const OperationContext& context, const SetAttributes& operation) {
  ROWAN_ASSIGN_OR_RETURN(Cached<Inode> * inode, context.volume.LoadInode(operation.inode));
  ROWAN_RETURN_IF_ERROR(CheckOwner(inode->value, operation.required_owner_id));
  const Attributes previous = inode->value.attributes;
  if (operation.size) ROWAN_RETURN_IF_ERROR(ResizeFile(context, inode->value, operation));
  Attributes& attributes = inode->value.attributes;
  if (operation.mode) {
    attributes.mode = (attributes.mode & S_IFMT) | (*operation.mode & ALLPERMS);
    if (std::optional<PosixAcl> acl = FindAcl(context.volume, inode->value, kAccessAclName)) {
      acl->SetPermissions(attributes.mode);
      StoreXattr(context.volume, inode->value, kAccessAclName, acl->Encode());
    }
  }
  if (operation.user_id) context.volume.SetOwner(inode->value, *operation.user_id);
  attributes.group_id = operation.group_id.value_or(attributes.group_id);
  attributes.access_time =
      operation.sets_access_time_to_now ? context.time : operation.access_time.value_or(attributes.access_time);
  attributes.modification_time = operation.sets_modification_time_to_now
                                     ? context.time
                                     : operation.modification_time.value_or(attributes.modification_time);
  AuditAttributeChanges(context, operation, previous, inode->value);
  const bool is_closed = operation.closes_file && FinishFile(context, inode->value);
  // No close follows a truncation by path.
  if (is_closed || (attributes.size != previous.size && !operation.is_open_for_writing)) {
    RecordClose(context, inode->value);
  }
  context.SaveChanged(*inode);
  return MakeResult(*inode);
}

OperationResult ApplyOperation(const OperationContext& context, const SetXattr& operation) {
  LiveVolume& volume = context.volume;
  ROWAN_RETURN_IF_ERROR(ValidateXattr(operation));
  ROWAN_ASSIGN_OR_RETURN(Cached<Inode> * inode, volume.LoadInode(operation.inode));
  ROWAN_RETURN_IF_ERROR(CheckOwner(inode->value, operation.required_owner_id));
  if (operation.mode != XattrMode::kRemove) ROWAN_RETURN_IF_ERROR(CheckXattrCapacity(volume, inode->value, operation));
  ROWAN_RETURN_IF_ERROR(IsAclName(operation.name) ? SetAndAuditAcl(context, inode->value, operation)
                                                  : SetPlainXattr(volume, inode->value, operation));
  if (operation.clears_setgid) inode->value.attributes.mode &= ~S_ISGID;
  context.SaveChanged(*inode);
  return MakeResult(*inode);
}

OperationResult ApplyOperation(const OperationContext& context, const ClearSetgid& operation) {
  ROWAN_ASSIGN_OR_RETURN(Cached<Inode> * inode, context.volume.LoadInode(operation.inode));
  inode->value.attributes.mode &= ~S_ISGID;
  context.SaveChanged(*inode);
  return MakeResult(*inode);
}

}  // namespace rowan::volume
