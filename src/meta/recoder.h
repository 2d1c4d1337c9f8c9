// Brings cold objects into the layout that their volume's redundancy and the cluster call for: it packs small copied
// objects into coded ones, converts volumes whose redundancy has changed, and follows the cluster as it grows or
// shrinks. It forwards whole objects and changes no extent, so snapshots and releases are recoded too, and no write
// conflicts with it.
#pragma once

#include <map>

#include "meta/object_rewriter.h"
#include "meta/recoding_scanner.h"
#include "meta/shard.h"

namespace rowan {

class Recoder {
 public:
  Recoder(NodeContext context, Shard& shard, ObjectRewriter& rewriter, ShardOptions options);

  // Recodes for a bounded time, without waiting for objects to become cold.
  Task<GarbageReport> RecodeNow() { return RunRound(/*is_forced=*/true); }

 private:
  Task<> Run();
  Task<GarbageReport> RunRound(bool is_forced);
  Task<> RecodeVolume(VolumeId volume, RecodingScanner& scanner, bool is_forced, GarbageReport& report);
  // Bisects a batch that has a lost object, so that most of the others are recoded even though it returns an error.
  Task<Status> RecodeBatch(std::vector<ObjectRange> objects, bool is_coded, GarbageReport& report);
  // Returns the number of bytes recoded.
  Task<Result<uint64_t>> ForwardToNewObject(std::vector<ObjectRange> objects, bool is_coded);

  NodeContext context_;
  Shard& shard_;
  ObjectRewriter& rewriter_;
  const ShardOptions options_;
  std::map<VolumeId, RecodingScanner> scanners_;
  // The bytes in flight. It shrinks after kNoSpace, so that the new objects fit into the reserve of full stores.
  size_t window_bytes_ = kMaxObjectBytes;
  Semaphore round_mutex_{1};
  TaskGroup tasks_;
};

}  // namespace rowan
