#include "volume/branch/composite_planner.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <filesystem>
#include <set>

#include "volume/branch/split_detector.h"
#include "volume/map/incomplete_inodes.h"

namespace rowan::volume {
namespace {

constexpr size_t kRecordsPerRead = 128;
constexpr size_t kLogRowsPerRead = 1;
constexpr size_t kMaxWholeTransactionCount = 16384;
constexpr size_t kMaxInodeCount = 2'000'000;
constexpr size_t kMaxOverrideBytes = 512 * kMiB;

Path SplitPath(const std::string& text) {
  Path path;
  for (const std::filesystem::path& name : std::filesystem::path(text).relative_path()) {
    if (!name.empty() && name != ".") path.push_back(name.string());
  }
  return path;
}

// Omits each path that is at or below another.
Result<std::vector<Path>> NormalizePaths(const std::vector<std::string>& texts) {
  std::set<Path> sorted_paths;
  for (const std::string& text : texts) sorted_paths.insert(SplitPath(text));
  std::vector<Path> paths;
  for (const Path& path : sorted_paths) {
    for (const std::string& name : path) ROWAN_RETURN_IF_ERROR(ValidateName(name));
    if (paths.empty() || !StartsWith(path, paths.back())) paths.push_back(path);
  }
  return paths;
}

// The names that an inode has at the paths.
struct LinkCounts {
  uint64_t base_count = 0;
  uint64_t source_count = 0;
  LinkName source_link;  // One of them, as the composite snapshot has it.
};

// One inode in the base and in the source.
struct InodePair {
  InodeId id;
  std::optional<Inode> base;
  std::optional<Inode> source;
};

class CompositePlanner {
 public:
  CompositePlanner(HistoryReader reader, CompositeRecipe recipe)
      : reader_(std::move(reader)), recipe_(std::move(recipe)) {}

  Task<Result<Overrides>> Run() {
    ROWAN_CO_ASSIGN_OR_RETURN(const std::vector<Path> paths, NormalizePaths(recipe_.paths));
    ROWAN_CO_ASSIGN_OR_RETURN(
        unfinished_list_, co_await Read([&](RecordHistory& history) {
          return ReadRecord<UnfinishedList>(history, recipe_.source, InodeId()).value_or(UnfinishedList());
        }));
    ROWAN_CO_RETURN_IF_ERROR(CheckImportPaths(paths));
    ROWAN_CO_ASSIGN_OR_RETURN(usage_, co_await Read([&](RecordHistory& history) {
                                return ReadRecord<Usage>(history, recipe_.base, InodeId()).value_or(Usage());
                              }));
    for (const Path& path : paths) ROWAN_CO_RETURN_IF_ERROR(co_await ReplacePath(path));
    ROWAN_CO_RETURN_IF_ERROR(CheckImportRoots());
    for (auto next = links_.begin(); next != links_.end();) {
      std::vector<InodeId> ids;
      for (; next != links_.end() && ids.size() < kRecordsPerRead; ++next) ids.push_back(next->first);
      ROWAN_CO_ASSIGN_OR_RETURN(const std::vector<InodePair> pairs, co_await ReadInodePairs(ids));
      for (const InodePair& pair : pairs) ROWAN_CO_RETURN_IF_ERROR(co_await ReplaceInode(pair));
    }
    for (const auto& [id, directory] : parents_) SetOverride({RecordKind::kInode, id}, EncodeToString(directory));
    ROWAN_CO_RETURN_IF_ERROR(co_await CheckTransactions());
    SetOverride({RecordKind::kUsage}, EncodeToString(usage_));
    ROWAN_CO_RETURN_IF_ERROR(co_await CopyBaseOverrides());
    ROWAN_CO_RETURN_IF_ERROR(co_await CheckBalance());
    co_return std::move(overrides_);
  }

