#include "simulation/cluster_load.h"

#include <sys/stat.h>

#include "simulation/storage_audit.h"

namespace rowan {
namespace {

constexpr size_t kWorkersPerClient = 4;
constexpr Duration kRecoveryTimeout = 3min;
// Indexes into LoadedVolume::workloads, repeated by weight.
const std::vector<size_t> kWorkloadMix = {0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1, 1, 1, 1, 1,
                                          1, 1, 1, 1, 1, 2, 2, 2, 3, 4, 4, 5, 5, 5, 6, 6};

Task<> RemoveEntries(SimulatedClient& client, InodeId directory) {
  while (true) {
    const Result<DirectoryPage> page = co_await client.reader().RunQuery(ReadDirectoryQuery{directory});
    EXPECT_THAT(page, IsOk());
    if (!page.ok() || page->entries.empty()) co_return;
    for (const DirectoryEntry& entry : page->entries) {
      const bool is_directory = S_ISDIR(entry.attributes.mode);
      if (is_directory) co_await RemoveEntries(client, entry.attributes.inode);
      const Status status =
          (co_await client.volume().Mutate(RemoveEntry{directory, entry.name, is_directory})).status();
      EXPECT_THAT(status, IsOk());
      if (!status.ok()) co_return;
    }
  }
}

// Compares the totals of `directory` and of all below it with their listings, and returns the former. No workload
// leaves a hard link.
Task<Result<DirectoryUsage>> RecountTree(SimulatedClient& client, InodeId directory) {
  DirectoryUsage expected;
  ReadDirectoryQuery query{directory};
  for (bool is_last = false; !is_last;) {
    ROWAN_CO_ASSIGN_OR_RETURN(const DirectoryPage page, co_await client.reader().RunQuery(query));
    is_last = page.is_last;
    for (const DirectoryEntry& entry : page.entries) {
      query.after_cookie = entry.cookie;
      DirectoryUsage child{.allocated_bytes = entry.attributes.allocated_bytes, .file_count = 1};
      if (S_ISDIR(entry.attributes.mode)) {
        ROWAN_CO_ASSIGN_OR_RETURN(child, co_await RecountTree(client, entry.attributes.inode));
        expected.directory_count += 1 + child.directory_count;
      }
      expected.allocated_bytes += child.allocated_bytes;
      expected.file_count += child.file_count;
    }
  }
  ROWAN_CO_ASSIGN_OR_RETURN(const DirectoryUsagePage page,
                            co_await client.reader().RunQuery(GetDirectoryUsageQuery{directory}));
  EXPECT_FALSE(page.is_counting);
  EXPECT_EQ(std::tuple(page.total.allocated_bytes, page.total.file_count, page.total.directory_count),
            std::tuple(expected.allocated_bytes, expected.file_count, expected.directory_count))
      << "directory " << directory.value();
  co_return page.total;
}

}  // namespace

ClusterLoad::ClusterLoad(SimulatedCluster& cluster, const ClusterLoadOptions& options)
    : cluster_(cluster), options_(options), context_(cluster, RandomSource(options.seed)) {
  context_.expects_success = true;
  for (size_t index = 0; index < options.volume_count; ++index) AddVolume(index);
  BackupWorkload* const backups = options.has_backups ? &AddRevertedVolume() : nullptr;
  if (options.has_quota) AddVolumeWithQuota();
  if (options.has_directory_quotas) AddVolumeWithDirectoryQuotas();
  if (!cluster.ListNodes(NodeKind::kSite).empty()) {
    releases_.emplace(context_);
    release_verifier_ = std::make_unique<SimulatedClient>(cluster, cluster.AddClientHost("release-verifier"));
    for (size_t index = 0; index < options.release_client_count; ++index) {
      clients_[fmt::format("renderer-{}", index)] = {DrawClientOptions({"site-0"})};
    }
  }
  for (const auto& [name, plan] : clients_) cluster.AddClientHost(name);
  context_.expects_success = false;

  for (const auto& [name, plan] : clients_) StartClient(name);
  tasks_.Spawn(AlternatePhases());
  if (backups != nullptr) {
    tasks_.Spawn(backups->RunAdministrator());
  }
  if (!releases_) return;
  tasks_.Spawn(releases_->RunEditor());
  tasks_.Spawn(releases_->RunPublisher());
  tasks_.Spawn(releases_->RunPublisher());
}

ClusterLoad::~ClusterLoad() {
  for (const auto& [name, plan] : clients_) cluster_.GetHost(name).Kill();
}

SimulatedClientOptions ClusterLoad::DrawClientOptions(const std::vector<std::string>& server_names) {
  RandomSource& random = context_.random();
  if (options_.uses_default_clients) return {};
  SimulatedClientOptions options{.io_timeout = random.DrawDuration(1s, 60s)};
  options.direct_path = {.is_enabled = random.DrawBoolean(0.7),
                         .min_transfer_bytes = random.DrawLogUniform(1, 128 * kKiB),
                         .min_stream_bytes = random.DrawLogUniform(1, kMiB)};
  if (random.DrawBoolean()) {
    options.preferred_server = random.Choose(server_names);
    options.allows_failover = random.DrawBoolean();
  }
  return options;
}

void ClusterLoad::AddVolume(size_t index) {
  LoadedVolume& volume = volumes_.emplace_back(cluster_.CreateVolume(fmt::format("shots-{}", index)));
  std::vector<std::string> names;
  for (size_t number = index; number < options_.volume_client_count; number += options_.volume_count) {
    names.push_back(fmt::format("artist-{}", number));
    clients_[names.back()] = {DrawClientOptions({"gateway-0", "gateway-1"}), &volume};
    clients_[names.back()].options.uses_write_back = names.size() % 3 != 0;
  }
  volume.workloads.push_back(MakeRangeWorkload(context_));
  volume.workloads.push_back(MakeCounterWorkload(context_, names));
  volume.workloads.push_back(MakeAppendWorkload(context_));
  volume.workloads.push_back(MakeReplacedFileWorkload(context_));
  volume.workloads.push_back(MakeBufferedAppendWorkload(context_));
  volume.workloads.push_back(MakeCutOrderWorkload(context_));
  volume.workloads.push_back(MakeTransactionWorkload(context_));
  SetUpWorkloads(volume, index);
}

BackupWorkload& ClusterLoad::AddRevertedVolume() {
  LoadedVolume& volume = volumes_.emplace_back(cluster_.CreateVolume("reverted"));
  for (const std::string name : {"reviewer-0", "reviewer-1"}) {
    clients_[name] = {DrawClientOptions({"gateway-0", "gateway-1"}), &volume};
  }
  auto owner = std::make_unique<BackupWorkload>(context_, volume.info);
  BackupWorkload& workload = *owner;
  volume.workloads.push_back(std::move(owner));
  SetUpWorkloads(volume, options_.volume_count);
  return workload;
}

void ClusterLoad::AddVolumeWithQuota() {
  const CreateVolumeRequest request{.name = "limited", .quota_bytes = 32 * kKiB};
  LoadedVolume& volume = volumes_.emplace_back(*cluster_.Run(cluster_.CallCatalog(request)));
  for (const std::string name : {"compositor-0", "compositor-1"}) {
    clients_[name] = {DrawClientOptions({"gateway-0", "gateway-1"}), &volume};
    clients_[name].options.uses_write_back = context_.random().DrawBoolean();
  }
  volume.workloads.push_back(MakeRefusalWorkload(context_, request.quota_bytes));
  SetUpWorkloads(volume, volumes_.size() - 1);
}

void ClusterLoad::AddVolumeWithDirectoryQuotas() {
  LoadedVolume& volume = volumes_.emplace_back(cluster_.CreateVolume("shows"));
  for (const std::string name : {"lighter-0", "lighter-1", "lighter-2"}) {
    clients_[name] = {DrawClientOptions({"gateway-0", "gateway-1"}), &volume};
    clients_[name].options.uses_write_back = name != "lighter-0";
  }
  volume.workloads.push_back(MakeDirectoryWorkload(context_));
  SetUpWorkloads(volume, volumes_.size() - 1);
}

void ClusterLoad::SetUpWorkloads(LoadedVolume& volume, size_t index) {
  SimulatedHost& host = cluster_.AddClientHost(fmt::format("verifier-{}", index));
  SimulatedClient creator(cluster_, host);
  EXPECT_THAT(cluster_.Run(creator.OpenVolume(volume.info.name)), IsOk());
  for (const auto& workload : volume.workloads) {
    EXPECT_TRUE(cluster_.simulator().RunUntilComplete(workload->SetUp(creator)));
  }
  EXPECT_THAT(cluster_.Run(creator.volume().Close()), IsOk());
  volume.verifier = std::make_unique<SimulatedClient>(cluster_, host);
}

std::vector<std::string> ClusterLoad::ListClients() const {
  std::vector<std::string> names;
  for (const auto& [name, plan] : clients_) names.push_back(name);
  return names;
}

void ClusterLoad::StartClient(const std::string& name) {
  cluster_.GetHost(name).Start([this, name](Runtime&) { return RunClient(name); });
}

Task<> ClusterLoad::RunClient(std::string name) {
  const ClientPlan& plan = clients_.at(name);
  SimulatedClient client(cluster_, cluster_.GetHost(name), plan.options);
  while (!context_.CheckStatus(client, "mount",
                               co_await (plan.volume ? client.OpenVolume(plan.volume->info.name)
                                                     : client.OpenChannel(ReleaseWorkload::kChannel)))) {
    co_await client.runtime().Sleep(200ms);
  }
  TaskGroup workers;
  while (workers.size() < (plan.volume ? kWorkersPerClient : 2)) {
    workers.Spawn(plan.volume ? RunVolumeWorker(client, *plan.volume) : RunReleaseWorker(client));
  }
  co_await workers.Join();
  EXPECT_THAT(co_await (plan.volume ? client.volume().Close() : client.channel().Close()), IsOk());
}

Task<> ClusterLoad::WaitForNextOperation(SimulatedClient& client, Duration max_delay) {
  Runtime& runtime = client.runtime();
  const Duration delay = context_.random().DrawDuration(max_delay / 100, max_delay);
  if (context_.random().DrawBoolean(0.7)) co_return co_await runtime.Sleep(delay);
  co_await WaitUntil(runtime, context_.change_acknowledged, runtime.Now() + delay);
  co_await runtime.Yield();  // The notification also reaches a paused host.
}

Task<> ClusterLoad::RunVolumeWorker(SimulatedClient& client, LoadedVolume& volume) {
  while (!context_.is_stopping) {
    Workload& workload = *volume.workloads[context_.random().Choose(kWorkloadMix) % volume.workloads.size()];
    co_await (context_.random().DrawBoolean(write_probability_) ? workload.RunWrite(client) : workload.RunRead(client));
    co_await WaitForNextOperation(client, 300ms);
  }
}

Task<> ClusterLoad::RunReleaseWorker(SimulatedClient& client) {
  while (!context_.is_stopping) {
    co_await releases_->RunJob(client, context_.random().DrawDuration(1ms, 10s));
    co_await WaitForNextOperation(client, 1s);
  }
}

// In the read-mostly phases files become quiet, so that they are cached under leases when the next write arrives.
Task<> ClusterLoad::AlternatePhases() {
  for (bool is_read_mostly = false; !context_.is_stopping; is_read_mostly = !is_read_mostly) {
    write_probability_ = is_read_mostly ? 0.04 : 0.6;
    co_await cluster_.runtime().Sleep(context_.random().DrawDuration(1s, 4s));
  }
}

void ClusterLoad::RequireProgress() {
  write_probability_ = 0.5;
  std::map<std::pair<std::string, std::string>, uint64_t> initial_counts;
  for (const auto& [name, plan] : clients_) {
    for (const std::string& metric : plan.volume
                                         ? std::vector<std::string>{"workload_writes_total", "workload_reads_total"}
                                         : std::vector<std::string>{"workload_release_reads_total"}) {
      initial_counts[{name, metric}] = cluster_.GetMetric(metric, name);
    }
  }
  for (const auto& [key, count] : initial_counts) {
    const auto& [name, metric] = key;
    ASSERT_TRUE(cluster_.WaitUntil([&] { return cluster_.GetMetric(metric, name) > count; }, kRecoveryTimeout))
        << name << " does not recover: " << metric << " stays at " << count;
  }
}

void ClusterLoad::Finish() {
  ASSERT_NO_FATAL_FAILURE(RequireProgress());
  context_.is_stopping = true;
  const auto is_running = [&](const auto& entry) { return cluster_.GetHost(entry.first).is_running(); };
  ASSERT_TRUE(cluster_.WaitUntil([&] { return tasks_.size() == 0 && std::ranges::none_of(clients_, is_running); },
                                 kRecoveryTimeout))
      << "an operation or a publish does not end";
  ASSERT_THAT(cluster_.WaitUntilHealthy(), IsOk());

  std::vector<VolumeInfo> volumes = releases_ ? releases_->volumes() : std::vector<VolumeInfo>();
  for (const LoadedVolume& volume : volumes_) volumes.push_back(volume.info);
  ASSERT_THAT(cluster_.WaitUntilOk([&] { return AuditStorage(cluster_, volumes); }), IsOk());
  EXPECT_EQ(cluster_.GetMetric("shard_discarded_replicas_total"), 0) << "the replicas of a shard have diverged";
  context_.expects_success = true;
  ASSERT_TRUE(cluster_.simulator().RunUntilComplete(VerifyWorkloads()));
  if (testing::Test::HasFailure()) return;
  ASSERT_TRUE(cluster_.simulator().RunUntilComplete(DeleteEverything()));
  ASSERT_THAT(cluster_.WaitUntilOk([&] { return CheckStoresAreEmpty(cluster_); }), IsOk());
}

Task<> ClusterLoad::VerifyWorkloads() {
  for (LoadedVolume& volume : volumes_) {
    SimulatedClient& verifier = *volume.verifier;
    if (!context_.CheckStatus(verifier, "mount", co_await verifier.OpenVolume(volume.info.name))) continue;
    for (const auto& workload : volume.workloads) co_await workload->Verify(verifier);
    if (verifier.volume().feature_version() >= kFeatureVersion5) {
      EXPECT_THAT(co_await RecountTree(verifier, kRootInode), IsOk());
    }
  }
  if (!releases_) co_return;
  co_await releases_->EditNextRevision();
  EXPECT_THAT(co_await releases_->Publish(), IsOk());
  if (context_.CheckStatus(*release_verifier_, "mount",
                           co_await release_verifier_->OpenChannel(ReleaseWorkload::kChannel))) {
    co_await releases_->RunJob(*release_verifier_, 1ms);
    EXPECT_THAT(co_await release_verifier_->channel().Close(), IsOk());
  }
  co_await releases_->Verify();
}

Task<> ClusterLoad::DeleteSnapshots() {
  for (LoadedVolume& volume : volumes_) {
    for (const SnapshotInfo& snapshot : *co_await volume.verifier->reader().RunQuery(ListSnapshotsQuery{})) {
      EXPECT_THAT(co_await cluster_.CallVolume(DeleteSnapshotRequest{volume.info.group, volume.info.id, snapshot.name}),
                  IsOk());
    }
  }
}

Task<> ClusterLoad::DeleteEverything() {
  for (LoadedVolume& volume : volumes_) co_await RemoveEntries(*volume.verifier, kRootInode);
  co_await DeleteSnapshots();
  if (!releases_) co_return;
  EXPECT_THAT(co_await cluster_.CallCatalog(DeleteChannelRequest{.channel = ReleaseWorkload::kChannel}), IsOk());
  for (const VolumeInfo& volume : releases_->volumes()) {
    SimulatedClient client(cluster_, release_verifier_->host());
    if (!context_.CheckStatus(client, "mount", co_await client.OpenVolume(volume.name))) continue;
    co_await RemoveEntries(client, kRootInode);
    EXPECT_THAT(co_await client.volume().Close(), IsOk());
  }
}

}  // namespace rowan
