#include "monitor/metric_set.h"

#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>

#include <limits>

namespace rowan {

struct MetricSet::State {
  prometheus::ClientMetric& AddMetric(const std::string& name, prometheus::MetricType type, const Labels& labels) {
    const auto [position, is_new] = family_indexes.try_emplace(name, families.size());
    if (is_new) families.push_back({.name = "rowan_" + name, .type = type});
    prometheus::ClientMetric& metric = families[position->second].metric.emplace_back();
    for (const auto& [label_name, value] : labels) metric.label.push_back({label_name, value});
    return metric;
  }

  std::vector<prometheus::MetricFamily> families;
  std::map<std::string, size_t> family_indexes;
};

MetricSet::MetricSet() : state_(std::make_unique<State>()) {}

MetricSet::~MetricSet() = default;

void MetricSet::AddValue(const std::string& name, const Labels& labels, double value) {
  if (name.ends_with("_total")) {
    state_->AddMetric(name, prometheus::MetricType::Counter, labels).counter.value = value;
  } else {
    state_->AddMetric(name, prometheus::MetricType::Gauge, labels).gauge.value = value;
  }
}

void MetricSet::AddHistogram(const std::string& name, const Labels& labels, const LatencyCounts& counts) {
  auto& histogram = state_->AddMetric(name, prometheus::MetricType::Histogram, labels).histogram;
  histogram.sample_sum = ConvertToSeconds(counts.total_latency);
  for (size_t index = 0; index < counts.bucket_counts.size(); ++index) {
    histogram.sample_count += counts.bucket_counts[index];
    // Each bucket is a time series, so only the powers of two are exported.
    if (index % 2 == 0) {
      histogram.bucket.push_back({histogram.sample_count, ConvertToSeconds(GetLatencyBucketBound(index))});
    }
  }
  histogram.bucket.push_back({histogram.sample_count, std::numeric_limits<double>::infinity()});
}

HttpResponse MetricSet::CreateResponse() const {
  return {.content_type = "text/plain; version=0.0.4; charset=utf-8",
          .body = prometheus::TextSerializer().Serialize(state_->families)};
}

}  // namespace rowan