 private:
  template <typename Function>
  auto Read(Function function) -> Task<Result<std::invoke_result_t<Function, RecordHistory&>>> {
    if (links_.size() > kMaxInodeCount || override_bytes_ > kMaxOverrideBytes) {
      co_return MakeError(ErrorCode::kTooLarge,
                          "the paths have more than {} files, or {} MiB of changed records; publish the whole volume",
                          kMaxInodeCount, kMaxOverrideBytes / kMiB);
    }
    std::invoke_result_t<Function, RecordHistory&> result;
    ROWAN_CO_RETURN_IF_ERROR(co_await reader_([&](RecordHistory& history) { result = function(history); }));
    co_return result;
  }

  Task<Status> Check(std::function<Status(RecordHistory&)> check) {
    Status status;
    ROWAN_CO_RETURN_IF_ERROR(co_await reader_([&](RecordHistory& history) { status = check(history); }));
    co_return status;
  }

  Task<Result<std::optional<Inode>>> ReadChild(Version snapshot, InodeId directory, const std::string& name) {
    return Read([=](RecordHistory& history) { return SnapshotTree{history, snapshot}.LookUpChild(directory, name); });
  }

  Task<Result<std::string>> ReadPath(Version snapshot, InodeId id) {
    return Read([=](RecordHistory& history) { return BuildPath(history, snapshot, id); });
  }

  Task<Result<std::vector<InodePair>>> ReadInodePairs(std::vector<InodeId> ids) {
    return Read([this, ids = std::move(ids)](RecordHistory& history) {
      std::vector<InodePair> pairs;
      pairs.reserve(ids.size());
      for (const InodeId id : ids) {
        pairs.push_back(
            {id, ReadRecord<Inode>(history, recipe_.base, id), ReadRecord<Inode>(history, recipe_.source, id)});
      }
      return pairs;
    });
  }

  void SetOverride(const RecordKey& key, std::optional<std::string> payload) {
    override_bytes_ += sizeof(Overrides::value_type) + (payload ? payload->size() : 0);
    overrides_[key] = std::move(payload);
  }

  void CountUsage(const std::optional<Inode>& inode, int64_t sign) {
    if (!inode) return;
    usage_.inode_count += inode->is_freed ? 0 : sign;
    usage_.used_bytes += sign * inode->GetChargedBytes();
  }

  Status CheckImportPaths(const std::vector<Path>& paths) const {
    for (const UnfinishedFile& mark : unfinished_list_.ListImports(recipe_.list_bounds.mark_count)) {
      // The marks of files are checked by their inodes, which needs no list.
      if (mark.IsPlaceholder() && mark.host_name == kOmittedFilesHost) continue;
      const Path import_path = SplitPath(mark.path);
      const auto overlaps = [&](const Path& path) {
        return StartsWith(path, import_path) || StartsWith(import_path, path);
      };
      // An import whose roots are unknown may have been moved to any path.
      if (!unfinished_list_.import_roots.contains(mark.path) || std::ranges::any_of(paths, overlaps)) {
        return MakeUnfinishedError(mark);
      }
    }
    return {};
  }

  // For the imports that have been moved to the paths, or above them. Requires `links_` and `ancestors_`.
  Status CheckImportRoots() const {
    const auto is_published = [&](InodeId root) {
      return root == kRootInode || ancestors_.contains(root) ||
             (links_.contains(root) && links_.at(root).source_count > 0);
    };
    for (const UnfinishedFile& mark : unfinished_list_.files) {
      const auto roots = unfinished_list_.import_roots.find(mark.path);
      if (!mark.inode && roots != unfinished_list_.import_roots.end() &&
          std::ranges::any_of(roots->second, is_published)) {
        return MakeUnfinishedError(mark);
      }
    }
    return {};
  }

  // Only waiting for an open file can help.
  static Status MakeUnfinishedError(const UnfinishedFile& mark) {
    if (mark.cause == UnfinishedCause::kOpen) return {ErrorCode::kBusy, DescribeUnfinishedFile(mark)};
    return MakeError(ErrorCode::kNotPermitted, "{}; see `rowan volume unfinished`", DescribeUnfinishedFile(mark));
  }

