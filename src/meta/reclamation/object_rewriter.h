// Has a store copy existing payload into a fresh object, for the leader's compaction and recoding. The leader attaches
// like a gateway, so its objects are fenced and collected like any others.
#pragma once

#include "commit/attachment.h"
#include "store_client/range_rewrite.h"

namespace rowan {

class ObjectRewriter {
 public:
  ObjectRewriter(NodeContext context, GroupId shard, PayloadClient& payload)
      : context_(context), payload_(payload), attachment_(context, shard, {}) {}

  // The new object is the concatenation of `sources`, which are of one volume. Keep the result until the commit that
  // names it has an outcome.
  Task<Result<Attachment::ObjectReservation>> Rewrite(std::vector<ObjectRange> sources, PlacementChoice choice,
                                                      PutOptions options, bool verifies_target = false);

  // Records the result of a relocation or a recoding, including its choice of a group and its commit.
  void RecordResult(ErrorCode code);
  // True if one has failed since `time` because a store or the shard was slow or unreachable.
  bool HasBeenUnavailableSince(TimePoint time) const { return last_unavailable_time_ >= time; }
  // True if one has failed since `time` because a store was full.
  bool HasLackedSpaceSince(TimePoint time) const { return last_no_space_time_ >= time; }

  PayloadClient& payload() { return payload_; }
  Attachment& attachment() { return attachment_; }

 private:
  NodeContext context_;
  PayloadClient& payload_;
  Attachment attachment_;
  std::optional<TimePoint> last_unavailable_time_;
  std::optional<TimePoint> last_no_space_time_;
};

}  // namespace rowan
