#include "volume/operations/write_leases.h"

#include "volume/operations/posix_acl.h"
#include "volume/operations/quotas.h"
#include "volume/operations/sessions.h"
#include "volume/operations/unfinished_files.h"

namespace rowan::volume {
namespace {

Key MakeQueueKey(const LiveVolume& volume, InodeId inode, uint64_t index) {
  return volume.MakeKey(VolumeTable::kQueuedChanges, inode, index);
}

// Returns the file that `target` names if it has a lease, which may be broken, and otherwise null.
Cached<Inode>* FindLeasedFile(LiveVolume& volume, const OperationTarget& target) {
  InodeId id = target.inode;
  if (target.kind == OperationTarget::kEntry) {
    const Cached<Entry>& entry = volume.map.Load<Entry>(id, ComputeCookie(id, target.name));
    if (!entry.exists()) return nullptr;
    id = entry->inode;
  }
  Cached<Inode>& inode = volume.map.Load<Inode>(id);
  return inode->write_lease.epoch ? &inode : nullptr;
}

bool KeepsContent(const Operation& operation) {
  const auto* set = std::get_if<SetAttributes>(&operation);
  return (set != nullptr && !set->size) || std::holds_alternative<SetXattr>(operation) ||
         std::holds_alternative<ClearSetgid>(operation) || std::holds_alternative<CreateLink>(operation);
}

// Adds the attributes that `operation`, which has succeeded, has set.
void RecordSupersededAttributes(const Operation& operation, SupersededAttributes& superseded) {
  superseded.has_change_time = true;
  if (const auto* set = std::get_if<SetAttributes>(&operation)) {
    if (set->mode) superseded.mode_mask = ALLPERMS;
    superseded.has_user_id |= set->user_id.has_value();
    superseded.has_group_id |= set->group_id.has_value();
    superseded.has_access_time |= set->access_time || set->sets_access_time_to_now;
    superseded.has_modification_time |= set->modification_time || set->sets_modification_time_to_now;
  }
  const auto* xattr = std::get_if<SetXattr>(&operation);
  if (xattr != nullptr && xattr->name == kAccessAclName && xattr->mode != XattrMode::kRemove) {
    const Result<PosixAcl> acl = PosixAcl::Parse(xattr->value);
    if (acl.ok() && !acl->empty()) superseded.mode_mask |= ACCESSPERMS;
  }
}

// Returns the attributes to set for `change`, such that it takes effect before the operations that have followed the
// break of the lease, as its call did. kIoError if that order cannot be restored.
Result<SetAttributes> MergeAttributes(const Inode& file, const BufferedChange& change) {
  const Attributes& current = file.attributes;
  const SupersededAttributes& superseded = file.write_lease.superseded;
  SetAttributes set{.inode = file.id(), .modification_time = change.modification_time, .caller_id = change.caller_id};
  if (change.mode) set.mode = (*change.mode & ~superseded.mode_mask) | (current.mode & superseded.mode_mask);
  if (!superseded.has_user_id) set.user_id = change.user_id;
  if (!superseded.has_group_id) set.group_id = change.group_id;
  if (!superseded.has_access_time) set.access_time = change.access_time;
  if (superseded.has_modification_time) set.modification_time = current.modification_time;
  // The permission to set these bits was checked against the previous owner.
  if ((set.user_id || set.group_id) && (current.mode & superseded.mode_mask & (S_ISUID | S_ISGID)) != 0) {
    return MakeError(ErrorCode::kIoError,
                     "another host set the mode of inode {} to {:o} before its new owner was saved", file.id(),
                     current.mode & ALLPERMS);
  }
  return set;
}

// Applies the change whose index is the next of its lease.
Status ApplyNextChange(const OperationContext& context, Cached<Inode>& file, WriteData write) {
  const BufferedChange change = std::exchange(write.buffered, std::nullopt).value_or(BufferedChange());
  const WallTime previous_change_time = file->attributes.change_time;
  ROWAN_ASSIGN_OR_RETURN(const SetAttributes attributes, MergeAttributes(file.value, change));
  if (file->write_lease.has_foreign_attributes && context.feature_version >= kFeatureVersion3) {
    return MakeError(ErrorCode::kIoError, "another host set attributes of inode {} while this one was silent",
                     write.inode);
  }
  if (write.payload.range.length > 0) ROWAN_RETURN_IF_ERROR(ApplyOperation(context, write));
  if (!file->write_lease.has_foreign_attributes) {
    ROWAN_RETURN_IF_ERROR(ApplyOperation(context, attributes));
    // Other hosts have seen a superseding change time without this change, so it must advance.
    if (change.change_time && !file->write_lease.superseded.has_change_time) {
      file->attributes.change_time = std::max(previous_change_time, *change.change_time);
    }
  }
  ++file->write_lease.next_index;
  context.volume.SaveInode(file);
  return {};
}

Status QueueChange(LiveVolume& volume, Cached<Inode>& file, const WriteData& write, uint64_t index) {
  const Key key = MakeQueueKey(volume, write.inode, index);
  const uint64_t bit = uint64_t{1} << index % kBufferedChangeWindow;
  if ((file->write_lease.queued_mask & bit) != 0) {
    return MakeError(ErrorCode::kInvalidArgument, "buffered change {} of inode {} is repeated", index, write.inode);
  }
  if (write.payload.range.length > 0) {
    ROWAN_RETURN_IF_ERROR(ValidatePayload(volume, write.payload));
    volume.map.objects().AddReference(write.payload.range, write.payload.object_size);
  }
  volume.store().Put(key, EncodeToString(write));
  file->write_lease.queued_mask |= bit;
  volume.SaveInode(file);
  return {};
}

// Removes the change `index` from the queue, if it is there, and calls `use` while its payload is still referenced.
bool DequeueChange(LiveVolume& volume, Inode& file, uint64_t index, auto use) {
  const uint64_t bit = uint64_t{1} << index % kBufferedChangeWindow;
  if ((file.write_lease.queued_mask & bit) == 0) return false;
  file.write_lease.queued_mask &= ~bit;
  const Key key = MakeQueueKey(volume, file.id(), index);
  const std::optional<WriteData> write = LoadStored<WriteData>(volume.store(), key);
  if (!write) return ReportMissingRecord(volume.store(), "queued change of inode", file.id().value()).ok();
  use(*write);
  if (write->payload.range.length > 0) volume.map.objects().RemoveReference(write->payload.range);
  volume.store().Delete(key);
  return true;
}

// Whether the change `index` has already been applied or queued, and its result has expired with its session.
bool IsRepeatedInNewSession(const OperationContext& context, const WriteLease& lease, uint64_t index) {
  const bool is_known = index < lease.next_index || (index - lease.next_index < kBufferedChangeWindow &&
                                                     (lease.queued_mask >> index % kBufferedChangeWindow & 1) != 0);
  return is_known && context.feature_version >= kFeatureVersion4 &&
         !LoadSession(context.volume, context.session)->continued_sessions.empty();
}

}  // namespace

OperationResult ApplyUnlessLeased(const OperationContext& context, const Operation& operation) {
  const auto apply = [&](const auto& typed) { return ApplyOperation(context, typed); };
  Cached<Inode>* file_with_broken_lease = nullptr;
  for (const OperationTarget& target : GetProperties(operation).targets) {
    Cached<Inode>* file = target.kind == OperationTarget::kLeased ? nullptr : FindLeasedFile(context.volume, target);
    if (file == nullptr) continue;
    const SessionId holder = file->value.attributes.write_lease_holder;
    if (holder && holder != context.session) {
      return MakeError(ErrorCode::kRecallNeeded, "inode {} is leased to session {}", file->value.id(), holder);
    }
    const bool is_changed = target.kind == OperationTarget::kContent || target.kind == OperationTarget::kPermissions;
    if (!holder && is_changed) file_with_broken_lease = file;
  }
  if (file_with_broken_lease == nullptr) return std::visit(apply, operation);

  ROWAN_ASSIGN_OR_RETURN(MutationResult result, std::visit(apply, operation));
  Inode& file = file_with_broken_lease->value;
  if (context.feature_version >= kFeatureVersion3) {
    RecordSupersededAttributes(operation, file.write_lease.superseded);
  } else {
    file.write_lease.has_foreign_attributes = true;
  }
  if (!KeepsContent(operation)) EndWriteLease(context.volume, file);
  context.volume.SaveInode(*file_with_broken_lease);
  return result;
}

void GrantWriteLease(const OperationContext& context, MutationResult& result) {
  LiveVolume& volume = context.volume;
  if (!result.attributes || !S_ISREG(result.attributes->mode) || volume.header.backup.revert) {
    return;
  }
  Cached<Inode>& file = volume.map.Load<Inode>(result.attributes->inode);
  // Only a change of the file has ended its read leases, and only its mark lets a snapshot find the lease.
  const bool is_marked = std::ranges::binary_search(file->writers, context.session) || file->attributes.link_count == 0;
  if (file->attributes.content_version != volume.header.version || !is_marked) return;
  EndWriteLease(volume, file.value);
  file->write_lease.epoch = volume.header.version;
  file->attributes.write_lease_holder = result.attributes->write_lease_holder = context.session;
  result.lease_epoch = volume.header.version;
  volume.SaveInode(file);
}

OperationResult ApplyBufferedWrite(const OperationContext& context, const WriteData& write) {
  ROWAN_ASSIGN_OR_RETURN(Cached<Inode> * file, context.volume.LoadInode(write.inode));
  ROWAN_CHECK(write.buffered.has_value());
  const WriteLease& lease = file->value.write_lease;
  const uint64_t index = write.buffered->index;
  if (!lease.epoch || lease.epoch != write.buffered->epoch) {
    return MakeError(ErrorCode::kIoError, "another host changed inode {} while this one was silent", write.inode);
  }
  if (IsRepeatedInNewSession(context, lease, index)) {
    if (!lease.has_foreign_attributes) return MakeResult(*file);
    return MakeError(ErrorCode::kIoError, "a queued change of inode {} has failed", write.inode);
  }
  if (index < lease.next_index || index - lease.next_index >= kBufferedChangeWindow) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "buffered change {} of inode {} is outside the window that starts at {}", index, write.inode,
                     lease.next_index);
  }
  if (index > lease.next_index) {
    ROWAN_RETURN_IF_ERROR(QueueChange(context.volume, *file, write, index));
    return MakeResult(*file);
  }
  if (!file->value.attributes.write_lease_holder) {
    ROWAN_RETURN_IF_ERROR(CheckLateChange(context, file->value, write.payload.range.length));
  }
  ROWAN_RETURN_IF_ERROR(ApplyNextChange(context, *file, write));
  Status status;
  const auto apply = [&](const WriteData& queued) { status = ApplyNextChange(context, *file, queued); };
  while (status.ok() && DequeueChange(context.volume, file->value, lease.next_index, apply)) {
  }
  if (!status.ok() && context.feature_version >= kFeatureVersion4) {
    // This flag makes the lease refuse all changes, so also a repetition of this one, whose result has the error.
    file->value.write_lease.has_foreign_attributes = true;
    context.volume.SaveInode(*file);
  }
  return MutationResult{.attributes = file->value.attributes, .queued_change_error = std::move(status)};
}

