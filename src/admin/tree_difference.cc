#include "admin/tree_difference.h"

#include <sys/stat.h>

#include <algorithm>
#include <map>

#include "admin/changed_directories.h"

namespace rowan {
namespace {

constexpr size_t kMaxConcurrentDirectories = 64;
constexpr uint32_t kPageEntryCount = 2048;

struct EntryPair {
  std::optional<Attributes> old_entry;
  std::optional<Attributes> new_entry;
};

// An inode is InodeId() on the side that lacks the directory.
struct DirectoryPair {
  std::string path;
  InodeId old_inode;
  InodeId new_inode;
};

class TreeComparison {
 public:
  TreeComparison(ServerPool& pool, View old_view, View new_view, std::optional<std::set<InodeId>> changed_directories)
      : old_reader_(pool, old_view),
        new_reader_(pool, new_view),
        changed_directories_(std::move(changed_directories)) {}

  Task<Result<std::vector<PathChange>>> Run(std::string root_name) {
    EntryPair root;
    if (old_reader_.view().volume) {
      ROWAN_CO_ASSIGN_OR_RETURN(root.old_entry, co_await old_reader_.RunQuery(GetAttributesQuery{kRootInode}));
    }
    if (new_reader_.view().volume) {
      ROWAN_CO_ASSIGN_OR_RETURN(root.new_entry, co_await new_reader_.RunQuery(GetAttributesQuery{kRootInode}));
    }
    CompareEntries(root_name, root);
    while (!pending_directories_.empty() || !pending_xattrs_.empty()) {
      std::vector<Task<Status>> comparisons;
      while (!pending_xattrs_.empty() && comparisons.size() < kMaxConcurrentDirectories) {
        comparisons.push_back(CompareXattrs(std::move(pending_xattrs_.back())));
        pending_xattrs_.pop_back();
      }
      while (!pending_directories_.empty() && comparisons.size() < kMaxConcurrentDirectories) {
        comparisons.push_back(CompareDirectories(std::move(pending_directories_.back())));
        pending_directories_.pop_back();
      }
      for (const Status& status : co_await RunAll(std::move(comparisons))) ROWAN_CO_RETURN_IF_ERROR(status);
    }
    std::ranges::sort(changes_);
    co_return std::move(changes_);
  }

 private:
  static Task<Result<std::vector<DirectoryEntry>>> ListDirectory(ViewReader& reader, InodeId directory) {
    std::vector<DirectoryEntry> entries;
    for (bool has_more = static_cast<bool>(directory); has_more;) {
      const ReadDirectoryQuery query{directory, entries.empty() ? 0 : entries.back().cookie, kPageEntryCount};
      ROWAN_CO_ASSIGN_OR_RETURN(DirectoryPage page, co_await reader.RunQuery(query));
      std::ranges::move(page.entries, std::back_inserter(entries));
      has_more = !page.is_last;
    }
    co_return entries;
  }

  static Task<Result<std::map<std::string, std::string>>> ReadXattrs(ViewReader& reader, InodeId inode) {
    ROWAN_CO_ASSIGN_OR_RETURN(const auto names, co_await reader.RunQuery(ListXattrsQuery{inode}));
    std::map<std::string, std::string> xattrs;
    for (const std::string& name : names) {
      ROWAN_CO_ASSIGN_OR_RETURN(xattrs[name], co_await reader.RunQuery(GetXattrQuery{inode, name}));
    }
    co_return xattrs;
  }

  Task<Status> CompareXattrs(DirectoryPair directories) {
    ROWAN_CO_ASSIGN_OR_RETURN(const auto old_xattrs, co_await ReadXattrs(old_reader_, directories.old_inode));
    ROWAN_CO_ASSIGN_OR_RETURN(const auto new_xattrs, co_await ReadXattrs(new_reader_, directories.new_inode));
    if (old_xattrs != new_xattrs) changes_.push_back({std::move(directories.path), PathChangeKind::kModified});
    co_return {};
  }

