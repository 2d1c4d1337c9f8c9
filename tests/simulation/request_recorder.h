// Keeps a sample of the requests that meta servers receive, so that a fault can deliver them again much later, as a
// retransmission on an abandoned connection does.
//
// A commit is kept only once its response shows a final result for every mutation. A gateway reports a definite failure
// when every attempt has been refused (I3), so the replay of a refused one is an attempt that no network can make.
#pragma once

#include <map>
#include <vector>

#include "rpc/frame.h"
#include "simulation/random_source.h"
#include "simulator/simulator.h"

namespace rowan {

class RequestRecorder {
 public:
  explicit RequestRecorder(RandomSource random) : random_(random) {}

  // Records the connections that are opened from now on. The recorder must outlive `simulator`.
  void Observe(Simulator& simulator);
  // A few requests of each method, so that the rare ones are as likely as the frequent.
  std::vector<Frame> DrawRequests();

 private:
  struct Sample {
    uint64_t request_count = 0;
    std::vector<Frame> frames;
  };

  // By call id, the commits of one connection that have no response yet.
  using PendingCommits = std::map<uint64_t, Frame>;

  void ObserveFrame(const Frame& frame, PendingCommits& pending_commits);
  void RecordRequest(const Frame& frame);

  RandomSource random_;
  std::map<uint16_t, Sample> samples_;  // By method id.
};

}  // namespace rowan
