// A cluster is restored from a backup, and a random subset of its sites and hosts, and its bucket, keep what they have
// seen since. No identifier may then name two contents (I1, I12).
#include "rpc/schema/storage_class.h"
#include "simulation/mock_bucket.h"
#include "simulation/random_source.h"
#include "simulation/scenario.h"

namespace rowan {
namespace {

constexpr char kChannel[] = "nightly";
constexpr size_t kFileCount = 6;

enum class SiteFate : uint8_t { kRestored, kKeepsRunning, kReturnsAtOnce, kReturnsLate };

struct BucketOwner {
  MockBucket bucket_{.secret_access_key = "secret"};
};

class RestoreTest : public BucketOwner, public ScenarioTest, public testing::WithParamInterface<uint64_t> {
 protected:
  RestoreTest() {
    StartCluster({.seed = GetParam(), .gateway_count = 1, .site_count = 4, .configure = [this](NodeConfig& config) {
                    config.store.create_bucket_client = bucket_.GetClientFactory();
                  }});
    const S3Class storage_class{"archive", {.credentials = {"id", "secret"}}, 9, std::string(32, 'k'), {1}};
    EXPECT_THAT(Run(cluster_->CallNode("store-0", ProbeS3ClassRequest{storage_class, /*is_new=*/true})), IsOk());
    EXPECT_THAT(Run(cluster_->CallCatalog(AddS3ClassRequest{{}, storage_class})), IsOk());
  }

  // Creates files with new content, and publishes them. Returns the writer.
  SimulatedClient& WriteAndPublish() {
    SimulatedClient& writer = MountVolume({.io_timeout = 20s});
    for (size_t index = 0; index < kFileCount; ++index) {
      const std::string name = fmt::format("file-{}", write_ids_.size());
      const InodeId file = CreateWrittenFile(writer, name, write_ids_[name] = ++last_write_id_);
      EXPECT_THAT(Run(writer.volume().Mutate(CloseFile{file})), IsOk());
      const ExtentMap map = *Run(writer.reader().RunQuery(GetExtentsQuery{file, kRange}));
      for (const Extent& extent : map.extents) {
        const auto [entry, is_new] =
            write_ids_by_range_.try_emplace({extent.source.object, extent.source.offset}, last_write_id_);
        EXPECT_TRUE(is_new) << "an object has the writes " << entry->second << " and " << last_write_id_;
      }
      last_file_ = file;
    }
    EXPECT_THAT(cluster_->Publish(kChannel, {kVolumeName}), IsOk());
    return writer;
  }

  void ArchiveVolume() {
    const uint64_t archived_bytes = cluster_->GetMetric("shard_archived_bytes_total");
    ASSERT_THAT(Run(cluster_->CallCatalog(SetColdPolicyRequest{{}, kVolumeName, "archive", Duration()})), IsOk());
    ASSERT_TRUE(
        cluster_->WaitUntil([&] { return cluster_->GetMetric("shard_archived_bytes_total") > archived_bytes; }, 5min));
    for (const auto& [key, object] : bucket_.objects) {
      if (key.ends_with("/owner")) continue;
      EXPECT_TRUE(objects_by_key_.try_emplace(key, object).first->second == object) << key << " was overwritten";
    }
  }

  void ExpectCurrentContentAt(const std::string& site) {
    SCOPED_TRACE(site);
    SimulatedClient& host = AddClient({site, /*allows_failover=*/false});
    ASSERT_THAT(Run(host.OpenChannel(kChannel)), IsOk());
    const Result<ReleaseNumber> number = Run(host.channel().ResolveCurrent());
    ASSERT_THAT(number, IsOk());
    const auto release = Run(host.channel().GetRelease(*number));
    ASSERT_THAT(release, IsOk());
    ViewReader reader(host.pool(), release->volumes.front().view);
    for (const auto& [name, write_id] : write_ids_) {
      const Result<Attributes> file = Run(reader.ResolvePath(name));
      ASSERT_THAT(file, IsOk()) << name;
      EXPECT_THAT(Run(ReadWriteId(reader, file->inode, kRange)), IsOkAndHolds(write_id)) << name;
    }
    EXPECT_THAT(Run(host.channel().Close()), IsOk());
  }

