#include "runtime/runtime.h"

namespace rowan {

TimePoint Runtime::GetDeadline(Duration timeout) {
  const TimePoint now = Now();
  return timeout > Duration::zero() && now > TimePoint::max() - timeout ? TimePoint::max() : now + timeout;
}

Task<> Runtime::Sleep(Duration duration) {
  WaitQueue elapsed;
  const Timer timer(*this, GetDeadline(duration), [&elapsed] { elapsed.NotifyAll(); });
  co_await elapsed.Wait();
}

}  // namespace rowan
