#include "cli/volumes/snapshot_arguments.h"

#include "catalog/state/names.h"
#include "cli/common/output.h"

namespace rowan {

void SnapshotArguments::Declare(Command& command) {
  command.AddParameter("VOLUME", reference, "The volume, or VOLUME@NAME");
  command.AddParameter("[NAME]", name, "The snapshot");
}

Result<std::string> SnapshotArguments::GetSnapshotName() const {
  if (name.empty()) {
    return reference.snapshot_name;
  }
  if (!reference.snapshot_name.empty()) {
    return MakeError(ErrorCode::kInvalidArgument, "two snapshot names: {:?} and {:?}", reference.snapshot_name, name);
  }
  ROWAN_RETURN_IF_ERROR(ValidateName("snapshot", name));
  return name;
}

std::string MakeDefaultSnapshotName(WallTime now) {
  std::string name = FormatTime(now);
  std::erase(name, ':');
  return name.insert(name.size() - 1, fmt::format(".{:03}", now / 1ms % 1000));
}

}  // namespace rowan