  void TakeOverBucket() {
    const S3Class storage_class = Run(cluster_->CallCatalog(GetS3ClassesRequest()))->begin()->second;
    ASSERT_THAT(Run(cluster_->CallNode("store-1", ProbeS3ClassRequest{storage_class, false, /*takes_ownership=*/true})),
                IsOk());
  }

  RandomSource random_{GetParam()};
  std::map<std::string, uint64_t> write_ids_;  // By file name, in the present history.
  uint64_t last_write_id_ = 0;
  InodeId last_file_;
  // Of all histories.
  std::map<std::pair<ObjectId, uint32_t>, uint64_t> write_ids_by_range_;
  std::map<std::string, Buffer> objects_by_key_;
};

TEST_P(RestoreTest, NoIdentifierNamesTwoContents) {
  const std::vector<std::string> nodes = cluster_->ListNodes();
  const std::vector<std::string> sites = cluster_->ListNodes(NodeKind::kSite);
  WriteAndPublish();
  const std::map<std::string, uint64_t> write_ids_of_backup = write_ids_;
  for (const std::string& name : nodes) GetHost(name).Kill();
  for (const std::string& name : nodes) GetHost(name).SaveDiskImage();
  for (const std::string& name : nodes) cluster_->StartNode(name);
  ASSERT_THAT(cluster_->WaitUntilHealthy(), IsOk());

  // The discarded history gets generations that the restored cluster will not reach.
  for (uint64_t count = random_.DrawInteger(0, 6); count > 0; --count) {
    ASSERT_THAT(Run(cluster_->SetFence("gateway-0", true)), IsOk());
    ASSERT_THAT(Run(cluster_->SetFence("gateway-0", false)), IsOk());
    WriteAndPublish();
  }
  SimulatedClient& surviving_host = WriteAndPublish();
  const InodeId discarded_file = last_file_;
  for (const std::string& site : sites) ExpectCurrentContentAt(site);
  ArchiveVolume();

  std::vector<std::string> late_sites;
  std::vector<std::string> started_nodes;
  const std::vector fates = {SiteFate::kRestored, SiteFate::kKeepsRunning, SiteFate::kReturnsAtOnce,
                             SiteFate::kReturnsLate};
  for (const std::string& name : nodes) {
    const bool may_survive = std::ranges::count(sites, name) > 0 && name != sites.front();
    const SiteFate fate = may_survive ? random_.Choose(fates) : SiteFate::kRestored;
    if (fate == SiteFate::kKeepsRunning) continue;
    GetHost(name).Kill();
    if (fate == SiteFate::kRestored) GetHost(name).RestoreDiskImage();
    (fate == SiteFate::kReturnsLate ? late_sites : started_nodes).push_back(name);
  }
  for (const std::string& name : started_nodes) cluster_->StartNode(name);
  write_ids_ = write_ids_of_backup;

  WriteAndPublish();
  for (const std::string& name : late_sites) cluster_->StartNode(name);
  for (const std::string& site : sites) ExpectCurrentContentAt(site);
  // Its session and its inode have numbers that the restored cluster has given out again.
  EXPECT_THAT(Read(surviving_host, discarded_file), testing::Not(IsOk()));
  EXPECT_THAT(Run(surviving_host.WritePattern(discarded_file, kRange, ++last_write_id_)), testing::Not(IsOk()));
  EXPECT_THAT(Read(MountVolume(), last_file_), IsOkAndHolds(last_write_id_ - 1));

  const std::map<std::string, Buffer> discarded_objects = objects_by_key_;
  TakeOverBucket();
  ArchiveVolume();
  const auto is_in_bucket = [&](const auto& entry) { return bucket_.objects.contains(entry.first); };
  EXPECT_TRUE(cluster_->WaitUntil([&] { return std::ranges::none_of(discarded_objects, is_in_bucket); }, 10min, 1s));
}

INSTANTIATE_TEST_SUITE_P(Seeds, RestoreTest, testing::Range<uint64_t>(1, 7));

}  // namespace
}  // namespace rowan
