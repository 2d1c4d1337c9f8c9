#include "cluster/node_checker.h"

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
// The probe overwrites its file, which succeeds on a full disk.
constexpr uint64_t kMinAvailableBytes = 64 * kKiB;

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
  const auto serves_clients = [](NodeKind kind) { return kind == NodeKind::kGateway || kind == NodeKind::kSite; };
  for (const auto& [id, node] : context_.cluster.topology().nodes) {
    if (!serves_clients(context_.cluster.self().kind) || serves_clients(node.kind)) continue;
    if (node.is_live && node.state != NodeState::kRemoved) probes.Spawn(ProbeLink(node, check));
  }
  co_await probes.Join();
  check.report = context_.cluster.CreateReport();
  // Without a topology, a store cannot tell what it lacks.
  if (!context_.cluster.is_topology_confirmed()) {
    check.report.AddProblem(Severity::kDegraded, "has not reached the catalog yet");
  }
  co_return check;
}

// One failure proves nothing: calls fail at once for a moment after a node has restarted.
Task<> NodeChecker::ProbeLink(NodeInfo node, NodeCheck& check) {
  constexpr int kAttemptCount = 2;
  constexpr Duration kRetryDelay = 200ms;
  Runtime& runtime = context_.runtime;
  const TimePoint start_time = runtime.Now();
  for (int attempt = 0; attempt < kAttemptCount; ++attempt) {
    if (attempt > 0) co_await runtime.Sleep(kRetryDelay);
    std::ignore = co_await context_.rpc_client.Call(node.address, ProbeRequest{},
                                                    (kNodeCheckDuration - kRetryDelay) / kAttemptCount);
    if (context_.rpc_client.GetLastReceiveTime(node.address) < start_time) continue;
    const Duration time = co_await MeasureShortestRoundTrip(node.address, start_time + kNodeCheckDuration);
    if (time < kNodeCheckDuration) check.round_trip_times[node.id] = time;
    if (co_await HasPacketLoss(node.address, start_time + kNodeCheckDuration)) check.lossy_nodes.insert(node.id);
    co_return;
  }
  check.unreachable_nodes.insert(node.id);
}

Task<bool> NodeChecker::HasPacketLoss(Address address, TimePoint deadline) {
  const TimePoint now = context_.runtime.Now();
  const TimePoint stall_time = context_.rpc_client.GetLastStallTime(address);
  if (stall_time == TimePoint() || now > stall_time + kMaxStallAge || now >= deadline) co_return false;
  const Result<size_t> lost_count = co_await CountLostProbes(
      context_.rpc_client, std::move(address), context_.rpc_client.EncodeRequest(ProbeRequest{}), deadline - now);
  co_return lost_count.ok() && *lost_count >= kMinLostProbeCount;
}

Task<Duration> NodeChecker::MeasureShortestRoundTrip(Address address, TimePoint deadline) {
  constexpr int kMaxProbeCount = 8;
  Duration shortest_time = kNodeCheckDuration;
  for (int count = 0; count < kMaxProbeCount && shortest_time > kToleratedRoundTripTime / 4; ++count) {
    const Result<Duration> time =
        co_await MeasureRoundTripTime(context_.rpc_client, address, deadline - context_.runtime.Now());
    if (!time.ok()) break;
    shortest_time = std::min(shortest_time, *time);
  }
  co_return shortest_time;
}

}  // namespace rowan
