// The Runtime of a real process: an event loop on the calling thread, mutual TLS 1.3, and worker threads for the disk.
// It must outlive the connections, files, stores and watchers that it creates. Its destructor waits for its workers.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "base/status.h"
#include "runtime/runtime.h"

namespace rowan {

// Paths of PEM files.
struct TlsFiles {
  std::string ca_certificate;
  std::string certificate;
  std::string private_key;
};

struct PosixRuntimeOptions {
  // Created if missing, and locked against other processes. If empty, disk() must not be used.
  std::string data_directory;
  // If absent, network() must not be used.
  std::optional<TlsFiles> tls;
};

// Readiness of a non-blocking file descriptor that the caller owns and keeps open. Wait only after a call has
// returned EAGAIN.
class DescriptorWatcher {
 public:
  virtual ~DescriptorWatcher() = default;
  virtual Task<> WaitUntilReadable() = 0;
  virtual Task<> WaitUntilWritable() = 0;
};

class PosixRuntime : public Runtime {
 public:
  static Result<std::unique_ptr<PosixRuntime>> Create(const PosixRuntimeOptions& options);

  // Runs the event loop until `task` completes.
  virtual void Run(Task<> task) = 0;
  template <typename T>
  T Run(Task<T> task) {
    std::optional<T> result;
    Run(internal::StoreResult(std::move(task), result));
    ROWAN_CHECK(result.has_value());
    return *std::move(result);
  }

  // Lets the loop poll before it sleeps, while its events follow each other closely and its core is otherwise free. It
  // spends CPU time to spare its peers a wake-up (journal/polling.md).
  virtual void EnablePolling() = 0;
  virtual bool is_polling_enabled() const = 0;
  // While the load level is above 0, the loop looks for events at most once per `delay`, so that it finds them in
  // batches. Like EnablePolling, it also applies to the loops that start later.
  virtual void SetBatchDelay(Duration delay) = 0;

  // The sums over this loop and those that it has started. A loop that has ended, or that does not answer within 1 s,
  // contributes the values of its last answer.
  virtual Task<Metrics::Values> CollectMetrics() = 0;

  virtual std::unique_ptr<DescriptorWatcher> Watch(int descriptor) = 0;
  // Runs `function` on a worker thread. It continues if the task is cancelled, so it must own what it uses.
  virtual Task<> RunBlocking(std::function<void()> function) = 0;
  // Completes with the signal number at the next SIGINT or SIGTERM. From the first call on, these signals no longer
  // end the process, and one that arrives between calls completes the next call. Only for a process's first loop.
  virtual Task<int> WaitForTerminationSignal() = 0;
};

}  // namespace rowan
