// The bound on the number of channels.
#include "unit/catalog/test_cluster.h"

namespace rowan {
namespace {

Status Publish(CatalogState& state, const std::string& channel) {
  const CatalogEntry entry;
  ApplyContext context{state, LogIndex(state.pending_publishes.size() + 1), entry};
  return ApplyCommand(context, PublishReleaseCommand{.channel = channel, .sources = {{"assets"}}});
}

TEST(ChannelLimitTest, DeletedChannelsLeaveRoomForNewOnes) {
  CatalogState state;
  state.volume_names["assets"] = VolumeId(1);
  state.volumes[VolumeId(1)] = {.info = {.id = VolumeId(1)}, .phase = VolumePhase::kActive};
  for (int index = 0; index < 4096; ++index) state.channels[fmt::format("shot-{}", index)].releases[ReleaseNumber(1)];
  state.channels.at("shot-0").releases.clear();
  state.topology.feature_version = kFeatureVersion3;
  EXPECT_THAT(Publish(state, "next"), IsError(ErrorCode::kTooLarge, "4096"));
  state.topology.feature_version = kFeatureVersion4;
  EXPECT_THAT(Publish(state, "next"), IsOk());
  EXPECT_THAT(Publish(state, "shot-1"), IsOk());
  EXPECT_THAT(Publish(state, "shot-0"), IsError(ErrorCode::kTooLarge, "4096"));
}

}  // namespace
}  // namespace rowan
