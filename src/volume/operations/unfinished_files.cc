#include "volume/operations/unfinished_files.h"

#include <absl/strings/str_split.h>

#include <algorithm>

#include "volume/map/ancestry.h"
#include "volume/operations/change_feed.h"
#include "volume/operations/quotas.h"
#include "volume/operations/sessions.h"
#include "volume/operations/uncommitted_changes.h"
#include "volume/operations/write_leases.h"
#include "volume/tree/hidden_trees.h"

namespace rowan::volume {
namespace {

constexpr size_t kMaxPathBytes = 4096;
// In Inode::writers, it stands for a ReportedMark.
constexpr SessionId kNoSession{};

struct ImportMark {
  using Format = StoredRecordFormat;
  SessionId session;
  std::string host_name;

  static constexpr size_t kBaseFieldCount = 2;
  std::string source_path;  // As in MarkImport.
  // Feature version 6.
  std::optional<std::set<InodeId>> roots;  // As in UnfinishedList::import_roots. Nullopt if they are unknown.
  bool awaits_root = false;                // The import has yet to create the inode at its path.
};

constexpr size_t kMaxImportRootCount = 32;
// From this count on, a moved file's new directory becomes the root, so that many files cause no overflow.
constexpr size_t kMaxRootCountForFiles = 16;
// Among the roots, it records that there were too many. kRootInode then replaces them, which covers every path.
constexpr InodeId kOverflowRoot{};

bool HasOverflowed(const std::optional<std::set<InodeId>>& roots) { return roots && roots->contains(kOverflowRoot); }

// `roots` and `added_roots` are as ImportMark::roots.
void AddRoots(std::optional<std::set<InodeId>>& roots, const std::optional<std::set<InodeId>>& added_roots) {
  if (roots && added_roots) roots->insert(added_roots->begin(), added_roots->end());
  if (HasOverflowed(roots) || HasOverflowed(added_roots) || (roots && roots->size() > kMaxImportRootCount)) {
    roots = std::set{kOverflowRoot, kRootInode};
  } else if (!added_roots) {
    roots.reset();
  }
}

// From feature version 4 on, each import has its own key: its path, this character and its session.
constexpr char kImportKeySeparator = '\0';

// The row of kNoSession. The row of a session is just its host's name.
struct ReportedMark {
  using Format = StoredRecordFormat;
  std::string host_name;
  UnfinishedCause cause = UnfinishedCause::kOpen;
};

Key MakeMarkKey(const LiveVolume& volume, InodeId inode, SessionId writer) {
  return volume.MakeKey(VolumeTable::kUnfinishedFiles, inode, writer);
}

std::string MakeImportKey(const LiveVolume& volume, std::string_view path, SessionId session) {
  return fmt::format("{}{}{}", volume.MakeNameKey(VolumeTable::kImports, path), kImportKeySeparator, session.value());
}

// InodeId() if the live volume has no such path.
InodeId ResolvePath(LiveVolume& volume, const std::string& path) {
  InodeId id = kRootInode;
  for (const std::string& name : std::vector<std::string>(absl::StrSplit(path, '/', absl::SkipEmpty()))) {
    const Entry* entry = volume.map.Find<Entry>(volume.map.GetHidingSnapshot(id), id, ComputeCookie(id, name));
    if (entry == nullptr || entry->name != name) return InodeId();
    id = entry->inode;
  }
  return id;
}

// Whether a directory that `mark` has written may exist, and not be at or above `path` any more.
bool HasMovedRoot(LiveVolume& volume, const ImportMark& mark, const std::string& path) {
  if (!mark.roots) return false;
  if (HasOverflowed(mark.roots)) return true;
  const InodeId target = ResolvePath(volume, path);
  return std::ranges::any_of(*mark.roots, [&](InodeId root) {
    const Inode* inode = FindVisibleInode(volume.map, Version(), root);
    return IsLinked(inode) && inode->IsDirectory() && !FindHiddenRoot(volume, root) &&
           !(target &&
             (IsAtOrBelow(volume.map, Version(), target, root) || IsAtOrBelow(volume.map, Version(), root, target)));
  });
}

// Returns the rows of all imports to `path`.
std::vector<StoredPair> ListImportRows(LiveVolume& volume, std::string_view path) {
  const std::string key = volume.MakeNameKey(VolumeTable::kImports, path);
  return ListStored(volume.store(), key, key + static_cast<char>(kImportKeySeparator + 1), SIZE_MAX);
}

// Returns the path in `key`, and whether a session follows it.
std::pair<std::string_view, bool> SplitImportKey(std::string_view key, const ImportMark& mark) {
  std::string_view path = KeyReader::SkipVolumePrefix(key).remaining();
  const std::string suffix = fmt::format("{}{}", kImportKeySeparator, mark.session.value());
  const bool has_session = path.ends_with(suffix);
  if (has_session) path.remove_suffix(suffix.size());
  return {path, has_session};
}

std::string BuildPath(LiveVolume& volume, InodeId id) {
  std::string path;
  while (id && id != kRootInode && path.size() < kMaxPathBytes) {
    const Inode& inode = volume.map.GetVisibleInode(id);
    path.insert(0, "/" + inode.name);
    id = inode.parent;
  }
  return path;
}

// Returns false if `writer` has marked the file already.
bool InsertWriter(Inode& file, SessionId writer) {
  const auto position = std::ranges::lower_bound(file.writers, writer);
  if (position != file.writers.end() && *position == writer) return false;
  file.writers.insert(position, writer);
  return true;
}

// Returns whether any mark was removed.
bool RemoveMarks(LiveVolume& volume, Inode& file, auto should_remove) {
  return std::erase_if(file.writers, [&](SessionId writer) {
           if (!should_remove(writer)) return false;
           volume.store().Delete(MakeMarkKey(volume, file.id(), writer));
           std::erase_if(file.broken_leases, [&](const BrokenLease& lease) { return lease.holder == writer; });
           return true;
         }) > 0;
}

// Whether `writer` is `context.session`, or an expired session that it continues.
bool IsOwnSession(const OperationContext& context, SessionId writer) {
  if (writer == context.session) return true;
  return std::ranges::count(LoadSession(context.volume, context.session)->continued_sessions, writer) > 0 &&
         writer != kNoSession && !LoadSession(context.volume, writer).exists();
}

// kOpen if no writer has reported one.
UnfinishedCause GetReportedCause(LiveVolume& volume, const Inode& file) {
  if (file.writers.empty() || file.writers.front() != kNoSession) return UnfinishedCause::kOpen;
  const auto mark = LoadStored<ReportedMark>(volume.store(), MakeMarkKey(volume, file.id(), kNoSession));
  return mark ? mark->cause : UnfinishedCause::kOpen;
}

void AddReportedMark(const OperationContext& context, Inode& file, UnfinishedCause cause) {
  LiveVolume& volume = context.volume;
  if (cause <= GetReportedCause(volume, file)) return;
  InsertWriter(file, kNoSession);
  volume.store().Put(MakeMarkKey(volume, file.id(), kNoSession),
                     EncodeToString(ReportedMark{LoadSession(volume, context.session)->host_name, cause}));
}

UnfinishedCause GetSessionCause(LiveVolume& volume, SessionId session) {
  return LoadSession(volume, session).exists() ? UnfinishedCause::kOpen : UnfinishedCause::kSessionEnded;
}

// Leaves the path of a file empty.
UnfinishedFile DecodeMark(LiveVolume& volume, VolumeTable table, const StoredPair& row) {
  KeyReader key = KeyReader::SkipVolumePrefix(row.key);
  if (table == VolumeTable::kImports) {
    auto mark = DecodeStored<ImportMark>(volume.store(), row.value);
    const std::string_view path = SplitImportKey(row.key, mark).first;
    return {InodeId(), std::string(path), std::move(mark.host_name), GetSessionCause(volume, mark.session)};
  }
  const InodeId inode(key.ReadInteger());
  const SessionId writer(key.ReadInteger());
  if (writer != kNoSession) return {inode, "", row.value, GetSessionCause(volume, writer)};
  auto mark = DecodeStored<ReportedMark>(volume.store(), row.value);
  return {inode, "", std::move(mark.host_name), mark.cause};
}

// Whether the mark will end without anybody's action, when a removed tree has been unlinked.
bool IsBeingRemoved(LiveVolume& volume, const UnfinishedFile& mark) {
  return mark.inode && volume.header.map.tree_jobs.has_hidden_directory && FindHiddenRoot(volume, mark.inode);
}

// Deletes the mark at `path` if it stands for the files that a clone has yet to find.
void DeleteSearchMark(LiveVolume& volume, std::string_view path) {
  const std::string key = volume.MakeNameKey(VolumeTable::kImports, path);
  const std::optional<ImportMark> mark = LoadStored<ImportMark>(volume.store(), key);
  if (mark && mark->host_name == kOmittedFilesHost) volume.store().Delete(key);
}

// Whether a publish should wait for the end of `mark`, instead of failing at once.
bool MayEndByItself(LiveVolume& volume, const UnfinishedFile& mark) {
  return mark.cause == UnfinishedCause::kOpen || IsBeingRemoved(volume, mark) ||
         (mark.IsPlaceholder() && mark.host_name == kOmittedFilesHost &&
          !volume.header.quotas.directories.IsComplete());
}

// Such a file can have the mark of a writable open, from an AllocateRange of length 0.
bool IsUnchangedInBranch(const OperationContext& context, const Inode& file) {
  const auto& branches = context.volume.header.map.branches.branches;
  const auto branch = branches.find(GetBranchTag(file.id()));
  return context.feature_version >= kFeatureVersion6 && branch != branches.end() &&
         file.attributes.content_version <= branch->second.base;
}

void StopImport(LiveVolume& volume, Cached<Session>& session) {
  session->is_writer = false;
  volume.map.cache().Write(session);
}

}  // namespace

void MarkUnfinished(const OperationContext& context, Inode& file) {
  LiveVolume& volume = context.volume;
  if (volume.header.is_block || file.attributes.link_count == 0 || !InsertWriter(file, context.session)) return;
  volume.store().Put(MakeMarkKey(volume, file.id(), context.session), LoadSession(volume, context.session)->host_name);
}

bool FinishFile(const OperationContext& context, Inode& file) {
  LiveVolume& volume = context.volume;
  const Session& session = LoadSession(volume, context.session).value;
  if (!session.is_writer) return false;
  return RemoveMarks(volume, file, [&](SessionId writer) {
    if (IsOwnSession(context, writer)) return true;
    // In an entry of feature version 1, a close also removes the marks of all sessions that have ended.
    return context.feature_version < kFeatureVersion2 && writer != kNoSession && !LoadSession(volume, writer).exists();
  });
}

void FinishAbandonedCreation(const OperationContext& context, InodeId inode, bool has_own_change) {
  const Result<Cached<Inode>*> file = context.volume.LoadInode(inode);
  if (!file.ok()) return;
  const bool is_empty = (*file)->value.attributes.size == 0;
  if (!is_empty && (has_own_change || context.feature_version < kFeatureVersion4)) return;
  if (RemoveMarks(context.volume, (*file)->value, [&](SessionId writer) { return writer == context.session; })) {
    if (is_empty && context.feature_version >= kFeatureVersion4) {
      AddReportedMark(context, (*file)->value, UnfinishedCause::kWriteFailed);
    }
    context.volume.SaveInode(**file);
  }
}

void ClearEndedMarks(const OperationContext& context, Inode& file) {
  if (context.feature_version < kFeatureVersion2) return;
  file.broken_leases.clear();
  RemoveMarks(context.volume, file, [&](SessionId writer) { return !LoadSession(context.volume, writer).exists(); });
}

void ClearAllMarks(LiveVolume& volume, Inode& file) {
  file.broken_leases.clear();  // Those of a restored inode need not match its marks.
  RemoveMarks(volume, file, [](SessionId) { return true; });
}

Status AcceptUnfinished(LiveVolume& volume, const AcceptUnfinishedCommand& command) {
  if (!command.inode) {
    const std::vector<StoredPair> rows = ListImportRows(volume, command.import_path);
    if (rows.empty()) return MakeError(ErrorCode::kNotFound, "it is not unfinished");
    for (const StoredPair& row : rows) volume.store().Delete(row.key);
    RecordUncommittedEvent(volume, fmt::format("the accepted import to {:?}", command.import_path));
    return {};
  }
  ROWAN_ASSIGN_OR_RETURN(Cached<Inode> * file, volume.LoadInode(command.inode));
  if (file->value.writers.empty()) return MakeError(ErrorCode::kNotFound, "it is not unfinished");
  if (file->value.lacks_data) return MakeError(ErrorCode::kConflict, "its data is lost; replace or remove it");
  ++volume.header.version;
  ClearAllMarks(volume, file->value);
  volume.SaveInode(*file);
  return {};
}

std::optional<UnfinishedFile> FindSnapshotMark(VolumeMap& map, Version snapshot, const Inode& file) {
  if (file.writers.empty()) {
    return std::nullopt;
  }
  UnfinishedFile mark{file.id()};
  if (const UnfinishedList* list = map.Find<UnfinishedList>(snapshot, InodeId())) {
    // A reported cause comes first.
    if (const auto found = std::ranges::find(list->files, file.id(), &UnfinishedFile::inode);
        found != list->files.end()) {
      mark = *found;
    }
  }
  // The holder's late changes cannot reach a copy.
  if (!file.broken_leases.empty()) mark.cause = UnfinishedCause::kWriteBackFailed;
  return mark;
}

void ReplaceMarks(LiveVolume& volume, Inode& file, const std::optional<UnfinishedFile>& mark) {
  ClearAllMarks(volume, file);
  if (mark) {
    InsertWriter(file, kNoSession);
    const ReportedMark reported{mark->host_name, std::max(mark->cause, UnfinishedCause::kSessionEnded)};
    volume.store().Put(MakeMarkKey(volume, file.id(), kNoSession), EncodeToString(reported));
  }
}

void UpdateLostDataMark(LiveVolume& volume, Inode& file, bool has_lost_range) {
  const std::string host_name = "(mirror)";  // No host has this name.
  if (file.lacks_data || has_lost_range) {
    if (file.writers.empty()) ReplaceMarks(volume, file, {{file.id(), "", host_name, UnfinishedCause::kWriteFailed}});
    return;
  }
  const auto mark = LoadStored<ReportedMark>(volume.store(), MakeMarkKey(volume, file.id(), kNoSession));
  if (mark && mark->host_name == host_name) ClearAllMarks(volume, file);
}

void ReplaceImportMarks(LiveVolume& volume, const std::vector<UnfinishedFile>& marks, const ImportRoots& roots) {
  const Key prefix = volume.MakeKey(VolumeTable::kImports);
  for (const StoredPair& row : ListStored(volume.store(), prefix, prefix.GetPrefixEnd(), SIZE_MAX)) {
    const auto mark = DecodeStored<ImportMark>(volume.store(), row.value);
    if (Cached<Session>& session = LoadSession(volume, mark.session); session.exists()) {
      // An import that began before feature version 4 continues, and keeps its mark.
      if (!SplitImportKey(row.key, mark).second) continue;
      StopImport(volume, session);
    }
    volume.store().Delete(row.key);
  }
  for (const UnfinishedFile& mark : marks) {
    if (mark.inode) continue;
    ImportMark row{kNoSession, mark.host_name};
    if (const auto found = roots.find(mark.path); found != roots.end()) row.roots = found->second;
    volume.store().Put(volume.MakeNameKey(VolumeTable::kImports, mark.path), EncodeToString(row));
  }
}

void RestoreImportMarks(LiveVolume& volume, const UnfinishedList* list, bool needs_file_search,
                        FeatureVersion feature_version) {
  if (list == nullptr) return ReplaceImportMarks(volume, {});
  const size_t max_count = GetMarksPerPage(volume);
  needs_file_search &= !list->IsComplete(max_count);
  if (feature_version < kFeatureVersion6) {
    std::vector<UnfinishedFile> marks = list->files;
    if (needs_file_search) marks.push_back({InodeId(), "/", kOmittedFilesHost});
    return ReplaceImportMarks(volume, marks);
  }
  std::vector<UnfinishedFile> marks = list->ListImports(max_count);
  if (needs_file_search && std::ranges::none_of(marks, &UnfinishedFile::IsPlaceholder)) {
    marks.push_back(MakePlaceholderMark(kOmittedFilesHost));
  }
  ReplaceImportMarks(volume, marks, list->import_roots);
  // The snapshot of a revert may be from before the end of the search, whose rows remain.
  if (volume.header.quotas.directories.IsComplete() && !needs_file_search) FinishFileSearch(volume);
}

void AddInheritedMark(LiveVolume& volume, const Inode& file) {
  if (GetBranchTag(file.id()) || !IsLinked(&file) || file.writers.empty() || file.writers.front() != kNoSession) return;
  const Key key = MakeMarkKey(volume, file.id(), kNoSession);
  if (!volume.store().Get(key)) {
    volume.store().Put(key, EncodeToString(ReportedMark{"", UnfinishedCause::kSessionEnded}));
  }
}

void BeginFileSearch(LiveVolume& volume, bool has_all_imports) {
  DeleteSearchMark(volume, "/");
  const std::string key = volume.MakeNameKey(VolumeTable::kImports, kPlaceholderMarkPath);
  if (volume.store().Get(key)) return;
  volume.store().Put(key,
                     EncodeToString(ImportMark{kNoSession, has_all_imports ? kOmittedFilesHost : kOmittedImportsHost}));
}

void FinishFileSearch(LiveVolume& volume) { DeleteSearchMark(volume, kPlaceholderMarkPath); }

ImportRoots ListImportRoots(LiveVolume& volume, const std::vector<UnfinishedFile>& marks) {
  ImportRoots roots_by_path;
  // While changes are staged, `marks` are those of the visible snapshot.
  if (volume.header.backup.visible_snapshot) return roots_by_path;
  std::set<std::string_view> paths;
  for (const UnfinishedFile& mark : marks) {
    if (mark.inode || !paths.insert(mark.path).second) continue;
    std::optional<std::set<InodeId>> roots(std::in_place);
    for (const StoredPair& row : ListImportRows(volume, mark.path)) {
      AddRoots(roots, DecodeStored<ImportMark>(volume.store(), row.value).roots);
    }
    if (roots) roots_by_path[mark.path] = *std::move(roots);
  }
  return roots_by_path;
}

void MarkLeaseBroken(Inode& file) {
  const SessionId holder = file.attributes.write_lease_holder;
  // Without the holder's mark, the file has been closed, accepted or unlinked.
  if (!std::ranges::binary_search(file.writers, holder)) return;
  std::erase_if(file.broken_leases, [&](const BrokenLease& lease) { return lease.holder == holder; });
  file.broken_leases.push_back({holder, file.write_lease.epoch});
}

bool RecordLeaseOutcome(const OperationContext& context, Inode& file, const ReturnWriteLease& operation) {
  if (context.feature_version < kFeatureVersion3) return false;
  const auto is_own = [&](SessionId writer) { return IsOwnSession(context, writer); };
  // The operation needs no write grant, because the loss of that grant may be the cause of the failure.
  const bool is_failure = operation.has_lost_changes && std::ranges::any_of(file.writers, is_own);
  if (is_failure) AddReportedMark(context, file, UnfinishedCause::kWriteBackFailed);
  const auto is_returned = [&](const BrokenLease& lease) {
    return lease.epoch <= operation.epoch && is_own(lease.holder);
  };
  return std::erase_if(file.broken_leases, is_returned) > 0 || is_failure;
}

Status CheckMayGetNewName(const OperationContext& context, const Inode& file) {
  for (const BrokenLease& lease : file.broken_leases) {
    // A holder sends a rename or a link only after it has saved the file's data.
    if (IsOwnSession(context, lease.holder)) continue;
    return MakeError(ErrorCode::kIoError,
                     "{:?} may lack writes that the silent session {} has buffered; see `rowan volume unfinished`",
                     file.name, lease.holder);
  }
  if (GetReportedCause(context.volume, file) != UnfinishedCause::kWriteBackFailed) return {};
  return MakeError(ErrorCode::kIoError, "{:?} lacks writes that could not be saved; see `rowan volume unfinished`",
                   file.name);
}

bool HasImportMark(LiveVolume& volume, SessionId session) {
  const std::optional<std::string>& path = LoadSession(volume, session)->import_path;
  return path && volume.store().Get(MakeImportKey(volume, *path, session));
}

void RecordImportedInode(const OperationContext& context, const CreateInode& creation, InodeId inode) {
  LiveVolume& volume = context.volume;
  const std::string path = LoadSession(volume, context.session)->import_path.value_or("");
  if (!path.ends_with("/" + creation.name)) return;
  const std::string key = MakeImportKey(volume, path, context.session);
  std::optional<ImportMark> mark = LoadStored<ImportMark>(volume.store(), key);
  if (!mark || !mark->awaits_root) return;
  // If another has moved a parent since the import began, the path no longer leads to the root.
  AddRoots(mark->roots, std::set{inode});
  mark->awaits_root = ResolvePath(volume, path) != inode;
  volume.store().Put(key, EncodeToString(*mark));
}

// With more imports than one page, every partial release is refused anyway.
void RecordMoveOutOfImports(LiveVolume& volume, const RenameEntry& rename) {
  if (rename.source_directory == rename.target_directory) return;
  const Key prefix = volume.MakeKey(VolumeTable::kImports);
  for (const StoredPair& row : ListStored(volume.store(), prefix, prefix.GetPrefixEnd(), GetMarksPerPage(volume))) {
    auto mark = DecodeStored<ImportMark>(volume.store(), row.value);
    const auto is_inside = [&](InodeId directory) {
      const auto is_root = [&](InodeId id) { return mark.roots && mark.roots->contains(RemoveBranchTag(id)); };
      return static_cast<bool>(FindAncestor(volume.map, Version(), directory, is_root));
    };
    const bool is_source_inside = is_inside(rename.source_directory);
    if (is_source_inside == is_inside(rename.target_directory)) continue;
    // After an exchange, the source's name has the other inode.
    const InodeId directory = is_source_inside ? rename.target_directory : rename.source_directory;
    const std::string& name = is_source_inside ? rename.target_name : rename.source_name;
    if (const Entry* moved = volume.map.Find<Entry>(Version(), directory, ComputeCookie(directory, name))) {
      InodeId root = moved->inode;
      if (mark.roots && mark.roots->size() >= kMaxRootCountForFiles) {
        const Inode* inode = FindVisibleInode(volume.map, Version(), root);
        if (inode != nullptr && !inode->IsDirectory()) root = directory;
      }
      AddRoots(mark.roots, std::set{RemoveBranchTag(root)});
      volume.store().Put(row.key, EncodeToString(mark));
    }
  }
}

bool IsImporting(LiveVolume& volume, SessionId session) {
  if (HasImportMark(volume, session)) return true;
  const Key prefix = volume.MakeKey(VolumeTable::kImports);
  return std::ranges::any_of(
      ListStored(volume.store(), prefix, prefix.GetPrefixEnd(), GetMarksPerPage(volume)),
      [&](const StoredPair& row) { return DecodeStored<ImportMark>(volume.store(), row.value).session == session; });
}

UnfinishedPage ListUnfinishedWithRecordedPaths(LiveVolume& volume, const ListUnfinishedQuery& query) {
  if (const Version snapshot = volume.header.backup.visible_snapshot) {
    const UnfinishedList* list = volume.map.Find<UnfinishedList>(snapshot, InodeId());
    return list != nullptr ? UnfinishedPage{list->files} : UnfinishedPage();
  }
  UnfinishedPage page;
  size_t examined_count = 0;
  static_assert(VolumeTable::kImports < VolumeTable::kUnfinishedFiles, "the cursor is a key of either table");
  for (const VolumeTable table : {VolumeTable::kImports, VolumeTable::kUnfinishedFiles}) {
    const Key prefix = volume.MakeKey(table);
    // The marks in branches concern only their own commits.
    const Key end = table == VolumeTable::kImports ? prefix.GetPrefixEnd() : volume.MakeKey(table, kFirstBranchInode);
    const std::string_view begin = std::max<std::string_view>(prefix, query.cursor);
    if (begin >= end.view()) continue;
    for (const StoredPair& row : ListStored(volume.store(), begin, end, GetMarksPerPage(volume) + 1)) {
      if (examined_count++ == GetMarksPerPage(volume)) {
        page.next_cursor = row.key;
        return page;
      }
      UnfinishedFile file = DecodeMark(volume, table, row);
      if (query.omits_open_files && MayEndByItself(volume, file)) continue;
      if (file.inode) file.path = BuildPath(volume, file.inode);
      page.files.push_back(std::move(file));
    }
  }
  return page;
}

UnfinishedPage ListUnfinished(LiveVolume& volume, const ListUnfinishedQuery& query) {
  if (volume.header.backup.visible_snapshot) {
    const Result<Answer> answer = volume.GetVisibleReader().AnswerQuery(query);
    return answer.ok() ? std::get<UnfinishedPage>(*answer) : UnfinishedPage();
  }
  UnfinishedPage page = ListUnfinishedWithRecordedPaths(volume, query);
  for (UnfinishedFile& file : page.files) {
    if (!file.inode) continue;
    const Inode& inode = volume.map.Load<Inode>(file.inode).value;
    const Cached<Entry>& entry = volume.map.Load<Entry>(inode.parent, ComputeCookie(inode.parent, inode.name));
    if (!entry.exists() || entry.value.inode != file.inode) file.path = fmt::format("inode:{}", file.inode.value());
  }
  return page;
}

Status CheckAllFinished(LiveVolume& volume) {
  const std::vector<UnfinishedFile> files = ListUnfinished(volume, {}).files;
  if (files.empty()) return {};
  // A file that waiting cannot finish is the one to name.
  const UnfinishedFile& file = *std::ranges::max_element(files, {}, &UnfinishedFile::cause);
  return {ErrorCode::kBusy, IsBeingRemoved(volume, file)
                                ? "the unfinished files of a removed tree are still being unlinked"
                                : DescribeUnfinishedFile(file)};
}

OperationResult ApplyOperation(const OperationContext& context, const CloseFile& operation) {
  const std::optional<UnfinishedCause> failure = operation.failure;
  if (failure && (failure < UnfinishedCause::kSessionEnded || failure > UnfinishedCause::kWriteBackFailed)) {
    return MakeError(ErrorCode::kInvalidArgument, "failure cause {} is invalid", static_cast<int>(*failure));
  }
  ROWAN_ASSIGN_OR_RETURN(Cached<Inode> * file, context.volume.LoadInode(operation.inode));
  // If the session has no mark, nothing that it wrote has applied, so nothing was cut short.
  const bool had_mark = FinishFile(context, file->value);
  const bool lacks_writes = failure == UnfinishedCause::kWriteBackFailed && file->value.attributes.link_count > 0;
  if (failure && (had_mark || lacks_writes)) AddReportedMark(context, file->value, *failure);
  if (had_mark && !IsUnchangedInBranch(context, file->value)) RecordClose(context, file->value);
  const bool has_lease = file->value.attributes.write_lease_holder == context.session;
  if (has_lease) EndWriteLease(context.volume, file->value);
  // An anonymous file has no marks. It becomes an ordinary unlinked file, which CreateLink refuses.
  const bool loses_linkability = failure == UnfinishedCause::kWriteBackFailed && file->value.anonymous_version &&
                                 context.feature_version >= kFeatureVersion3;
  if (loses_linkability) file->value.anonymous_version = Version();
  if (had_mark || lacks_writes || has_lease || loses_linkability) context.volume.SaveInode(*file);
  UnchargeIfUnlinked(context, *file);
  return MakeResult(*file);
}

OperationResult ApplyOperation(const OperationContext& context, const UnchargeFile& operation) {
  ROWAN_ASSIGN_OR_RETURN(Cached<Inode> * file, context.volume.LoadInode(operation.inode));
  UnchargeIfUnlinked(context, *file);
  return MutationResult{};
}

OperationResult ApplyOperation(const OperationContext& context, const MarkImport& operation) {
  LiveVolume& volume = context.volume;
  if (operation.path.size() > kMaxPathBytes) {
    return MakeError(ErrorCode::kNameTooLong, "import path has {} bytes, but the limit is {}", operation.path.size(),
                     kMaxPathBytes);
  }
  std::string key = volume.MakeNameKey(VolumeTable::kImports, operation.path);
  ImportMark mark{context.session, LoadSession(volume, context.session)->host_name, operation.source_path};
  const bool has_feature_version_6 = context.feature_version >= kFeatureVersion6;
  if (has_feature_version_6) {
    if (operation.path == kPlaceholderMarkPath) {
      return MakeError(ErrorCode::kInvalidArgument, "import path {:?} is reserved", operation.path);
    }
    const InodeId root = ResolvePath(volume, operation.path);
    mark.roots = root ? std::set{root} : std::set<InodeId>();
    mark.awaits_root = !root || !volume.map.GetVisibleInode(root).IsDirectory();
  }
  // Such an import runs in a transaction, and sends only its end. No other import can have written meanwhile.
  const bool is_transactional = has_feature_version_6 && volume.header.transactions.are_required;
  if (context.feature_version >= kFeatureVersion4) {
    if (operation.path.find(kImportKeySeparator) != std::string::npos) {
      return MakeError(ErrorCode::kInvalidArgument, "import path {:?} contains a null character", operation.path);
    }
    for (const StoredPair& row : ListImportRows(volume, operation.path)) {
      const auto other = DecodeStored<ImportMark>(volume.store(), row.value);
      if (has_feature_version_6 && other.session == kNoSession && other.host_name == kOmittedFilesHost) continue;
      // The session of a killed import lasts for a minute, and its repetition must not wait for that.
      // Rowan 0.3 named no source. Its imports may still be running until feature version 5.
      const bool is_outdated = other.source_path.empty() && context.feature_version >= kFeatureVersion5;
      const bool is_repeated =
          (is_outdated || other.source_path == mark.source_path) && other.host_name == mark.host_name;
      const bool is_over = other.session == mark.session || !LoadSession(volume, other.session).exists();
      // An import takes over the marks that have ended when it begins. One that fails later may have overwritten
      // files that this one has copied already.
      const bool is_own = operation.is_finished && IsOwnSession(context, other.session);
      const bool takes_over = (!operation.is_finished || is_transactional) && (is_over || is_repeated);
      // This import does not repeat what has been moved away.
      if (!is_own && (!takes_over || HasMovedRoot(volume, other, operation.path))) continue;
      volume.store().Delete(row.key);
      AddRoots(mark.roots, other.roots);
      // An import that has lost its mark must not go on.
      if (!is_over && !mark.source_path.empty()) StopImport(volume, LoadSession(volume, other.session));
    }
    key = MakeImportKey(volume, operation.path, context.session);
  }
  if (has_feature_version_6) {
    LoadSession(volume, context.session)->import_path =
        operation.is_finished ? std::nullopt : std::optional(operation.path);
  }
  if (operation.is_finished) {
    volume.store().Delete(key);
  } else {
    volume.store().Put(key, EncodeToString(mark));
  }
  return MutationResult();
}

}  // namespace rowan::volume
