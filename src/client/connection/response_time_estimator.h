// The response time of one server, without the part that this host's own requests to it explain.
#pragma once

#include <cstdint>

#include "base/units.h"

namespace rowan {

class ResponseTimeEstimator {
 public:
  // Counts a request as in flight during its lifetime.
  class Request {
   public:
    Request(ResponseTimeEstimator& estimator, uint64_t byte_count, TimePoint now);
    Request(const Request&) = delete;
    ~Request() { estimator_.in_flight_bytes_ -= byte_count_; }

    void RecordResponse(TimePoint now);

   private:
    ResponseTimeEstimator& estimator_;
    uint64_t byte_count_;
    uint64_t preceding_bytes_;
    TimePoint start_time_;
  };

  // Zero before the first response.
  Duration response_time() const { return response_time_; }

 private:
  uint64_t in_flight_bytes_ = 0;
  Duration response_time_{};
};

}  // namespace rowan
