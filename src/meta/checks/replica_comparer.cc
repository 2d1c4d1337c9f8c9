#include "meta/checks/replica_comparer.h"

#include "base/log.h"

namespace rowan {
namespace {

constexpr Duration kPollInterval = 1s;
constexpr Duration kMinRetryDelay = 1s;
constexpr Duration kMaxRetryDelay = 10min;
constexpr Duration kCallTimeout = 5s;
// How long a member may fail to answer, or take to apply the comparison's entry.
constexpr Duration kMemberTimeout = 10s;
constexpr Duration kMemberRetryDelay = 100ms;
constexpr size_t kMaxInodesPerEntry = 256;

}  // namespace

std::vector<NodeId> ListInferiorReplicas(const std::vector<ReplicaSummary>& replicas, bool is_every_member) {
  const auto get_rank = [&](const ReplicaSummary& replica) {
    const auto equal_count = std::ranges::count(replicas, replica.summary.digest,
                                                [](const ReplicaSummary& other) { return other.summary.digest; });
    return std::tuple(~replica.summary.defect_count, equal_count, replica.summary.record_count);
  };
  std::vector<NodeId> nodes;
  const auto best = std::ranges::max_element(replicas, {}, get_rank);
  for (const auto& [node, summary] : replicas) {
    if (is_every_member ? summary.digest != best->summary.digest : summary.defect_count > best->summary.defect_count) {
      nodes.push_back(node);
    }
  }
  return nodes;
}

ReplicaComparer::ReplicaComparer(NodeContext context, Shard& shard, Duration interval)
    : context_(context), shard_(shard), interval_(interval) {
  tasks_.Spawn(Run());
}

Task<> ReplicaComparer::Run() {
  Runtime& runtime = context_.runtime;
  TimePoint due_time = runtime.Now() + interval_;
  std::optional<FeatureVersion> known_version;
  Duration retry_delay = kMinRetryDelay;
  for (uint64_t snapshot_count = shard_.group().GetSentSnapshotCount();; co_await runtime.Sleep(kPollInterval)) {
    const FeatureVersion version = context_.cluster.topology().feature_version;
    // Before an upgrade, two releases may have applied the same entries.
    const std::optional<FeatureVersion> previous = std::exchange(known_version, version);
    if (previous != version && (previous || IsResultMissing())) due_time = runtime.Now();
    if (runtime.Now() < due_time && snapshot_count == shard_.group().GetSentSnapshotCount()) continue;
    snapshot_count = shard_.group().GetSentSnapshotCount();
    const Status status = co_await CompareReplicas();
    if (!status.ok()) LogWarning("shard {}: comparing the replicas: {}", shard_.group().id(), status);
    due_time = runtime.Now() + (status.ok() ? interval_ : retry_delay);
    retry_delay = status.ok() ? kMinRetryDelay : std::min(2 * retry_delay, kMaxRetryDelay);
  }
}

bool ReplicaComparer::IsResultMissing() {
  return context_.cluster.topology().HasFeatureVersion(kFeatureVersion5) ? !shard_.AreIncompleteInodesMarked()
                                                                         : !shard_.AreReplicasCompared();
}

Task<Status> ReplicaComparer::MarkIncompleteInodes(VolumeId volume) {
  const uint64_t check_id = context_.runtime.GetRandom() | 1;
  ROWAN_CO_RETURN_IF_ERROR(shard_.map_checks().StartVolumeCheck(check_id, volume));
  ROWAN_CO_RETURN_IF_ERROR(co_await FetchSummary(context_.cluster.self().id, check_id));
  ROWAN_CO_ASSIGN_OR_RETURN(std::vector<InodeId> inodes, shard_.map_checks().GetIncompleteInodes(check_id));
  if (!inodes.empty()) LogError("{} inodes of volume {} lack records on every replica", inodes.size(), volume);
  for (std::span rest(inodes); !rest.empty();) {
    const std::span batch = rest.first(std::min(rest.size(), kMaxInodesPerEntry));
    rest = rest.subspan(batch.size());
    MarkIncompleteInodesCommand command{volume, {batch.begin(), batch.end()}};
    ROWAN_CO_RETURN_IF_ERROR(co_await shard_.ProposeInTerm(term_, std::move(command)));
  }
  co_return {};
}

template <typename Request>
Task<Result<typename Request::Response>> ReplicaComparer::CallMember(NodeId node, Request request) {
  const auto& nodes = context_.cluster.topology().nodes;
  const auto found = nodes.find(node);
  if (found == nodes.end()) co_return MakeError(ErrorCode::kUnavailable, "node {} is not in the topology", node);
  const Address address = AddRouteKey(found->second.address, request.group.value());
  co_return co_await context_.rpc_client.Call(address, request, kCallTimeout);
}

Task<Result<MapSummary>> ReplicaComparer::FetchSummary(NodeId node, uint64_t comparison_id) {
  Runtime& runtime = context_.runtime;
  for (TimePoint deadline = runtime.Now() + kMemberTimeout;;) {
    const Result<std::optional<MapSummary>> response =
        node == context_.cluster.self().id
            ? co_await shard_.PollMapCheck(comparison_id)
            : co_await CallMember(node, GetReplicaSummaryRequest{shard_.group().id(), comparison_id});
    if (response.ok()) {
      if (const std::optional<MapSummary>& summary = *response) co_return *summary;
      deadline = runtime.Now() + kMemberTimeout;
    } else if (runtime.Now() >= deadline) {
      co_return MakeError(response.code(), "node {}: {}", node, response.status());
    } else {
      co_await runtime.Sleep(kMemberRetryDelay);
    }
  }
}

Task<Status> ReplicaComparer::CompareReplicas() {
  const GroupId group = shard_.group().id();
  const uint64_t id = context_.runtime.GetRandom() | 1;
  ROWAN_CO_RETURN_IF_ERROR(co_await shard_.ProposeInTerm(term_, CompareReplicasCommand{id}));
  const GroupStatus members = shard_.group().GetStatus();
  std::vector<NodeId> nodes = members.voters;
  nodes.insert(nodes.end(), members.learners.begin(), members.learners.end());
  std::vector<ReplicaSummary> replicas;
  Status absence;
  for (const NodeId node : nodes) {
    Result<MapSummary> summary = co_await FetchSummary(node, id);
    if (summary.ok()) {
      replicas.push_back({node, *std::move(summary)});
    } else {
      absence = summary.status();
    }
  }

  std::vector<NodeId> inferior_nodes = ListInferiorReplicas(replicas, absence.ok());
  if (!inferior_nodes.empty()) {
    LogError("shard {}: rebuilding the replicas of the nodes {}, which differ from a more complete one", group,
             fmt::join(inferior_nodes, ", "));
    context_.runtime.metrics().GetValue("shard_discarded_replicas_total") += inferior_nodes.size();
    // This member's own comes last, because that ends its term.
    const bool is_self_inferior = std::erase(inferior_nodes, context_.cluster.self().id) > 0;
    for (const NodeId node : inferior_nodes) std::ignore = co_await CallMember(node, DiscardReplicaRequest{group, id});
    if (is_self_inferior) shard_.map_checks().DiscardStore();
    co_return MakeError(ErrorCode::kCorrupt, "they differ");
  }
  ROWAN_CO_RETURN_IF_ERROR(absence);
  const bool has_defects = replicas.front().summary.defect_count > 0;
  if (IsResultMissing()) {
    if (has_defects) {
      ROWAN_CO_RETURN_IF_ERROR(CheckFeatureVersion(context_.cluster.topology().feature_version, kFeatureVersion5,
                                                   "marking the records that all of them lack"));
      for (const VolumeId volume : shard_.state().queries().ListVolumes()) {
        ROWAN_CO_RETURN_IF_ERROR(co_await MarkIncompleteInodes(volume));
      }
    }
    ROWAN_CO_RETURN_IF_ERROR(co_await shard_.ProposeInTerm(term_, CompareReplicasCommand{id, /*are_equal=*/true}));
  }
  LogInfo("shard {}: the replicas are equal at feature version {}", group, context_.cluster.topology().feature_version);
  ++context_.runtime.metrics().GetValue("shard_replica_comparisons_total");
  if (!has_defects) co_return {};
  co_return MakeError(ErrorCode::kCorrupt, "all of them lack the same records; run `rowan fsck`");
}

}  // namespace rowan
