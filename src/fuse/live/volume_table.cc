#include "fuse/live/volume_table.h"

#include <absl/cleanup/cleanup.h>
#include <absl/container/flat_hash_set.h>

#include "base/checksum.h"
#include "base/log.h"
#include "client/read/granted_paths.h"
#include "fuse/immutable/snapshot_file_system.h"

namespace rowan {
namespace {

// Half of the indexes stay free, which keeps the probing short.
constexpr size_t kMaxVolumeCount = NodeMap::kVolumeIndexLimit / 2;
constexpr Duration kMinSweepInterval = 10ms;
constexpr Duration kMaxSweepInterval = 1s;
// Volumes that have been idle for this long share one cache budget.
constexpr Duration kMinTrimmedIdleTime = 2s;
constexpr Duration kTransitionShutdownTimeout = 3s;

Task<Status> CloseAttachment(VolumeTable::Attachment argument) {
  // A parameter would outlive the completion, and with it the retained records.
  VolumeTable::Attachment attachment = std::move(argument);
  attachment.transactions.reset();
  attachment.client->mutation_journal().SetRequestFilter(nullptr);
  Status status = co_await attachment.file_system->Shutdown();
  // A session that cannot be closed expires by itself.
  if (const Status close_status = co_await attachment.client->Close(); !close_status.ok()) {
    LogWarning("cannot close the session on volume {:?}: {}", attachment.client->volume().name, close_status);
  }
  co_return status;
}

// A request that waits for a detachment only needs it to be over.
Task<Status> LogDetachmentError(std::string volume_name, Task<Status> detachment) {
  if (const Status status = co_await detachment; !status.ok()) {
    LogWarning("error while detaching volume {:?}: {}", volume_name, status);
  }
  co_return Status{};
}

Task<> RunTransition(VolumeTable::Volume& volume, Task<Status> transition) {
  Status status = co_await transition;
  std::exchange(volume.transition, std::nullopt).value_or(Future<Status>()).Set(std::move(status));
}

// A volume never reuses an inode number, but the node ids also depend on the mounted directory.
uint32_t ComputeSourceGeneration(ClusterId cluster, VolumeId volume, InodeId mounted_directory) {
  return static_cast<uint32_t>(
      ComputeChecksum(fmt::format("{} {} {}", cluster.value(), volume.value(), mounted_directory.value())));
}

// For a grant that now has another path. The attachment's node ids depend on the directory, so it must end first.
void ChangeMountedDirectory(VolumeTable::Volume& volume, InodeId directory) {
  if (volume.state.is_attached || volume.transition) {
    volume.needs_new_session = true;
  } else {
    volume.state.mounted_directory = directory;
    ++volume.state.root_generation;
  }
}

}  // namespace

VolumeTable::VolumeTable(FuseConnection& connection, ServerPool& pool, SnapshotFileSystem& snapshots,
                         LiveMountOptions options, VolumeClientOptions client_options)
    : connection_(connection),
      pool_(pool),
      snapshots_(snapshots),
      options_(std::move(options)),
      client_options_(std::move(client_options)),
      views_(connection.retained_memory(), [&connection](uint64_t node) { return connection.IsNodeCached(node); }) {}

VolumeTable::~VolumeTable() { snapshots_.pins().Stop(); }

Task<Status> VolumeTable::Start() {
  for (RetainedRecord& record : connection_.retained_memory().TakeInheritedRecords(RecordKind::kMountedVolume)) {
    const auto state = record.Load<RetainedVolume>();
    Volume& volume = InsertVolume(state, std::move(record));
    if (state.is_attached) {
      ROWAN_CO_RETURN_IF_ERROR(co_await Attach(volume));
    }
  }
  snapshots_.pins().Start(std::bind_front(&VolumeTable::FindClient, this));
  if (options_.has_all_volumes) {
    sweeps_.Spawn(RunSweeps());
  } else if (volumes_.empty()) {
    co_return co_await Attach(InsertVolume({.name = client_options_.volume_name, .creation_stamps = CreationStamps()}));
  }
  co_return Status{};
}

VolumeTable::Volume& VolumeTable::InsertVolume(const RetainedVolume& state, std::optional<RetainedRecord> record) {
  RetainedMemory& memory = connection_.retained_memory();
  if (!record) {
    record.emplace(&memory, RecordKind::kMountedVolume).Store(state);
  }
  return volumes_.emplace(state.index, Volume{state, *std::move(record), memory.GetScope(state.index), views_})
      .first->second;
}

// It follows from the id unless two volumes collide, so inode numbers are the same on every host and after a remount.
uint32_t VolumeTable::ChooseIndex(VolumeId id) const {
  for (uint64_t candidate = id.value();; ++candidate) {
    const uint32_t index = candidate % NodeMap::kVolumeIndexLimit;
    const auto found = volumes_.find(index);
    if (index != 0 && (found == volumes_.end() || found->second.state.id == id)) {
      return index;
    }
  }
}

Result<VolumeTable::Volume*> VolumeTable::AddVolume(const VolumeInfo& info) {
  const uint32_t index = ChooseIndex(info.id);
  if (const auto found = volumes_.find(index); found != volumes_.end()) {
    Volume& volume = found->second;
    volume.state.name = info.name;  // `volume restore` can change it.
    if (volume.state.mounted_directory != GetGrantedRoot(info)) ChangeMountedDirectory(volume, GetGrantedRoot(info));
    volume.record.Store(volume.state);
    return &volume;
  }
  if (volumes_.size() >= kMaxVolumeCount) {
    return MakeError(ErrorCode::kIoError, "cannot add volume {:?}: this mount has already seen {} volumes", info.name,
                     kMaxVolumeCount);
  }
  return &InsertVolume(
      {.index = index,
       .id = info.id,
       .name = info.name,
       .mounted_directory = GetGrantedRoot(info),
       .source_generation = ComputeSourceGeneration(options_.cluster_id, info.id, GetGrantedRoot(info)),
       .creation_stamps = CreationStamps()});
}

void VolumeTable::StartTransition(Volume& volume, Task<Status> transition) {
  volume.transition.emplace();
  // The client's own mutations, such as those of its session, belong to no request and no user.
  const uint64_t request_id = std::exchange(current_task_context, 0);
  const uint32_t user_id = std::exchange(current_task_user_id, kUnknownUserId);
  transitions_.Spawn(RunTransition(volume, std::move(transition)));
  current_task_context = request_id;
  current_task_user_id = user_id;
}

Task<Status> VolumeTable::AdvanceAttachment(Volume& volume) {
  if (!volume.transition && !volume.attachment.file_system) {
    StartTransition(volume, Attach(volume));
  }
  co_return volume.transition ? co_await volume.transition->Get() : Status();
}

Task<Result<std::unique_ptr<VolumeClient>>> VolumeTable::OpenClient(Volume& volume) {
  RetainedVolume& state = volume.state;
  VolumeClientOptions options = client_options_;
  options.volume_name = state.name;
  options.retained_memory = &volume.memory;
  options.chooses_gateway = balanced_volume_ == nullptr && transitions_.size() <= 1;
  if (options_.has_all_volumes) {
    // A deleted volume may still be attached when another takes its name.
    options.state_path += fmt::format("#{}", state.id);
  }
  if (state.is_attached) {
    options.is_writer = state.is_writable;
  } else if (options_.has_all_volumes) {
    volume.memory.DiscardInheritedRecords();  // The predecessor may have ended amid a transition.
  }
  auto client = co_await VolumeClient::Open(pool_, options);
  if (options_.has_all_volumes && client.code() == ErrorCode::kPermissionDenied && options.is_writer) {
    options.is_writer = false;
    client = co_await VolumeClient::Open(pool_, options);
  }
  state.is_writable = options.is_writer;
  if (options_.has_all_volumes && client.code() == ErrorCode::kNotFound) {
    co_return MakeError(ErrorCode::kStale);
  }
  co_return client;
}

Task<Status> VolumeTable::CheckClient(Volume& volume, VolumeClient& client) {
  if (options_.has_all_volumes) {
    co_return client.volume().id == volume.state.id ? Status() : MakeError(ErrorCode::kStale);
  }
  if (!volume.state.is_attached) {
    ROWAN_CO_ASSIGN_OR_RETURN(volume.state.mounted_directory, co_await FindMountedDirectory(client, options_));
    volume.state.source_generation =
        ComputeSourceGeneration(options_.cluster_id, client.volume().id, volume.state.mounted_directory);
  }
  co_return Status{};
}

Task<Status> VolumeTable::Attach(Volume& volume) {
  ROWAN_CO_ASSIGN_OR_RETURN(std::unique_ptr<VolumeClient> client, co_await OpenClient(volume));
  if (Status status = co_await CheckClient(volume, *client); !status.ok()) {
    std::ignore = co_await client->Close();
    co_return status;
  }
  client->reader().RaiseFloor(volume.floor);
  auto file_system = std::make_unique<LiveFileSystem>(connection_, *client, volume.GetNodeMap(), snapshots_, options_);
  auto transactions = std::make_unique<VolumeTransactions>(
      connection_, *client, views_, volume.state.index, volume.state.mounted_directory,
      std::bind_front(&LiveFileSystem::HasOpenWriters, file_system.get()));
  if (is_serving_) file_system->StartServing();
  volume.attachment = {std::move(client), std::move(file_system), std::move(transactions)};
  volume.state.is_attached = true;
  volume.record.Store(volume.state);
  if (balanced_volume_ == nullptr) {
    balanced_volume_ = &volume;
  }
  co_return Status{};
}

Task<Result<VolumeClient*>> VolumeTable::FindClient(VolumeId id) {
  Volume& volume = volumes_.at(options_.has_all_volumes ? ChooseIndex(id) : 0);
  while (!volume.attachment.file_system) ROWAN_CO_RETURN_IF_ERROR(co_await AdvanceAttachment(volume));
  co_return volume.attachment.client.get();
}

Task<Status> VolumeTable::Detach(Volume& volume) {
  volume.state.is_attached = volume.needs_new_session = false;
  volume.record.Store(volume.state);
  volume.floor = std::max(volume.floor, volume.attachment.client->reader().floor());
  if (balanced_volume_ == &volume) {
    balanced_volume_ = nullptr;
  }
  return CloseAttachment(std::move(volume.attachment));
}

void VolumeTable::StartServing() {
  is_serving_ = true;
  for (Volume* volume : ListAttachedVolumes()) {
    volume->attachment.file_system->StartServing();
    volume->attachment.file_system->StartRemovalOfUnclaimedHandles();
    volume->attachment.transactions->StartServing();
  }
}

std::vector<VolumeTable::Volume*> VolumeTable::ListAttachedVolumes() {
  std::vector<Volume*> attached_volumes;
  for (auto& [index, volume] : volumes_) {
    if (volume.attachment.file_system) {
      attached_volumes.push_back(&volume);
    }
  }
  return attached_volumes;
}

Task<> VolumeTable::RunSweeps() {
  const Duration interval = std::clamp(options_.idle_timeout, kMinSweepInterval, kMaxSweepInterval);
  while (true) {
    co_await connection_.runtime().Sleep(interval);
    DetachIdleVolumes();
    TrimIdleCaches();
    for (Volume* volume : ListAttachedVolumes()) {
      volume->idle_time += interval;
    }
  }
}

void VolumeTable::DetachIdleVolumes() {
  absl::flat_hash_set<uint32_t> busy_indexes;
  for (const fuse_ino_t node : connection_.ListNodesOfRequests()) {
    busy_indexes.insert(GetIndex(node));
  }
  for (Volume* volume : ListAttachedVolumes()) {
    volume->needs_new_session |= volume->attachment.file_system->was_change_refused();
    if (busy_indexes.contains(volume->state.index) || volume->flush_count > 0 ||
        snapshots_.pins().HasPins(volume->state.id) || volume->attachment.transactions->IsInUse()) {
      volume->idle_time = {};
    } else if ((volume->idle_time >= options_.idle_timeout || volume->needs_new_session) &&
               !volume->attachment.file_system->HasOpenFiles()) {
      StartTransition(*volume, LogDetachmentError(volume->state.name, Detach(*volume)));
    }
  }
}

void VolumeTable::TrimIdleCaches() {
  std::vector<Volume*> volumes = ListAttachedVolumes();
  std::erase_if(volumes, [](const Volume* volume) { return volume->idle_time < kMinTrimmedIdleTime; });
  std::ranges::sort(volumes, {}, &Volume::idle_time);
  uint64_t cached_bytes = 0;
  for (Volume* volume : volumes) {
    ViewReader& reader = volume->attachment.client->reader();
    cached_bytes += reader.GetCachedBytes();
    if (cached_bytes > pool_.options().cache_bytes) {
      reader.ClearCaches();
    }
  }
}

Task<> VolumeTable::PrepareHandover() {
  sweeps_.Cancel();
  TaskGroup preparations;
  for (Volume* volume : ListAttachedVolumes()) {
    preparations.Spawn(volume->attachment.file_system->PrepareHandover());
  }
  co_await preparations.Join();
}

Task<Status> VolumeTable::FlushOpenFiles() {
  const std::vector<Volume*> volumes = ListAttachedVolumes();
  std::vector<Task<Status>> flushes;
  for (Volume* volume : volumes) {
    ++volume->flush_count;
    flushes.push_back(volume->attachment.file_system->FlushOpenFiles());
  }
  const absl::Cleanup finish = [&] {
    for (Volume* volume : volumes) --volume->flush_count;
  };
  for (const Status& status : co_await RunAll(std::move(flushes))) ROWAN_CO_RETURN_IF_ERROR(status);
  co_return Status{};
}

Task<Status> VolumeTable::Shutdown() {
  snapshots_.pins().Stop();
  sweeps_.Cancel();
  co_await JoinWithTimeout(connection_.runtime(), transitions_, kTransitionShutdownTimeout);
  transitions_.Cancel();
  std::vector<Task<Status>> detachments;
  for (Volume* volume : ListAttachedVolumes()) {
    detachments.push_back(Detach(*volume));
  }
  for (const Status& status : co_await RunAll(std::move(detachments))) {
    ROWAN_CO_RETURN_IF_ERROR(status);
  }
  co_return Status{};
}

}  // namespace rowan
