// Keeps the delayed request of a killed command from undoing a later command about the same subject.
//
// A request whose id precedes an admitted one is refused with a retryable error, until every copy that was sent before
// the refusal has passed its strict deadline. Only a running sender repeats it after that. Ids are ordered by their
// senders' clocks: one that is behind delays a request, and one that is ahead lets it pass.
#pragma once

#include <map>
#include <string>

#include "rpc/schema/request_id.h"

namespace rowan {

class RequestOrder {
 public:
  // Call it before the proposal of a request that has no outcome yet. `subject` appears in the error.
  Status Admit(const std::string& subject, RequestId id, TimePoint now);

 private:
  struct Admission {
    RequestId highest_id;
    TimePoint time;
  };

  std::map<std::string, Admission> admissions_;  // Recent ones, by subject.
  std::map<RequestId, TimePoint> first_refusal_times_;
  TimePoint next_cleanup_time_;
};

}  // namespace rowan
