#include "volume/operations/links.h"

#include "volume/map/reclamation.h"
#include "volume/operations/link_names.h"
#include "volume/operations/unfinished_files.h"

namespace rowan::volume {
namespace {

constexpr uint64_t kDirectorySize = 4096;

}  // namespace

Result<Link> ResolveLink(LiveVolume& volume, InodeId directory_id, std::string_view name) {
  ROWAN_ASSIGN_OR_RETURN(Cached<Inode> * directory, volume.LoadInode(directory_id));
  ROWAN_RETURN_IF_ERROR(ValidateDirectory(directory->value));
  ROWAN_RETURN_IF_ERROR(ValidateName(name));
  if (directory->value.attributes.link_count == 0) {
    return MakeError(ErrorCode::kNotFound, "directory inode {} has been removed", directory_id);
  }
  Cached<Entry>& entry = volume.map.Load<Entry>(directory_id, ComputeCookie(directory_id, name));
  if (!entry.exists() || entry->name != name) return Link{name, directory, &entry};
  Cached<Inode>& target = volume.map.Load<Inode>(entry->inode);
  if (!target.exists()) return ReportMissingRecord(volume.store(), "inode", entry->inode.value());
  return Link{name, directory, &entry, &target};
}

Status CheckExists(const Link& link) {
  if (link.target != nullptr) return {};
  return MakeError(ErrorCode::kNotFound, "{:?} does not exist", link.name);
}

Status CheckCreatable(const Link& link) {
  if (link.target != nullptr) return MakeError(ErrorCode::kAlreadyExists, "{:?} already exists", link.name);
  if (!link.entry->exists()) return {};
  return MakeError(ErrorCode::kNoSpace, "{:?} has the same 63-bit hash as {:?} in the same directory", link.name,
                   link.entry->value.name);
}

void SetLinkTarget(const OperationContext& context, const Link& link, Cached<Inode>* target) {
  Inode& directory = link.directory->value;
  directory.entry_count -= link.target != nullptr;
  directory.attributes.link_count -= link.IsDirectory();
  std::optional<std::string> old_entry = context.volume.map.CopyIfCovered(*link.entry);
  if (target == nullptr) {
    context.volume.map.Delete(*link.entry, std::move(old_entry));
  } else {
    ++directory.entry_count;
    directory.attributes.link_count += target->value.IsDirectory();
    link.entry->value = {std::string(link.name), target->value.id()};
    context.volume.map.Save(*link.entry, std::move(old_entry));
    KeepEarlierLink(context, target->value);
    target->value.parent = directory.id();
    target->value.name = link.name;
    context.SaveChanged(*target);
  }
  context.SaveModified(*link.directory);
}

void DropLink(const OperationContext& context, Cached<Inode>& inode) {
  std::optional<std::string> old_inode = context.volume.map.CopyIfCovered(inode);
  uint32_t& link_count = inode->attributes.link_count;
  link_count = inode->IsDirectory() ? 0 : link_count - 1;
  if (link_count > 0 && context.feature_version >= kFeatureVersion5) UseRemainingLink(context.volume, inode.value);
  if (link_count == 0) {
    ClearAllMarks(context.volume, inode.value);
    AddUnlinkedInode(context.volume, inode->id());
    // The data stays until every session has reported (I14), which a silent host delays by a minute.
    if (context.feature_version >= kFeatureVersion2) {
      context.volume.SetUnchargedBytes(inode.value, inode->attributes.allocated_bytes);
    }
  }
  context.SaveChanged(inode, std::move(old_inode));
}

namespace {

// It changes with the leader, so also at a restore, and with each promotion. So the inodes with one stamp have
// consecutive numbers, which mounts rely on.
uint32_t GetCreationStamp(const VolumeHeader& header) {
  const std::map<Version, Version>& gaps = header.version_history.gaps;
  if (gaps.empty()) return 0;
  const InodeId first_own_inode = header.backup.mirror ? header.backup.mirror->first_own_inode : InodeId();
  return std::max(static_cast<uint32_t>(gaps.rbegin()->first.value() + first_own_inode.value()), 1U);
}

}  // namespace

Cached<Inode>& InitializeInode(const OperationContext& context, InodeId id, uint32_t mode, uint32_t user_id,
                               uint32_t group_id) {
  if (!GetBranchTag(id)) ++context.volume.header.usage.inode_count;
  Cached<Inode>& inode = context.volume.map.LoadAbsent<Inode>(id);
  inode->attributes = {.inode = id,
                       .mode = mode,
                       .link_count = S_ISDIR(mode) ? 2u : 1u,
                       .user_id = user_id,
                       .group_id = group_id,
                       .size = S_ISDIR(mode) ? kDirectorySize : 0,
                       .access_time = context.time,
                       .modification_time = context.time};
  if (context.feature_version >= kFeatureVersion6) {
    inode->attributes.creation_stamp = GetCreationStamp(context.volume.header);
  }
  return inode;
}

}  // namespace rowan::volume
