#include "volume/operations/link_names.h"

#include <algorithm>

namespace rowan::volume {
namespace {

bool LeadsToInode(LiveVolume& volume, const LinkName& link, InodeId inode, Version snapshot = {}) {
  const Entry* entry = volume.map.Find<Entry>(snapshot, link.parent, ComputeCookie(link.parent, link.name));
  return entry != nullptr && entry->inode == inode && entry->name == link.name;
}

}  // namespace

void KeepEarlierLink(const OperationContext& context, Inode& inode) {
  if (context.feature_version < kFeatureVersion4 || inode.IsDirectory()) return;
  std::vector<LinkName>& links = inode.earlier_links;
  if (inode.attributes.link_count <= 1) return links.clear();
  LinkName latest{inode.parent, inode.name};
  std::erase(links, latest);
  links.push_back(std::move(latest));
  std::erase_if(links, [&](const LinkName& link) { return !LeadsToInode(context.volume, link, inode.id()); });
  // The oldest links stay, because the original name of a file tends to outlast its temporary ones.
  links.resize(std::min(links.size(), context.volume.map.cache().list_bounds().earlier_link_count));
}

std::vector<LinkName> ListLinkNames(LiveVolume& volume, const Inode& file, Version snapshot) {
  std::vector<LinkName> links = file.earlier_links;
  LinkName latest{file.parent, file.name};
  std::erase(links, latest);
  links.push_back(std::move(latest));
  std::erase_if(links, [&](const LinkName& link) { return !LeadsToInode(volume, link, file.id(), snapshot); });
  return links;
}

std::optional<LinkName> FindLinkName(LiveVolume& volume, const Inode& inode, Version snapshot) {
  const LinkName latest{inode.parent, inode.name};
  if (inode.IsDirectory() || LeadsToInode(volume, latest, inode.id(), snapshot)) return latest;
  const auto found = std::find_if(inode.earlier_links.rbegin(), inode.earlier_links.rend(), [&](const LinkName& link) {
    return LeadsToInode(volume, link, inode.id(), snapshot);
  });
  return found != inode.earlier_links.rend() ? std::optional(*found) : std::nullopt;
}

bool UseRemainingLink(LiveVolume& volume, Inode& file, Version snapshot) {
  std::optional<LinkName> link = FindLinkName(volume, file, snapshot);
  if (!link || (link->parent == file.parent && link->name == file.name)) return false;
  std::erase(file.earlier_links, *link);
  file.parent = link->parent;
  file.name = std::move(link->name);
  return true;
}

void RecordLastLink(const OperationContext& context, Cached<Inode>& file, InodeId directory, std::string_view name) {
  if (context.feature_version < kFeatureVersion5 || IsLinked(&file.value)) return;
  if (file->parent == directory && file->earlier_links.empty()) return;
  file->parent = directory;
  file->name = name;
  file->earlier_links.clear();
  context.volume.SaveInode(file);
}

}  // namespace rowan::volume