  Task<Status> RefuseUnfinishedFile(InodeId id) {
    const auto mark = std::ranges::find(unfinished_list_.files, id, &UnfinishedFile::inode);
    if (mark != unfinished_list_.files.end()) co_return MakeUnfinishedError(*mark);
    ROWAN_CO_ASSIGN_OR_RETURN(const std::string path, co_await ReadPath(recipe_.source, id));
    co_return MakeError(ErrorCode::kBusy, "{:?} is unfinished", path);
  }

  Task<Status> RefuseSharedInode(InodeId id, const LinkName& link) {
    ROWAN_CO_ASSIGN_OR_RETURN(const std::string path, co_await ReadPath(recipe_.base, id));
    co_return MakeError(
        ErrorCode::kNotPermitted,
        "{:?} is a moved directory, or a changed file that has been moved or has hard links. The current "
        "release has it as {:?}; pass --only for all of its old names too",
        link.name, path);
  }

  // Replaces the entry of `path`, and counts the links of the trees that it has led to and leads to.
  Task<Status> ReplacePath(const Path& path) {
    std::vector<Inode> source_inodes;
    for (InodeId directory = kRootInode; const std::string& name : path) {
      if (!source_inodes.empty() && !source_inodes.back().IsDirectory()) {
        co_return MakeError(ErrorCode::kNotDirectory, "{:?} of {:?} is not a directory", source_inodes.back().name,
                            FormatPath(path));
      }
      ROWAN_CO_ASSIGN_OR_RETURN(std::optional<Inode> child, co_await ReadChild(recipe_.source, directory, name));
      if (!child) break;
      directory = source_inodes.emplace_back(*std::move(child)).id();
      if (source_inodes.size() < path.size()) ancestors_.insert(directory);
    }
    if (path.empty()) {
      ROWAN_CO_ASSIGN_OR_RETURN(const std::vector<InodePair> root, co_await ReadInodePairs({kRootInode}));
      if (!root.front().base || !root.front().source) co_return MakeMissingRecordsError(kRootInode);
      co_return co_await CountTrees(root.front().base, root.front().source, {kRootInode});
    }
    std::optional<Inode> source;
    if (source_inodes.size() == path.size()) source = source_inodes.back();

    InodeId parent = kRootInode;
    std::optional<Inode> base;
    for (size_t index = 0; index < path.size(); ++index) {
      ROWAN_CO_ASSIGN_OR_RETURN(base, co_await ReadChild(recipe_.base, parent, path[index]));
      if (!base && !source) {
        co_return MakeError(ErrorCode::kNotFound, "neither the volume nor the current release has {:?}",
                            FormatPath(path));
      }
      if (index + 1 == path.size()) break;
      if (base && !base->IsDirectory()) {
        co_return MakeError(ErrorCode::kNotDirectory, "{:?} of {:?} is not a directory in the current release",
                            path[index], FormatPath(path));
      }
      const InodeId source_id = index < source_inodes.size() ? source_inodes[index].id() : InodeId();
      if (!base || base->id() != source_id) {
        const ChangedAncestor ancestor{{path.begin(), path.begin() + index + 1}, /*is_added=*/!base};
        if (base) changed_ancestors_[base->id()] = ancestor;
        if (source_id) changed_ancestors_.try_emplace(source_id, ancestor);
      }
      if (!base) ROWAN_CO_RETURN_IF_ERROR(co_await AddAncestor({parent, path[index]}, source_inodes[index]));
      parent = base ? base->id() : source_inodes[index].id();
      ancestors_.insert(parent);
    }
    const LinkName link{parent, path.back()};
    if (!base || !source || base->id() != source->id()) {
      ROWAN_CO_RETURN_IF_ERROR(co_await ReplaceEntry(link, base, source));
    }
    co_return co_await CountTrees(base, source, link);
  }

