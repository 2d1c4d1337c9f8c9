// At-most-once and ordered application of administrative requests, which have no session.
//
// A state machine keeps the outcomes of the requests with the highest ids, and refuses every id up to the highest that
// it has evicted. So a duplicate never applies again, however late it arrives. Ids are ordered by their sender's clock,
// which decides only whether a new request is accepted.
//
// From feature version 5 on, a request is also a compare-and-swap. Each request about a subject, such as a client or a
// channel, increments the history's revision and becomes that subject's revision, whether it succeeds or not. A sender
// reads the history's revision first (revision.h), and its request applies only if its subject has no later one. So a
// delayed request undoes no command that has applied since that read, whatever the clocks and routes.
#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <string>
#include <tuple>

#include "base/formats.h"
#include "base/status.h"
#include "runtime/runtime.h"

namespace rowan {

struct RequestId {
  using Format = FrozenValueFormat;
  uint64_t time = 0;  // WallTime, in nanoseconds.
  uint64_t nonce = 0;

  static constexpr size_t kBaseFieldCount = 2;
  // The condition of one attempt, and no part of the request's identity. Absent for an unconditional request.
  std::optional<uint64_t> read_revision;

  explicit operator bool() const { return *this != RequestId(); }
  auto operator<=>(const RequestId& other) const { return std::tie(time, nonce) <=> std::tie(other.time, other.nonce); }
  bool operator==(const RequestId& other) const { return *this <=> other == 0; }
};

// The caller keeps the id for all retries of one request.
inline RequestId MakeRequestId(Runtime& runtime) {
  return {static_cast<uint64_t>(runtime.GetWallTime().count()), runtime.GetRandom()};
}

template <typename Outcome>
struct RequestHistory {
  using Format = StoredRecordFormat;
  std::map<RequestId, Outcome> outcomes;
  RequestId highest_evicted_id;

  static constexpr size_t kBaseFieldCount = 2;
  uint64_t revision = 0;
  std::map<std::string, uint64_t> subject_revisions;
  uint64_t highest_evicted_revision = 0;  // Counts as the revision of every subject that is not listed.

  // The recorded outcome, or null for a new request. kConflict if the outcome may have been evicted.
  Result<const Outcome*> FindOutcome(RequestId id) const {
    if (const auto found = outcomes.find(id); found != outcomes.end()) return &found->second;
    if (id > highest_evicted_id) return static_cast<const Outcome*>(nullptr);
    return MakeError(ErrorCode::kConflict,
                     "the request is {:.3g} s older than the last {} and may be a duplicate; check the sender's clock",
                     static_cast<double>(highest_evicted_id.time - id.time) / 1e9, outcomes.size());
  }

  void RecordOutcome(RequestId id, Outcome outcome, size_t max_count) {
    if (outcomes.size() >= max_count && !outcomes.contains(id)) {
      highest_evicted_id = std::max(highest_evicted_id, outcomes.extract(outcomes.begin()).key());
    }
    outcomes.insert_or_assign(RequestId{id.time, id.nonce}, std::move(outcome));
  }

  // Gives `subject` a new revision, if the condition of the new request `id` holds. A refusal must not be recorded as
  // the outcome: it is final for this attempt, but the sender repeats the request with the same id.
  Status AdvanceRevision(const std::string& subject, RequestId id, size_t max_subject_count) {
    const auto found = subject_revisions.find(subject);
    const uint64_t subject_revision = found != subject_revisions.end() ? found->second : highest_evicted_revision;
    if (id.read_revision && *id.read_revision < subject_revision) {
      return MakeError(ErrorCode::kConflict, ErrorCause::kRevisionChanged,
                       "another command about {} has applied since this one read revision {}; repeat it", subject,
                       *id.read_revision);
    }
    subject_revisions[subject] = ++revision;
    if (subject_revisions.size() > max_subject_count) {
      const auto oldest = std::ranges::min_element(subject_revisions, {}, [](const auto& pair) { return pair.second; });
      highest_evicted_revision = subject_revisions.extract(oldest).mapped();
    }
    return {};
  }
};

}  // namespace rowan
