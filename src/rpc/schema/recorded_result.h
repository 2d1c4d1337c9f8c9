// The stored form of a mutation's result, which a shard and a mount keep to answer its retries (I4).
#pragma once

#include "base/codec.h"
#include "rpc/schema/mutation.h"

namespace rowan {

// The fields are those of MutationResult.
struct RecordedResult {
  using Format = StoredRecordFormat;
  Version version;
  std::optional<Attributes> attributes;
  ByteRange range;
  SessionId session;
  LockType held_lock_type = LockType::kUnlocked;
  Version previous_directory_version;
  Version previous_target_directory_version;
  uint64_t leased_answer_count = 0;  // Always 0: format 1 has an empty list here.

  static constexpr size_t kBaseFieldCount = 8;
  Version lease_epoch;
  Status queued_change_error;
  InodeId replaced_file;
  std::optional<WriteAllowance> allowance;
};

// Converts a MutationResult to a RecordedResult, or back. Leases are not recorded.
template <typename Target, typename Source>
Result<Target> ConvertResult(const Result<Source>& result) {
  if (!result.ok()) {
    return result.status();
  }
  return Target{.version = result->version,
                .attributes = result->attributes,
                .range = result->range,
                .session = result->session,
                .held_lock_type = result->held_lock_type,
                .previous_directory_version = result->previous_directory_version,
                .previous_target_directory_version = result->previous_target_directory_version,
                .lease_epoch = result->lease_epoch,
                .queued_change_error = result->queued_change_error,
                .replaced_file = result->replaced_file,
                .allowance = result->allowance};
}

}  // namespace rowan
