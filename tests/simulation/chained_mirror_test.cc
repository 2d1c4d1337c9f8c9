// A volume, its mirror and that mirror's mirror. Each shows a subsequence of the states of the first.
#include <sys/stat.h>

#include "rpc/schema/backup.h"
#include "rpc/schema/upgrade.h"
#include "simulation/backup_workload.h"
#include "simulation/random_source.h"
#include "simulation/scenario.h"

namespace rowan {
namespace {

constexpr std::array kFileNames = {"work", "texture"};
constexpr char kChannel[] = "nightly";

// The owner of each file, which every change increases.
using TreeState = std::map<std::string, uint32_t>;

class ChainedMirrorTest : public ScenarioTest, public testing::WithParamInterface<uint64_t> {
 protected:
  // Half of the runs begin at feature version 5, which does not record the snapshots that a mirror has gone back for.
  ChainedMirrorTest() {
    StartCluster({.seed = GetParam(), .configure = [](NodeConfig& config) {
                    if (GetParam() % 2 == 0) config.meta.catalog.initial_feature_version = kFeatureVersion5;
                  }});
  }

  VolumeInfo FindVolume(const std::string& name) {
    return *Run(cluster_->CallCatalog(LookUpVolumeRequest{.name = name}));
  }

  void ChangeFile(SimulatedClient& writer, const std::string& name) {
    TreeState state = states_.back();
    const uint32_t user_id = state[name] = states_.size();
    states_.push_back(state);
    const InodeId file = Run(writer.reader().ResolvePath(name))->inode;
    ASSERT_THAT(Run(writer.volume().Mutate(SetAttributes{.inode = file, .user_id = user_id})), IsOk());
  }

  void PublishOnly(const std::string& name) {
    const PublishReleaseRequest request{
        .request_id = cluster_->MakeRequestId(), .channel = kChannel, .only_paths = {{kVolumeName, "/" + name}}};
    ASSERT_THAT(Run(cluster_->CallCatalog(request)), IsOk());
    ASSERT_THAT(Run(cluster_->WaitForPublish(request.request_id)), IsOk());
  }

  Task<Status> CheckStatesForever(SimulatedClient& reader, std::string volume_name) {
    for (auto position = states_.begin();; co_await reader.runtime().Sleep(1ms)) {
      ROWAN_CO_ASSIGN_OR_RETURN(const DirectoryPage page,
                                co_await reader.reader().RunQuery(ReadDirectoryQuery{kRootInode, 0, 16}));
      TreeState state;
      for (const DirectoryEntry& entry : page.entries) state[entry.name] = entry.attributes.user_id;
      position = std::find(position, states_.end(), state);
      if (position == states_.end()) {
        co_return MakeError(ErrorCode::kCorrupt,
                            "{} shows work {} and texture {}, which is no next state of the source", volume_name,
                            state["work"], state["texture"]);
      }
    }
  }

  std::list<TreeState> states_{{{"work", 0}, {"texture", 0}}};
  RandomSource random_{GetParam()};
};

TEST_P(ChainedMirrorTest, EachMirrorShowsASubsequenceOfTheSource) {
  SimulatedClient& writer = MountVolume();
  for (const char* name : kFileNames) {
    ASSERT_THAT(Run(writer.volume().Mutate(CreateInode{kRootInode, name, S_IFDIR})), IsOk());
  }
  ASSERT_THAT(cluster_->Publish(kChannel, {kVolumeName}), IsOk());
  SimulatedMirror mirror(*cluster_);
  ASSERT_THAT(Run(mirror.Update(volume_.id, "second")), IsOk());
  const VolumeInfo second = FindVolume("second");
  ASSERT_THAT(Run(mirror.Update(second.id, "third")), IsOk());
  std::vector<Future<Status>> checks;
  for (const char* name : {"second", "third"}) checks.push_back(Start(CheckStatesForever(MountVolume({}, name), name)));

  constexpr int kRoundCount = 12;
  for (int round = 0; round < kRoundCount; ++round) {
    if (round == kRoundCount / 2) {
      ASSERT_THAT(Run(cluster_->CallCatalog(UpgradeClusterRequest{kLatestFeatureVersion})), IsOk());
    }
    for (const char* name : kFileNames) ChangeFile(writer, name);
    if (random_.DrawBoolean()) {
      const CreateSnapshotRequest request{volume_.group, volume_.id, fmt::format("daily-{}", round)};
      ASSERT_THAT(Run(cluster_->CallVolume(request)), IsOk());
    }
    if (random_.DrawBoolean()) PublishOnly("texture");
    if (random_.DrawBoolean()) ASSERT_THAT(Run(mirror.Update(volume_.id, "second")), IsOk());
    if (random_.DrawBoolean()) ASSERT_THAT(Run(mirror.Update(second.id, "third")), IsOk());
  }
  ASSERT_THAT(Run(mirror.Update(volume_.id, "second")), IsOk());
  const Result<MirrorResult> result = Run(mirror.Update(second.id, "third"));
  ASSERT_THAT(result, IsOk());
  EXPECT_THAT(result->skipped_snapshots, testing::IsEmpty());
  for (const Future<Status>& check : checks) EXPECT_FALSE(check.is_set()) << Run(check.Get()).ToString();
}

INSTANTIATE_TEST_SUITE_P(Seeds, ChainedMirrorTest, testing::Range<uint64_t>(1, 7));

}  // namespace
}  // namespace rowan
