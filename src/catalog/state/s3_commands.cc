// Commands for the storage classes that are S3 buckets.
#include "catalog/state/catalog_commands.h"
#include "catalog/state/names.h"
#include "rpc/schema/placement.h"

namespace rowan {
namespace {

// A put of the marker that is delayed for fewer rotations than this does no harm.
constexpr size_t kMaxOwnerTokenCount = 32;

Result<PlacementGroupId> FindS3Class(const CatalogState& state, const std::string& name) {
  for (const auto& [group, storage_class] : state.s3_classes) {
    if (storage_class.name == name && !storage_class.is_removed) return group;
  }
  return MakeError(ErrorCode::kNotFound, "no storage class named {:?} is a bucket", name);
}

}  // namespace

Status ApplyCommand(ApplyContext& context, const AddS3ClassCommand& command) {
  const Topology& topology = context.state.topology;
  const std::string& name = command.storage_class.name;
  ROWAN_RETURN_IF_ERROR(ValidateName("storage class", name));
  ROWAN_RETURN_IF_ERROR(CheckNewClassName(topology, name));
  if (command.storage_class.owner_tokens.empty()) {
    return MakeError(ErrorCode::kInvalidArgument, "owner_tokens is empty");
  }
  if (topology.placement_groups.size() >= Placement::kMaxGroupCount) {
    return MakeError(ErrorCode::kTooLarge, "the cluster has {} placement groups, which is the limit",
                     topology.placement_groups.size());
  }
  const PlacementGroupId group(topology.placement_groups.size() + 1);
  context.state.s3_classes[group] = command.storage_class;
  context.topology_change.emplace().placement_groups[group] = {
      .epoch = Epoch(1), .storage_class = name, .is_bucket = true};
  return {};
}

Status ApplyCommand(ApplyContext& context, const SetS3AccessCommand& command) {
  ROWAN_ASSIGN_OR_RETURN(const PlacementGroupId group, FindS3Class(context.state, command.class_name));
  context.state.s3_classes[group].access = command.access;
  // The stores fetch the classes for each new version.
  context.topology_change.emplace();
  return {};
}

Status ApplyCommand(ApplyContext& context, const RemoveS3ClassCommand& command) {
  ROWAN_ASSIGN_OR_RETURN(const PlacementGroupId group, FindS3Class(context.state, command.class_name));
  for (const auto& [id, volume] : context.state.volumes) {
    if (volume.info.cold_policy && volume.info.cold_policy->storage_class == command.class_name) {
      return MakeError(ErrorCode::kBusy, "class {:?} is the cold class of the {}volume {:?}", command.class_name,
                       volume.phase >= VolumePhase::kDeleted ? "deleted " : "", volume.info.name);
    }
  }
  context.state.s3_classes[group].is_removed = true;
  // No class can have this name, so the original one is free again.
  context.topology_change.emplace().placement_groups[group] = {
      .epoch = Epoch(2), .is_closed = true, .storage_class = command.class_name + " (removed)", .is_bucket = true};
  return {};
}

Status ApplyCommand(ApplyContext& context, const RotateOwnerTokenCommand& command) {
  const auto found = context.state.s3_classes.find(command.placement_group);
  if (found == context.state.s3_classes.end()) {
    return MakeError(ErrorCode::kNotFound, "placement group {} is no bucket", command.placement_group);
  }
  std::vector<uint64_t>& tokens = found->second.owner_tokens;
  if (tokens.back() != command.newest_token) return {};
  tokens.push_back(context.entry.random_value | 1);
  if (tokens.size() > kMaxOwnerTokenCount) tokens.erase(tokens.begin());
  return {};
}

}  // namespace rowan
