// What the Raft core asks to have written, and how a sequence of such writes is read back.
#pragma once

#include <span>
#include <vector>

#include "rpc/schema/raft.h"

namespace rowan {

struct HardState {
  using Format = StoredRecordFormat;
  DiskId disk;
  Term term;
  NodeId vote;
  // The end of the log before corruption shortened it. Zero once the member has caught up.
  LogPosition lost_position;

  bool operator==(const HardState&) const = default;
};

// Replaces everything after `previous` with `entries`. Each batch repeats the hard state and the base, so that no
// older batch is needed for them. A recovered log is one LogBatch whose `previous` is its base.
struct LogBatch {
  using Format = StoredRecordFormat;
  HardState state;
  LogBase base;
  LogPosition previous;
  std::vector<LogEntry> entries;

  LogPosition GetPosition(LogIndex index) const {
    return index == previous.index ? previous : LogPosition{entries[index - previous.index - 1].term, index};
  }
  LogPosition GetLastPosition() const { return GetPosition(previous.index + entries.size()); }
};

// Merges `batches`, which are in write order and may have gaps where the disk was damaged. The result is a log that
// this member once had, or that follows `checkpoint`. If it ends before the last batch does, lost_position says so.
LogBatch MergeBatches(std::span<const LogBatch> batches, const LogBase& checkpoint);

}  // namespace rowan
