// The steps of a transaction, for a VolumeClient. Its changes are ordinary mutations of the inodes below its root.
#pragma once

#include "client/volume_client.h"
#include "rpc/schema/transaction.h"

namespace rowan {

struct BegunTransaction {
  TransactionId id;
  InodeId root;
};

Task<Result<bool>> AreTransactionsRequired(VolumeClient& client);
Task<Result<BegunTransaction>> BeginOnVolume(VolumeClient& client, BeginTransaction begin);

// kNotFound if the transaction has never existed, or has ended so long ago that its outcome is forgotten.
Task<Result<TransactionInfo>> FindTransaction(VolumeClient& client, TransactionId id);

// Returns once the transaction has committed, and the client's floor covers that. It also succeeds if an earlier call
// has committed it. kStale if it has been aborted, and the errors of DescribeRefusal if it stays open. Any error but
// kOutcomeUnknown means that this call has not committed it and never will.
Task<Status> CommitAndWait(Runtime& runtime, VolumeClient& client, TransactionId id, uint32_t user_id);

}  // namespace rowan
