#include "volume/operations/cut_effects.h"

#include "rpc/schema/volume_drain.h"
#include "volume/operations/sessions.h"
#include "volume/operations/unfinished_files.h"

namespace rowan::volume {
namespace {

bool IsMarkedBy(LiveVolume& volume, InodeId inode, SessionId session) {
  const std::vector<SessionId>& continued_sessions = LoadSession(volume, session)->continued_sessions;
  return std::ranges::any_of(volume.map.Load<Inode>(inode)->writers, [&](SessionId writer) {
    return writer == session || std::ranges::count(continued_sessions, writer) > 0;
  });
}

bool BeginsFile(LiveVolume& volume, SessionId session, const Operation& operation) {
  if (const auto* create = std::get_if<CreateInode>(&operation)) return S_ISREG(create->mode) && !create->is_anonymous;
  if (const auto* link = std::get_if<CreateLink>(&operation)) return link->is_being_written;
  if (const auto* mark = std::get_if<MarkImport>(&operation)) return !mark->is_finished;
  if (const auto* set = std::get_if<SetAttributes>(&operation); set != nullptr && !set->size) return false;
  if (std::holds_alternative<SetXattr>(operation) || std::holds_alternative<ClearSetgid>(operation)) return false;
  return std::ranges::any_of(GetProperties(operation).targets, [&](const OperationTarget& target) {
    return (target.kind == OperationTarget::kContent || target.kind == OperationTarget::kPermissions) &&
           volume.map.Load<Inode>(target.inode)->attributes.link_count > 0 &&
           !IsMarkedBy(volume, target.inode, session);
  });
}

bool IsInTransaction(const Operation& operation) {
  const OperationTargets targets = GetProperties(operation).targets;
  return !targets.empty() && GetBranchTag(targets.back().inode) && targets.back().inode != kDrainProbeDirectory;
}

DrainEffect GetOperationEffect(LiveVolume& volume, SessionId session, const Operation& operation) {
  if (!RemovesName(operation)) {
    return BeginsFile(volume, session, operation) ? DrainEffect::kBeginsFile : DrainEffect::kNone;
  }
  const OperationTarget source = GetProperties(operation).targets.front();
  const Cached<Entry>& entry = volume.map.Load<Entry>(source.inode, ComputeCookie(source.inode, source.name));
  return entry.exists() && IsMarkedBy(volume, entry->inode, session) ? DrainEffect::kRemovesOpenName
                                                                     : DrainEffect::kRemovesName;
}

}  // namespace

bool MayExecute(LiveVolume& volume, const Mutation& mutation) {
  const Cached<Session>& session = LoadSession(volume, mutation.session);
  return IsOpenFor(session, mutation.principal) && mutation.sequence >= session->lowest_unfinished_sequence &&
         !session->results.contains(mutation.sequence);
}

DrainEffect GetDrainEffect(LiveVolume& volume, const Mutation& mutation) {
  if (volume.header.is_block || volume.header.backup.IsMirror() || !MayExecute(volume, mutation)) {
    return DrainEffect::kNone;
  }
  if (!CheckSequence(LoadSession(volume, mutation.session).value, mutation).ok()) {
    return DrainEffect::kExceedsSessionResults;
  }
  // A transaction is in a cut wholly or not at all. Where transactions are required, every other change fails.
  if (volume.header.transactions.are_required || IsInTransaction(mutation.operation)) return DrainEffect::kNone;
  const DrainEffect effect = GetOperationEffect(volume, mutation.session, mutation.operation);
  return effect == DrainEffect::kNone || IsImporting(volume, mutation.session) ? DrainEffect::kNone : effect;
}

}  // namespace rowan::volume
