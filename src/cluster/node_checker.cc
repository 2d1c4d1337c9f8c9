#include "cluster/node_checker.h"

#include <algorithm>
#include <map>

#include "cluster/link_sample.h"
#include "cluster/slow_nodes.h"
#include "rpc/packet_loss.h"
#include "rpc/schema/move_space.h"
#include "rpc/schema/relay.h"
#include "runtime/disk.h"
#include "runtime/space_reserve.h"

namespace rowan {
namespace {

constexpr char kProbePath[] = "disk_probe";
constexpr Duration kDiskCheckInterval = 10s;
constexpr Duration kStallThreshold = 1500ms;
// The test for packet loss takes 100 probes, so it runs only for a link that has stalled within this time.
constexpr Duration kMaxStallAge = 1min;
// For each check. Overload stalls all links at once, and the check must not add to it.
constexpr size_t kMaxLossTestCount = 1;
constexpr size_t kMaxSuspectedLinkCount = 8;
constexpr size_t kMaxTimedProbeCount = 56;
// The probe overwrites its file, which succeeds on a full disk.
constexpr uint64_t kMinAvailableBytes = 64 * kKiB;

bool HasLatelyStalled(const RpcClient& rpc_client, const Address& address) {
  const TimePoint stall_time = rpc_client.GetLastStallTime(address);
  return stall_time != TimePoint() && rpc_client.runtime().Now() <= stall_time + kMaxStallAge;
}

Task<Status> ProbeDisk(Disk& disk) {
  ROWAN_CO_ASSIGN_OR_RETURN(const DiskSpace space, co_await disk.GetSpace());
  if (space.available_bytes < kMinAvailableBytes) co_return MakeError(ErrorCode::kNoSpace);
  ROWAN_CO_ASSIGN_OR_RETURN(const std::unique_ptr<File> file,
                            co_await disk.OpenFile(kProbePath, Disk::OpenMode::kCreateIfMissing));
  co_return co_await file->Write(0, Buffer::Copy("probe\n"), Durability::kSynced);
}

Task<Result<uint64_t>> MeasureAvailableBytes(Disk& disk) {
  ROWAN_CO_ASSIGN_OR_RETURN(const DiskSpace space, co_await disk.GetSpace());
  co_return space.available_bytes - std::min(space.available_bytes, ComputeHeadroomBytes(space));
}

}  // namespace

NodeChecker::NodeChecker(NodeContext context)
    : context_(context), disk_check_(context.runtime, kDiskCheckInterval, [this] { return CheckDisk(); }) {
  context_.rpc_server.Register(this, &NodeChecker::HandleCheck);
  context_.rpc_server.Register<ProbeRequest>(
      [](const PeerIdentity&, ProbeRequest) -> Task<Result<Empty>> { co_return Empty(); });
  context_.rpc_server.Register<GetAvailableDiskBytesRequest>([this](const PeerIdentity&, GetAvailableDiskBytesRequest) {
    return MeasureAvailableBytes(context_.runtime.disk());
  });
}

std::optional<Problem> NodeChecker::FindDiskProblem() const {
  std::string description;
  if (const Duration duration = disk_check_.GetRunDuration(); duration >= kStallThreshold) {
    description =
        fmt::format("its disk has not completed a write for {:.0f} s; check the device, or thaw the file system",
                    ConvertToSeconds(duration));
  } else if (disk_status_.code == ErrorCode::kNoSpace) {
    description = "its disk is full; free space on the file system of its data directory";
  } else if (!disk_status_.ok()) {
    description = fmt::format("cannot write to its disk ({}); repair or replace the disk", disk_status_);
  } else {
    return std::nullopt;
  }
  return Problem{Severity::kDegraded, std::move(description)};
}

// The margin lets a probe that begins just after this call reach the threshold.
Task<> NodeChecker::RefreshDiskProblem() { return disk_check_.Refresh(kStallThreshold + 100ms); }

Task<> NodeChecker::CheckDisk() { disk_status_ = co_await ProbeDisk(context_.runtime.disk()); }

Task<Result<NodeCheck>> NodeChecker::HandleCheck(const PeerIdentity& /*peer*/, CheckNodeRequest /*request*/) {
  NodeCheck check;
  TaskGroup probes;
  probes.Spawn(RefreshDiskProblem());
  probes.Spawn(context_.cluster.RefreshReport(/*is_check=*/true));
  const NodeKind kind = context_.cluster.self().kind;
  if (kind == NodeKind::kGateway || kind == NodeKind::kSite) probes.Spawn(ProbeLinks(check));
  co_await probes.Join();
  check.report = context_.cluster.CreateReport();
  // Without a topology, a store cannot tell what it lacks.
  if (!context_.cluster.is_topology_confirmed()) {
    check.report.AddProblem(Severity::kDegraded, "has not reached the catalog yet");
  }
  co_return check;
}

std::vector<NodeId> NodeChecker::ListSuspectedLinks() const {
  const Topology& topology = context_.cluster.topology();
  const auto get_stall_time = [&](NodeId id) {
    return context_.rpc_client.GetLastStallTime(topology.nodes.at(id).address);
  };
  std::vector<NodeId> targets = ListLinkTargets(topology);
  std::erase_if(targets, [&](NodeId id) {
    const Address& address = topology.nodes.at(id).address;
    const bool is_still_stalled = get_stall_time(id) > context_.rpc_client.GetLastReceiveTime(address);
    return !unreachable_nodes_.contains(id) && !is_still_stalled && !HasLatelyStalled(context_.rpc_client, address);
  });
  std::ranges::sort(targets, std::greater(), get_stall_time);
  return targets;
}

Task<> NodeChecker::ProbeLinks(NodeCheck& check) {
  const Topology& topology = context_.cluster.topology();
  // The value says whether the link may be tested for packet loss.
  std::map<NodeId, bool> targets;
  for (const NodeId id : ListSuspectedLinks()) {
    if (targets.size() < kMaxSuspectedLinkCount) targets.emplace(id, targets.size() < kMaxLossTestCount);
  }
  for (const NodeId id : SampleLinkTargets(topology, context_.cluster.self(), check_count_++)) {
    targets.emplace(id, false);
  }
  TaskGroup probes;
  for (const auto& [id, tests_loss] : targets) {
    // The diagnosis takes medians, so many links need few probes each.
    const size_t max_probe_count = std::clamp<size_t>(kMaxTimedProbeCount / targets.size(), 1, 8);
    probes.Spawn(ProbeLink(topology.nodes.at(id), max_probe_count, tests_loss, check));
  }
  co_await probes.Join();
  unreachable_nodes_ = check.unreachable_nodes;
}

// One failure proves nothing: calls fail at once for a moment after a node has restarted.
Task<> NodeChecker::ProbeLink(NodeInfo node, size_t max_probe_count, bool tests_loss, NodeCheck& check) {
  constexpr int kAttemptCount = 2;
  constexpr Duration kRetryDelay = 200ms;
  Runtime& runtime = context_.runtime;
  const TimePoint start_time = runtime.Now();
  for (int attempt = 0; attempt < kAttemptCount; ++attempt) {
    if (attempt > 0) co_await runtime.Sleep(kRetryDelay);
    std::ignore = co_await context_.rpc_client.Call(node.address, ProbeRequest{},
                                                    (kNodeCheckDuration - kRetryDelay) / kAttemptCount);
    if (context_.rpc_client.GetLastReceiveTime(node.address) < start_time) continue;
    const Duration time =
        co_await MeasureShortestRoundTrip(node.address, max_probe_count, start_time + kNodeCheckDuration);
    if (time < kNodeCheckDuration) check.round_trip_times[node.id] = time;
    // A queue at either end explains a stall, and the test would add to it.
    const bool has_queue = time > 2 * context_.rpc_client.GetRoundTripTime(node.address) + kToleratedRoundTripTime / 4;
    if (tests_loss && !has_queue && co_await HasPacketLoss(node.address, start_time + kNodeCheckDuration)) {
      check.lossy_nodes.insert(node.id);
    }
    co_return;
  }
  check.unreachable_nodes.insert(node.id);
}

Task<bool> NodeChecker::HasPacketLoss(Address address, TimePoint deadline) {
  const TimePoint now = context_.runtime.Now();
  if (!HasLatelyStalled(context_.rpc_client, address) || now >= deadline) co_return false;
  const Result<size_t> lost_count = co_await CountLostProbes(
      context_.rpc_client, std::move(address), context_.rpc_client.EncodeRequest(ProbeRequest{}), deadline - now);
  co_return lost_count.ok() && *lost_count >= kMinLostProbeCount;
}

Task<Duration> NodeChecker::MeasureShortestRoundTrip(Address address, size_t max_probe_count, TimePoint deadline) {
  Duration shortest_time = kNodeCheckDuration;
  for (size_t count = 0; count < max_probe_count && shortest_time > kToleratedRoundTripTime / 4; ++count) {
    const Result<Duration> time =
        co_await MeasureRoundTripTime(context_.rpc_client, address, deadline - context_.runtime.Now());
    if (!time.ok()) break;
    shortest_time = std::min(shortest_time, *time);
  }
  co_return shortest_time;
}

}  // namespace rowan
