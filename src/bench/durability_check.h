// Reads a whole volume of the peak load, and checks it against the write logs of all processes of its last load.
#pragma once

#include <string>
#include <vector>

#include "bench/failure_counter.h"
#include "rpc/schema/gateway.h"
#include "runtime/posix_runtime.h"

namespace rowan {

struct DurabilityOptions {
  TlsFiles tls;
  std::vector<Endpoint> gateways;
  std::string volume_name;
  std::vector<std::string> log_paths;
  Duration max_clock_error = 100ms;
};

struct DurabilityReport {
  uint64_t block_count = 0;
  uint64_t acknowledged_write_count = 0;
  Failures failures;
};

Result<DurabilityReport> CheckDurability(const DurabilityOptions& options);

}  // namespace rowan
