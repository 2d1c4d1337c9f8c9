#include "volume/operations/squash_policy.h"

#include "volume/operations/posix_acl.h"

namespace rowan::volume {
namespace {

class SquashPolicy {
 public:
  SquashPolicy(const OperationContext& context, Privilege privilege)
      : volume_(context.volume), privilege_(privilege), feature_version_(context.feature_version) {}

  Status Restrict(CreateInode& create) {
    ROWAN_RETURN_IF_ERROR(CheckAccess(create.directory, kChangeEntryBits));
    if (S_ISCHR(create.mode) || S_ISBLK(create.mode)) {
      return MakeSquashError(ErrorCode::kNotPermitted, create.directory);
    }
    if (create.user_id == 0) create.user_id = kNobodyId;
    if (create.group_id == 0) create.group_id = kNobodyId;
    const auto parent = FindAttributes(create.directory);
    if (parent && parent->group_id == 0 && (parent->mode & S_ISGID) != 0) create.mode &= ~S_ISGID;
    return {};
  }

  // As with fs.protected_hardlinks.
  Status Restrict(CreateLink& link) {
    ROWAN_RETURN_IF_ERROR(CheckAccess(link.directory, kChangeEntryBits));
    if (CheckOwner(link.inode).ok()) return {};
    const auto source = FindAttributes(link.inode);
    const bool is_protected = feature_version_ >= kFeatureVersion4 && source &&
                              (!S_ISREG(source->mode) || (source->mode & GetPrivilegeBits(source->mode)) != 0);
    if (!is_protected && CheckAccess(link.inode, kLinkSourceBits).ok()) return {};
    return MakeSquashError(ErrorCode::kNotPermitted, link.inode);
  }

  Status Restrict(RemoveEntry& remove) { return CheckEntry(remove.directory, remove.name); }

  Status Restrict(RenameEntry& rename) {
    ROWAN_RETURN_IF_ERROR(CheckEntry(rename.source_directory, rename.source_name));
    ROWAN_RETURN_IF_ERROR(CheckEntry(rename.target_directory, rename.target_name));
    if (rename.source_directory == rename.target_directory) return {};
    ROWAN_RETURN_IF_ERROR(CheckNewParent(rename.source_directory, rename.source_name));
    return rename.mode == RenameMode::kExchange ? CheckNewParent(rename.target_directory, rename.target_name)
                                                : Status{};
  }

  Status Restrict(SetAttributes& set) {
    const auto current = FindAttributes(set.inode);
    if (!current) return {};
    const uint32_t group_id = set.group_id.value_or(current->group_id);
    const bool is_own_group = privilege_ == Privilege::kNobody ? group_id == kNobodyId : group_id != 0;
    if (set.user_id.value_or(current->user_id) != current->user_id ||
        (group_id != current->group_id && !is_own_group)) {
      return MakeSquashError(ErrorCode::kNotPermitted, set.inode);
    }
    // The kernel adds a mode without the privilege bits to an unprivileged truncation.
    if (set.size && set.mode && !MayActAsOwner(privilege_, *current)) set.mode.reset();
    // Before an allocation or a copy, it sends such a mode alone.
    const bool sets_only_mode = set.mode && !set.user_id && !set.group_id && !set.access_time && !set.modification_time;
    const uint32_t changed_bits = (set.mode.value_or(0) ^ current->mode) & ALLPERMS;
    if (sets_only_mode && changed_bits != 0 && (changed_bits & ~(current->mode & (S_ISUID | S_ISGID))) == 0 &&
        !MayActAsOwner(privilege_, *current) && MayRemovePrivileges(set.inode)) {
      *set.mode &= ~GetPrivilegeBits(current->mode);
      return {};
    }
    if (set.mode || set.user_id || set.group_id || set.access_time || set.modification_time) {
      if (set.mode && !is_own_group) *set.mode &= ~S_ISGID;
      ROWAN_RETURN_IF_ERROR(CheckOwner(set.inode));
    }
    set.clears_privilege_bits = true;
    return MayActAsOwner(privilege_, *current) ? Status{} : CheckAccess(set.inode, S_IWOTH);
  }

