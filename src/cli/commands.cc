#include "cli/commands.h"

namespace rowan {

Command CreateRootCommand() {
  Command root("rowan", "Replicated block and file volumes, and read-only releases of them");
  // In the order of --help.
  AddClusterCommands(root);
  AddServeCommand(root);
  AddStatusCommand(root);
  AddMonitorCommands(root);
  AddVolumeCommands(root);
  AddUnfinishedCommand(root);
  AddChangesCommand(root);
  AddSnapshotCommands(root);
  AddTransactionCommands(root);
  AddTreeUsageCommands(root);
  AddTreeJobCommands(root);
  AddBackupCommands(root);
  AddReleaseCommands(root);
  AddMountCommands(root);
  AddWarmCommand(root);
  AddTransferCommands(root);
  AddMirrorCommand(root);
  AddFsckCommand(root);
  AddGcCommand(root);
  AddNodeCommands(root);
  AddStorageClassCommands(root);
  AddGatewayCommands(root);
  AddMaintenanceCommands(root);
  AddAccessCommands(root);
  AddLimitCommands(root);
  AddBenchCommands(root);
  AddDiffCommands(root);
  AddManualCommands(root);
  return root;
}

}  // namespace rowan