void BreakWriteLease(LiveVolume& volume, const BreakWriteLeaseCommand& command, FeatureVersion feature_version) {
  Cached<Inode>& file = volume.map.Load<Inode>(command.inode);
  if (file->write_lease.epoch != command.epoch || !file->attributes.write_lease_holder) return;
  ++volume.header.version;
  if (feature_version >= kFeatureVersion3) MarkLeaseBroken(file.value);
  if (feature_version >= kFeatureVersion4) RetainAllowance(volume, file.value, file->attributes.write_lease_holder);
  Cached<Session>& holder = LoadSession(volume, std::exchange(file->attributes.write_lease_holder, SessionId()));
  volume.SaveInode(file);
  if (!holder.exists()) return;
  holder->last_break_version = volume.header.version;
  volume.map.cache().MarkDirty(holder);
}

void EndWriteLease(LiveVolume& volume, Inode& file) {
  for (uint64_t index = file.write_lease.next_index; file.write_lease.queued_mask != 0; ++index) {
    DequeueChange(volume, file, index, [](const WriteData&) {});
  }
  file.write_lease = {};
  file.attributes.write_lease_holder = SessionId();
}

OperationResult ApplyOperation(const OperationContext& context, const CommitAttributes& operation) {
  return ApplyBufferedWrite(context, {.inode = operation.inode, .buffered = operation.change});
}

OperationResult ApplyOperation(const OperationContext& context, const ReturnWriteLease& operation) {
  ROWAN_ASSIGN_OR_RETURN(Cached<Inode> * file, context.volume.LoadInode(operation.inode));
  const Version epoch = file->value.write_lease.epoch;
  const SessionId holder = file->value.attributes.write_lease_holder;
  // The lease may have been broken, or may belong to the sender's expired session.
  const bool is_own = holder == context.session
                          ? epoch <= operation.epoch
                          : epoch == operation.epoch && !LoadSession(context.volume, holder).exists();
  const bool ends_lease = epoch && is_own;
  if (ends_lease) EndWriteLease(context.volume, file->value);
  if (RecordLeaseOutcome(context, file->value, operation) || ends_lease) context.volume.SaveInode(*file);
  return MakeResult(*file);
}

}  // namespace rowan::volume
