// Replicas and sites that an earlier release has left without some records, through the upgrade.
#include <gtest/gtest-spi.h>

#include "meta/checks/replica_comparer.h"
#include "rpc/schema/upgrade.h"
#include "rpc/schema/volume_move.h"
#include "simulation/scenario.h"
#include "volume/map/keys.h"

namespace rowan {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class DamagedMapTest : public ScenarioTest {
 protected:
  void StartWithFile(size_t site_count = 0, std::function<void(NodeConfig&)> configure = [](NodeConfig&) {}) {
    StartCluster({.site_count = site_count, .configure = [configure](NodeConfig& config) {
                    config.meta.catalog.initial_feature_version = kFeatureVersion4;
                    configure(config);
                  }});
    client_ = &MountVolume();
    file_ = CreateWrittenFile(*client_, "texture");
    ASSERT_THAT(Run(client_->volume().Mutate(CloseFile{file_})), IsOk());
    cluster_->RunFor(10s);  // For a checkpoint.
  }

  // Requires that the node is stopped.
  void DeleteRecords(const std::string& node, const std::string& path, const volume::Key& prefix) {
    const auto store = *Run(GetHost(node).runtime().disk().OpenKeyValueStore(path, {}));
    std::vector<KeyValueUpdate> deletions;
    for (const auto next = store->Scan(prefix, prefix.GetPrefixEnd()); next->is_valid(); next->Next()) {
      deletions.push_back({std::string(next->key())});
    }
    ASSERT_FALSE(deletions.empty());
    ASSERT_THAT(Run(store->Write(std::move(deletions))), IsOk());
    ASSERT_THAT(Run(store->Sync()), IsOk());
  }

  volume::Key GetChunkPrefix() const {
    return volume::MakeVolumeKey(volume_.id, volume::VolumeTable::kLive, volume::RecordKind::kChunk);
  }

  std::string GetStorePath() const { return fmt::format("raft/{}/store-1", volume_.group); }

  // Leaves the replicas as they are, after a comparison that has missed the damage or has found it on all of them.
  void DamageComparedReplicas(const std::vector<std::string>& nodes, const volume::Key& prefix) {
    for (const std::string& node : nodes) {
      GetHost(node).CutPower();
      DeleteRecords(node, GetStorePath(), prefix);
      cluster_->StartNode(node);
      cluster_->RunFor(20s);
    }
  }

  // Restarts the meta servers other than `stopped_node` on maps as Rowan 0.3 leaves them: never compared.
  void DamageReplicas(const std::vector<std::string>& nodes, const volume::Key& prefix,
                      const std::string& stopped_node = "") {
    const std::vector<std::string> all_nodes = cluster_->ListNodes(NodeKind::kMeta);
    for (const std::string& node : all_nodes) GetHost(node).CutPower();
    for (const std::string& node : all_nodes) {
      DeleteRecords(node, GetStorePath(), volume::Key(volume::Table::kReplicasCompared));
    }
    for (const std::string& node : nodes) DeleteRecords(node, GetStorePath(), prefix);
    for (const std::string& node : all_nodes) {
      if (node != stopped_node) cluster_->StartNode(node);
    }
    CutPowerAndRestart(cluster_->ListNodes(NodeKind::kGateway));
  }

  // The same for the maps of site-0, which stays stopped.
  void StopUnverifiedSite(bool is_damaged) {
    cluster_->RunFor(10s);  // For a checkpoint.
    GetHost("site-0").CutPower();
    DeleteRecords("site-0", "maps", volume::Key(static_cast<volume::Table>('V')));
    if (is_damaged) DeleteRecords("site-0", "maps", GetChunkPrefix());
  }

  // Its lost chunk then passes for one of its holes.
  void MakeFileSparse() {
    ASSERT_THAT(Run(client_->volume().Mutate(SetAttributes{.inode = file_, .size = kGiB})), IsOk());
    ASSERT_THAT(Run(client_->volume().Mutate(CloseFile{file_})), IsOk());
    cluster_->RunFor(10s);  // For a checkpoint.
  }

  void Upgrade() {
    cluster_->RunFor(20s);  // Until all nodes have started.
    ASSERT_THAT(Run(cluster_->CallCatalog(UpgradeClusterRequest{kFeatureVersion5})), IsOk());
  }

  MapSummary CheckVolume() {
    const CheckVolumeMapRequest request{volume_.group, volume_.id, cluster_->runtime().GetRandom() | 1};
    return Run(cluster_->CallShard(request))->value_or(MapSummary{.defect_count = UINT64_MAX});
  }

