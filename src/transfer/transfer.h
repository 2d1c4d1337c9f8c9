// Import and export between this host's file system and a volume.
//
// A source directory's entries become the entries of the target directory, which is created with its parents. Any other
// source becomes the target itself, or an entry of it if the target is a directory. A block volume is an image file.
#pragma once

#include <string>

#include "client/volume_client.h"
#include "runtime/posix_runtime.h"
#include "transfer/tree_copier.h"

namespace rowan {

struct TransferOptions {
  std::string local_path;
  std::string volume_path;
  CopyOptions copy;
  bool is_forced = false;  // Imports an image even into a block volume that is in use.
};

// Releases of the volume are refused from the first change until an import of the same `volume_path` has succeeded.
// On a volume that requires transactions it is one, which closing `client` aborts if it has failed.
Task<Status> ImportTree(PosixRuntime& runtime, VolumeClient& client, ServerPool& pool, TransferOptions options,
                        CopyProgress& progress);

// Copies one version, which it returns: the client's snapshot, or a pin that lasts until the client is closed.
Task<Result<Version>> ExportTree(PosixRuntime& runtime, VolumeClient& client, ServerPool& pool, TransferOptions options,
                                 CopyProgress& progress);

}  // namespace rowan
