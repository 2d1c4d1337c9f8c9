#include "store/s3/s3_health.h"

#include <algorithm>

namespace rowan {
namespace {

// How long each kind of observation counts, because this store may get no further request of that kind.
constexpr Duration kSlowReadAge = 10s;
constexpr Duration kWrongBytesAge = 30s;
constexpr Duration kBackgroundErrorAge = 5min;

constexpr Duration kImpairedHostWait = 10ms;
constexpr Duration kMinHostWait = 50ms;
constexpr Duration kMaxHostWait = 500ms;
constexpr int kHostWaitPerReadDuration = 4;
constexpr int kAveragedReadCount = 4;
constexpr int kSaturatedDurationFactor = 2;

}  // namespace

std::string DescribeMissingProof(const std::string& class_name) {
  return fmt::format(
      "all stores have been stopped, so this cluster may be a restored copy; if no other copy needs the bucket, run "
      "`rowan storage-class set {} --take-over`",
      class_name);
}

void S3Health::RecordRead(const Status& result) { read_error_ = IsObjectDamage(result.code) ? Status() : result; }

void S3Health::RecordReadDuration(Duration duration) {
  const Duration mean = mean_read_duration_.value_or(duration);
  mean_read_duration_ = mean + (duration - mean) / kAveragedReadCount;
  min_read_duration_ = std::min(min_read_duration_, duration);
}

bool S3Health::IsLinkSaturated() const {
  return mean_read_duration_ && *mean_read_duration_ > kSaturatedDurationFactor * min_read_duration_;
}

Duration S3Health::GetHostWait() const {
  if (AreReadsImpaired()) return kImpairedHostWait;
  return std::clamp(kHostWaitPerReadDuration * mean_read_duration_.value_or(kMaxHostWait), kMinHostWait, kMaxHostWait);
}

bool S3Health::IsRecentError(const Observation& observation, Duration max_age) const {
  return !observation.status.ok() && runtime_.Now() < observation.time + max_age;
}

bool S3Health::IsSlow() const { return slow_read_time_ && runtime_.Now() < *slow_read_time_ + kSlowReadAge; }

void S3Health::AddProblems(const std::string& class_name, NodeReport& report) const {
  const auto add_problem = [&](Severity severity, std::string_view verb, std::string_view cause) {
    report.AddProblem(severity,
                      fmt::format("{} the bucket of class {}: {}; see docs/buckets.md", verb, class_name, cause));
  };
  if (!read_error_.ok()) {
    add_problem(Severity::kUnavailable, "cannot read from", read_error_.ToString());
    return;
  }
  if (IsRecentError(loss_, kBackgroundErrorAge)) {
    add_problem(Severity::kDataAtRisk, "misses an object in", loss_.status.ToString());
  }
  if (IsSlow()) add_problem(Severity::kDegraded, "waits for", "the server or the link is slow");
  if (IsRecentError(wrong_bytes_, kWrongBytesAge)) {
    add_problem(Severity::kDegraded, "has received wrong bytes from", wrong_bytes_.status.ToString());
  }
  if (!ownership_error_.ok()) {
    add_problem(Severity::kDegraded, "does not change", ownership_error_.ToString());
  } else if (is_proof_missing_) {
    add_problem(Severity::kNotice, "deletes nothing in", DescribeMissingProof(class_name));
  }
  if (IsRecentError(put_error_, kBackgroundErrorAge)) {
    add_problem(Severity::kNotice, "cannot write to", put_error_.status.ToString());
  } else if (IsRecentError(marker_put_error_, kBackgroundErrorAge)) {
    add_problem(Severity::kNotice, "cannot write to", marker_put_error_.status.ToString());
  }
  if (IsRecentError(cleanup_error_, kBackgroundErrorAge)) {
    add_problem(Severity::kNotice, "cannot free space in", cleanup_error_.status.ToString());
  }
}

}  // namespace rowan
