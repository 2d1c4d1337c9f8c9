#include "cli/access/granted_directory.h"

#include "client/read/granted_paths.h"
#include "cluster/grant_rules.h"
#include "cluster/name_rules.h"

namespace rowan {

Result<std::string> NormalizeVolumeTarget(const std::string& target) {
  const size_t colon_index = target.find(':');
  if (colon_index == std::string::npos) return target;
  const std::string volume_name = target.substr(0, colon_index);
  ROWAN_RETURN_IF_ERROR(ValidateName("volume", volume_name));
  const std::vector<std::string> names = SplitPath(target.substr(colon_index + 1));
  // An unset variable in a script must not grant the whole volume.
  if (names.empty() || std::ranges::count(names, "..") > 0) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "the path of {:?} must name a directory below the root, without \"..\"; for all of the volume, "
                     "pass --volume {}",
                     target, volume_name);
  }
  return fmt::format("{}:/{}", volume_name, fmt::join(names, "/"));
}

Status ResolveGrantedDirectory(AdminClient& admin, std::optional<uint64_t> expected_inode, Grant& grant) {
  const std::string& target = grant.target_name;
  const size_t colon_index = target.find(':');
  ROWAN_RETURN_IF_ERROR(CheckFeatureVersion(admin.topology().feature_version, kFeatureVersion5, "a grant for a path"));
  ROWAN_ASSIGN_OR_RETURN(const VolumeInfo volume, admin.FindVolume(target.substr(0, colon_index)));
  if (volume.is_block) {
    return MakeError(ErrorCode::kInvalidArgument, "{:?} is a block volume, which has no directories", volume.name);
  }
  ROWAN_ASSIGN_OR_RETURN(ServerPool* const pool, admin.GetGatewayPool());
  ViewReader reader(*pool, {.volume = volume.id});
  ROWAN_ASSIGN_OR_RETURN(const Attributes directory,
                         admin.runtime().Run(reader.ResolvePath(target.substr(colon_index + 1))));
  if (!S_ISDIR(directory.mode)) {
    return MakeError(ErrorCode::kNotDirectory, "{:?} is {}", target,
                     S_ISLNK(directory.mode) ? "a symbolic link" : "not a directory");
  }
  if (expected_inode && *expected_inode != directory.inode.value()) {
    return MakeError(ErrorCode::kConflict, "{:?} is now inode {}, not {}; the granted directory has moved or is gone",
                     target, directory.inode.value(), *expected_inode);
  }
  grant.tree_volume = volume.id;
  grant.tree_root = directory.inode;
  if (admin.topology().HasFeatureVersion(kFeatureVersion6)) grant.tree_min_version = reader.floor();
  return ValidateGrant(grant);
}

}  // namespace rowan
