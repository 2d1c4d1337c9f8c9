// What one store has lately observed of one bucket, for `rowan status` and for failing fast.
#pragma once

#include <optional>
#include <string>

#include "rpc/schema/topology.h"
#include "runtime/runtime.h"

namespace rowan {

// True if a read has failed with `code` because of its object, and not because of the bucket.
inline bool IsObjectDamage(ErrorCode code) {
  return code == ErrorCode::kNotFound || code == ErrorCode::kOutOfRange || code == ErrorCode::kCorrupt;
}

// Names the cause and the remedy (s3_ownership.h).
std::string DescribeMissingProof(const std::string& class_name);

class S3Health {
 public:
  static constexpr Duration kSlowReadDuration = 2s;

  explicit S3Health(Runtime& runtime) : runtime_(runtime) {}

  // Each takes the result after all retries.
  void RecordRead(const Status& result);
  void RecordPut(const Status& result) { put_error_ = Observe(result); }
  void RecordMarkerPut(const Status& result) { marker_put_error_ = Observe(result); }
  // Of a deletion or a listing.
  void RecordCleanup(const Status& result) { cleanup_error_ = Observe(result); }
  void RecordOwnership(const Status& result) { ownership_error_ = result; }
  void RecordMissingProof(bool is_missing) { is_proof_missing_ = is_missing; }
  // Of one request that has succeeded.
  void RecordReadDuration(Duration duration);
  void RecordSlowRead() { slow_read_time_ = runtime_.Now(); }
  void RecordWrongBytes(const Status& error) { wrong_bytes_ = Observe(error); }
  // `error` names an object that is referenced, but not in the bucket.
  void RecordLoss(const Status& error) { loss_ = Observe(error); }

  // Ok unless the last read has failed for a reason that is not its object's own.
  const Status& read_error() const { return read_error_; }
  bool AreReadsImpaired() const { return !read_error_.ok() || IsSlow(); }
  // Whether requests take so much longer than the fastest one that further ones would only delay them.
  bool IsLinkSaturated() const;
  // How long a host's read may wait here. It takes a share of its gateway's admission and of its host's window, which
  // hot data needs too, so the host is told to retry once the read takes much longer than usual.
  Duration GetHostWait() const;
  // Only a read of the owner marker can end such a problem on a store that gets no requests.
  bool NeedsPolling() const { return AreReadsImpaired() || !ownership_error_.ok(); }
  void AddProblems(const std::string& class_name, NodeReport& report) const;

 private:
  struct Observation {
    Status status;
    TimePoint time;
  };

  Observation Observe(Status status) const { return {std::move(status), runtime_.Now()}; }
  bool IsRecentError(const Observation& observation, Duration max_age) const;
  bool IsSlow() const;

  Runtime& runtime_;
  std::optional<Duration> mean_read_duration_;
  Duration min_read_duration_ = Duration::max();
  Status read_error_;
  Status ownership_error_;
  bool is_proof_missing_ = false;
  Observation put_error_;
  // Separate, because a bucket that is too full for an object may still take the marker.
  Observation marker_put_error_;
  Observation cleanup_error_;
  Observation wrong_bytes_;
  Observation loss_;
  std::optional<TimePoint> slow_read_time_;
};

}  // namespace rowan
