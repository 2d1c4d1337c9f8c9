// `rowan volume recall`: lists the objects of a volume or a tree, and has their shard move them to the default class.
#include "cli/volumes/recall_command.h"

#include <nlohmann/json.hpp>

#include "admin/admin_client.h"
#include "admin/clone_sources.h"
#include "admin/object_walker.h"
#include "cli/common/output.h"
#include "cli/common/volume_reference.h"
#include "cli/volumes/volume_space.h"
#include "rpc/schema/shard_admin.h"
#include "rpc/schema/storage_class.h"

namespace rowan {
namespace {

constexpr size_t kMaxConcurrentRequests = 16;
// A request without progress fails after this long, if moves have failed meanwhile.
constexpr Duration kFailureTimeout = 30s;
constexpr Duration kRetryDelay = 200ms;

struct RecallArguments {
  std::string location;

  void Declare(Command& command) {
    command.AddParameter("NAME[:PATH]", location,
                         "A volume with its snapshots, or a file or directory of NAME or of NAME@SNAPSHOT");
  }
};

class Recall {
 public:
  // `revisions` has the volumes whose objects may be cold. `total_bytes` is 0 if it is unknown.
  Recall(AdminClient& admin, GroupId shard, std::map<VolumeId, LogIndex> revisions, uint64_t total_bytes)
      : admin_(admin), shard_(shard), revisions_(std::move(revisions)), total_bytes_(total_bytes) {}

  Task<Status> AddVolume(VolumeId volume) {
    for (ListVolumeObjectsRequest request{shard_, volume}; revisions_.contains(volume);) {
      ROWAN_CO_ASSIGN_OR_RETURN(const std::vector<ObjectUsage> page, co_await admin_.groups().CallVolume(request));
      if (page.empty()) break;
      request.after = page.back().object;
      for (const ObjectUsage& usage : page) {
        if (!usage.is_forward_target) ROWAN_CO_RETURN_IF_ERROR(co_await AddObject(usage.object));
      }
    }
    co_return {};
  }

  Task<Status> AddTree(ViewReader& reader, Attributes root) {
    const ExtentVisitor add_extents = [this](const std::string&, const ExtentMap& map) -> Task<Result<bool>> {
      for (const Extent& extent : map.extents) ROWAN_CO_RETURN_IF_ERROR(co_await AddObject(extent.source.object));
      co_return true;
    };
    ROWAN_CO_RETURN_IF_ERROR(co_await VisitExtents(reader, "", root, add_extents));
    co_return error_;
  }

  // Returns the recalled bytes.
  Task<Result<uint64_t>> Finish() {
    while (!pending_objects_.empty()) co_await StartRequest(pending_objects_.begin()->first);
    co_await requests_.Join();
    progress_.Update("");
    ROWAN_CO_RETURN_IF_ERROR(error_);
    co_return recalled_bytes_;
  }

 private:
  Task<Status> AddObject(ObjectId object) {
    if (!revisions_.contains(object.volume)) co_return error_;
    std::set<ObjectId>& objects = pending_objects_[object.volume];
    objects.insert(object);
    if (objects.size() == kMaxRecalledObjectCount) co_await StartRequest(object.volume);
    co_return error_;
  }

  Task<> StartRequest(VolumeId volume) {
    const std::set<ObjectId> objects = std::move(pending_objects_.extract(volume).mapped());
    Semaphore::Permit permit = co_await request_permits_.Acquire();
    requests_.Spawn(
        RunRequest({shard_, volume, revisions_.at(volume), {objects.begin(), objects.end()}}, std::move(permit)));
  }

  Task<> RunRequest(RecallObjectsRequest request, Semaphore::Permit /*permit*/) {
    PosixRuntime& runtime = admin_.runtime();
    // An object that two requests name counts for the one that has started its move.
    std::optional<uint64_t> own_bytes;
    uint64_t counted_bytes = 0;
    while (error_.ok()) {
      const Result<RecallProgress> progress = co_await admin_.groups().CallVolume(request);
      if (!progress.ok() && !IsRetryable(progress.code())) error_ = progress.status();
      const Status& failure = progress.ok() ? progress->last_error : progress.status();
      if (progress.ok()) {
        request.is_repeated = true;
        own_bytes = own_bytes.value_or(progress->started_bytes);
        const uint64_t done_bytes = *own_bytes - std::min(*own_bytes, progress->remaining_bytes);
        if (done_bytes > counted_bytes) RecordProgress(done_bytes - std::exchange(counted_bytes, done_bytes));
        if (progress->remaining_bytes == 0) break;
      }
      if (!failure.ok()) {
        first_failure_time_ = first_failure_time_.value_or(runtime.Now());
        if (runtime.Now() > *first_failure_time_ + kFailureTimeout) error_ = failure;
      }
      if (!failure.ok() || !progress.ok()) co_await runtime.Sleep(kRetryDelay);
    }
  }

  void RecordProgress(uint64_t byte_count) {
    recalled_bytes_ += byte_count;
    first_failure_time_.reset();
    const double seconds = ConvertToSeconds(admin_.runtime().Now() - start_time_);
    progress_.Update(fmt::format("Recalled {}{}, {}/s", FormatSize(recalled_bytes_),
                                 total_bytes_ > 0 ? " of " + FormatSize(total_bytes_) : "",
                                 FormatSize(static_cast<uint64_t>(static_cast<double>(recalled_bytes_) / seconds))));
  }

