// Finds a name of an inode. A file records its most recent link and a few earlier ones. Any of them may have been
// removed or replaced since, so each is checked against its directory before it is used.
#pragma once

#include <optional>

#include "volume/operations/operations.h"

namespace rowan::volume {

// Call it before `inode` gets another most recent link. The caller saves the inode.
void KeepEarlierLink(const OperationContext& context, Inode& inode);
// Returns the most recent of the recorded links that still lead to `inode`, which is of `snapshot` if that is set.
std::optional<LinkName> FindLinkName(LiveVolume& volume, const Inode& inode, Version snapshot = {});
// Returns all of them for a file, each once, the oldest first.
std::vector<LinkName> ListLinkNames(LiveVolume& volume, const Inode& file, Version snapshot = {});
// Whether those are all names of `file`. Otherwise it may have a name in any directory.
inline bool AreAllLinksRecorded(LiveVolume& volume, const Inode& file, Version snapshot = {}) {
  return ListLinkNames(volume, file, snapshot).size() >= file.attributes.link_count;
}
// If the most recent link of `file` is gone, replaces it with that one. Returns true if so; the caller then saves
// `file`.
bool UseRemainingLink(LiveVolume& volume, Inode& file, Version snapshot = {});
// Call it after `file` has lost a name in `directory`. If that was the last, it becomes the only recorded one, by which
// a path grant covers the unlinked file or not. It saves `file` if that changes.
void RecordLastLink(const OperationContext& context, Cached<Inode>& file, InodeId directory, std::string_view name);

}  // namespace rowan::volume
