// The CPU time that this process, this machine and a local cluster's servers use during a benchmark.
#pragma once

#include <map>
#include <string>

#include "base/status.h"

namespace rowan {

// In seconds.
struct CpuUsage {
  double benchmark = 0;
  double machine = 0;  // Every process, and interrupts.
  double steal = 0;    // Withheld by the hypervisor.
  // By role. A process that exits during the measurement is left out.
  std::map<std::string, double> servers;
};

class CpuMeter {
 public:
  // `cluster_directory` is that of `rowan cluster up`, or empty.
  static Result<CpuMeter> Create(std::string cluster_directory);

  void Restart();
  // Since Create or Restart.
  CpuUsage GetUsage() const;

 private:
  // By role and process id.
  using ProcessSeconds = std::map<std::pair<std::string, int>, double>;

  ProcessSeconds ReadServerSeconds() const;

  std::string cluster_directory_;
  CpuUsage start_usage_;
  ProcessSeconds start_server_seconds_;
};

}  // namespace rowan
