// Brings cold objects into the layout that their volume's redundancy and the cluster call for: it packs small copied
// objects into coded ones, converts volumes whose redundancy has changed, and follows the cluster as it grows or
// shrinks. It forwards whole objects and changes no extent, so snapshots and releases are recoded too, and no write
// conflicts with it. It leaves the objects of other storage classes to Archiver.
#pragma once

#include <map>

#include "meta/reclamation/object_rewriter.h"
#include "meta/reclamation/recoding_scanner.h"
#include "meta/shard/shard.h"

namespace rowan {

class Recoder {
 public:
  Recoder(NodeContext context, Shard& shard, ObjectRewriter& rewriter, ShardOptions options);

  // Recodes for a bounded time, without waiting for objects to become cold.
  // It begins no pass over a volume if such a pass has begun since `request_time`.
  Task<GarbageReport> RecodeNow(TimePoint request_time = TimePoint::max()) { return RunRound(request_time); }

 private:
  Task<> Run();
  Task<GarbageReport> RunRound(std::optional<TimePoint> request_time);
  Task<> RecodeVolume(VolumeId volume, RecodingScanner& scanner, std::optional<TimePoint> request_time,
                      GarbageReport& report);
  // If some objects are lost, corrupt or unreachable, it recodes the others and returns an error.
  Task<Status> RecodeBatch(std::vector<ObjectRange> objects, uint32_t data_fragment_count, GarbageReport& report);
  // Returns the number of bytes recoded.
  Task<Result<uint64_t>> ForwardToNewObject(std::vector<ObjectRange> objects, uint32_t data_fragment_count);

  NodeContext context_;
  Shard& shard_;
  ObjectRewriter& rewriter_;
  const ShardOptions options_;
  FillBalancer balancer_{context_};
  std::map<VolumeId, RecodingScanner> scanners_;
  // The bytes in flight. It shrinks after kNoSpace, so that the new objects fit into the reserve of full stores.
  size_t window_bytes_ = kMaxObjectBytes;
  Semaphore round_mutex_{1};
  TaskGroup tasks_;
};

}  // namespace rowan
