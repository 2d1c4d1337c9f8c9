// PosixRuntime::RunBlocking for a function with a result. The function must own what it uses.
#pragma once

#include "runtime/posix_runtime.h"
#include "runtime/synchronization.h"

namespace rowan {

template <typename Function, typename T = std::invoke_result_t<Function>>
Task<T> CallOnWorker(PosixRuntime& runtime, Function function) {
  const auto result = std::make_shared<T>();
  co_await runtime.RunBlocking([result, function] { *result = function(); });
  co_return std::move(*result);
}

// Returns T() after `timeout`, while `function` may still be running.
template <typename Function, typename T = std::invoke_result_t<Function>>
Task<T> CallOnWorker(PosixRuntime& runtime, Duration timeout, Function function) {
  Result<T> result =
      co_await RunWithTimeout(runtime, timeout, CallOnWorker<Function, Result<T>>(runtime, std::move(function)));
  co_return result.ok() ? *std::move(result) : T();
}

}  // namespace rowan
