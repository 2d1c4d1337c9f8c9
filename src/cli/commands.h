// Every command of the rowan program. Each function is defined in the file of its name.
#pragma once

#include "cli/common/command.h"

namespace rowan {

Command CreateRootCommand();

void AddAccessCommands(Command& root);
void AddLimitCommands(Command& root);
void AddBackupCommands(Command& root);
void AddBenchCommands(Command& root);
void AddChangesCommand(Command& root);
void AddClusterCommands(Command& root);
void AddDiffCommands(Command& root);
void AddFsckCommand(Command& root);
void AddGatewayCommands(Command& root);
void AddMaintenanceCommands(Command& root);
void AddGcCommand(Command& root);
void AddManualCommands(Command& root);
void AddMirrorCommand(Command& root);
void AddMonitorCommands(Command& root);
void AddMountCommands(Command& root);
void AddNodeCommands(Command& root);
void AddReleaseCommands(Command& root);
void AddServeCommand(Command& root);
void AddSnapshotCommands(Command& root);
void AddStatusCommand(Command& root);
void AddStorageClassCommands(Command& root);
void AddWarmCommand(Command& root);
void AddTransactionCommands(Command& root);
void AddTransferCommands(Command& root);
void AddTreeJobCommands(Command& root);
void AddTreeUsageCommands(Command& root);
void AddUnfinishedCommand(Command& root);
void AddVolumeCommands(Command& root);

}  // namespace rowan
