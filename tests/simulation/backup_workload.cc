// In revision N, one file has the pattern N across two chunks, and "marker" is a new inode whose user id is N.
#include "simulation/backup_workload.h"

#include <sys/stat.h>

#include "base/log.h"
#include "rpc/schema/backup.h"

namespace rowan {
namespace {

constexpr uint32_t kRevisionCount = 4;
constexpr ByteRange kRange{256 * kKiB - 3000, 6000};
constexpr char kMirrorName[] = "mirror";

std::vector<Address> ListMetaAddresses(SimulatedCluster& cluster) {
  std::vector<Address> addresses;
  for (const std::string& name : cluster.ListNodes(NodeKind::kMeta)) {
    addresses.push_back(cluster.GetNode(name).address);
  }
  return addresses;
}

Task<Result<uint64_t>> ReadMarker(ViewReader& reader) {
  ROWAN_CO_ASSIGN_OR_RETURN(const Attributes marker, co_await reader.RunQuery(LookupQuery{kRootInode, "marker"}));
  co_return uint64_t{marker.user_id};
}

}  // namespace

SimulatedMirror::SimulatedMirror(SimulatedCluster& cluster, uint64_t bytes_per_second)
    : rpc_client_(cluster.runtime()),
      groups_(rpc_client_, ListMetaAddresses(cluster)),
      pool_(rpc_client_, {.servers = cluster.ListEndpoints(NodeKind::kGateway), .uses_leases = false}),
      link_(receiver_.remote(), access_, SimulatedCluster::kClusterId, bytes_per_second) {}

Task<Result<MirrorResult>> SimulatedMirror::Update(VolumeId source_volume, std::string target_name) {
  if (!is_connected_) {
    ROWAN_CO_RETURN_IF_ERROR(co_await pool_.Connect());
    is_connected_ = true;
  }
  co_return co_await UpdateMirror(link_, source_volume, std::move(target_name), progress);
}

Task<> BackupWorkload::SetUp(SimulatedClient& client) {
  file_ = *co_await client.CreateFile("scene");
  scratch_file_ = *co_await client.CreateFile("scratch");
  for (uint32_t revision = 1; revision <= kRevisionCount; ++revision) {
    EXPECT_THAT(co_await CreateRevision(client, revision), IsOk());
  }
  revisions_ = {kRevisionCount};
}

Task<Status> BackupWorkload::CreateRevision(SimulatedClient& client, uint32_t revision) {
  ROWAN_CO_RETURN_IF_ERROR(co_await client.WritePattern(file_, kRange, revision));
  ROWAN_CO_RETURN_IF_ERROR(co_await client.volume().Mutate(CreateInode{kRootInode, "new", S_IFREG, 0, revision}));
  ROWAN_CO_RETURN_IF_ERROR(co_await client.volume().Mutate(RenameEntry{kRootInode, "new", kRootInode, "marker"}));
  const CreateSnapshotRequest request{volume_.group, volume_.id, std::to_string(revision)};
  co_return (co_await context_.cluster().CallVolume(request)).status();
}

Task<> BackupWorkload::RunWrite(SimulatedClient& client) {
  if (context_.CheckStatus(client, "write", (co_await client.WritePattern(scratch_file_, kRange, 1)).status())) {
    context_.CountEvent(client, "writes");
  }
}

size_t BackupWorkload::FindRevision(uint64_t revision, size_t first_index) const {
  return std::find(revisions_.begin() + first_index, revisions_.end(), revision) - revisions_.begin();
}

Task<> BackupWorkload::RunRead(SimulatedClient& client) {
  const size_t first_index = seen_index_;
  const Result<uint64_t> revision = co_await (
      context_.random().DrawBoolean() ? ReadWriteId(client.reader(), file_, kRange) : ReadMarker(client.reader()));
  if (!context_.CheckStatus(client, "read of a reverted volume", revision.status())) {
    co_return;
  }
  const size_t index = FindRevision(*revision, first_index);
  if (index == revisions_.size()) {
    co_return context_.ReportViolation(
        client, fmt::format("read revision {} after the revert to {}", *revision, revisions_[first_index]));
  }
  seen_index_ = std::max(seen_index_, index);
  context_.CountEvent(client, "reads");
}

Task<> BackupWorkload::RunReverts() {
  SimulatedCluster& cluster = context_.cluster();
  while (!context_.is_stopping) {
    revisions_.push_back(context_.random().DrawInteger(1, kRevisionCount));
    const RevertVolumeRequest request{volume_.group, volume_.id, std::to_string(revisions_.back()),
                                      fmt::format("before-{}", revisions_.size())};
    // Each attempt gets a new request id, because a shard repeats its kVolumeMoved even after the volume has returned.
    Result<Empty> begun;
    while (IsRetryable(begun.code())) {
      begun = co_await cluster.CallVolume(request);
      LogInfo("revert to {}: {}", request.name, begun.status());
    }
    // A retry may find an earlier attempt's revert, or its snapshot.
    EXPECT_THAT(begun, testing::AnyOf(IsOk(), HasCode(ErrorCode::kBusy), HasCode(ErrorCode::kAlreadyExists)));
    for (Result<BackupStatus> status; !status.ok() || status->is_reverting;) {
      co_await cluster.runtime().Sleep(context_.random().DrawDuration(1ms, 100ms));
      status = co_await cluster.CallVolume(GetBackupStatusRequest{volume_.group, volume_.id});
    }
    seen_index_ = revisions_.size() - 1;
    context_.change_acknowledged.NotifyAll();
    co_await cluster.runtime().Sleep(context_.random().DrawDuration(100ms, 4s));
  }
}

// The mirror must show one whole revision that the source has had at `first_index` or later.
Task<> BackupWorkload::CheckMirror(SimulatedMirror& mirror, size_t first_index) {
  const Result<VolumeInfo> volume = co_await mirror.pool().Call(FindVolumeRequest{kMirrorName});
  if (!volume.ok()) {
    EXPECT_TRUE(IsRetryable(volume.code())) << volume.status().ToString();
    co_return;
  }
  ViewReader reader(mirror.pool(), {volume->id});
  const Result<uint64_t> data = co_await ReadWriteId(reader, file_, kRange);
  const Result<uint64_t> marker = co_await ReadMarker(reader);
  for (const Status& status : {data.status(), marker.status()}) {
    EXPECT_TRUE(status.ok() || IsRetryable(status.code)) << status.ToString();
  }
  if (data.ok() && marker.ok()) {
    EXPECT_EQ(*data, *marker);
    EXPECT_LT(FindRevision(*data, first_index), revisions_.size());
  }
}

Task<> BackupWorkload::RunAdministrator() {
  SimulatedCluster& cluster = context_.cluster();
  TaskGroup reverts;
  reverts.Spawn(RunReverts());
  SimulatedMirror mirror(cluster);
  for (bool has_caught_up = false; !has_caught_up;) {
    co_await cluster.runtime().Sleep(context_.random().DrawDuration(100ms, 1s));
    const bool is_last = reverts.size() == 0;
    const size_t first_index = seen_index_;
    // The timeout stands for a crash of the mirror process.
    const Duration timeout = is_last ? Duration::max() : context_.random().DrawDuration(10ms, 20s);
    const auto result = co_await RunWithTimeout(cluster.runtime(), timeout, mirror.Update(volume_.id, kMirrorName));
    LogInfo("mirror update: {}", result.status());
    EXPECT_THAT(result, testing::Not(HasCode(ErrorCode::kNotPermitted)));
    if (result.ok()) {
      EXPECT_THAT(result->skipped_snapshots, testing::IsEmpty());
      co_await CheckMirror(mirror, first_index);
      has_caught_up = is_last;
    }
  }
  for (Result<Empty> deleted; !deleted.ok() && deleted.code() != ErrorCode::kNotFound;) {
    co_await cluster.runtime().Sleep(100ms);
    deleted = co_await cluster.CallCatalog(DeleteVolumeRequest{.name = kMirrorName, .is_permanent = true});
  }
}

}  // namespace rowan
