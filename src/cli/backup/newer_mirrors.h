// Each mirror keeps its source's grants and channels as of its own last update. These settings span volumes, so those
// of an outdated mirror must not undo those of a newer one.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "admin/admin_client.h"
#include "rpc/schema/backup.h"

namespace rowan {

class NewerMirrors {
 public:
  // Tells whether this cluster has the snapshots of a release.
  using ReleaseCheck = std::function<Result<bool>(const MirroredRelease&)>;

  // The mirrors, promoted or not, with later settings from the same cluster than `settings`, which are those of
  // `promoted_volume`; and the volumes whose shard is silent.
  static Result<NewerMirrors> Fetch(AdminClient& admin, VolumeId promoted_volume, MirroredSettings settings,
                                    bool is_repeated_promotion);

  // Whether the promoted volume's settings also decide whether the volume with `status` has `grant`.
  bool DecidesGrant(const BackupStatus& status, const Grant& grant) const;
  // Whether one of them has a grant for the same client and target.
  bool HasGrant(const Grant& grant) const;

  // These return the reason not to apply a setting of the promoted volume, or an empty string.
  std::string FindObjection(const Grant& grant) const;
  Result<std::string> FindObjection(const MirroredRelease& release, const ReleaseCheck& can_publish) const;

 private:
  struct Mirror {
    std::string volume_name;
    bool has_answered = false;
    MirroredSettings settings;
    bool is_order_unknown = false;

    std::string DescribeObjection() const;
  };

  MirroredSettings promoted_settings_;
  bool is_repeated_promotion_ = false;
  std::vector<Mirror> mirrors_;
};

}  // namespace rowan