  // Adds a directory above a path, which the base lacks, without its entries.
  Task<Status> AddAncestor(LinkName link, Inode directory) {
    const InodeId id = directory.id();
    if (!added_ancestors_.insert(id).second) co_return {};
    ROWAN_CO_ASSIGN_OR_RETURN(const std::vector<InodePair> pairs, co_await ReadInodePairs({id}));
    if (CountNames(pairs.front().base) > 0) co_return co_await RefuseSharedInode(id, link);
    ROWAN_CO_RETURN_IF_ERROR(co_await ReplaceEntry(link, std::nullopt, directory));
    directory.parent = link.parent;
    directory.entry_count = 0;
    directory.attributes.link_count = 2;
    directory.attributes.content_version = recipe_.composite;
    CountUsage(pairs.front().base, -1);  // The base may have it unlinked, and not yet freed.
    CountUsage(directory, 1);
    ROWAN_CO_RETURN_IF_ERROR(co_await ReplaceRecords(RecordKind::kXattrs, id, recipe_.source));
    parents_[id] = std::move(directory);
    co_return {};
  }

  Task<Status> ReplaceEntry(LinkName link, std::optional<Inode> old_target, std::optional<Inode> new_target) {
    SetOverride({RecordKind::kEntry, link.parent, ComputeCookie(link.parent, link.name)},
                new_target ? std::optional(EncodeToString(Entry{link.name, new_target->id()})) : std::nullopt);
    ROWAN_CO_ASSIGN_OR_RETURN(const std::vector<InodePair> pairs, co_await ReadInodePairs({link.parent}));
    const InodePair& pair = pairs.front();
    if (!parents_.contains(link.parent)) {
      if (!pair.base) co_return MakeMissingRecordsError(link.parent);
      parents_[link.parent] = *pair.base;
    }
    Inode& directory = parents_.at(link.parent);
    Attributes& attributes = directory.attributes;
    directory.entry_count += int{new_target.has_value()} - int{old_target.has_value()};
    attributes.link_count +=
        int{new_target && new_target->IsDirectory()} - int{old_target && old_target->IsDirectory()};
    // Hosts keep a listing for as long as its content version is the same, and no other snapshot has these entries.
    attributes.content_version = recipe_.composite;
    if (pair.source) {
      attributes.modification_time = pair.source->attributes.modification_time;
      attributes.change_time = pair.source->attributes.change_time;
    }
    co_return {};
  }

  Task<Status> CountTrees(std::optional<Inode> base, std::optional<Inode> source, LinkName link) {
    if (base) ROWAN_CO_RETURN_IF_ERROR(co_await CountLinks(/*is_source=*/false, *base, link));
    if (source) ROWAN_CO_RETURN_IF_ERROR(co_await CountLinks(/*is_source=*/true, *source, link));
    co_return {};
  }

  // Fills `links_` for the tree of `root`. During a revert, the base and the source may be one snapshot.
  Task<Status> CountLinks(bool is_source, const Inode& root, const LinkName& root_link) {
    const Version snapshot = is_source ? recipe_.source : recipe_.base;
    std::vector<RecordKey> cursors;
    const auto add_link = [&](const Inode& inode, LinkName link) {
      LinkCounts& links = links_[inode.id()];
      ++(is_source ? links.source_count : links.base_count);
      if (is_source) links.source_link = std::move(link);
      if (inode.entry_count > 0) cursors.push_back({RecordKind::kEntry, inode.id()});
      return inode.lacks_records ? MakeMissingRecordsError(inode.id()) : Status();
    };
    ROWAN_CO_RETURN_IF_ERROR(add_link(root, root_link));
    while (!cursors.empty()) {
      const RecordKey cursor = cursors.back();
      cursors.pop_back();
      const auto read_children = [&](RecordHistory& history) {
        const RecordPage page =
            history.List(cursor, {cursor.kind, cursor.inode, kEndCookie}, snapshot, kRecordsPerRead);
        std::vector<std::pair<std::string, std::optional<Inode>>> children;
        for (const Record& record : page.records) {
          auto entry = DecodeStored<Entry>(history.store(), record.payload);
          children.emplace_back(std::move(entry.name), ReadRecord<Inode>(history, snapshot, entry.inode));
        }
        return std::pair(std::move(children), page.next_key);
      };
      ROWAN_CO_ASSIGN_OR_RETURN(const auto page, co_await Read(read_children));
      if (page.second) cursors.push_back(*page.second);
      for (const auto& [name, inode] : page.first) {
        ROWAN_CO_RETURN_IF_ERROR(inode ? add_link(*inode, {cursor.inode, name})
                                       : MakeMissingRecordsError(cursor.inode));
      }
    }
    co_return {};
  }

