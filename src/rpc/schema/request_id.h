// At-most-once application of administrative requests, which have no session.
//
// A state machine keeps the outcomes of the requests with the highest ids, and refuses every id up to the highest that
// it has evicted. So a duplicate never applies again, however late it arrives. Ids are ordered by their sender's clock,
// which decides only whether a new request is accepted.
#pragma once

#include <map>

#include "base/formats.h"
#include "base/status.h"
#include "runtime/runtime.h"

namespace rowan {

struct RequestId {
  using Format = FrozenValueFormat;
  uint64_t time = 0;  // WallTime, in nanoseconds.
  uint64_t nonce = 0;

  explicit operator bool() const { return *this != RequestId(); }
  auto operator<=>(const RequestId&) const = default;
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
    outcomes.insert_or_assign(id, std::move(outcome));
  }
};

}  // namespace rowan
