#include "cluster/load_meter.h"

namespace rowan {
namespace {

bool IsServiceFailure(ErrorCode code) {
  if (code == ErrorCode::kRecallNeeded || code == ErrorCode::kUploadMissing) return false;
  return IsRetryable(code) || code == ErrorCode::kCorrupt || code == ErrorCode::kIoError || code == ErrorCode::kNoSpace;
}

void AddSample(const LoadMeter::Sample& sample, bool is_failure, LoadCounters& counters) {
  if (is_failure) {
    ++counters.error_count;
  } else {
    AddRequests(sample.kind, /*request_count=*/1, sample.byte_count, counters);
  }
}

template <typename Key>
LoadCounters& FindCounters(absl::flat_hash_map<Key, LoadCounters>& counters, const Key& key, bool may_insert) {
  if (const auto found = counters.find(key); found != counters.end()) return found->second;
  return may_insert && counters.size() < LoadMeter::kMaxKeyCount ? counters[key] : counters[Key()];
}

}  // namespace

void AddLoadReport(const LoadReport& part, LoadReport& sum) {
  AddCounters(part.total, sum.total);
  sum.waiting_request_count += part.waiting_request_count;
  for (const auto& [volume, counters] : part.volumes) AddCounters(counters, sum.volumes[volume]);
  for (const auto& [client, counters] : part.clients) AddCounters(counters, sum.clients[client]);
  for (const auto& [host, users] : part.hosts) {
    for (const auto& [user_id, counters] : users) AddCounters(counters, sum.hosts[host][user_id]);
  }
  sum.host_reset_count += part.host_reset_count;
  for (size_t kind = 0; kind < kLoadKindNames.size(); ++kind) {
    sum.latencies[kind].total_latency += part.latencies[kind].total_latency;
    for (size_t bucket = 0; bucket < kLatencyBucketCount; ++bucket) {
      sum.latencies[kind].bucket_counts[bucket] += part.latencies[kind].bucket_counts[bucket];
    }
  }
}

LoadMeter::LoadMeter(Runtime& runtime)
    : runtime_(runtime),
      start_time_(runtime.Now()),
      latencies_(kLoadKindNames.size(), {std::vector<uint64_t>(kLatencyBucketCount)}) {}

void LoadMeter::Record(const PeerIdentity& peer, const Sample& sample, ErrorCode outcome, Duration latency) {
  LatencyCounts& counts = latencies_[static_cast<size_t>(sample.kind)];
  ++counts.bucket_counts[FindLatencyBucket(latency)];
  counts.total_latency += latency;
  const bool is_ok = outcome == ErrorCode::kOk;
  const bool is_failure = !is_ok && IsServiceFailure(outcome);
  const Sample counted{sample.kind, sample.volume, is_ok ? sample.byte_count : 0};
  AddSample(counted, is_failure, total_);
  // Only a success proves that the volume exists.
  AddSample(counted, is_failure, FindCounters(volumes_, sample.volume, /*may_insert=*/is_ok));
  AddSample(counted, is_failure, FindCounters(clients_, peer.name, /*may_insert=*/true));
  // Hosts and users come and go, so old ones must not keep new ones out.
  if (host_user_count_ == kMaxKeyCount) {
    hosts_.clear();
    host_user_count_ = 0;
    ++host_reset_count_;
  }
  const auto [user, is_new] = hosts_[peer.host_name].try_emplace(sample.user_id);
  host_user_count_ += is_new ? 1 : 0;
  AddSample(counted, is_failure, user->second);
}

LoadMeter::Sample LoadMeter::Describe(const QueryRequest& request) {
  const View view = request.query.view;
  return {.kind = LoadKind::kQuery,
          .volume = view.volume,
          .snapshot = view.snapshot,
          .inode = GetProperties(request.query.query).inode};
}

LoadMeter::Sample LoadMeter::Describe(const MutateRequest& request) {
  const auto get_inode = [](const auto& operation) {
    if constexpr (requires { operation.directory; }) {
      return operation.directory;
    } else if constexpr (requires { operation.inode; }) {
      return operation.inode;
    } else {
      const OperationTargets targets = operation.GetProperties().targets;
      return targets.empty() ? InodeId() : targets.back().inode;
    }
  };
  return {.kind = request.GetDataSize() == 0 ? LoadKind::kMetadataChange : LoadKind::kWrite,
          .volume = request.mutation.volume,
          .byte_count = request.GetDataSize(),
          .inode = std::visit(get_inode, request.mutation.operation)};
}

LoadReport LoadMeter::CreateReport() const {
  return {start_time_.time_since_epoch(),     runtime_.Now().time_since_epoch(),  total_,           latencies_,
          {volumes_.begin(), volumes_.end()}, {clients_.begin(), clients_.end()},
          /*waiting_request_count=*/0,        {hosts_.begin(), hosts_.end()},     host_reset_count_};
}

}  // namespace rowan
