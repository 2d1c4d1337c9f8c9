// The cluster's HTTP endpoints: the status page and its data, /metrics, /health, and /targets, which lists the nodes'
// own endpoints for Prometheus. Only /usage.json asks the cluster; the others are answered from the last sample.
//
// Only a request with the parameter `token` gets names of files and directories, which their permissions may hide.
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

  const std::string& token() const { return token_; }

 private:
  struct HistoryPoint {
    WallTime time{};
    std::optional<ServerRates> load;  // Empty if no server answered.
  };

  Task<> SamplePeriodically();
  bool HasToken(std::string_view query) const;
  Task<HttpResponse> CreateStateResponse(std::string query) const;
  Task<HttpResponse> AnswerUsageRequest(std::string query);

  Runtime& runtime_;
  ClusterSampler& sampler_;
  const std::string token_;
  std::deque<HistoryPoint> history_;
  TaskGroup tasks_;
};

}  // namespace rowan
