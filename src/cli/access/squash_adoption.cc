#include "cli/access/squash_adoption.h"

#include "cli/common/output.h"
#include "cluster/grant_rules.h"
#include "cluster/grant_table.h"
#include "rpc/schema/catalog_admin.h"
#include "rpc/schema/session_limits.h"

namespace rowan {
namespace {

// For the round trips of a mount's previous check and its next one.
constexpr Duration kCheckMargin = 2s;

// A mount can outlive the grant under which it began, as after a revocation or a killed `access grant`. So any session
// counts, and so does an error.
bool MayHaveUnsquashedMount(AdminClient& admin, const Grant& grant) {
  const auto overviews = admin.CallCatalog(ListVolumesRequest());
  return !overviews.ok() || std::ranges::any_of(*overviews, [&](const VolumeOverview& overview) {
    const VolumeInfo& volume = overview.info;
    if (volume.is_block || !CoversTarget(grant, volume.name)) return false;
    const auto previous = FindGrant(admin.topology().grants, grant.client_name, GrantScope::kVolume, volume.name);
    if (previous && !previous->squashes_root) return true;
    const Result<VolumeUsage> usage = admin.RunVolumeQuery(volume, GetUsageQuery());
    return !usage.ok() || usage->session_count > 0;
  });
}

}  // namespace

void WaitForSquashAdoption(AdminClient& admin, const Grant& grant) {
  PosixRuntime& runtime = admin.runtime();
  const TimePoint adoption_time = runtime.Now() + kRootSquashCheckInterval + kCheckMargin;
  if (!grant.squashes_root || !MayHaveUnsquashedMount(admin, grant)) return;
  ProgressLine progress;
  progress.Update("Waiting until the running mounts squash root");
  runtime.Run(runtime.Sleep(std::max(adoption_time - runtime.Now(), Duration::zero())));
}

}  // namespace rowan
