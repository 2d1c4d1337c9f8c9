#include "volume/branch/snapshot_trees.h"

#include <fmt/ranges.h>

namespace rowan::volume {
namespace {

constexpr size_t kMaxPathBytes = 4096;

}  // namespace

std::string FormatPath(const Path& path) { return fmt::format("/{}", fmt::join(path, "/")); }

std::optional<Inode> LookUpChild(RecordHistory& history, Version snapshot, InodeId directory, const std::string& name) {
  const std::optional<Entry> entry = ReadRecord<Entry>(history, snapshot, directory, ComputeCookie(directory, name));
  return entry && entry->name == name ? ReadRecord<Inode>(history, snapshot, entry->inode) : std::nullopt;
}

std::string BuildPath(RecordHistory& history, Version snapshot, InodeId id) {
  std::string path;
  while (id != kRootInode && path.size() < kMaxPathBytes) {
    const std::optional<Inode> inode = ReadRecord<Inode>(history, snapshot, id);
    if (!inode) break;
    path.insert(0, "/" + inode->name);
    id = inode->parent;
  }
  return path.empty() ? "/" : path;
}

uint64_t CountNames(const std::optional<Inode>& inode) {
  if (!inode) return 0;
  return inode->IsDirectory() ? std::min<uint64_t>(inode->attributes.link_count, 1) : inode->attributes.link_count;
}

bool HaveSamePermissions(const Inode& left, const Inode& right) {
  const auto get_fields = [](const Attributes& attributes) {
    return std::tie(attributes.mode, attributes.user_id, attributes.group_id, attributes.has_xattrs);
  };
  return get_fields(left.attributes) == get_fields(right.attributes);
}

}  // namespace rowan::volume
