// Copies the pages of one mirror round (rpc/schema/mirror.h). The data of many pages is in flight at once, and a page's
// cursor is saved when it and all before it are complete.
#pragma once

#include "admin/mirror/mirror_link.h"
#include "client/volume_client.h"
#include "rpc/schema/mirror.h"

namespace rowan {

struct RoundPlan {
  ReadMirrorPageRequest first_page;
  // The snapshot from which the data is read: `first_page.target_snapshot`, or BeginMirrorRound::min_finish_version.
  Version data_version;
  uint64_t epoch = 0;
  std::map<InodeId, uint64_t> lost_offsets;  // As in MirrorStatus.
  std::vector<FileRange> lost_ranges;        // Likewise.
  bool resends_extended_inodes = false;      // See ReadMirrorPageRequest::lists_extended_inodes.
};

struct RoundOutcome {
  Status status;
  std::optional<FileRange> unreadable_range;  // Set if the source has failed to return it.
  // As in MirrorStatus once the round has finished with `recovered_files`.
  std::map<InodeId, uint64_t> lost_offsets;
  std::vector<InodeId> recovered_files;
  // The same two for ranges.
  std::vector<FileRange> lost_ranges;
  std::vector<FileRange> recovered_ranges;
};

// Copies from `plan.first_page` to the end. `writer` has the client with which the round has begun `plan.epoch`.
Task<RoundOutcome> CopyRound(MirrorLink& link, RoundPlan plan, VolumeClient& writer, MirrorProgress& progress);

}  // namespace rowan
