// Mirrored settings as command lines. `rowan volume promote` prints these. Feature version 4 also stores and sends them
// in this form, with their origin as a last line.
#pragma once

#include "rpc/schema/backup.h"
#include "rpc/schema/mirrored_settings.h"

namespace rowan {

// Such as: vendor --volume 'show-*'.
std::string FormatGrantTarget(const Grant& grant);
std::string MakeGrantCommand(const Grant& grant);
std::string MakePublishCommand(const MirroredRelease& release, bool allows_unfinished);
std::string MakeRetainCommand(const MirroredRelease& release);
// Without the size or `--remove`.
std::string MakeQuotaCommandPrefix(const std::string& volume_name, std::optional<uint32_t> user_id);

// The form of feature version 4. It has an origin if `settings` have a source cluster.
std::vector<std::string> ConvertToRecoveryCommands(const std::string& volume_name, const MirroredSettings& settings);
// The inverse. Fails for a line that ConvertToRecoveryCommands does not create.
Result<MirroredSettings> ParseRecoveryCommands(const std::vector<std::string>& commands);

// The valid settings of a mirror, from either form. kNotFound if it has none. Commands without an origin are refused,
// because nothing tells whether another mirror's are newer.
Result<MirroredSettings> GetMirroredSettings(const BackupStatus& status);

}  // namespace rowan
