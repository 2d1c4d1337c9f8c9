// Pages of the records that differ between two snapshots of one volume.
#pragma once

#include "rpc/schema/shard_admin.h"
#include "volume/map/record_history.h"

namespace rowan::volume {

// kStale unless `target` is a snapshot of `history`, and `base` is one or is Version().
Status CheckDifferenceSnapshots(const RecordHistory& history, Version base, Version target);

// `base` and `target` are snapshots of `history` in either order, and one of them may be Version(), an empty volume.
// A key appears in at most one page. A page examines about `max_count` records, and may be empty without being the
// last. From an empty volume, cursors are ordered as strings and valid at any source, and a page stops at `end_cursor`
// if that is set.
Result<DifferencePage> ReadDifferencePage(RecordHistory& history, Version base, Version target, std::string_view cursor,
                                          size_t max_count, std::string_view end_cursor = {});

}  // namespace rowan::volume
