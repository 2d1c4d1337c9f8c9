#include "lease/lease_keys.h"

#include <sys/stat.h>

#include <algorithm>

#include "base/checksum.h"

namespace rowan {
namespace {

// No directory entry has these names.
constexpr std::string_view kContent = "/content";
constexpr std::string_view kPermissions = "/permissions";
constexpr std::string_view kNames = "/names";
constexpr std::string_view kTree = "/tree";
constexpr std::string_view kVolume = "/volume";
constexpr std::string_view kWatch = "/watch";

constexpr uint32_t kMaxLeasedNameCount = 128;

LeaseKey MakeKey(VolumeId volume, InodeId inode, std::string_view name) {
  return LeaseKey(ComputeChecksum(name, volume.value() + inode.value() * 0x9e3779b97f4a7c15) | 1);
}

// An unlinked inode is reclaimed without a mutation, and the holder of a write lease changes the file without one.
bool IsLeasable(const Result<Answer>& answer) {
  if (!answer.ok()) {
    return answer.code() == ErrorCode::kNoAttribute;
  }
  if (const Attributes* attributes = GetAttributes(answer)) {
    return attributes->link_count > 0 && !attributes->write_lease_holder;
  }
  const auto* map = std::get_if<ExtentMap>(&*answer);
  return map == nullptr || !map->write_lease_holder;
}

// Any write removes a file's capabilities, but ends no lease on its permissions.
bool ShowsCapabilities(const Query& query, const Result<Answer>& answer) {
  if (!answer.ok()) return false;
  if (const auto* get = std::get_if<GetXattrQuery>(&query)) return get->name == kCapabilityXattrName;
  return std::holds_alternative<ListXattrsQuery>(query) &&
         std::ranges::count(std::get<ListXattrsQuery::Answer>(*answer), kCapabilityXattrName) > 0;
}

LeaseKeys GetLookupKeys(VolumeId volume, const LookupQuery& lookup, const Result<Answer>& answer,
                        bool is_file_changing) {
  // A directory's parent changes when the directory is renamed, which does not name "..".
  if (lookup.name == "." || lookup.name == "..") {
    return {};
  }
  const LeaseKey entry_key = MakeKey(volume, lookup.directory, lookup.name);
  const bool accepts_changes = is_file_changing && lookup.accepts_partial_file;
  if (answer.code() == ErrorCode::kNotFound) {
    return accepts_changes ? LeaseKeys{MakeKey(volume, lookup.directory, kPermissions), entry_key}
                           : LeaseKeys{MakeKey(volume, lookup.directory, kContent)};
  }
  if (!answer.ok()) return {};
  const Attributes& child = std::get<Attributes>(*answer);
  const bool is_partial = S_ISDIR(child.mode) ? lookup.is_for_traversal : accepts_changes;
  return {IsLeasable(answer) ? MakeKey(volume, child.inode, is_partial ? kPermissions : kContent) : LeaseKey(),
          entry_key};
}

}  // namespace

LeaseKey GetContentKey(VolumeId volume, InodeId inode) { return MakeKey(volume, inode, kContent); }

LeaseKey GetPermissionsKey(VolumeId volume, InodeId inode) { return MakeKey(volume, inode, kPermissions); }

LeaseKey GetNamesKey(VolumeId volume, InodeId directory) { return MakeKey(volume, directory, kNames); }

// The lowest bit stays set, so no watch has kAllLeaseKeys.
LeaseKey GetWatchKey(LeaseKey key, SessionId session) {
  return LeaseKey(key.value() ^ (ComputeChecksum(kWatch, session.value()) & ~uint64_t{1}));
}

LeaseKey GetLeaseScope(VolumeId volume) { return MakeKey(volume, InodeId(), kVolume); }

LeaseKey GetTreeKey(VolumeId volume, InodeId root) { return LeaseKey((MakeKey(volume, root, kTree).value() ^ 1) | 2); }

LeaseKey GetWatchedKey(VolumeId volume, const WatchInodeQuery& query) {
  return MakeKey(volume, query.inode, query.includes_content ? kContent : kPermissions);
}

LeaseKeys GetAnswerKeys(const ViewQuery& query, const Result<Answer>& answer, bool is_file_changing) {
  const VolumeId volume = query.view.volume;
  if (query.view.snapshot) return {};
  if (const auto* listing = std::get_if<ReadDirectoryQuery>(&query.query); listing && listing->is_for_absence) {
    const bool is_complete = answer.ok() && std::get<DirectoryPage>(*answer).is_last;
    return {is_complete ? GetNamesKey(volume, listing->directory) : LeaseKey()};
  }
  const QueryProperties properties = GetProperties(query.query);
  if (properties.lease == AnswerLease::kEntry) {
    return GetLookupKeys(volume, std::get<LookupQuery>(query.query), answer, is_file_changing);
  }
  if (properties.lease == AnswerLease::kNone || !IsLeasable(answer) || ShowsCapabilities(query.query, answer)) {
    return {};
  }
  return {MakeKey(volume, properties.inode, properties.lease == AnswerLease::kPermissions ? kPermissions : kContent)};
}

void AppendInodeKeys(VolumeId volume, InodeId inode, std::vector<LeaseKey>& keys) {
  for (const std::string_view name : {kContent, kPermissions, kNames}) keys.push_back(MakeKey(volume, inode, name));
}

void AppendChangedKeys(const Mutation& mutation, ChildFinder find_child, std::vector<LeaseKey>& keys) {
  const auto add_key = [&](InodeId inode, std::string_view name) {
    keys.push_back(MakeKey(mutation.volume, inode, name));
  };
  for (const auto& [kind, inode, name] : GetProperties(mutation.operation).targets) {
    if (kind == OperationTarget::kSource) continue;
    add_key(inode, kContent);
    // The holder of a write lease may buffer a change of the mode.
    if (kind == OperationTarget::kPermissions || kind == OperationTarget::kLeased ||
        (kind == OperationTarget::kContent && mutation.requests_write_lease)) {
      add_key(inode, kPermissions);
    }
    if (kind != OperationTarget::kEntry) continue;
    add_key(inode, name);
    if (!std::holds_alternative<RemoveEntry>(mutation.operation)) add_key(inode, kNames);
    if (const InodeId child = find_child(mutation.volume, {inode, std::string(name)})) {
      AppendInodeKeys(mutation.volume, child, keys);
    }
  }
}

void AppendNameKeys(const Mutation& mutation, std::vector<LeaseKey>& keys) {
  for (const auto& [kind, inode, name] : GetProperties(mutation.operation).targets) {
    if (kind == OperationTarget::kEntry) keys.push_back(MakeKey(mutation.volume, inode, name));
  }
}

InodeId FindDirectoryOfNewName(const Operation& operation) {
  if (const auto* create = std::get_if<CreateInode>(&operation)) return create->directory;
  if (const auto* link = std::get_if<CreateLink>(&operation)) return link->directory;
  const auto* rename = std::get_if<RenameEntry>(&operation);
  return rename != nullptr ? rename->target_directory : InodeId();
}

ReadDirectoryQuery MakeNamesQuery(InodeId directory) {
  return {.directory = directory,
          .max_entry_count = kMaxLeasedNameCount,
          .accepts_empty_page = true,
          .is_for_absence = true};
}

bool HasFollowUpQueries(const Operation& operation) {
  const auto* write = std::get_if<WriteData>(&operation);
  return write != nullptr ? write->is_append : GetProperties(operation).follow_up_leases == FollowUpLeases::kRequested;
}

std::vector<Query> ListFollowUpQueries(const Mutation& mutation, const MutationResult& result) {
  const Operation& operation = mutation.operation;
  const bool accepts_partial_files = mutation.accepts_partial_files;
  const OperationProperties properties = GetProperties(operation);
  std::vector<Query> queries;
  if (!HasFollowUpQueries(operation)) return queries;
  InodeId previous_inode;
  for (const OperationTarget& target : properties.targets) {
    if (std::exchange(previous_inode, target.inode) != target.inode) {
      queries.emplace_back(GetAttributesQuery{target.inode});
    }
  }
  if (const auto* create = std::get_if<CreateInode>(&operation); create != nullptr && result.attributes) {
    const bool is_directory = S_ISDIR(create->mode);
    if (is_directory || create->is_open_for_writing) queries.emplace_back(GetAttributesQuery{result.attributes->inode});
    if (is_directory || accepts_partial_files) queries.emplace_back(MakePathLookup(create->directory, create->name));
    if (!mutation.expected_rename_target.empty()) {
      queries.emplace_back(MakePathLookup(create->directory, mutation.expected_rename_target));
    }
    if (const std::optional<bool> includes_content = mutation.watch_includes_content) {
      queries.emplace_back(
          WatchInodeQuery{result.attributes->inode, mutation.session, *includes_content, /*is_shared=*/true});
    }
  }
  if (const auto* rename = std::get_if<RenameEntry>(&operation); rename != nullptr && accepts_partial_files) {
    queries.emplace_back(MakePathLookup(rename->target_directory, rename->target_name));
  }
  if (const auto* close = std::get_if<CloseFile>(&operation); close != nullptr && close->follow_up_lookup) {
    queries.emplace_back(*close->follow_up_lookup);
  }
  if (mutation.requests_name_lease) queries.emplace_back(MakeNamesQuery(FindDirectoryOfNewName(operation)));
  return queries;
}

}  // namespace rowan
