#include "raft/log_batch.h"

#include <algorithm>

namespace rowan {
namespace {

bool Covers(const LogBatch& batch, LogPosition position) {
  return position.index >= batch.previous.index && position.index <= batch.GetLastPosition().index &&
         batch.GetPosition(position.index) == position;
}

// By the log matching property, a batch that shares one position with the log continues it, whatever was lost between.
LogBatch MergeAfterBase(std::span<const LogBatch> batches, const LogBase& base) {
  LogBatch log{.base = base, .previous = base.position};
  for (const LogBatch& batch : batches) {
    const LogPosition shared = batch.previous.index < base.position.index ? base.position : batch.previous;
    if (Covers(log, shared) && Covers(batch, shared)) {
      log.entries.resize(shared.index - base.position.index);
      log.entries.insert(log.entries.end(),
                         batch.entries.begin() + static_cast<ptrdiff_t>(shared.index - batch.previous.index),
                         batch.entries.end());
    } else if (shared == base.position) {
      log.entries.clear();
    }
  }
  return log;
}

}  // namespace

LogBatch MergeBatches(std::span<const LogBatch> batches, const LogBase& checkpoint) {
  const LogBatch empty;
  const LogBatch& newest = batches.empty() ? empty : batches.back();
  LogBatch log = MergeAfterBase(batches, newest.base);
  if (checkpoint.position.index > newest.base.position.index && !Covers(log, checkpoint.position)) {
    log = MergeAfterBase(batches, checkpoint);
  }
  log.state = newest.state;
  if (log.GetLastPosition() < newest.GetLastPosition() && newest.GetLastPosition().index > log.previous.index) {
    log.state.lost_position = std::max(log.state.lost_position, newest.GetLastPosition());
  }
  return log;
}

}  // namespace rowan
