// The part of a volume's header that describes its change feed (change_feed.h).
#pragma once

#include <map>
#include <string>

#include "rpc/schema/transaction.h"
#include "volume/operations/audit_state.h"

namespace rowan::volume {

// The indexes that a committed transaction has reserved for its events, which are still among its branch's rows.
struct ReservedEvents {
  using Format = StoredRecordFormat;
  uint64_t first_index = 0;
  uint64_t next_index = 0;  // Those below it have been moved.
  uint64_t end_index = 0;
  std::string root_path;
  Version version;
  WallTime time{};
};

struct ChangeFeedState {
  using Format = StoredRecordFormat;

  Version start_version;  // Of the KeepChangeFeed that began the recording. Version() while there is none.
  uint64_t start_index = 0;
  WallTime expiry_time{};
  AuditState events;  // They have the limits of the audit trail.
  std::map<TransactionId, ReservedEvents> reservations;
};

}  // namespace rowan::volume
