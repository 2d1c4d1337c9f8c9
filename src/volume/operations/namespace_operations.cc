// Operations that change directory entries.
#include "volume/map/reclamation.h"
#include "volume/operations/audit_trail.h"
#include "volume/operations/change_feed.h"
#include "volume/operations/link_names.h"
#include "volume/operations/links.h"
#include "volume/operations/unfinished_files.h"

namespace rowan::volume {
namespace {

constexpr uint32_t kMaxLinkCount = 0x7fffffff;

MutationResult MakeLinkResult(const Cached<Inode>& inode, const Link& link) {
  return {.attributes = inode->attributes, .previous_directory_version = link.directory_version};
}

Status CheckLinkCapacity(const Inode& inode) {
  if (inode.attributes.link_count < kMaxLinkCount) return {};
  return MakeError(ErrorCode::kTooManyLinks, "inode {} has {} links", inode.id(), inode.attributes.link_count);
}

// Checks that the target of `link` can be removed by, or replaced with, an entry of the given type.
Status CheckRemovable(const Link& link, bool is_directory) {
  const Inode& target = link.target->value;
  if (is_directory && !target.IsDirectory()) {
    return MakeError(ErrorCode::kNotDirectory, "{:?} is not a directory", link.name);
  }
  if (!is_directory && target.IsDirectory()) {
    return MakeError(ErrorCode::kIsDirectory, "{:?} is a directory", link.name);
  }
  if (target.entry_count == 0) return {};
  return MakeError(ErrorCode::kNotEmpty, "directory {:?} has {} entries", link.name, target.entry_count);
}

// Whether the target of `link` is `directory` or an ancestor of it.
bool ContainsDirectory(LiveVolume& volume, const Link& link, InodeId directory) {
  if (!link.IsDirectory() || directory == link.directory->value.id()) return false;
  while (directory && directory != kRootInode) {
    if (directory == link.target->value.id()) return true;
    directory = volume.map.GetVisibleInode(directory).parent;
  }
  return false;
}

Status ValidateCreation(const CreateInode& operation) {
  const uint32_t mode = operation.mode;
  const bool is_known_type = S_ISREG(mode) || S_ISDIR(mode) || S_ISLNK(mode) || S_ISCHR(mode) || S_ISBLK(mode) ||
                             S_ISFIFO(mode) || S_ISSOCK(mode);
  if (!is_known_type || (mode & ~(S_IFMT | ALLPERMS)) != 0) {
    return MakeError(ErrorCode::kInvalidArgument, "mode {:#o} is invalid", mode);
  }
  const std::string& target = operation.symlink_target;
  if (target.size() > kMaxSymlinkBytes) {
    return MakeError(ErrorCode::kNameTooLong, "symlink target has {} bytes, but the limit is {}", target.size(),
                     kMaxSymlinkBytes);
  }
  if (S_ISLNK(mode) == target.empty() || target.find('\0') != target.npos) {
    return MakeError(ErrorCode::kInvalidArgument, "symlink target {:?} is invalid for mode {:#o}", target, mode);
  }
  return {};
}

Cached<Inode>& InitializeChild(const OperationContext& context, const Inode& parent, const CreateInode& operation) {
  LiveVolume& volume = context.volume;
  const InodeId id = AddBranchTag(GetBranchTag(parent.id()), ++volume.header.last_inode);
  Cached<Inode>& inode = InitializeInode(context, id, operation.mode, operation.user_id, operation.group_id);
  Attributes& attributes = inode->attributes;
  if (parent.attributes.mode & S_ISGID) {
    attributes.group_id = parent.attributes.group_id;
    if (inode->IsDirectory()) attributes.mode |= S_ISGID;
  }
  if (S_ISCHR(attributes.mode) || S_ISBLK(attributes.mode)) attributes.device = operation.device;
  if (S_ISLNK(attributes.mode)) {
    attributes.mode = S_IFLNK | ACCESSPERMS;
    attributes.size = operation.symlink_target.size();
    inode->symlink_target = operation.symlink_target;
  } else {
    InheritPermissions(volume, parent, inode.value, operation.umask);
  }
  return inode;
}

OperationResult CreateAnonymousFile(const OperationContext& context, const CreateInode& operation) {
  if (!S_ISREG(operation.mode)) {
    return MakeError(ErrorCode::kInvalidArgument, "mode {:#o} is invalid for an anonymous file", operation.mode);
  }
  ROWAN_ASSIGN_OR_RETURN(const Cached<Inode>* directory, context.volume.LoadInode(operation.directory));
  ROWAN_RETURN_IF_ERROR(ValidateDirectory(directory->value));
  Cached<Inode>& inode = InitializeChild(context, directory->value, operation);
  inode->anonymous_version = context.volume.header.version;
  if (context.feature_version >= kFeatureVersion5) inode->parent = operation.directory;
  DropLink(context, inode);
  return MakeResult(inode);
}

Status ValidateRename(LiveVolume& volume, const Link& source, const Link& target, RenameMode mode) {
  if (mode > RenameMode::kExchange) {
    return MakeError(ErrorCode::kInvalidArgument, "rename mode {} is unknown", static_cast<int>(mode));
  }
  ROWAN_RETURN_IF_ERROR(CheckExists(source));
  if (mode == RenameMode::kExchange) ROWAN_RETURN_IF_ERROR(CheckExists(target));
  if (mode == RenameMode::kNoReplace || target.target == nullptr) ROWAN_RETURN_IF_ERROR(CheckCreatable(target));
  if (ContainsDirectory(volume, source, target.directory->value.id())) {
    return MakeError(ErrorCode::kInvalidArgument, "directory {:?} cannot move into itself", source.name);
  }
  if (ContainsDirectory(volume, target, source.directory->value.id())) {
    return MakeError(mode == RenameMode::kExchange ? ErrorCode::kInvalidArgument : ErrorCode::kNotEmpty,
                     "directory {:?} contains {:?}", target.name, source.name);
  }
  if (mode == RenameMode::kReplace && target.target != nullptr && target.target != source.target) {
    return CheckRemovable(target, source.IsDirectory());
  }
  return {};
}

// Call it before the links change. `target` is null for a removal.
void AuditLinkChange(const OperationContext& context, AuditAction action, std::optional<uint32_t> caller_id,
                     const Link& source, const Link* target = nullptr) {
  if (!IsAuditing(context)) return;
  const auto build_path = [&](const Link& link) {
    return BuildAuditPath(context.volume, link.directory->value.id(), link.name, context.feature_version);
  };
  AppendAuditRecord(context, {.action = action,
                              .user_id = caller_id,
                              .path = build_path(source),
                              .target_path = target != nullptr ? build_path(*target) : std::string()});
}

}  // namespace

void CreateRootInode(const OperationContext& context, const CreateShardVolumeCommand& command) {
  const bool is_block = context.volume.header.is_block;
  Cached<Inode>& root = InitializeInode(context, kRootInode, is_block ? S_IFREG | 0644 : S_IFDIR | 0755,
                                        command.root_user_id, command.root_group_id);
  root->parent = kRootInode;
  if (is_block) root->attributes.size = command.block_size_bytes;
  context.SaveChanged(root);
}

OperationResult ApplyOperation(const OperationContext& context, const CreateInode& operation) {
  LiveVolume& volume = context.volume;
  ROWAN_RETURN_IF_ERROR(ValidateCreation(operation));
  if (operation.is_anonymous) return CreateAnonymousFile(context, operation);
  ROWAN_ASSIGN_OR_RETURN(const Link link, ResolveLink(volume, operation.directory, operation.name));
  ROWAN_RETURN_IF_ERROR(CheckCreatable(link));
  const Inode& parent = link.directory->value;
  if (S_ISDIR(operation.mode)) ROWAN_RETURN_IF_ERROR(CheckLinkCapacity(parent));

  Cached<Inode>& inode = InitializeChild(context, parent, operation);
  if (operation.is_open_for_writing && S_ISREG(operation.mode)) MarkUnfinished(context, inode.value);
  RecordLinkEvent(context, ChangeKind::kCreate, inode.value, link);
  SetLinkTarget(context, link, &inode);
  return MakeLinkResult(inode, link);
}

OperationResult ApplyOperation(const OperationContext& context, const CreateLink& operation) {
  ROWAN_ASSIGN_OR_RETURN(Cached<Inode> * loaded, context.volume.LoadInode(operation.inode));
  Cached<Inode>& inode = *loaded;
  ROWAN_ASSIGN_OR_RETURN(const Link link, ResolveLink(context.volume, operation.directory, operation.name));
  ROWAN_RETURN_IF_ERROR(CheckCreatable(link));
  if (inode->IsDirectory()) return MakeError(ErrorCode::kNotPermitted, "inode {} is a directory", inode->id());
  if (inode->attributes.link_count == 0 && !inode->anonymous_version) {
    return MakeError(ErrorCode::kNotFound, "inode {} is unlinked", inode->id());
  }
  ROWAN_RETURN_IF_ERROR(CheckLinkCapacity(inode.value));
  ROWAN_RETURN_IF_ERROR(CheckMayGetNewName(context, inode.value));
  ++inode->attributes.link_count;
  if (const Version version = std::exchange(inode->anonymous_version, {})) {
    RemoveUnlinkedInode(context.volume, version);
    if (operation.is_being_written) MarkUnfinished(context, inode.value);
  }
  RecordLinkEvent(context, ChangeKind::kCreate, inode.value, link);
  SetLinkTarget(context, link, &inode);
  return MakeLinkResult(inode, link);
}

OperationResult ApplyOperation(const OperationContext& context, const RemoveEntry& operation) {
  ROWAN_ASSIGN_OR_RETURN(const Link link, ResolveLink(context.volume, operation.directory, operation.name));
  ROWAN_RETURN_IF_ERROR(CheckExists(link));
  ROWAN_RETURN_IF_ERROR(CheckRemovable(link, operation.is_directory));
  AuditLinkChange(context, operation.is_directory ? AuditAction::kRemoveDirectory : AuditAction::kRemove,
                  operation.caller_id, link);
  RecordLinkEvent(context, ChangeKind::kRemove, link.target->value, link);
  SetLinkTarget(context, link, nullptr);
  DropLink(context, *link.target);
  RecordLastLink(context, *link.target, operation.directory, link.name);
  return MakeLinkResult(*link.target, link);
}

OperationResult ApplyOperation(const OperationContext& context, const RenameEntry& operation) {
  LiveVolume& volume = context.volume;
  ROWAN_ASSIGN_OR_RETURN(const Link source, ResolveLink(volume, operation.source_directory, operation.source_name));
  ROWAN_ASSIGN_OR_RETURN(const Link target, ResolveLink(volume, operation.target_directory, operation.target_name));
  ROWAN_RETURN_IF_ERROR(ValidateRename(volume, source, target, operation.mode));
  if (source.target == target.target) return MakeResult(*source.target);
  const bool is_exchange = operation.mode == RenameMode::kExchange;
  ROWAN_RETURN_IF_ERROR(CheckMayGetNewName(context, source.target->value));
  if (is_exchange) ROWAN_RETURN_IF_ERROR(CheckMayGetNewName(context, target.target->value));
  const AuditAction action = is_exchange                ? AuditAction::kExchange
                             : target.target != nullptr ? AuditAction::kReplace
                                                        : AuditAction::kRename;
  AuditLinkChange(context, action, operation.caller_id, source, &target);
  RecordLinkEvent(context, is_exchange ? ChangeKind::kExchange : ChangeKind::kRename, source.target->value, source,
                  &target);
  SetLinkTarget(context, source, is_exchange ? target.target : nullptr);
  SetLinkTarget(context, target, source.target);
  if (!is_exchange && target.target != nullptr) {
    DropLink(context, *target.target);
    RecordLastLink(context, *target.target, operation.target_directory, target.name);
  }
  MutationResult result = MakeLinkResult(*source.target, source);
  result.previous_target_directory_version = target.directory_version;
  if (target.target != nullptr) {
    const Inode& replaced = target.target->value;
    // The result is replicated state, which members of 0.2 must compute alike.
    const bool keeps_link =
        !is_exchange && replaced.attributes.link_count > 0 && context.feature_version >= kFeatureVersion3;
    if (replaced.write_lease.epoch || keeps_link) {
      result.replaced_file = replaced.id();
    }
  }
  return result;
}

}  // namespace rowan::volume