  Status Restrict(SetXattr& set) {
    if (IsAclName(set.name)) return CheckOwner(set.inode);
    if (set.name == kCapabilityXattrName && set.mode == XattrMode::kRemove && MayRemovePrivileges(set.inode)) return {};
    return set.name.starts_with("user.") ? CheckAccess(set.inode, S_IWOTH)
                                         : MakeSquashError(ErrorCode::kNotPermitted, set.inode);
  }

  Status Restrict(ClearSetgid& clear) { return MayRemovePrivileges(clear.inode) ? Status{} : CheckOwner(clear.inode); }

  Status Restrict(WriteData& write) {
    if (write.buffered) ROWAN_RETURN_IF_ERROR(RestrictBufferedChange(write.inode, *write.buffered));
    if (write.final_times) ROWAN_RETURN_IF_ERROR(CheckOwner(write.inode));
    return RestrictDataChange(write.inode, write.clears_privilege_bits);
  }
  Status Restrict(CommitAttributes& commit) { return RestrictBufferedChange(commit.inode, commit.change); }
  Status Restrict(AllocateRange& range) { return RestrictDataChange(range.inode, range.clears_privilege_bits); }
  Status Restrict(CopyRange& copy) {
    ROWAN_RETURN_IF_ERROR(CheckAccess(copy.source_inode, S_IROTH));
    return RestrictDataChange(copy.target_inode, copy.clears_privilege_bits);
  }

  // Each change in the transaction is checked by itself.
  Status Restrict(BeginTransaction& begin) {
    ROWAN_RETURN_IF_ERROR(RestrictUser(begin.user_id));
    return CheckAccess(begin.directory, S_IXOTH);
  }
  Status Restrict(CommitTransaction& commit) { return RestrictUser(commit.user_id); }
  Status Restrict(AbortTransaction& abort) { return RestrictUser(abort.user_id); }
  Status Restrict(KeepTransaction& keep) { return RestrictUser(keep.user_id); }

  Status Restrict(SetDirectoryQuota& set) { return MakeSquashError(ErrorCode::kNotPermitted, set.inode); }

  // The job checks its caller's permissions.
  Status Restrict(RemoveTree& remove) { return RestrictCaller(remove.caller); }
  Status Restrict(CopyTree& copy) { return RestrictCaller(copy.caller); }
  Status Restrict(CancelTreeJob& cancel) { return RestrictUser(cancel.user_id); }

  // Every operation is listed, so that a new one does not compile until it has a policy.
  Status Restrict(OpenSession&) { return {}; }
  Status Restrict(CloseSession&) { return {}; }
  Status Restrict(SetLock&) { return {}; }
  Status Restrict(ReturnLockDelegation&) { return {}; }
  Status Restrict(ReturnWriteLease&) { return {}; }
  Status Restrict(CloseFile&) { return {}; }
  Status Restrict(CreatePin&) { return {}; }
  Status Restrict(DeletePin&) { return {}; }
  Status Restrict(MarkImport&) { return {}; }
  Status Restrict(NoOperation&) { return {}; }
  Status Restrict(UnchargeFile&) { return {}; }
  Status Restrict(KeepChangeFeed&) { return MakeSquashError(ErrorCode::kPermissionDenied, kRootInode); }

 private:
  Status RestrictUser(uint32_t& user_id) const {
    if (user_id == 0 || privilege_ == Privilege::kNobody) user_id = kNobodyId;
    return {};
  }

  Status RestrictCaller(Credentials& caller) const {
    if (caller.user_id == 0 || privilege_ == Privilege::kNobody) caller = {kNobodyId, kNobodyId};
    if (caller.group_id == 0) caller.group_id = kNobodyId;
    std::erase(caller.groups, 0);
    return {};
  }

  std::optional<Attributes> QueryAttributes(const Query& query) {
    const Result<Answer> answer = volume_.GetReader().AnswerQuery(query);
    return answer.ok() ? std::optional(std::get<Attributes>(*answer)) : std::nullopt;
  }

