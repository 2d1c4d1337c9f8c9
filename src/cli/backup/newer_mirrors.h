// Each mirror keeps its source's grants and channels as of its own last update. These settings span volumes, so the
// commands of an outdated mirror must not undo those of a newer one.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "admin/admin_client.h"
#include "cluster/recovery_commands.h"
#include "rpc/schema/backup.h"

namespace rowan {

class NewerMirrors {
 public:
  // Tells whether this cluster has the snapshots of a `rowan release publish` command.
  using PublishCheck = std::function<Result<bool>(const std::string&)>;

  // The mirrors, promoted or not, whose commands may be later ones from the same cluster, and the volumes whose shard
  // is silent. `origin` and `source_time` are those of the promoted volume; an earlier release saves no origin.
  static Result<NewerMirrors> Fetch(AdminClient& admin, VolumeId promoted_volume,
                                    const std::optional<CommandOrigin>& origin, WallTime source_time,
                                    bool is_repeated_promotion);

  // Whether the promoted volume's commands also decide whether the volume with `status` has `grant`.
  bool DecidesGrant(BackupStatus status, const Grant& grant) const;

  // Whether one of them has a grant for the same client and target.
  bool HasGrant(const Grant& grant) const;
  // For each of `commands`, the reason not to run it, or an empty string.
  Result<std::vector<std::string>> ListObjections(const std::vector<std::string>& commands,
                                                  const PublishCheck& can_publish) const;

 private:
  struct Mirror {
    std::string volume_name;
    bool has_answered = false;
    std::vector<std::string> commands;

    bool ContradictsGrant(const Grant& grant) const;
    Result<bool> ContradictsPublish(const std::string& command, const PublishCheck& can_publish) const;
    std::string DescribeObjection() const;
  };

  bool MayBeNewer(const std::optional<CommandOrigin>& origin, WallTime source_time) const;

  std::optional<CommandOrigin> origin_;
  WallTime source_time_{};
  bool is_repeated_promotion_ = false;
  std::vector<Mirror> mirrors_;
};

}  // namespace rowan
