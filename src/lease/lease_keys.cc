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

LeaseKey GetAttributesKey(VolumeId volume, const Result<Answer>& answer, bool is_for_traversal) {
  const Attributes& attributes = std::get<Attributes>(*answer);
  // An unlinked inode is reclaimed without a mutation.
  if (attributes.link_count == 0) return {};
  return MakeKey(volume, attributes.inode, is_for_traversal && S_ISDIR(attributes.mode) ? kPermissions : kContent);
}

class ChangedKeyList {
 public:
  ChangedKeyList(VolumeId volume, ChildFinder find_child, std::vector<LeaseKey>& keys)
      : volume_(volume), find_child_(find_child), keys_(keys) {}

  void Add(const Operation& operation) {
    // Every operation is listed, so that a new one does not compile until its keys are.
    std::visit(Overloaded{
                   [&](const CreateInode& create) { AddEntry(create.directory, create.name); },
                   [&](const CreateLink& link) {
                     AddEntry(link.directory, link.name);
                     AddContent(link.inode);
                   },
                   [&](const RemoveEntry& remove) { AddEntry(remove.directory, remove.name); },
                   [&](const RenameEntry& rename) {
                     AddEntry(rename.source_directory, rename.source_name);
                     AddEntry(rename.target_directory, rename.target_name);
                   },
                   [&](const SetAttributes& set) {
                     set.mode || set.user_id || set.group_id ? AddInode(set.inode) : AddContent(set.inode);
                   },
                   [&](const SetXattr& set) { AddInode(set.inode); },
                   [&](const WriteData& write) { AddContent(write.inode); },
                   [&](const AllocateRange& allocation) { AddContent(allocation.inode); },
                   [&](const CopyRange& copy) { AddContent(copy.target_inode); },
                   [](const OpenSession&) {},
                   [](const CloseSession&) {},
                   [](const SetLock&) {},
                   [](const CloseFile&) {},
                   [](const CreatePin&) {},
                   [](const DeletePin&) {},
                   [](const MarkImport&) {},
               },
               operation);
  }

 private:
  void AddContent(InodeId inode) {
    const LeaseKey key = MakeKey(volume_, inode, kContent);
    if (keys_.empty() || keys_.back() != key) keys_.push_back(key);
  }

  void AddInode(InodeId inode) {
    AddContent(inode);
    keys_.push_back(MakeKey(volume_, inode, kPermissions));
  }

  void AddEntry(InodeId directory, const std::string& name) {
    AddContent(directory);
    keys_.push_back(MakeKey(volume_, directory, name));
    if (const InodeId child = find_child_(volume_, {directory, name})) AddInode(child);
  }

  VolumeId volume_;
  ChildFinder find_child_;
  std::vector<LeaseKey>& keys_;
};

}  // namespace

LeaseKey GetContentKey(VolumeId volume, InodeId inode) { return MakeKey(volume, inode, kContent); }

LeaseKeys GetAnswerKeys(const ViewQuery& query, const Result<Answer>& answer) {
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
            return LeaseKeys{GetAttributesKey(volume, answer, lookup.is_for_traversal),
                             MakeKey(volume, lookup.directory, lookup.name)};
          },
          [&](const GetXattrQuery& get) {
            return get_keys_if(answer.ok() || answer.code() == ErrorCode::kNoAttribute, get.inode, kPermissions);
          },
          [&](const ListXattrsQuery& list) { return get_keys_if(answer.ok(), list.inode, kPermissions); },
          [&](const ReadSymlinkQuery& read) { return get_keys_if(answer.ok(), read.inode, kContent); },
          [&](const GetExtentsQuery& get) { return get_keys_if(answer.ok(), get.inode, kContent); },
          [](const auto&) { return LeaseKeys{}; },
      },
      query.query);
}

void AppendChangedKeys(const Mutation& mutation, ChildFinder find_child, std::vector<LeaseKey>& keys) {
  ChangedKeyList(mutation.volume, find_child, keys).Add(mutation.operation);
}

std::vector<Query> ListFollowUpQueries(const Operation& operation, const MutationResult& result) {
  std::vector<Query> queries;
  const auto add_inode = [&](InodeId inode) { queries.emplace_back(GetAttributesQuery{inode}); };
  std::visit(Overloaded{
                 [&](const CreateInode& create) {
                   add_inode(create.directory);
                   if (result.attributes && (create.is_open_for_writing || S_ISDIR(create.mode))) {
                     add_inode(result.attributes->inode);
                   }
                   if (S_ISDIR(create.mode)) {
                     queries.emplace_back(LookupQuery{create.directory, create.name, /*is_for_traversal=*/true});
                   }
                 },
                 [&](const CreateLink& link) { add_inode(link.directory); },
                 [&](const RemoveEntry& remove) { add_inode(remove.directory); },
                 [&](const RenameEntry& rename) {
                   add_inode(rename.source_directory);
                   if (rename.target_directory != rename.source_directory) add_inode(rename.target_directory);
                 },
                 [&](const SetAttributes& set) { add_inode(set.inode); },
                 [&](const SetXattr& set) { add_inode(set.inode); },
                 [](const auto&) {},
             },
             operation);
  return queries;
}

}  // namespace rowan
