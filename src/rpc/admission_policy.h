// Divides a server's requests of MethodKind::kHostIo into classes by the resources that they need. Each class has its
// own AdmissionQueue per lane, so a slow or saturated resource delays only the requests that use it.
#pragma once

#include <cstdint>
#include <optional>

#include "base/buffer.h"
#include "base/units.h"

namespace rowan {

enum class Lane : uint8_t;

// Of the most loaded resource that a class of requests needs.
struct ResourceLoad {
  // The queueing delay, divided by the tolerated one.
  double pressure = 0;
  // From 0 to 1.
  double utilization = 0;
  // The part of a request's latency that is no wait for that resource. A lower limit would not shorten it.
  Duration transit_time{};
};

class AdmissionPolicy {
 public:
  struct Classification {
    // The number of different values must be bounded, whatever the hosts send.
    uint64_t request_class = 0;
    size_t max_reply_size = 0;  // Of the payload.
  };

  virtual ~AdmissionPolicy() = default;

  // `request` may be malformed. Nullopt stands for class 0 and the request's own GetMaxReplySize.
  virtual std::optional<Classification> ClassifyRequest(uint16_t /*method_id*/, const Buffer& /*request*/) {
    return std::nullopt;
  }
  virtual ResourceLoad GetLoad(uint64_t request_class, Lane lane) = 0;
  // The least time between two writes of a host's link, in either direction.
  virtual Duration GetWriteInterval(TimePoint /*now*/) const { return {}; }
};

}  // namespace rowan