  // Reads it from the usual leader, and from its successor.
  void ExpectFileWithoutEachMember() {
    for (const std::string& node : cluster_->ListNodes(NodeKind::kMeta)) {
      GetHost(node).CutPower();
      cluster_->RunFor(5s);
      EXPECT_THAT(Read(MountVolume(), file_), IsOkAndHolds(1)) << node;
      cluster_->StartNode(node);
      cluster_->RunFor(20s);
      EXPECT_THAT(Read(MountVolume(), file_), IsOkAndHolds(1)) << node;
    }
  }

  SimulatedClient& AddHostOfFirstSite() {
    SimulatedClient& host = AddClient({.preferred_server = "site-0", .allows_failover = false});
    EXPECT_THAT(Run(host.OpenChannel(kVolumeName)), IsOk());
    return host;
  }

  auto ReadReleasedFile(SimulatedClient& host, ReleaseNumber release, InodeId file) {
    ViewReader reader(host.pool(), Run(host.channel().GetRelease(release))->volumes.front().view);
    return Run(ReadWriteId(reader, file, kRange));
  }

  void ExpectFileAtFirstSite(ReleaseNumber release) {
    EXPECT_THAT(ReadReleasedFile(AddHostOfFirstSite(), release, file_), IsOkAndHolds(1));
  }

