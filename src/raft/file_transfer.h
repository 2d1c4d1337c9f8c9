// Sends a snapshot as the files of the store, at the speed of the disks (journal/catch-up.md). Unlike SnapshotSender,
// it ends at the checkpoint at which it began, so the leader must keep the later entries.
#pragma once

#include "raft/snapshot_transfer.h"

namespace rowan {

// Every write to `store` holds `store_mutex`. Returns the index of the checkpoint that the receiver has installed.
Task<Result<LogIndex>> SendStoreFiles(RpcClient& rpc_client, const RaftOptions& options, KeyValueStore& store,
                                      Semaphore& store_mutex, const SnapshotTarget& target);

}  // namespace rowan
