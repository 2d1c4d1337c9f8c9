#include "lease/lease_keys.h"

#include <sys/stat.h>

#include "base/checksum.h"
#include "base/overloaded.h"

namespace rowan {
namespace {

// No directory entry has these names.
constexpr std::string_view kContent = "/content";
constexpr std::string_view kPermissions = "/permissions";

LeaseKey MakeKey(VolumeId volume, InodeId inode, std::string_view name) {
  return LeaseKey(ComputeChecksum(name, volume.value() + inode.value() * 0x9e3779b97f4a7c15) | 1);
}

LeaseKey GetAttributesKey(VolumeId volume, const Result<Answer>& answer, bool is_partial) {
  const Attributes& attributes = std::get<Attributes>(*answer);
  // An unlinked inode is reclaimed without a mutation, and the holder of a write lease changes the file without one.
  if (attributes.link_count == 0 || attributes.write_lease_holder) return {};
  return MakeKey(volume, attributes.inode, is_partial ? kPermissions : kContent);
}

}  // namespace

LeaseKey GetContentKey(VolumeId volume, InodeId inode) { return MakeKey(volume, inode, kContent); }

LeaseKeys GetAnswerKeys(const ViewQuery& query, const Result<Answer>& answer, bool is_file_changing) {
  const VolumeId volume = query.view.volume;
  if (query.view.snapshot) return {};
  const auto get_keys_if = [&](bool is_leasable, InodeId inode, std::string_view name) {
    return is_leasable ? LeaseKeys{MakeKey(volume, inode, name)} : LeaseKeys{};
  };
  return std::visit(
      Overloaded{
          [&](const GetAttributesQuery& get) {
            return answer.ok() ? LeaseKeys{GetAttributesKey(volume, answer, get.is_for_traversal)} : LeaseKeys{};
          },
          [&](const LookupQuery& lookup) {
            // A directory's parent changes when the directory is renamed, which does not name "..".
            if (lookup.name == "." || lookup.name == "..") return LeaseKeys{};
            if (!answer.ok()) return get_keys_if(answer.code() == ErrorCode::kNotFound, lookup.directory, kContent);
            const bool is_partial = S_ISDIR(GetAttributes(answer)->mode)
                                        ? lookup.is_for_traversal
                                        : is_file_changing && lookup.accepts_partial_file;
            return LeaseKeys{GetAttributesKey(volume, answer, is_partial),
                             MakeKey(volume, lookup.directory, lookup.name)};
          },
          [&](const GetXattrQuery& get) {
            return get_keys_if(answer.ok() || answer.code() == ErrorCode::kNoAttribute, get.inode, kPermissions);
          },
          [&](const ListXattrsQuery& list) { return get_keys_if(answer.ok(), list.inode, kPermissions); },
          [&](const ReadSymlinkQuery& read) { return get_keys_if(answer.ok(), read.inode, kContent); },
          [&](const GetExtentsQuery& get) {
            return get_keys_if(answer.ok() && !std::get<ExtentMap>(*answer).write_lease_holder, get.inode, kContent);
          },
          [](const auto&) { return LeaseKeys{}; },
      },
      query.query);
}

void AppendChangedKeys(const Mutation& mutation, ChildFinder find_child, std::vector<LeaseKey>& keys) {
  const auto add_key = [&](InodeId inode, std::string_view name) {
    const LeaseKey key = MakeKey(mutation.volume, inode, name);
    if (keys.empty() || keys.back() != key) keys.push_back(key);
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
    if (const InodeId child = find_child(mutation.volume, {inode, std::string(name)})) {
      add_key(child, kContent);
      add_key(child, kPermissions);
    }
  }
}

std::vector<Query> ListFollowUpQueries(const Operation& operation, const MutationResult& result,
                                       bool accepts_partial_files) {
  const OperationProperties properties = GetProperties(operation);
  std::vector<Query> queries;
  if (properties.follow_up_leases == FollowUpLeases::kNone) return queries;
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
  }
  if (const auto* rename = std::get_if<RenameEntry>(&operation); rename != nullptr && accepts_partial_files) {
    queries.emplace_back(MakePathLookup(rename->target_directory, rename->target_name));
  }
  if (const auto* close = std::get_if<CloseFile>(&operation); close != nullptr && close->follow_up_lookup) {
    queries.emplace_back(*close->follow_up_lookup);
  }
  return queries;
}

}  // namespace rowan
