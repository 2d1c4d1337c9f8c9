// The cluster's HTTP endpoints: the status page and its data, /metrics, /health, and /targets, which lists the nodes'
// own endpoints for Prometheus. Only /usage.json asks the cluster; the others are answered from the last sample.
#pragma once

#include <deque>
#include <string>

#include "monitor/cluster_sampler.h"
#include "monitor/http_server.h"

namespace rowan {

class Dashboard {
 public:
  // `server` must not serve requests after this object is destroyed.
  Dashboard(Runtime& runtime, ClusterSampler& sampler, HttpServer& server);

 private:
  struct HistoryPoint {
    WallTime time{};
    std::optional<ServerRates> load;  // Empty if no server answered.
  };

  Task<> SamplePeriodically();
  HttpResponse CreateStateResponse() const;

  Runtime& runtime_;
  ClusterSampler& sampler_;
  std::deque<HistoryPoint> history_;
  TaskGroup tasks_;
};

}  // namespace rowan