  SimulatedClient* client_ = nullptr;
  InodeId file_;
};

// The parameter is the only whole replica.
class DamagedReplicasTest : public DamagedMapTest, public testing::WithParamInterface<const char*> {};

TEST_P(DamagedReplicasTest, MajorityIsRebuiltFromTheWholeReplica) {
  StartWithFile();
  MakeFileSparse();
  std::vector<std::string> nodes = cluster_->ListNodes(NodeKind::kMeta);
  std::erase(nodes, GetParam());
  DamageReplicas(nodes, GetChunkPrefix());
  EXPECT_THAT(Read(MountVolume(), file_), IsOkAndHolds(1));
  cluster_->RunFor(1min);
  EXPECT_EQ(cluster_->GetMetric("shard_discarded_replicas_total"), 2);
  EXPECT_THAT(cluster_->WaitUntilHealthy(), IsOk());
  ExpectFileWithoutEachMember();
  EXPECT_EQ(CheckVolume().defect_count, 0);
}

INSTANTIATE_TEST_SUITE_P(Members, DamagedReplicasTest, testing::Values("meta-0", "meta-1", "meta-2"));

TEST_F(DamagedMapTest, CheckRepairsLostDirectoryTotals) {
  StartWithFile(0, [](NodeConfig& config) { config.meta.catalog.initial_feature_version = kFeatureVersion5; });
  const auto count_files = [&] {
    return Run(client_->reader().RunQuery(GetDirectoryUsageQuery{kRootInode}))->total.file_count;
  };
  ASSERT_EQ(count_files(), 1);
  DamageComparedReplicas(cluster_->ListNodes(NodeKind::kMeta),
                         volume::MakeVolumeKey(volume_.id, volume::VolumeTable::kDirectoryAccounts));
  ASSERT_TRUE(CheckVolume().has_wrong_directory_totals);
  ASSERT_EQ(count_files(), 0);
  const CheckVolumeMapRequest repair{
      .group = volume_.group, .volume = volume_.id, .check_id = 1, .repairs_totals = true};
  ASSERT_THAT(Run(cluster_->CallShard(repair)), IsOk());
  cluster_->RunFor(5s);
  EXPECT_FALSE(CheckVolume().has_wrong_directory_totals);
  EXPECT_EQ(count_files(), 1);
}

TEST_F(DamagedMapTest, NothingIsCollectedOnTheWordOfADamagedLeader) {
  StartWithFile();
  DamageReplicas({"meta-0", "meta-1"}, volume::MakeVolumeKey(volume_.id, volume::VolumeTable::kObjects), "meta-2");
  cluster_->RunFor(2min);  // Several sweeps of the stores for orphans.
  ASSERT_THAT(cluster_->FindLeader(volume_.group), testing::AnyOf("meta-0", "meta-1"));
  cluster_->StartNode("meta-2");
  cluster_->RunFor(3min);
  EXPECT_THAT(WaitForCleanStorage(), IsOk());
  CutPowerAndRestart(cluster_->ListNodes(NodeKind::kGateway));
  ExpectFileWithoutEachMember();
}

// Otherwise the whole replica would fall behind the log, and get a snapshot of a damaged one.
TEST_F(DamagedMapTest, DamagedLeaderServesNothingUntilTheWholeReplicaReturns) {
  StartWithFile(/*site_count=*/0, [](NodeConfig& config) { config.meta.raft.retained_log_bytes = 64 * kKiB; });
  MakeFileSparse();
  DamageReplicas({"meta-0", "meta-1"}, GetChunkPrefix(), "meta-2");
  Future<Result<uint64_t>> write_id = Start(ReadWriteId(client_->reader(), file_, kRange));
  Future<Result<InodeId>> creation = Start(client_->CreateFile("added"));
  cluster_->RunFor(30s);
  EXPECT_FALSE(write_id.is_set());
  EXPECT_FALSE(creation.is_set());
  EXPECT_THAT(Run(cluster_->CallShard(ValidateRequest{volume_.group})).status().message,
              testing::HasSubstr("lacks records"));
  cluster_->StartNode("meta-2");
  cluster_->RunFor(2min);
  ExpectFileWithoutEachMember();
}

TEST_F(DamagedMapTest, WholeReplicaServesAndRepairsWithoutTheThirdMember) {
  StartWithFile();
  MakeFileSparse();
  DamageReplicas({"meta-0"}, GetChunkPrefix(), "meta-2");
  EXPECT_THAT(Read(MountVolume(), file_), IsOkAndHolds(1));
  EXPECT_TRUE(cluster_->WaitUntil([&] { return cluster_->GetMetric("shard_discarded_replicas_total") == 1; }));
}

TEST_F(DamagedMapTest, SiteKeepsItsMapIfEveryReplicaIsDamaged) {
  StartWithFile(/*site_count=*/1);
  const ReleaseNumber release = *cluster_->Publish(kVolumeName);
  StopUnverifiedSite(/*is_damaged=*/false);
  DamageReplicas(cluster_->ListNodes(NodeKind::kMeta), GetChunkPrefix());
  cluster_->StartNode("site-0");
  Upgrade();
  cluster_->RunFor(30s);
  EXPECT_EQ(cluster_->GetMetric("site_map_resets_total"), 0);
  ExpectFileAtFirstSite(release);
}

TEST_F(DamagedMapTest, SiteRefusesOnlyTheDamagedFilesIfEveryReplicaIsDamagedToo) {
  StartWithFile(/*site_count=*/1);
  const ReleaseNumber release = *cluster_->Publish(kVolumeName);
  StopUnverifiedSite(/*is_damaged=*/true);
  DamageReplicas(cluster_->ListNodes(NodeKind::kMeta), GetChunkPrefix());
  cluster_->StartNode("site-0");
  Upgrade();
  cluster_->RunFor(30s);
  EXPECT_EQ(ReadReleasedFile(AddHostOfFirstSite(), release, file_).code(), ErrorCode::kIoError);
  CutPowerAndRestart({"site-0"});
  cluster_->RunFor(10s);
  client_ = &MountVolume();
  const InodeId whole_file = CreateWrittenFile(*client_, "whole");
  ASSERT_THAT(Run(client_->volume().Mutate(CloseFile{whole_file})), IsOk());
  const ReleaseNumber later_release = *cluster_->Publish(kVolumeName);
  for (int index = 0; index < 2; ++index, cluster_->RunFor(5s)) {
    EXPECT_EQ(ReadReleasedFile(AddHostOfFirstSite(), later_release, file_).code(), ErrorCode::kIoError);
    EXPECT_THAT(ReadReleasedFile(AddHostOfFirstSite(), later_release, whole_file), IsOk());
  }
}

TEST_F(DamagedMapTest, GatewayRefusesADamagedFileIfEveryReplicaIsDamaged) {
  StartWithFile();
  DamageReplicas(cluster_->ListNodes(NodeKind::kMeta), GetChunkPrefix());
  Upgrade();
  cluster_->RunFor(30s);
  CutPowerAndRestart(cluster_->ListNodes(NodeKind::kGateway));
  SimulatedClient& client = MountVolume();
  EXPECT_EQ(Read(client, file_).code(), ErrorCode::kIoError);
  EXPECT_EQ(Run(client.reader().RunQuery(FindDataQuery{file_, {0, kMiB}})).code(), ErrorCode::kIoError);
  const InodeId whole_file = CreateWrittenFile(client, "whole");
  EXPECT_THAT(Read(client, whole_file), IsOkAndHolds(1));
  EXPECT_THAT(Read(client, whole_file, {0, kRange.offset}), IsOkAndHolds(0));
}

TEST_F(DamagedMapTest, SparseFileNeverReadsAsZerosIfEveryReplicaIsDamaged) {
  StartWithFile();
  MakeFileSparse();
  DamageReplicas(cluster_->ListNodes(NodeKind::kMeta), GetChunkPrefix());
  Future<Result<uint64_t>> write_id = Start(ReadWriteId(client_->reader(), file_, kRange));
  Upgrade();
  EXPECT_EQ(Run(write_id.Get()).code(), ErrorCode::kIoError);
  CutPowerAndRestart(cluster_->ListNodes());
  EXPECT_EQ(Read(MountVolume(), file_).code(), ErrorCode::kIoError);
}

// Known issue incomplete-holes.
TEST_F(DamagedMapTest, RealHoleOfAFileThatLacksRecordsIsReadable) {
  constexpr ByteRange kHole{kGiB / 2, kRange.length};
  StartWithFile();
  MakeFileSparse();
  ASSERT_THAT(Read(*client_, file_, kHole), IsOkAndHolds(0));
  DamageReplicas(cluster_->ListNodes(NodeKind::kMeta), GetChunkPrefix());
  Upgrade();
  cluster_->RunFor(20s);
  const Result<uint64_t> write_id = Read(MountVolume(), file_, kHole);
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(write_id, IsOkAndHolds(0)), "write_id");
}

