// The permissions of a copy before it is complete. They give nobody but the owner more than the source does.
#pragma once

#include <optional>

#include "transfer/tree_inode.h"

namespace rowan {

// The mode with which to create the copy of `source` in `parent`, where it may inherit a group and an ACL.
uint32_t GetCreationMode(const InodeMetadata& source, const InodeMetadata& parent);

// The permission bits for the directory `target` while its entries are being updated, once it has the owner of
// `source`. They give nobody else more than either directory does, because it has entries of both. Absent if nothing
// must change.
std::optional<uint32_t> FindInterimMode(const InodeMetadata& source, const InodeMetadata& target);

}  // namespace rowan
