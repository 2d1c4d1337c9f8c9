// TreeInodes of a volume.
#pragma once

#include "client/volume_client.h"
#include "transfer/tree_inode.h"

namespace rowan {

// The root directory, or the file of a block volume. Reads use `reader`, and changes `client`. Looking up "." in a
// directory returns that directory.
Task<Result<TreeInode::Pointer>> OpenVolumeRoot(VolumeClient& client, ViewReader& reader);

}  // namespace rowan