TEST_F(DamagedMapTest, DamageThatThePreviousReleaseHasAcceptedIsMarkedAfterTheUpgrade) {
  StartWithFile();
  MakeFileSparse();
  DamageComparedReplicas(cluster_->ListNodes(NodeKind::kMeta), GetChunkPrefix());
  Upgrade();
  cluster_->RunFor(10s);
  CutPowerAndRestart(cluster_->ListNodes(NodeKind::kGateway));
  EXPECT_EQ(Read(MountVolume(), file_).code(), ErrorCode::kIoError);
}

TEST_F(DamagedMapTest, RecordsThatNoReplicaHasAreNamed) {
  StartWithFile();
  DamageReplicas(cluster_->ListNodes(NodeKind::kMeta), GetChunkPrefix());
  Upgrade();
  cluster_->RunFor(20s);
  EXPECT_EQ(cluster_->GetMetric("shard_discarded_replicas_total"), 0);
  EXPECT_THAT(Run(cluster_->CheckHealth()).message, testing::HasSubstr("lacks records; run `rowan fsck`"));
  EXPECT_THAT(CheckVolume().damaged_files, ElementsAre("\"/texture\" lacks map records"));
}

TEST_F(DamagedMapTest, ReleaseThatNoSiteCanStageFailsAndBlocksNothing) {
  StartWithFile(/*site_count=*/3);
  DamageReplicas(cluster_->ListNodes(NodeKind::kMeta), GetChunkPrefix());
  cluster_->RunFor(20s);
  ASSERT_THAT(Run(cluster_->CallCatalog(UpgradeClusterRequest{kFeatureVersion6})), IsOk());
  cluster_->RunFor(20s);
  const PublishReleaseRequest damaged{cluster_->MakeRequestId(), "show", {{volume_.name}}};
  ASSERT_THAT(Run(cluster_->CallCatalog(damaged)), IsOk());
  cluster_->CreateVolume("other");
  const PublishReleaseRequest whole{.request_id = cluster_->MakeRequestId(),
                                    .channel = "show",
                                    .sources = {{"other"}},
                                    .dropped_volumes = {volume_.name}};
  ASSERT_THAT(Run(cluster_->CallCatalog(whole)), IsOk());
  cluster_->RunFor(60s);
  EXPECT_THAT(Run(cluster_->CallCatalog(GetPublishStatusRequest{damaged.request_id}))->error.message,
              testing::HasSubstr("no site can stage release 1"));
  EXPECT_EQ(Run(cluster_->CallCatalog(GetPublishStatusRequest{whole.request_id}))->phase, PublishPhase::kActivated);
}

