#include "runtime/runtime.h"

namespace rowan {

Task<> Runtime::Sleep(Duration duration) {
  WaitQueue elapsed;
  const Timer timer(*this, Now() + duration, [&elapsed] { elapsed.NotifyAll(); });
  co_await elapsed.Wait();
}

}  // namespace rowan
