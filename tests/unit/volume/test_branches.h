// The leader's part in building a composite snapshot, on a TestShard.
#pragma once

#include "simulator/simulator.h"
#include "unit/volume/test_shard.h"
#include "volume/branch/composite_planner.h"

namespace rowan {

// Builds the snapshot `name` of `volume`, or deletes the name again. `between_steps` may change the shard.
inline Result<Version> ComposeSnapshot(
    TestShard& shard, VolumeId volume, const std::string& name, Version base, std::vector<std::string> paths,
    const std::function<void()>& between_steps = [] {}) {
  const auto build = [&]() -> Result<Version> {
    ROWAN_ASSIGN_OR_RETURN(const SnapshotInfo source,
                           shard.Apply(CreateSnapshotCommand{.volume = volume, .name = name, .attempt = LogIndex(1)}));
    ROWAN_ASSIGN_OR_RETURN(const Version composite, shard.Apply(BeginCompositeCommand{volume, name, base}));
    between_steps();
    const auto read_history = [&](std::function<void(volume::RecordHistory&)> read) -> Task<Status> {
      co_return shard.state->transactions().ReadCompositeInputs(volume, composite, read);
    };
    ROWAN_ASSIGN_OR_RETURN(const volume::Overrides overrides,
                           Simulator(1).Run(volume::PlanComposite(
                               read_history, {composite, base, source.version, paths,
                                              shard.feature_version >= kFeatureVersion6, shard.options.list_bounds})));
    ExtendCompositeCommand command{volume, composite};
    for (const auto& [key, payload] : overrides) command.overrides.push_back({std::string(volume::Key(key)), payload});
    // A new leader repeats the pages of its predecessor.
    ROWAN_RETURN_IF_ERROR(shard.Apply(command));
    between_steps();
    command.is_last = true;
    ROWAN_RETURN_IF_ERROR(shard.Apply(command));
    return composite;
  };
  Result<Version> composite = build();
  if (!composite.ok()) EXPECT_TRUE(shard.Apply(DeleteSnapshotCommand{kGroup, volume, name}).ok());
  return composite;
}

}  // namespace rowan