  // Whether only the names of a file have changed.
  Task<Result<bool>> CompareContent(const InodePair& pair) {
    return Read([this, &pair](RecordHistory& history) {
      return !pair.base->IsDirectory() &&
             HaveSameContent({history, recipe_.base}, pair.base, {history, recipe_.source}, pair.source);
    });
  }

  Task<Status> ReplaceInode(const InodePair& pair) {
    const auto& [id, base, source] = pair;
    const LinkCounts& links = links_.at(id);
    const uint64_t outside_count = CountNames(base) - links.base_count;
    const bool has_same_version =
        CountNames(base) > 0 && source && base->attributes.content_version == source->attributes.content_version;
    // Compaction changes the records of a file, but not its content version. A directory is always compared, because a
    // commit before feature version 6 could change its entries and keep that version.
    const bool is_unchanged = has_same_version && !source->IsDirectory();
    const bool is_kept = links.source_count > 0;
    if (is_kept && !source->writers.empty()) co_return co_await RefuseUnfinishedFile(id);
    if (is_kept && outside_count > 0 && !is_unchanged) {
      ROWAN_CO_ASSIGN_OR_RETURN(const bool is_equal, co_await CompareContent(pair));
      if (!is_equal) co_return co_await RefuseSharedInode(id, links.source_link);
    }

    const bool keeps_records = outside_count > 0 || (is_kept && is_unchanged);
    std::optional<Inode> result = keeps_records ? base : (is_kept ? source : std::nullopt);
    // Hosts share an inode between releases for as long as its content version is the same.
    if (result && (result->IsDirectory() ? id != kRootInode && result->parent != links.source_link.parent
                                         : CountNames(result) != outside_count + links.source_count)) {
      result->attributes.content_version = recipe_.composite;
    }
    if (result && !result->IsDirectory()) result->attributes.link_count = outside_count + links.source_count;
    if (is_kept && id != kRootInode && CountNames(result) == 1) {
      result->parent = links.source_link.parent;
      result->name = links.source_link.name;
    }
    if (!keeps_records) {
      const size_t override_count = overrides_.size();
      ROWAN_CO_RETURN_IF_ERROR(co_await ReplaceContent(id, base, result));
      if (result && has_same_version && overrides_.size() > override_count) {
        result->attributes.content_version = recipe_.composite;
      }
    }
    const auto encode = [](const std::optional<Inode>& inode) {
      return inode ? std::optional(EncodeToString(*inode)) : std::nullopt;
    };
    if (std::optional<std::string> payload = encode(result); payload != encode(base)) {
      SetOverride({RecordKind::kInode, id}, std::move(payload));
    }
    co_return {};
  }

