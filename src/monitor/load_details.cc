#include "monitor/load_details.h"

#include "rpc/schema/load_details.h"

namespace rowan {
namespace {

constexpr Duration kCallTimeout = 900ms;
// Bounds the work of a shard's leader for one interval. With more inodes, an evenly spaced part stands for all.
constexpr size_t kMaxInodesPerShard = 4 * kMaxDirectoryPathCount;

using InodeCounters = std::map<InodeInView, LoadCounters>;

Task<> ReadServer(RpcClient& rpc_client, Address address, Duration duration, InodeCounters& inodes,
                  LoadDetails& details) {
  const auto samples = co_await rpc_client.Call(address, ListRequestSamplesRequest{duration}, kCallTimeout);
  if (!samples.ok()) co_return;
  for (const RequestSample& sample : *samples) {
    AddRequests(sample.kind, sample.request_count, sample.byte_count * sample.request_count, inodes[sample.subject]);
  }
  const auto reports = co_await rpc_client.Call(address, ListJobLoadsRequest{}, kCallTimeout);
  if (!reports.ok()) co_return;
  for (const ReportJobLoadRequest& report : *reports) {
    for (const auto& [name, counters] : report.jobs) {
      AddRates({}, counters, ConvertToSeconds(report.duration), details.jobs[name]);
    }
  }
}

Task<> ReadDirectories(ClusterSampler& sampler, GroupInfo shard, const InodeCounters& inodes, Duration duration,
                       LoadDetails& details) {
  std::map<VolumeId, std::string> volume_names;
  for (const auto& [name, volume] : sampler.live_volumes()) {
    if (volume.group == shard.id && !volume.is_block) volume_names[volume.id] = name;
  }
  std::vector<InodeInView> subjects;
  for (const auto& [subject, counters] : inodes) {
    if (volume_names.contains(subject.view.volume)) subjects.push_back(subject);
  }
  // The busiest come first, so the spacing omits only inodes with few samples.
  const auto get_count = [&](const InodeInView& subject) {
    const LoadCounters& counters = inodes.at(subject);
    return counters.read_count + counters.write_count + counters.metadata_count;
  };
  std::ranges::sort(subjects, std::greater(), get_count);
  const size_t tail_stride = subjects.size() / kMaxInodesPerShard + 1;
  for (size_t index = 0, stride = 1; index < subjects.size(); stride = tail_stride) {
    FindDirectoryPathsRequest request{shard.id};
    for (; index < subjects.size() && request.inodes.size() < kMaxDirectoryPathCount; index += stride) {
      request.inodes.push_back(subjects[index]);
    }
    const auto paths = co_await sampler.GetShardClient(shard).Call(request, kCallTimeout);
    if (!paths.ok() || paths->size() != request.inodes.size()) co_return;
    for (size_t path_index = 0; path_index < paths->size(); ++path_index) {
      const InodeInView& subject = request.inodes[path_index];
      const std::string& path = (*paths)[path_index];
      const std::string name =
          fmt::format("{}:{}", volume_names[subject.view.volume], path.empty() ? "(removed)" : path);
      AddRates({}, inodes.at(subject), ConvertToSeconds(duration) / static_cast<double>(stride),
               details.directories[name]);
    }
  }
}

}  // namespace

Task<LoadDetails> ReadLoadDetails(RpcClient& rpc_client, ClusterSampler& sampler, Duration interval) {
  const Duration duration = std::min(interval, kMaxSampledDuration);
  const ClusterSample& sample = sampler.sample();
  LoadDetails details;
  InodeCounters inodes;
  TaskGroup tasks;
  for (const NodeStatus& node : sample.status.nodes) {
    if (sample.load.servers.contains(node.info.name)) {
      tasks.Spawn(ReadServer(rpc_client, node.info.address, duration, inodes, details));
    }
  }
  co_await tasks.Join();
  for (const GroupOverview& group : sample.status.groups) {
    tasks.Spawn(ReadDirectories(sampler, group.info, inodes, duration, details));
  }
  co_await tasks.Join();
  co_return details;
}

}  // namespace rowan
