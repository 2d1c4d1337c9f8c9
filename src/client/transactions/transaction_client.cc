#include "client/transactions/transaction_client.h"

namespace rowan {
namespace {

constexpr Duration kMinPollInterval = 1ms;
constexpr Duration kMaxPollInterval = 5ms;

}  // namespace

Task<Result<bool>> AreTransactionsRequired(VolumeClient& client) {
  if (client.feature_version() < kFeatureVersion5) co_return false;
  // With an id, the answer has at most one transaction.
  ROWAN_CO_ASSIGN_OR_RETURN(const TransactionList list,
                            co_await client.reader().RunQuery(ListTransactionsQuery{TransactionId(1)}));
  co_return list.are_required;
}

Task<Result<BegunTransaction>> BeginOnVolume(VolumeClient& client, BeginTransaction begin) {
  ROWAN_CO_RETURN_IF_ERROR(CheckFeatureVersion(client.feature_version(), kFeatureVersion5, "a transaction"));
  ROWAN_CO_ASSIGN_OR_RETURN(const MutationResult result, co_await client.Mutate(begin));
  if (!result.attributes) {
    co_return MakeError(ErrorCode::kCorrupt, "result of version {} has no attributes", result.version);
  }
  co_return BegunTransaction{TransactionId(result.version.value()), result.attributes->inode};
}

Task<Result<TransactionInfo>> FindTransaction(VolumeClient& client, TransactionId id) {
  if (client.feature_version() >= kFeatureVersion5) {
    ROWAN_CO_ASSIGN_OR_RETURN(const TransactionList list, co_await client.reader().RunQuery(ListTransactionsQuery{id}));
    if (!list.transactions.empty()) co_return list.transactions.front();
  }
  co_return MakeError(ErrorCode::kNotFound, "transaction {} does not exist in volume {:?}, or has ended long ago", id,
                      client.volume().name);
}

Task<Status> CommitAndWait(Runtime& runtime, VolumeClient& client, TransactionId id, uint32_t user_id) {
  // After an unknown outcome, the query waits until the mutation has applied or never will (I4).
  const Status status = (co_await client.Mutate(CommitTransaction{id, user_id})).status();
  if (IsRetryable(status.code) && status.code != ErrorCode::kOutcomeUnknown) co_return status;
  for (Backoff backoff(runtime, kMinPollInterval, kMaxPollInterval);; co_await backoff.Wait()) {
    const Result<TransactionInfo> transaction = co_await FindTransaction(client, id);
    if (!transaction.ok() && !status.ok()) co_return status;
    if (!transaction.ok()) co_return Status{ErrorCode::kOutcomeUnknown, transaction.status().ToString()};
    switch (transaction->state) {
      case TransactionState::kCommitting:
        break;
      case TransactionState::kCommitted:
        co_return Status{};
      case TransactionState::kAborted:
        co_return MakeError(ErrorCode::kStale, "transaction {} has been aborted, by a command or the loss of its host",
                            id);
      case TransactionState::kOpen:
        if (status.code == ErrorCode::kOutcomeUnknown) {
          co_return MakeError(ErrorCode::kUnavailable, "the servers have not answered in time");
        }
        co_return status.ok() ? DescribeRefusal(*transaction) : status;
    }
  }
}

}  // namespace rowan