  // Replaces the chunks, entries and xattrs of `base` with those of the source, or deletes them if `result` is absent.
  Task<Status> ReplaceContent(InodeId id, const std::optional<Inode>& base, const std::optional<Inode>& result) {
    CountUsage(base, -1);
    CountUsage(result, 1);
    if (result && !result->removals.empty()) usage_.estimated_files.insert(id);
    std::set<RecordKind> kinds;
    for (const std::optional<Inode>& inode : {base, result}) {
      if (inode && inode->mapped_bytes > 0) kinds.insert(RecordKind::kChunk);
      if (inode && inode->entry_count > 0) kinds.insert(RecordKind::kEntry);
      if (inode && inode->attributes.has_xattrs) kinds.insert(RecordKind::kXattrs);
    }
    for (const RecordKind kind : kinds) {
      ROWAN_CO_RETURN_IF_ERROR(co_await ReplaceRecords(kind, id, result ? recipe_.source : Version()));
    }
    co_return {};
  }

  // Overrides the records of one kind of the inode `id` that differ in `snapshot`. Version() deletes them all.
  Task<Status> ReplaceRecords(RecordKind kind, InodeId id, Version snapshot) {
    const RecordKey end{kind, id, kMaxInteger};
    for (std::optional<RecordKey> cursor = RecordKey{kind, id}; cursor;) {
      const auto read_pages = [&](RecordHistory& history) {
        RecordPage source = snapshot ? history.List(*cursor, end, snapshot, kRecordsPerRead) : RecordPage();
        RecordPage base = history.List(*cursor, source.next_key.value_or(end), recipe_.base, kRecordsPerRead);
        return std::pair(std::move(base), std::move(source));
      };
      ROWAN_CO_ASSIGN_OR_RETURN(auto pages, co_await Read(read_pages));
      auto& [base, source] = pages;
      cursor = base.next_key ? base.next_key : source.next_key;
      std::map<RecordKey, std::string> base_payloads;
      for (Record& record : base.records) base_payloads[record.key] = std::move(record.payload);
      for (Record& record : source.records) {
        if (record.key >= cursor.value_or(end)) break;
        const auto old = base_payloads.extract(record.key);
        if (!old || old.mapped() != record.payload) SetOverride(record.key, std::move(record.payload));
      }
      for (const auto& [key, payload] : base_payloads) SetOverride(key, std::nullopt);
    }
    co_return {};
  }

  // Calls `visit` for the rows of the commit log between the base and the source.
  Task<Status> VisitCommitLog(std::function<Task<Status>(const CommittedInodes&)> visit) {
    for (Version last_version;;) {
      const auto read_rows = [&](RecordHistory& history) {
        const auto make_key = [&](Version version) {
          return MakeVolumeKey(history.volume(), VolumeTable::kCommittedInodes, version + 1);
        };
        const Version base = std::min(history.GetLayer(recipe_.base).snapshot, recipe_.source);
        std::map<Version, CommittedInodes> rows;
        for (const StoredPair& pair : ListStored(history.store(), make_key(std::max(last_version, base)),
                                                 make_key(recipe_.source), kLogRowsPerRead)) {
          rows[Version(KeyReader::SkipVolumePrefix(pair.key).ReadInteger())] =
              DecodeStored<CommittedInodes>(history.store(), pair.value);
        }
        return rows;
      };
      ROWAN_CO_ASSIGN_OR_RETURN(const auto rows, co_await Read(read_rows));
      for (const auto& [version, row] : rows) ROWAN_CO_RETURN_IF_ERROR(co_await visit(row));
      if (rows.size() < kLogRowsPerRead) co_return {};
      last_version = rows.rbegin()->first;
    }
  }

