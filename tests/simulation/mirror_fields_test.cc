// A promoted mirror has the inode records of its source, field by field.
#include <sys/stat.h>

#include "rpc/schema/backup.h"
#include "rpc/schema/upgrade.h"
#include "simulation/backup_workload.h"
#include "simulation/scenario.h"
#include "volume/map/keys.h"
#include "volume/map/map_records.h"

namespace rowan {
namespace {

// The parameter is the cluster's feature version during the first copy.
class MirrorFieldsTest : public ScenarioTest, public testing::WithParamInterface<FeatureVersion> {
 protected:
  MirrorFieldsTest() {
    StartCluster({.configure = [](NodeConfig& config) {
      config.meta.catalog.initial_feature_version = GetParam();
      config.meta.shard_state.page_record_count = 8;
    }});
  }

  // Encoded, without the fields whose values are versions or stamps of the volume itself.
  std::map<InodeId, std::string> ReadInodes(const VolumeInfo& info) {
    const Version version = Run(cluster_->CallVolume(CreateSnapshotRequest{info.group, info.id, "compared"}))->version;
    std::map<InodeId, std::string> inodes;
    ReadDifferenceRequest request{info.group, info.id, Version(), version};
    do {
      const DifferencePage page = *Run(cluster_->CallVolume(request));
      for (const RecordChange& change : page.changes) {
        if (volume::KeyReader(change.key).ReadRecordKey().kind != volume::RecordKind::kInode) continue;
        volume::Inode inode = *Decode<volume::Inode>(change.value.value_or(""));
        inode.attributes.content_version = inode.map_version = inode.unmap_version = Version();
        inode.attributes.creation_stamp = 0;
        inodes[inode.id()] = EncodeToString(inode);
      }
      request.cursor = page.next_cursor;
    } while (!request.cursor.empty());
    return inodes;
  }
};

TEST_P(MirrorFieldsTest, PromotedRecordsEqualThoseOfTheSource) {
  SimulatedClient& writer = MountVolume();
  const auto mutate = [&](Operation operation) {
    const Result<MutationResult> result = Run(writer.volume().Mutate(std::move(operation)));
    EXPECT_THAT(result, IsOk());
    return result.ok() ? *result : MutationResult();
  };
  const InodeId shot = mutate(CreateInode{kRootInode, "shot", S_IFDIR | 0750, 0, 7, 8}).attributes->inode;
  mutate(SetDirectoryQuota{mutate(CreateInode{kRootInode, "limited", S_IFDIR}).attributes->inode, kMiB});
  for (int index = 0; index < 40; ++index) {
    const std::string name = std::to_string(index);
    const InodeId file = CreateWrittenFile(writer, name);
    mutate(CloseFile{file});
    mutate(SetXattr{file, "user.take", name});
    for (int link = 0; link < index % 4; ++link) mutate(CreateLink{file, shot, fmt::format("{}.{}", name, link)});
  }
  SimulatedMirror mirror(*cluster_);
  ASSERT_THAT(Run(mirror.Update(volume_.id, "copy")), IsOk());
  ASSERT_THAT(Run(cluster_->CallCatalog(UpgradeClusterRequest{kLatestFeatureVersion})), IsOk());
  cluster_->RunFor(5s);
  SimulatedMirror next_mirror(*cluster_);
  ASSERT_THAT(Run(next_mirror.Update(volume_.id, "copy")), IsOk());
  const uint64_t change_count = next_mirror.progress.metadata_change_count;
  ASSERT_THAT(Run(next_mirror.Update(volume_.id, "copy")), IsOk());
  EXPECT_EQ(next_mirror.progress.metadata_change_count, change_count) << "the inodes were sent once more";

  const VolumeInfo copy = *Run(cluster_->CallCatalog(LookUpVolumeRequest{.name = "copy"}));
  ASSERT_THAT(Run(cluster_->CallVolume(PromoteMirrorRequest{copy.group, copy.id})), IsOk());
  const std::map<InodeId, std::string> expected = ReadInodes(volume_);
  EXPECT_EQ(expected.size(), 43);
  EXPECT_EQ(ReadInodes(copy), expected);
}

// It would drop the fields of the newer feature version.
TEST_P(MirrorFieldsTest, MirrorOfThePreviousReleaseWithAGrantIsRefusedAfterTheUpgrade) {
  SimulatedHost& host = cluster_->AddClientHost("backup");
  const Grant grant{.client_name = "backup", .target_name = kVolumeName, .may_mirror = true};
  ASSERT_THAT(Run(cluster_->CallCatalog(SetGrantRequest{.grant = grant})), IsOk());
  RpcClient old_client(host.runtime(), {.max_wire_version = kMinWireVersion});
  const MirrorClientRequest<GetBackupStatusRequest> request{{volume_.group, volume_.id}};
  const Status status = Run(old_client.Call(cluster_->GetNode("gateway-0").address, request, 10s)).status();
  EXPECT_EQ(status.code, GetParam() == kLatestFeatureVersion ? ErrorCode::kNotSupported : Status().code);
}

INSTANTIATE_TEST_SUITE_P(FeatureVersions, MirrorFieldsTest, testing::Values(kFeatureVersion5, kLatestFeatureVersion));

}  // namespace
}  // namespace rowan
