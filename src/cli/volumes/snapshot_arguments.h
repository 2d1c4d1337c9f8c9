// How commands name a snapshot: as VOLUME NAME, or as VOLUME@NAME.
#pragma once

#include "cli/common/command.h"
#include "cli/common/volume_reference.h"

namespace rowan {

struct SnapshotArguments {
  VolumeReference reference;
  std::string name;

  void Declare(Command& command);
  // Empty if neither form names a snapshot. A valid name has no '/', and so is not that of a hidden snapshot.
  Result<std::string> GetSnapshotName() const;
};

std::string MakeDefaultSnapshotName(WallTime now);

}  // namespace rowan
