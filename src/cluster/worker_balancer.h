// Decides how many of a node's workers are in use, and which links move between them. It does no I/O.
//
// Spreading requests makes batches smaller and so costs CPU time, and a move costs a handshake and the client's leases.
// So links move only away from a saturated worker, or after the load has been low for a while (journal/workers.md).
#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "base/units.h"

namespace rowan {

struct WorkerOptions {
  // Both include the main loop. A `max_count` of 0 is half of the cores, but at most 8.
  uint32_t min_count = 1;
  uint32_t max_count = 0;
  uint32_t machine_node_count = 1;
  // The share of a core at which a worker counts as saturated.
  double saturated_utilization = 0.9;
  // How long the load must be low before fewer workers are used.
  Duration shrink_delay = 10s;
  // From this many links on, all workers stay active, and the main loop gets links only while the others are
  // busy. It is for a role whose clients start together, and whose main loop has work that no other can do. 0 is never.
  size_t crowded_link_count = 0;
  // If not 0, that holds only while those links keep the workers busy for this share of one core, together.
  double crowded_utilization = 0;
};

// False by default for a node whose share of its machine is under 4 cores. Only bulk traffic then adds workers, because
// spreading short requests there lowers the throughput (journal/workers.md).
bool ShouldSpreadShortRequests(const WorkerOptions& options, size_t core_count);

// Utilizations are shares of one core during the last interval.
struct LinkLoad {
  uint64_t link_id = 0;
  double utilization = 0;
  // Requests per second, with bytes converted to requests.
  double work_rate = 0;
  bool has_host_io = false;
  size_t pending_request_count = 0;
};

struct WorkerLoad {
  double utilization = 0;
  // Those that can move.
  std::vector<LinkLoad> links;
  bool has_waiting_requests = false;
};

struct LinkMove {
  uint64_t link_id = 0;
  size_t source_index = 0;
  size_t target_index = 0;
};

class WorkerBalancer {
 public:
  WorkerBalancer(const WorkerOptions& options, size_t core_count);

  // The workers with lower indexes get links.
  size_t active_count() const { return link_counts_.size(); }
  size_t max_count() const { return max_count_; }
  // Returns the index of the worker for a new link.
  size_t AssignLink();
  // `loads` has an element for every worker that exists, active or not. active_count() may grow beyond them.
  std::vector<LinkMove> Update(TimePoint now, std::vector<WorkerLoad> loads);
  // For when no further worker can be started at present.
  void LimitActiveCount(size_t count);

 private:
  bool UpdateIsCrowded(const std::vector<WorkerLoad>& loads);
  // Returns whether the active workers' loads should be made even.
  bool UpdateActiveCount(TimePoint now, const std::vector<WorkerLoad>& loads);

  const WorkerOptions options_;
  const size_t max_count_;
  // By active worker.
  std::vector<size_t> link_counts_;
  bool is_crowded_ = false;
  size_t crowded_interval_count_ = 0;
  size_t saturated_interval_count_ = 0;
  // The last time at which the load needed all active workers.
  TimePoint last_needed_time_;
};

}  // namespace rowan
