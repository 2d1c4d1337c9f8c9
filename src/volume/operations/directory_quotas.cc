#include "volume/operations/directory_quotas.h"

#include "volume/map/ancestry.h"
#include "volume/operations/directory_accounts.h"

namespace rowan::volume {
namespace {

// InodeId() outside all quotas.
InodeId FindQuotaTree(LiveVolume& volume, InodeId directory) {
  const QuotaAccounts accounts = ListQuotaAccounts(volume, directory);
  return accounts.empty() ? InodeId() : accounts.front().id;
}

Status CheckSameQuotaTree(LiveVolume& volume, InodeId source_directory, InodeId target_directory) {
  if (source_directory == target_directory ||
      FindQuotaTree(volume, source_directory) == FindQuotaTree(volume, target_directory)) {
    return {};
  }
  // The operation reports a directory that is gone.
  if (!volume.LoadInode(target_directory).ok()) return {};
  return MakeError(ErrorCode::kCrossDevice, "a link or rename cannot cross the boundary of a directory quota");
}

// Reads the inodes, because the accounts may not know the quota yet.
bool IsBelowQuota(LiveVolume& volume, InodeId inode) {
  const auto has_quota = [&](InodeId id) { return volume.map.GetVisibleInode(id).quota_bytes != 0; };
  return static_cast<bool>(FindAncestor(volume.map, Version(), inode, has_quota));
}

bool ChangesFilesBelowQuota(LiveVolume& volume, const Operation& operation) {
  if (const auto* create = std::get_if<CreateInode>(&operation)) return IsBelowQuota(volume, create->directory);
  if (std::holds_alternative<SetDirectoryQuota>(operation)) return false;
  return std::ranges::any_of(GetProperties(operation).targets, [&](const OperationTarget& target) {
    // Buffered writes have their allowance already, and would be lost if they waited for too long.
    const bool is_leased =
        volume.header.quotas.directories.is_recounting && volume.map.GetVisibleInode(target.inode).write_lease.epoch;
    return target.kind != OperationTarget::kSource && !is_leased && IsBelowQuota(volume, target.inode);
  });
}

}  // namespace

Status CheckQuotaTrees(LiveVolume& volume, const Operation& operation) {
  const bool may_have_quotas =
      !volume.header.map.history.ancestors.empty() || volume.header.quotas.directories.is_recounting;
  if (may_have_quotas && NeedsDirectoryCount(volume.header) && ChangesFilesBelowQuota(volume, operation)) {
    return MakeError(ErrorCode::kVolumeHeld, "the files below a directory quota are still being counted");
  }
  if (volume.header.quotas.directories.quota_count == 0) return {};
  if (const auto* rename = std::get_if<RenameEntry>(&operation)) {
    if (!volume.LoadInode(rename->source_directory).ok()) return {};
    return CheckSameQuotaTree(volume, rename->source_directory, rename->target_directory);
  }
  const auto* link = std::get_if<CreateLink>(&operation);
  if (link == nullptr) return {};
  const Result<Cached<Inode>*> file = volume.LoadInode(link->inode);
  return file.ok() ? CheckSameQuotaTree(volume, (*file)->value.parent, link->directory) : Status();
}

OperationResult ApplyOperation(const OperationContext& context, const SetDirectoryQuota& operation) {
  LiveVolume& volume = context.volume;
  if (GetBranchTag(operation.inode)) {
    return MakeError(ErrorCode::kNotSupported, "a quota cannot be changed in a transaction");
  }
  ROWAN_ASSIGN_OR_RETURN(Cached<Inode> * directory, volume.LoadInode(operation.inode));
  ROWAN_RETURN_IF_ERROR(ValidateDirectory(directory->value));
  if (!IsLinked(&directory->value)) {
    return MakeError(ErrorCode::kNotFound, "directory inode {} has been removed", operation.inode);
  }
  if (operation.quota_bytes != 0 && NeedsDirectoryCount(volume.header)) {
    return MakeError(ErrorCode::kBusy, "the volume's files are still being counted; `rowan tree usage` shows that");
  }
  directory->value.quota_bytes = operation.quota_bytes;
  context.SaveChanged(*directory);
  return MakeResult(*directory);
}

}  // namespace rowan::volume
