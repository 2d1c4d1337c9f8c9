#include "volume/tree/hidden_trees.h"

#include "volume/map/ancestry.h"
#include "volume/map/reclamation.h"
#include "volume/operations/link_names.h"

namespace rowan::volume {
namespace {

// The rest of a page is wasted at each subdirectory. Both are part of the state machine's definition.
constexpr size_t kEntriesPerPage = 64;
constexpr size_t kListedEntriesPerWorkUnit = 16;

bool IsUnfinishedCopy(const VolumeHeader& header, InodeId root) {
  return std::ranges::any_of(header.map.tree_jobs.jobs,
                             [&](const auto& job) { return job.second.IsRunning() && job.second.root.copy == root; });
}

size_t CountUnfinishedCopies(const VolumeHeader& header) {
  return std::ranges::count_if(header.map.tree_jobs.jobs,
                               [](const auto& job) { return job.second.IsRunning() && job.second.root.copy; });
}

Cached<Inode>& LoadOrCreateHiddenDirectory(const OperationContext& context) {
  LiveVolume& volume = context.volume;
  Cached<Inode>& directory = volume.map.Load<Inode>(kHiddenDirectory);
  if (IsLinked(&directory.value)) return directory;
  if (directory.exists()) {
    // A clone inherits an unlinked inode without its row.
    const Version version = FindUnlinkVersion(volume, directory.value);
    if (LoadStored<InodeId>(volume.store(), volume.MakeKey(VolumeTable::kUnlinkedInodes, version)) ==
        kHiddenDirectory) {
      RemoveUnlinkedInode(volume, version);
    }
    directory->attributes.link_count = 2;
  } else {
    InitializeInode(context, kHiddenDirectory, S_IFDIR | S_IRWXU, /*user_id=*/0, /*group_id=*/0);
  }
  context.SaveChanged(directory);
  volume.header.map.tree_jobs.has_hidden_directory = true;
  return directory;
}

void DropHiddenDirectoryIfEmpty(const OperationContext& context) {
  LiveVolume& volume = context.volume;
  Cached<Inode>& directory = volume.map.Load<Inode>(kHiddenDirectory);
  if (!IsLinked(&directory.value) || directory->entry_count > 0) return;
  ++volume.header.version;
  DropLink(context, directory);
  ReloadHiddenDirectory(volume);
}

// `name` must outlive the result.
Link LoadLink(LiveVolume& volume, Cached<Inode>& directory, std::string_view name, Cached<Inode>* target) {
  return {name, &directory, &volume.map.Load<Entry>(directory->id(), ComputeCookie(directory->id(), name)), target};
}

Status MakeRemovedError(InodeId directory) {
  return MakeError(ErrorCode::kNotFound, "directory inode {} has been removed", directory);
}

}  // namespace

InodeId FindHiddenRoot(LiveVolume& volume, InodeId inode) {
  if (!volume.header.map.tree_jobs.has_hidden_directory || GetBranchTag(inode)) return {};
  InodeId child = inode;
  const auto is_hidden_directory = [&](InodeId id) {
    if (id != kHiddenDirectory) child = id;
    return id == kHiddenDirectory;
  };
  return FindAncestor(volume.map, volume.header.backup.visible_snapshot, inode, is_hidden_directory) ? child
                                                                                                     : InodeId();
}

void HideTree(const OperationContext& context, Cached<Inode>& root) {
  // Inode numbers do not repeat within one version of a volume, also after a revert or a promotion.
  const std::string name = fmt::to_string(root->id().value());
  SetLinkTarget(context, LoadLink(context.volume, LoadOrCreateHiddenDirectory(context), name, nullptr), &root);
}

void UnhideTree(const OperationContext& context, Cached<Inode>& root) {
  LiveVolume& volume = context.volume;
  SetLinkTarget(context, LoadLink(volume, volume.map.Load<Inode>(kHiddenDirectory), root->name, &root), nullptr);
}

void ReloadHiddenDirectory(LiveVolume& volume) {
  TreeJobTable& table = volume.header.map.tree_jobs;
  table.has_hidden_directory = !volume.header.is_block && IsLinked(&volume.map.Load<Inode>(kHiddenDirectory).value);
  table.unlink_cursor = {};
}

Status CheckNotHidden(LiveVolume& volume, const Operation& operation) {
  const VolumeHeader& header = volume.header;
  if (!header.map.tree_jobs.has_hidden_directory) return {};
  OperationTargets targets = GetProperties(operation).targets;
  if (const auto* begin = std::get_if<BeginTransaction>(&operation)) {
    targets = {{OperationTarget::kEntry, begin->directory}};
  }
  for (const OperationTarget& target : targets) {
    const bool changes_entries = target.kind == OperationTarget::kEntry;
    if (!changes_entries && header.map.tree_jobs.jobs.empty() && target.inode != kHiddenDirectory) continue;
    const InodeId root = FindHiddenRoot(volume, target.inode);
    if (!root) continue;
    if (root == kHiddenDirectory || IsUnfinishedCopy(header, root)) return MakeStaleInodeError(target.inode);
    if (changes_entries) return MakeRemovedError(target.inode);
  }
  return {};
}

std::optional<Result<Answer>> AnswerIfHidden(LiveVolume& volume, const Query& query) {
  const auto* lookup = std::get_if<LookupQuery>(&query);
  const auto* listing = std::get_if<ReadDirectoryQuery>(&query);
  if (listing == nullptr && (lookup == nullptr || lookup->name == ".")) return std::nullopt;
  const InodeId id = lookup != nullptr ? lookup->directory : listing->directory;
  const InodeId root = FindHiddenRoot(volume, id);
  if (!root) return std::nullopt;
  // An absence would be leased, and a copy becomes visible without a revocation of its own keys.
  if (root == kHiddenDirectory || IsUnfinishedCopy(volume.header, root)) return MakeStaleInodeError(id);
  const Inode* directory = FindVisibleInode(volume.map, volume.header.backup.visible_snapshot, id);
  if (directory == nullptr || !directory->IsDirectory()) return std::nullopt;
  if (lookup != nullptr) return MakeRemovedError(id);
  return Answer(
      DirectoryPage{.is_last = true, .parent = kRootInode, .content_version = directory->attributes.content_version});
}

bool HasHiddenGarbage(LiveVolume& volume) {
  if (!volume.header.map.tree_jobs.has_hidden_directory) return false;
  const uint64_t tree_count = volume.map.Load<Inode>(kHiddenDirectory)->entry_count;
  return tree_count == 0 || tree_count > CountUnfinishedCopies(volume.header);
}

UnlinkPlan PlanUnlinks(LiveVolume& volume, size_t budget) {
  UnlinkPlan plan{.next_cursor = volume.header.map.tree_jobs.unlink_cursor};
  UnlinkCursor& cursor = plan.next_cursor;
  const auto add_unlink = [&](InodeId directory, Entry entry) {
    plan.checksum = ComputeChecksum(Key(entry.inode).view(), plan.checksum);
    plan.unlinks.push_back({directory, std::move(entry)});
  };
  for (size_t work_count = 0; plan.unlinks.size() + work_count < budget && !volume.store().HasMissed();) {
    const InodeId directory = cursor.directory;
    const RecordPage page =
        volume.map.List({RecordKind::kEntry, directory, cursor.cookie}, {RecordKind::kEntry, directory, kEndCookie},
                        Version(), std::min(budget, kEntriesPerPage));
    work_count += 1 + page.records.size() / kListedEntriesPerWorkUnit;
    for (const Record& record : page.records) {
      auto entry = DecodeStored<Entry>(volume.store(), record.payload);
      if (directory == kHiddenDirectory && IsUnfinishedCopy(volume.header, entry.inode)) continue;
      if (volume.map.Load<Inode>(entry.inode)->entry_count > 0) {
        cursor = {entry.inode};
        break;
      }
      add_unlink(directory, std::move(entry));
    }
    if (cursor.directory != directory) continue;
    if (page.next_key) {
      cursor.cookie = page.next_key->index;
    } else if (directory == kHiddenDirectory) {
      cursor = {};
      break;
    } else {
      const Inode& emptied = volume.map.Load<Inode>(directory).value;
      add_unlink(emptied.parent, {emptied.name, directory});
      cursor = {emptied.parent, ComputeCookie(emptied.parent, emptied.name) + 1};
    }
  }
  return plan;
}

void UnlinkHiddenInodes(const OperationContext& context, const UnlinkHiddenInodesCommand& command) {
  LiveVolume& volume = context.volume;
  if (!volume.header.map.tree_jobs.has_hidden_directory) return;
  const UnlinkPlan plan = PlanUnlinks(volume, command.budget);
  if (plan.checksum != command.plan_checksum) return;
  for (const auto& [directory, entry] : plan.unlinks) {
    ++volume.header.version;
    Cached<Inode>& target = volume.map.Load<Inode>(entry.inode);
    SetLinkTarget(context, LoadLink(volume, volume.map.Load<Inode>(directory), entry.name, &target), nullptr);
    // An inode that lacks records (incomplete_inodes.h) may count more entries than it has, or name a missing inode.
    target->entry_count = 0;
    if (!IsLinked(&target.value)) continue;
    DropLink(context, target);
    RecordLastLink(context, target, directory, entry.name);
  }
  volume.header.map.tree_jobs.unlink_cursor = plan.next_cursor;
  DropHiddenDirectoryIfEmpty(context);
}

}  // namespace rowan::volume
