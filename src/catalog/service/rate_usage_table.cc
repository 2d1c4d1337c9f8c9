#include "catalog/service/rate_usage_table.h"

#include <array>

#include "rpc/schema/rate_limit_names.h"

namespace rowan {
namespace {

// After this time, the share of a dead server is free for the others.
constexpr Duration kReportLifetime = 2s;
constexpr std::array kUsageFields{&RateUsage::used_share, &RateUsage::server_count, &RateUsage::delaying_server_count};

}  // namespace

RateUsages& RateUsageTable::SelectSums(const std::string& name) {
  return name.starts_with(kHostLimitPrefix) ? host_sums_ : sums_;
}

RateUsages RateUsageTable::ExchangeUsage(NodeId node, RateUsages usages, TimePoint now) {
  std::erase_if(reports_, [&](const auto& entry) {
    if (entry.first != node && now < entry.second.time + kReportLifetime) return false;
    for (const auto& [name, usage] : entry.second.usages) {
      RateUsages& sums = SelectSums(name);
      RateUsage& sum = sums.at(name);
      for (const auto field : kUsageFields) sum.*field -= usage.*field;
      if (sum.server_count == 0) sums.erase(name);
    }
    return true;
  });
  RateUsages others = sums_;
  for (auto& [name, usage] : usages) {
    usage.server_count = 1;
    RateUsage& sum = SelectSums(name)[name];
    if (sum.server_count > 0) others.emplace(name, sum);
    for (const auto field : kUsageFields) sum.*field += usage.*field;
  }
  if (!usages.empty()) reports_[node] = {now, std::move(usages)};
  return others;
}

}  // namespace rowan
