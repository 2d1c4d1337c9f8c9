#include "volume/branch/snapshot_trees.h"

#include <fmt/ranges.h>

#include "volume/map/map_balance.h"

namespace rowan::volume {
namespace {

constexpr size_t kMaxPathBytes = 4096;

bool HaveSamePermissions(const Inode& left, const Inode& right) {
  const auto get_fields = [](const Attributes& attributes) {
    return std::tie(attributes.mode, attributes.user_id, attributes.group_id, attributes.has_xattrs);
  };
  return get_fields(left.attributes) == get_fields(right.attributes);
}

template <typename... Records>
uint64_t SumPayloadTerms(WriteBehindStore& store, const RecordKey& key, std::string_view payload) {
  return ((key.kind == Records::kKind ? SumTerms(key.inode, DecodeStored<Records>(store, payload)) : 0) + ...);
}

}  // namespace

std::string FormatPath(const Path& path) { return fmt::format("/{}", fmt::join(path, "/")); }

std::optional<Inode> SnapshotTree::LookUpChild(InodeId directory, const std::string& name) const {
  const std::optional<Entry> entry = Read<Entry>(directory, ComputeCookie(directory, name));
  return entry && entry->name == name ? Read<Inode>(entry->inode) : std::nullopt;
}

bool HaveSameContent(const SnapshotTree& left_tree, const std::optional<Inode>& left, const SnapshotTree& right_tree,
                     const std::optional<Inode>& right) {
  if (!left || !right || CountNames(left) == 0 || CountNames(right) == 0) return CountNames(left) == CountNames(right);
  if (left->id() != right->id() || !HaveSamePermissions(*left, *right)) return false;
  if (!left->IsDirectory()) {
    // Compaction changes the records of a file, but not its content version.
    if (left->attributes.content_version == right->attributes.content_version) return true;
    if (left->map_version != right->map_version || left->attributes.size != right->attributes.size ||
        left->attributes.modification_time != right->attributes.modification_time) {
      return false;
    }
  }
  return !left->attributes.has_xattrs || left_tree.Read<Xattrs>(left->id()).value_or(Xattrs()).values ==
                                             right_tree.Read<Xattrs>(left->id()).value_or(Xattrs()).values;
}

uint64_t ComputeBalanceChange(RecordHistory& history, Version snapshot, const RecordKey& key,
                              std::optional<std::string_view> payload) {
  const auto sum_terms = [&](std::string_view record) {
    return SumPayloadTerms<Chunk, Entry, Inode, Usage, Xattrs>(history.store(), key, record);
  };
  const std::optional<std::string> old_value = history.Read(key, snapshot);
  return (payload ? sum_terms(*payload) : 0) -
         (old_value ? sum_terms(SplitStamp(history.store(), *old_value).payload) : 0);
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

}  // namespace rowan::volume