  Task<Status> CompareDirectories(DirectoryPair directories) {
    ROWAN_CO_ASSIGN_OR_RETURN(const auto old_entries, co_await ListDirectory(old_reader_, directories.old_inode));
    ROWAN_CO_ASSIGN_OR_RETURN(const auto new_entries, co_await ListDirectory(new_reader_, directories.new_inode));
    std::map<std::string_view, EntryPair> pairs;
    for (const DirectoryEntry& entry : old_entries) pairs[entry.name].old_entry = entry.attributes;
    for (const DirectoryEntry& entry : new_entries) pairs[entry.name].new_entry = entry.attributes;
    for (const auto& [name, pair] : pairs) CompareEntries(directories.path + std::string(name), pair);
    co_return {};
  }

  void CompareEntries(const std::string& path, const EntryPair& pair) {
    const auto& [old_entry, new_entry] = pair;
    if (!old_entry && !new_entry) return;
    if (old_entry && new_entry && S_ISDIR(old_entry->mode) != S_ISDIR(new_entry->mode)) {
      CompareEntries(path, {old_entry, std::nullopt});
      CompareEntries(path, {std::nullopt, new_entry});
      return;
    }
    const bool is_directory = S_ISDIR((old_entry ? old_entry : new_entry)->mode);
    const std::string reported_path = is_directory ? path + '/' : path;
    if (!old_entry || !new_entry) {
      changes_.push_back({reported_path, old_entry ? PathChangeKind::kRemoved : PathChangeKind::kAdded});
    } else if (IsModified(*old_entry, *new_entry)) {
      changes_.push_back({reported_path, PathChangeKind::kModified});
    } else if (is_directory && MayDifferInXattrs(*old_entry, *new_entry)) {
      pending_xattrs_.push_back({reported_path, old_entry->inode, new_entry->inode});
    }
    if (!is_directory) return;
    const bool is_same_directory = old_entry && new_entry && old_entry->inode == new_entry->inode;
    if (is_same_directory && changed_directories_ && !changed_directories_->contains(new_entry->inode)) return;
    pending_directories_.push_back(
        {reported_path, old_entry ? old_entry->inode : InodeId(), new_entry ? new_entry->inode : InodeId()});
  }

  bool MayDifferInXattrs(const Attributes& old_entry, const Attributes& new_entry) const {
    return (old_entry.has_xattrs || new_entry.has_xattrs) &&
           (old_reader_.view().volume != new_reader_.view().volume || old_entry.inode != new_entry.inode ||
            old_entry.change_time != new_entry.change_time || old_entry.content_version != new_entry.content_version);
  }

  bool IsModified(const Attributes& old_entry, const Attributes& new_entry) const {
    if (S_ISDIR(old_entry.mode)) {
      return old_entry.mode != new_entry.mode || old_entry.user_id != new_entry.user_id ||
             old_entry.group_id != new_entry.group_id;
    }
    return old_reader_.view().volume != new_reader_.view().volume || old_entry.inode != new_entry.inode ||
           old_entry.content_version != new_entry.content_version;
  }

  ViewReader old_reader_;
  ViewReader new_reader_;
  std::optional<std::set<InodeId>> changed_directories_;
  std::vector<DirectoryPair> pending_directories_;
  std::vector<DirectoryPair> pending_xattrs_;
  std::vector<PathChange> changes_;
};

}  // namespace

Task<Result<std::vector<PathChange>>> CompareTrees(AdminClient& admin, ServerPool& pool, std::string root_name,
                                                   std::optional<View> old_view, std::optional<View> new_view) {
  if (old_view == new_view) co_return std::vector<PathChange>();
  std::optional<std::set<InodeId>> changed_directories;
  if (old_view && new_view && old_view->volume == new_view->volume) {
    ROWAN_CO_ASSIGN_OR_RETURN(changed_directories, co_await FindChangedDirectories(admin, pool, *old_view, *new_view));
  }
  TreeComparison comparison(pool, old_view.value_or(View()), new_view.value_or(View()), std::move(changed_directories));
  co_return co_await comparison.Run(std::move(root_name));
}

}  // namespace rowan