  AdminClient& admin_;
  const GroupId shard_;
  const std::map<VolumeId, LogIndex> revisions_;
  const uint64_t total_bytes_;
  const TimePoint start_time_ = admin_.runtime().Now();
  std::map<VolumeId, std::set<ObjectId>> pending_objects_;
  uint64_t recalled_bytes_ = 0;
  std::optional<TimePoint> first_failure_time_;  // Since the last progress.
  Status error_;
  ProgressLine progress_;
  Semaphore request_permits_{kMaxConcurrentRequests};
  TaskGroup requests_;
};

// A clone's own objects do not include those that only its snapshots share with its ancestors.
Status AddSnapshotTrees(AdminClient& admin, const VolumeInfo& volume, Recall& recall) {
  std::set<Version> versions;
  for (const bool lists_deleted : {false, true}) {
    ROWAN_ASSIGN_OR_RETURN(const auto snapshots, admin.RunVolumeQuery(volume, ListSnapshotsQuery{lists_deleted}));
    for (const SnapshotInfo& snapshot : snapshots) versions.insert(snapshot.version);
  }
  ROWAN_ASSIGN_OR_RETURN(ServerPool* const pool, admin.GetGatewayPool());
  for (const Version version : versions) {
    ViewReader reader(*pool, {volume.id, version});
    const Result<Attributes> root = admin.runtime().Run(reader.ResolvePath(""));
    const Status status = root.ok() ? admin.runtime().Run(recall.AddTree(reader, *root)) : root.status();
    // The snapshot may have been purged since the listing.
    if (!status.ok() && status.code != ErrorCode::kStale) return status;
  }
  return {};
}

Result<uint64_t> RecallLocation(AdminClient& admin, const VolumeLocation& location) {
  ROWAN_ASSIGN_OR_RETURN(const VolumeInfo volume, admin.FindVolume(location.reference.volume_name));
  const std::string& snapshot_name = location.reference.snapshot_name;
  const bool is_whole_volume = !location.path && snapshot_name.empty();
  std::map<VolumeId, LogIndex> revisions;
  if (volume.cold_policy) revisions[volume.id] = volume.cold_policy->revision;
  // A clone reads the objects of its ancestors, which follow their own policies.
  ROWAN_ASSIGN_OR_RETURN(const std::vector<CloneOverview> clones, ListClones(admin));
  bool inherits_cold_objects = false;
  for (const CloneOverview& ancestor : ListAncestors(clones, volume.id)) {
    if (ancestor.source.cold_policy) revisions[ancestor.source.id] = ancestor.source.cold_policy->revision;
    inherits_cold_objects |= ancestor.source.cold_policy.has_value();
  }
  uint64_t total_bytes = 0;
  if (is_whole_volume && !inherits_cold_objects) {
    const VolumeSpace space = FetchVolumeSpaces(admin, {volume.group})[volume.id];
    for (const auto& [id, byte_count] : space.cold_bytes) total_bytes += byte_count;
  }

  PosixRuntime& runtime = admin.runtime();
  Recall recall(admin, volume.group, std::move(revisions), total_bytes);
  if (is_whole_volume) ROWAN_RETURN_IF_ERROR(runtime.Run(recall.AddVolume(volume.id)));
  if (!is_whole_volume || inherits_cold_objects) {
    View view{volume.id};
    if (!snapshot_name.empty()) {
      ROWAN_ASSIGN_OR_RETURN(const auto snapshots, admin.RunVolumeQuery(volume, ListSnapshotsQuery()));
      const auto snapshot = std::ranges::find(snapshots, snapshot_name, &SnapshotInfo::name);
      if (snapshot == snapshots.end()) {
        return MakeError(ErrorCode::kNotFound, "there is no snapshot {:?}", snapshot_name);
      }
      view.snapshot = snapshot->version;
    }
    ROWAN_ASSIGN_OR_RETURN(ServerPool* const pool, admin.GetGatewayPool());
    ViewReader reader(*pool, view);
    ROWAN_ASSIGN_OR_RETURN(const Attributes root, runtime.Run(reader.ResolvePath(location.path.value_or(""))));
    // An absolute target depends on where a host has mounted the volume.
    if (S_ISLNK(root.mode)) {
      return MakeError(ErrorCode::kInvalidArgument, "it is a symlink, which has no data; name its target instead");
    }
    ROWAN_RETURN_IF_ERROR(runtime.Run(recall.AddTree(reader, root)));
  }
  if (is_whole_volume && inherits_cold_objects) ROWAN_RETURN_IF_ERROR(AddSnapshotTrees(admin, volume, recall));
  return runtime.Run(recall.Finish());
}

Status RunRecall(const GlobalOptions& options, const RecallArguments& arguments) {
  ROWAN_ASSIGN_OR_RETURN(const VolumeLocation location, ParseVolumeLocation(arguments.location));
  ROWAN_ASSIGN_OR_RETURN(const auto admin, AdminClient::Open(options));
  ROWAN_RETURN_IF_ERROR(CheckFeatureVersion(admin->topology().feature_version, kFeatureVersion5, "`volume recall`"));
  const Result<uint64_t> byte_count = RecallLocation(*admin, location);
  if (!byte_count.ok()) {
    return MakeError(byte_count.code(), "cannot recall {:?}: {}", arguments.location, byte_count.status());
  }
  PrintResult(options, {{"name", location.reference.volume_name}, {"recalled_bytes", *byte_count}},
              fmt::format("Recalled {}. All data of {:?} is in the default class, and stays there for at least a week.",
                          FormatSize(*byte_count), arguments.location));
  return {};
}

}  // namespace

void AddRecallCommand(Command& volume_group) {
  volume_group.AddCommand("recall", "Bring archived data back to the default storage class", RunRecall);
}

}  // namespace rowan
