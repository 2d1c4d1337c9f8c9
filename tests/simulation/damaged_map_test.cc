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
  void StartWithFile(FeatureVersion feature_version, size_t site_count = 0) {
    StartCluster({.site_count = site_count, .configure = [&](NodeConfig& config) {
                    config.meta.catalog.initial_feature_version = feature_version;
                    if (feature_version == kFeatureVersion4) config.meta.raft.retained_log_bytes = 1;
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

  void DamageReplicas(const std::vector<std::string>& nodes, const volume::Key& prefix) {
    for (const std::string& node : nodes) {
      GetHost(node).CutPower();
      DeleteRecords(node, fmt::format("raft/{}/store-1", volume_.group), prefix);
      cluster_->StartNode(node);
      cluster_->RunFor(20s);
    }
  }

  void Upgrade() { ASSERT_THAT(Run(cluster_->CallCatalog(UpgradeClusterRequest{kFeatureVersion4})), IsOk()); }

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

TEST_P(DamagedReplicasTest, MajorityIsRebuiltFromTheWholeReplicaAfterTheUpgrade) {
  StartWithFile(kFeatureVersion3);
  std::vector<std::string> nodes = cluster_->ListNodes(NodeKind::kMeta);
  std::erase(nodes, GetParam());
  DamageReplicas(nodes, GetChunkPrefix());
  Upgrade();
  cluster_->RunFor(1min);
  EXPECT_EQ(cluster_->GetMetric("shard_discarded_replicas_total"), 2);
  EXPECT_THAT(cluster_->WaitUntilHealthy(), IsOk());
  ExpectFileWithoutEachMember();
  EXPECT_EQ(CheckVolume().defect_count, 0);
}

INSTANTIATE_TEST_SUITE_P(Members, DamagedReplicasTest, testing::Values("meta-0", "meta-1", "meta-2"));

TEST_F(DamagedMapTest, NothingIsCollectedOnTheWordOfADamagedLeader) {
  StartWithFile(kFeatureVersion3);
  std::vector<std::string> nodes = cluster_->ListNodes(NodeKind::kMeta);
  const std::string whole_node = nodes.back();
  nodes.pop_back();
  DamageReplicas(nodes, volume::MakeVolumeKey(volume_.id, volume::VolumeTable::kObjects));
  GetHost(whole_node).Pause(/*freezes_clock=*/false);
  cluster_->RunFor(2min);  // Several sweeps of the stores for orphans.
  ASSERT_NE(cluster_->FindLeader(volume_.group), whole_node);
  GetHost(whole_node).Resume();
  cluster_->RunFor(10s);
  Upgrade();
  cluster_->RunFor(1min);
  EXPECT_THAT(WaitForCleanStorage(), IsOk());
  CutPowerAndRestart(cluster_->ListNodes(NodeKind::kGateway));
  ExpectFileWithoutEachMember();
}

TEST_F(DamagedMapTest, DamagedReplicaLeavesTheLeadershipToAWholeOneBeforeTheUpgrade) {
  StartWithFile(kFeatureVersion3);
  const std::string leader = cluster_->FindLeader(volume_.group);
  DamageReplicas({leader}, GetChunkPrefix());
  EXPECT_NE(cluster_->FindLeader(volume_.group), leader);
  CutPowerAndRestart(cluster_->ListNodes(NodeKind::kGateway));
  EXPECT_THAT(Read(MountVolume(), file_), IsOkAndHolds(1));
}

TEST_F(DamagedMapTest, SiteKeepsItsMapIfEveryReplicaIsDamaged) {
  StartWithFile(kFeatureVersion3, /*site_count=*/1);
  const ReleaseNumber release = *cluster_->Publish(kVolumeName);
  cluster_->RunFor(10s);
  DamageReplicas(cluster_->ListNodes(NodeKind::kMeta), GetChunkPrefix());
  Upgrade();
  cluster_->RunFor(30s);
  EXPECT_EQ(cluster_->GetMetric("site_map_resets_total"), 0);
  ExpectFileAtFirstSite(release);
}

TEST_F(DamagedMapTest, SiteRefusesOnlyTheDamagedFilesIfEveryReplicaIsDamagedToo) {
  StartWithFile(kFeatureVersion3, /*site_count=*/1);
  const ReleaseNumber release = *cluster_->Publish(kVolumeName);
  cluster_->RunFor(10s);
  DamageReplicas(cluster_->ListNodes(NodeKind::kMeta), GetChunkPrefix());
  GetHost("site-0").CutPower();
  DeleteRecords("site-0", "maps", GetChunkPrefix());
  cluster_->StartNode("site-0");
  Upgrade();
  cluster_->RunFor(30s);
  EXPECT_EQ(ReadReleasedFile(AddHostOfFirstSite(), release, file_).code(), ErrorCode::kIoError);
  CutPowerAndRestart({"site-0"});
  cluster_->RunFor(10s);
  const InodeId whole_file = CreateWrittenFile(*client_, "whole");
  ASSERT_THAT(Run(client_->volume().Mutate(CloseFile{whole_file})), IsOk());
  const ReleaseNumber later_release = *cluster_->Publish(kVolumeName);
  for (int index = 0; index < 2; ++index, cluster_->RunFor(5s)) {
    EXPECT_EQ(ReadReleasedFile(AddHostOfFirstSite(), later_release, file_).code(), ErrorCode::kIoError);
    EXPECT_THAT(ReadReleasedFile(AddHostOfFirstSite(), later_release, whole_file), IsOk());
  }
}

TEST_F(DamagedMapTest, GatewayRefusesADamagedFileIfEveryReplicaIsDamaged) {
  StartWithFile(kFeatureVersion3);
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

// Expected failure, site-1: the lost range passes for one of the file's holes.
TEST_F(DamagedMapTest, GatewayRefusesADamagedSparseFileIfEveryReplicaIsDamaged) {
  StartWithFile(kFeatureVersion3);
  ASSERT_THAT(Run(client_->volume().Mutate(SetAttributes{.inode = file_, .size = kGiB})), IsOk());
  cluster_->RunFor(10s);  // For a checkpoint.
  DamageReplicas(cluster_->ListNodes(NodeKind::kMeta), GetChunkPrefix());
  Upgrade();
  cluster_->RunFor(30s);
  CutPowerAndRestart(cluster_->ListNodes(NodeKind::kGateway));
  const Result<uint64_t> write_id = Read(MountVolume(), file_);
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(write_id, testing::Not(IsOkAndHolds(0))), "write_id");
}

TEST_F(DamagedMapTest, RecordsThatNoReplicaHasAreNamed) {
  StartWithFile(kFeatureVersion3);
  DamageReplicas(cluster_->ListNodes(NodeKind::kMeta), GetChunkPrefix());
  Upgrade();
  cluster_->RunFor(20s);
  EXPECT_EQ(cluster_->GetMetric("shard_discarded_replicas_total"), 0);
  EXPECT_THAT(Run(cluster_->CheckHealth()).message, testing::HasSubstr("lacks records; run `rowan fsck`"));
  EXPECT_THAT(CheckVolume().damaged_files, ElementsAre("\"/texture\" lacks map records"));
}

TEST_F(DamagedMapTest, RaftSnapshotIsFollowedByAComparison) {
  StartWithFile(kFeatureVersion4);
  std::vector<std::string> followers = cluster_->ListNodes(NodeKind::kMeta);
  std::erase(followers, cluster_->FindLeader(volume_.group));
  DamageReplicas({followers[0]}, GetChunkPrefix());
  GetHost(followers[1]).CutPower();
  ASSERT_THAT(Run(client_->CreateFile("missed")), IsOk());
  cluster_->RunFor(20s);  // The leader discards that entry.
  cluster_->StartNode(followers[1]);
  EXPECT_TRUE(cluster_->WaitUntil([&] { return cluster_->GetMetric("shard_discarded_replicas_total") == 1; }));
  cluster_->RunFor(20s);
  ExpectFileWithoutEachMember();
}

TEST_F(DamagedMapTest, MoveIsRepeatedIfItsCopyLacksRecords) {
  StartWithFile(kFeatureVersion4);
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

TEST_F(DamagedMapTest, SiteStagesADamagedMapAgainAfterTheUpgrade) {
  StartWithFile(kFeatureVersion3, /*site_count=*/2);
  const ReleaseNumber release = *cluster_->Publish(kVolumeName);
  GetHost("site-0").CutPower();
  DeleteRecords("site-0", "maps", GetChunkPrefix());
  cluster_->StartNode("site-0");
  ASSERT_THAT(cluster_->WaitUntilHealthy(), IsOk());
  Upgrade();
  cluster_->RunFor(30s);
  EXPECT_EQ(cluster_->GetMetric("site_map_resets_total", "site-0"), 1);
  EXPECT_EQ(cluster_->GetMetric("site_map_resets_total", "site-1"), 0);
  ExpectFileAtFirstSite(release);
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