  std::optional<Attributes> FindAttributes(InodeId inode) { return QueryAttributes(GetAttributesQuery{inode}); }

  Status CheckOwner(InodeId inode) {
    const auto attributes = FindAttributes(inode);
    if (!attributes || MayActAsOwner(privilege_, *attributes)) return {};
    return MakeSquashError(ErrorCode::kNotPermitted, inode);
  }

  Status CheckAccess(InodeId inode, uint32_t bits) {
    const auto attributes = FindAttributes(inode);
    return !attributes || HasAccess(inode, *attributes, bits) ? Status{}
                                                              : MakeSquashError(ErrorCode::kPermissionDenied, inode);
  }

  bool HasAccess(InodeId inode, const Attributes& attributes, uint32_t bits) {
    // As Linux does, this ignores an ACL whose mask is empty.
    const bool evaluates_acl = privilege_ == Privilege::kNobody && feature_version_ >= kFeatureVersion4 &&
                               attributes.user_id != kNobodyId && (attributes.mode & S_IRWXG) != 0;
    if (!evaluates_acl && MayAccess(privilege_, attributes, bits)) return true;
    const Result<Answer> answer = volume_.GetReader().AnswerQuery(GetXattrQuery{inode, std::string(kAccessAclName)});
    if (!evaluates_acl || !answer.ok()) return MayAccess(privilege_, attributes, bits, answer.ok());
    const Result<PosixAcl> acl = PosixAcl::Parse(std::get<std::string>(*answer));
    return acl.ok() && acl->GrantsAccess(attributes, {kNobodyId, kNobodyId}, bits);
  }

  // Whoever may change a file's data or group removes its privileges by that.
  bool MayRemovePrivileges(InodeId inode) {
    if (feature_version_ < kFeatureVersion4) return false;
    const auto attributes = FindAttributes(inode);
    return CheckOwner(inode).ok() || (attributes && S_ISREG(attributes->mode) && CheckAccess(inode, S_IWOTH).ok());
  }

  // Checks that `name` may be added, replaced or removed.
  Status CheckEntry(InodeId directory, const std::string& name) {
    ROWAN_RETURN_IF_ERROR(CheckAccess(directory, kChangeEntryBits));
    const auto parent = FindAttributes(directory);
    if (!parent || (parent->mode & S_ISVTX) == 0 || MayActAsOwner(privilege_, *parent)) return {};
    const auto child = QueryAttributes(LookupQuery{directory, name});
    return child ? CheckOwner(child->inode) : Status{};
  }

  // Moving a directory changes its ".." entry.
  Status CheckNewParent(InodeId directory, const std::string& name) {
    const auto child = QueryAttributes(LookupQuery{directory, name});
    return child && S_ISDIR(child->mode) ? CheckAccess(child->inode, S_IWOTH) : Status{};
  }

  Status RestrictBufferedChange(InodeId inode, BufferedChange& change) {
    // Only an owner may choose the times, so another user's write gets those of its commit.
    if (!CheckOwner(inode).ok()) change.access_time = change.modification_time = change.change_time = std::nullopt;
    SetAttributes set{inode, change.mode, change.user_id, change.group_id};
    ROWAN_RETURN_IF_ERROR(Restrict(set));
    change.mode = set.mode;
    return {};
  }

  Status RestrictDataChange(InodeId inode, bool& clears_privilege_bits) {
    clears_privilege_bits = true;
    return CheckAccess(inode, S_IWOTH);
  }

  LiveVolume& volume_;
  Privilege privilege_;
  FeatureVersion feature_version_;
};

}  // namespace

Result<Operation> SquashOperation(const OperationContext& context, Privilege privilege, Operation operation) {
  SquashPolicy policy(context, privilege);
  ROWAN_RETURN_IF_ERROR(std::visit([&](auto& typed) { return policy.Restrict(typed); }, operation));
  return operation;
}

}  // namespace rowan::volume
