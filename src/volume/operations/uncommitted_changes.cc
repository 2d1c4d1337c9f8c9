#include "volume/operations/uncommitted_changes.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "volume/operations/audit_trail.h"

namespace rowan::volume {
namespace {

// These are part of the state machine's definition, like kReclamationBudget.
constexpr size_t kMaxChangeCount = 32;
constexpr size_t kMaxExaminedCreationCount = 256;

// Every release has a named snapshot, and any later one contains the change.
bool MayHaveEarlierRelease(const VolumeHeader& header) {
  return header.snapshot_name_count + header.deleted_snapshot_count > 0;
}

// True in case of doubt.
bool HasChangedFilesSince(LiveVolume& volume, Version snapshot) {
  const std::vector<StoredPair> rows =
      ListStored(volume.store(), volume.MakeKey(VolumeTable::kCreations, snapshot + 1),
                 volume.MakeKey(VolumeTable::kCreations).GetPrefixEnd(), kMaxExaminedCreationCount);
  return !snapshot || rows.size() == kMaxExaminedCreationCount || std::ranges::any_of(rows, [](const StoredPair& row) {
    const RecordKind kind = ReadTrailingRecordKey(row.key).kind;
    return kind != RecordKind::kUsage && kind != RecordKind::kUnfinishedList;
  });
}

std::string DescribeChange(LiveVolume& volume, const UncommittedChange& change) {
  if (!change.inode) return change.name;
  if (!change.name.empty()) return fmt::format("{:?}", BuildAuditPath(volume, change.inode, change.name));
  const Inode& inode = volume.map.GetVisibleInode(change.inode);
  if (change.inode != kRootInode && inode.name.empty()) return "a removed file";
  return fmt::format("{:?}", BuildAuditPath(volume, inode.parent, inode.name));
}

}  // namespace

void BeginTrackingChanges(LiveVolume& volume) {
  VolumeHeader& header = volume.header;
  if (std::exchange(header.transactions.uncommitted_changes.is_tracked, true)) return;
  if (!MayHaveEarlierRelease(header) || header.transactions.are_required) return;
  // Nothing tells the earlier changes apart, so all of them count.
  const Version last_release = header.map.history.last_frozen_snapshot;
  header.transactions.uncommitted_changes.latest = {
      {InodeId(), "any change before `rowan cluster upgrade`",
       HasChangedFilesSince(volume, last_release) ? header.version : last_release}};
}

void RecordUncommittedChange(LiveVolume& volume, InodeId inode, std::string_view name) {
  UncommittedChanges& changes = volume.header.transactions.uncommitted_changes;
  if (!changes.is_tracked || !MayHaveEarlierRelease(volume.header)) return;
  std::vector<UncommittedChange>& latest = changes.latest;
  auto change = std::ranges::find_if(
      latest, [&](const UncommittedChange& other) { return other.inode == inode && other.name == name; });
  if (change == latest.end() && latest.size() < kMaxChangeCount) {
    change = latest.emplace(latest.end());
  } else if (change == latest.end()) {
    change = latest.begin();
    changes.last_omitted_version = change->version;
  }
  change->inode = inode;
  change->name = name;
  change->version = volume.header.version;
  std::rotate(change, change + 1, latest.end());
}

void RecordUncommittedEvent(LiveVolume& volume, std::string_view description) {
  RecordUncommittedChange(volume, InodeId(), description);
}

void RecordUncommittedOperation(LiveVolume& volume, const Operation& operation) {
  if (!MayHaveEarlierRelease(volume.header)) return;
  if (const auto* creation = std::get_if<CreateInode>(&operation)) {
    if (!creation->is_anonymous) RecordUncommittedChange(volume, creation->directory, creation->name);
    return;
  }
  // A tree job records its change when it ends.
  if (std::holds_alternative<RemoveTree>(operation) || std::holds_alternative<CopyTree>(operation) ||
      std::holds_alternative<MarkImport>(operation)) {
    return;
  }
  for (const OperationTarget& target : GetProperties(operation).targets) {
    if (target.kind == OperationTarget::kEntry) {
      RecordUncommittedChange(volume, target.inode, target.name);
    } else if (target.kind != OperationTarget::kSource && IsLinked(&volume.map.Load<Inode>(target.inode).value)) {
      RecordUncommittedChange(volume, target.inode, {});
    }
  }
}

Status CheckNoUncommittedChange(LiveVolume& volume, const std::vector<Version>& released_snapshots) {
  if (released_snapshots.empty()) return {};
  const RecordHistory& history = volume.map.history();
  Version last_release;
  for (const Version snapshot : released_snapshots) {
    if (history.HasSnapshot(snapshot)) last_release = std::max(last_release, history.GetLayer(snapshot).snapshot);
  }
  const UncommittedChanges& changes = volume.header.transactions.uncommitted_changes;
  std::set<std::string> descriptions;
  for (const UncommittedChange& change : changes.latest) {
    if (change.version > last_release) descriptions.insert(DescribeChange(volume, change));
  }
  if (descriptions.empty()) return {};
  return MakeError(ErrorCode::kNotPermitted, "changed outside a transaction since its last full release: {}{}",
                   fmt::join(descriptions, ", "), changes.last_omitted_version > last_release ? " and more" : "");
}

}  // namespace rowan::volume
