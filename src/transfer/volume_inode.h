// TreeInodes of a volume.
#pragma once

#include "client/volume_client.h"
#include "transfer/request_window.h"
#include "transfer/tree_inode.h"

namespace rowan {

// It must outlive its inodes. Reads use `reader`, and changes `client`.
struct VolumeTree {
  VolumeTree(VolumeClient& volume_client, ViewReader& view_reader, ServerPool& pool)
      : client(volume_client),
        reader(view_reader),
        window(pool.runtime(), RequestWindow::GetTimeoutLimits(pool.options().io_timeout)),
        mutation_window(pool.runtime(), RequestWindow::kMutationLimits) {}

  VolumeClient& client;
  ViewReader& reader;
  RequestWindow window;
  RequestWindow mutation_window;  // A mutation without data passes this one first.
  InodeId root = kRootInode;      // Or that of a transaction.
};

// The root directory, or the file of a block volume. Looking up "." in a
// directory returns that directory.
Task<Result<TreeInode::Pointer>> OpenVolumeRoot(VolumeTree& tree);

}  // namespace rowan
