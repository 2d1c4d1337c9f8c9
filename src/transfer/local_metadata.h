// Blocking reads and changes of a local inode's metadata. None follows a symlink.
#pragma once

#include "transfer/tree_inode.h"

namespace rowan {

// `name` is a single path component in the open `directory`.
Result<InodeMetadata> ReadLocalMetadata(int directory, const std::string& name);
// Sets owner, xattrs, mode and times, in that order.
Status ApplyLocalMetadata(int directory, const std::string& name, const InodeMetadata& metadata);

// Removes what this process lacks the privilege to set. Like cp, it drops the setuid and setgid bits of a file whose
// owner or group is not preserved.
void AdaptMetadataToProcess(InodeMetadata& metadata);

}  // namespace rowan
