// Collects samples and formats them as Prometheus text. Names get the prefix "rowan_"; those that end in "_total" are
// counters, and the others gauges. Label values may be any text.
#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "monitor/http_server.h"
#include "rpc/schema/load.h"

namespace rowan {

class MetricSet {
 public:
  using Labels = std::map<std::string, std::string>;

  MetricSet();
  ~MetricSet();

  void AddValue(const std::string& name, const Labels& labels, double value);
  void AddHistogram(const std::string& name, const Labels& labels, const LatencyCounts& counts);
  HttpResponse CreateResponse() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace rowan