TEST_F(DamagedMapTest, RaftSnapshotIsFollowedByAComparison) {
  StartWithFile(/*site_count=*/0, [](NodeConfig& config) { config.meta.raft.retained_log_bytes = 1; });
  std::vector<std::string> followers = cluster_->ListNodes(NodeKind::kMeta);
  std::erase(followers, cluster_->FindLeader(volume_.group));
  DamageComparedReplicas({followers[0]}, GetChunkPrefix());
  GetHost(followers[1]).CutPower();
  ASSERT_THAT(Run(client_->CreateFile("missed")), IsOk());
  cluster_->RunFor(20s);  // The leader discards that entry.
  cluster_->StartNode(followers[1]);
  EXPECT_TRUE(cluster_->WaitUntil([&] { return cluster_->GetMetric("shard_discarded_replicas_total") == 1; }));
  cluster_->RunFor(20s);
  ExpectFileWithoutEachMember();
}

TEST_F(DamagedMapTest, MoveIsRepeatedIfItsCopyLacksRecords) {
  StartWithFile(/*site_count=*/0, [](NodeConfig& config) { config.meta.raft.retained_log_bytes = 1; });
  const GroupId target = volume_.group == GroupId(2) ? GroupId(3) : GroupId(2);
  const MoveShardVolumeRequest move{
      .group = volume_.group, .volume = volume_.id, .target = target, .move_id = LogIndex(1)};
  // The target takes the first attempt's real page for a duplicate of this empty one.
  const Term term = Run(cluster_->CallShard(ValidateRequest{volume_.group}))->commit_point.term;
  for (const uint64_t page_number : {0, 1}) {
    ASSERT_THAT(
        Run(cluster_->CallShard(ReceiveVolumeRequest{target, volume_.id, {move.move_id, term, 1}, page_number})),
        IsOk());
  }
  ASSERT_THAT(cluster_->WaitUntilOk([&]() -> Task<Status> {
    ROWAN_CO_ASSIGN_OR_RETURN(const bool is_complete, co_await cluster_->CallShard(move));
    co_return is_complete ? Status() : MakeError(ErrorCode::kBusy);
  }),
              IsOk());
  EXPECT_EQ(cluster_->GetMetric("shard_move_attempts_total"), 2);
  volume_.group = target;
  EXPECT_EQ(CheckVolume().defect_count, 0);
}

TEST_F(DamagedMapTest, SiteStagesADamagedMapAgainBeforeItServes) {
  StartWithFile(/*site_count=*/2);
  MakeFileSparse();
  const ReleaseNumber release = *cluster_->Publish(kVolumeName);
  SimulatedClient& host = AddHostOfFirstSite();
  ViewReader reader(host.pool(), Run(host.channel().GetRelease(release))->volumes.front().view);
  StopUnverifiedSite(/*is_damaged=*/true);
  SetLinksBlocked("site-0", NodeKind::kMeta, true);
  cluster_->StartNode("site-0");
  Future<Result<uint64_t>> write_id = Start(ReadWriteId(reader, file_, kRange));
  cluster_->RunFor(10s);
  EXPECT_FALSE(write_id.is_set());
  SetLinksBlocked("site-0", NodeKind::kMeta, false);
  EXPECT_THAT(Run(write_id.Get()), IsOkAndHolds(1));
  EXPECT_EQ(cluster_->GetMetric("site_map_resets_total", "site-0"), 1);
  EXPECT_EQ(cluster_->GetMetric("site_map_resets_total", "site-1"), 0);
}

TEST(ReplicaRankingTest, PrefersFewerDefectsThenTheMajorityThenMoreRecords) {
  const auto list_inferior = [](const std::vector<MapSummary>& summaries, bool is_every_member) {
    std::vector<ReplicaSummary> replicas;
    replicas.reserve(summaries.size());
    for (const MapSummary& summary : summaries) replicas.push_back({NodeId(replicas.size() + 1), summary});
    return ListInferiorReplicas(replicas, is_every_member);
  };
  EXPECT_THAT(list_inferior({{9, 1, 1}, {9, 1, 1}, {5, 2, 0}}, true), ElementsAre(NodeId(1), NodeId(2)));
  EXPECT_THAT(list_inferior({{9, 2, 0}, {5, 1, 0}, {5, 1, 0}}, true), ElementsAre(NodeId(1)));
  EXPECT_THAT(list_inferior({{5, 1, 0}, {9, 2, 0}, {6, 3, 0}}, true), ElementsAre(NodeId(1), NodeId(3)));
  EXPECT_THAT(list_inferior({{5, 1, 0}, {9, 2, 0}}, false), IsEmpty());
  EXPECT_THAT(list_inferior({{5, 1, 0}, {9, 2, 3}}, false), ElementsAre(NodeId(2)));
  EXPECT_THAT(list_inferior({}, false), IsEmpty());
}

}  // namespace
}  // namespace rowan
