#include "monitor/load_rates.h"

#include <numeric>

namespace rowan {
namespace {

template <typename Key>
LoadCounters GetCounters(const std::map<Key, LoadCounters>& counters, const Key& key) {
  const auto found = counters.find(key);
  return found != counters.end() ? found->second : LoadCounters();
}

template <typename Key>
void AddKeyedRates(const std::map<Key, LoadCounters>& previous, const std::map<Key, LoadCounters>& current,
                   double seconds, std::map<Key, LoadRates>& rates) {
  for (const auto& [key, counters] : current) {
    AddRates(GetCounters(previous, key), counters, seconds, rates[key]);
  }
}

uint64_t GetBucketCount(const LoadReport& report, size_t kind_index, size_t bucket_index) {
  if (kind_index >= report.latencies.size()) return 0;
  const std::vector<uint64_t>& counts = report.latencies[kind_index].bucket_counts;
  return bucket_index < counts.size() ? counts[bucket_index] : 0;
}

}  // namespace

void AddRates(const LoadCounters& previous, const LoadCounters& current, double seconds, LoadRates& rates) {
  const auto get_rate = [&](uint64_t LoadCounters::* field) {
    return static_cast<double>(current.*field - previous.*field) / seconds;
  };
  rates.reads += get_rate(&LoadCounters::read_count);
  rates.read_bytes += get_rate(&LoadCounters::read_bytes);
  rates.writes += get_rate(&LoadCounters::write_count);
  rates.written_bytes += get_rate(&LoadCounters::written_bytes);
  rates.metadata_requests += get_rate(&LoadCounters::metadata_count);
  rates.errors += get_rate(&LoadCounters::error_count);
}

std::optional<Duration> ServerRates::GetPercentile(LoadKind kind, double percent) const {
  const auto& counts = bucket_counts[static_cast<size_t>(kind)];
  double rank = static_cast<double>(std::reduce(counts.begin(), counts.end())) * percent / 100;
  for (size_t index = 0; index < counts.size(); ++index) {
    const auto count = static_cast<double>(counts[index]);
    if (count > 0 && rank <= count) {
      const Duration lower_bound = index == 0 ? Duration::zero() : GetLatencyBucketBound(index - 1);
      return lower_bound + std::chrono::round<Duration>((GetLatencyBucketBound(index) - lower_bound) * (rank / count));
    }
    rank -= count;
  }
  return std::nullopt;
}

void ClusterRates::AddInterval(const std::string& server_name, const LoadReport& previous, const LoadReport& current) {
  const LoadReport initial{.time = current.start_time};
  const LoadReport& base = previous.start_time == current.start_time ? previous : initial;
  const double seconds = ConvertToSeconds(current.time - base.time);
  if (seconds <= 0) return;
  for (ServerRates* load : {&total, &servers[server_name]}) {
    AddRates(base.total, current.total, seconds, load->rates);
    for (size_t kind = 0; kind < kLoadKindNames.size(); ++kind) {
      for (size_t index = 0; index < kLatencyBucketCount; ++index) {
        load->bucket_counts[kind][index] += GetBucketCount(current, kind, index) - GetBucketCount(base, kind, index);
      }
    }
  }
  AddKeyedRates(base.volumes, current.volumes, seconds, volumes);
  AddKeyedRates(base.volumes, current.volumes, /*seconds=*/1, volume_totals);
  AddKeyedRates(base.clients, current.clients, seconds, clients);
  if (base.host_reset_count != current.host_reset_count) return;
  const std::map<uint32_t, LoadCounters> no_users;
  for (const auto& [host, current_users] : current.hosts) {
    const auto found = base.hosts.find(host);
    const auto& base_users = found != base.hosts.end() ? found->second : no_users;
    for (const auto& [user_id, counters] : current_users) {
      for (LoadRates* rates : {&hosts[host], &users[user_id]}) {
        AddRates(GetCounters(base_users, user_id), counters, seconds, *rates);
      }
    }
  }
}

}  // namespace rowan