  // Adds to Usage::whole_transactions. A transaction that it omits is checked again, which can only refuse more.
  Task<Status> CheckTransactions() {
    std::set<TransactionId>& whole_transactions = usage_.whole_transactions;
    std::set<TransactionId> added_transactions;
    Status ancestor_status;
    const auto may_differ = [&](InodeId id) {
      return id == kRootInode || links_.contains(id) || ancestors_.contains(id) ||
             overrides_.contains({RecordKind::kInode, id});
    };
    const auto make_detector = [&](RecordHistory& history, const CommittedInodes& row) {
      return SplitDetector(history, recipe_.base, recipe_.source, overrides_, row);
    };
    ROWAN_CO_RETURN_IF_ERROR(co_await VisitCommitLog([&](const CommittedInodes& row) -> Task<Status> {
      if (whole_transactions.contains(row.transaction)) co_return {};
      const auto examine_row = [&](RecordHistory& history) {
        SplitDetector detector = make_detector(history, row);
        return std::pair(detector.AddsAnyChange(may_differ), detector.CheckAncestors(changed_ancestors_));
      };
      ROWAN_CO_ASSIGN_OR_RETURN(const auto result, co_await Read(examine_row));
      if (result.first) added_transactions.insert(row.transaction);
      if (ancestor_status.ok()) ancestor_status = result.second;
      co_return {};
    }));
    if (added_transactions.empty()) co_return ancestor_status;
    ROWAN_CO_RETURN_IF_ERROR(co_await VisitCommitLog([&](const CommittedInodes& row) -> Task<Status> {
      if (!added_transactions.contains(row.transaction)) co_return {};
      co_return co_await Check(
          [&](RecordHistory& history) { return make_detector(history, row).CheckHasAllChanges(); });
    }));
    if (recipe_.records_transactions) whole_transactions.merge(added_transactions);
    while (whole_transactions.size() > kMaxWholeTransactionCount) whole_transactions.erase(whole_transactions.begin());
    co_return ancestor_status;
  }

  // The sites make the same check, but a release that fails it there would already have its number.
  Task<Status> CheckBalance() {
    uint64_t balance = 0;
    for (auto next = overrides_.begin(); next != overrides_.end();) {
      const auto begin = next;
      for (size_t count = 0; next != overrides_.end() && count < kRecordsPerRead; ++count) ++next;
      const auto sum_page = [&](RecordHistory& history) {
        uint64_t sum = 0;
        for (auto entry = begin; entry != next; ++entry) {
          sum += ComputeBalanceChange(history, history.GetLayer(recipe_.base).snapshot, entry->first, entry->second);
        }
        return sum;
      };
      ROWAN_CO_ASSIGN_OR_RETURN(const uint64_t sum, co_await Read(sum_page));
      balance += sum;
    }
    if (balance == 0) co_return {};
    co_return MakeError(ErrorCode::kIoError,
                        "the map of the partial release would be inconsistent; run `rowan fsck`, and publish the whole "
                        "volume");
  }

  Task<Status> CopyBaseOverrides() {
    for (std::optional<RecordKey> cursor = RecordKey(); cursor;) {
      ROWAN_CO_ASSIGN_OR_RETURN(RecordPage page, co_await Read([&](RecordHistory& history) {
                                  return history.ListOverrides(recipe_.base, *cursor, kEndRecordKey, kRecordsPerRead);
                                }));
      for (Record& record : page.records) {
        if (overrides_.contains(record.key)) continue;
        SetOverride(record.key,
                    record.stamp == kTombstoneStamp ? std::nullopt : std::optional(std::move(record.payload)));
      }
      cursor = page.next_key;
    }
    co_return {};
  }

  const HistoryReader reader_;
  const CompositeRecipe recipe_;
  UnfinishedList unfinished_list_;  // Of the source.
  std::map<InodeId, LinkCounts> links_;
  std::map<InodeId, Inode> parents_;  // The directories above the paths that the result adds or changes.
  std::set<InodeId> ancestors_;       // All directories above the paths, in the base and in the source.
  std::set<InodeId> added_ancestors_;
  std::map<InodeId, ChangedAncestor> changed_ancestors_;
  Usage usage_;
  Overrides overrides_;
  size_t override_bytes_ = 0;
};

}  // namespace

Task<Result<Overrides>> PlanComposite(HistoryReader reader, CompositeRecipe recipe) {
  CompositePlanner planner(std::move(reader), std::move(recipe));
  co_return co_await planner.Run();
}

}  // namespace rowan::volume
