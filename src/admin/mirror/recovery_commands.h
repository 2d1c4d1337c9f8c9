// What a mirror keeps of its source's catalog: the command lines that recreate a volume's grants and channels. They are
// not run automatically, because a name in a grant may mean another client in the second cluster.
#pragma once

#include "rpc/schema/release_admin.h"
#include "rpc/schema/topology.h"

namespace rowan {

// The name under which a mirror keeps the source's snapshot `version` of a release of `channel`.
std::string MakeMirroredReleaseName(std::string_view channel, Version version);

std::vector<std::string> ListRecoveryCommands(const VolumeInfo& volume, const std::vector<Grant>& grants,
                                              const std::vector<ChannelOverview>& channels);

}  // namespace rowan
