// The argument VOLUME:PATH of `access grant` and `access revoke`.
#pragma once

#include <optional>
#include <string>

#include "admin/admin_client.h"

namespace rowan {

// Returns VOLUME:/A/B for any spelling of that path. A target without a path stays as it is.
Result<std::string> NormalizeVolumeTarget(const std::string& target);

// Makes `grant`, whose target is normalized and has a path, a valid path grant.
Status ResolveGrantedDirectory(AdminClient& admin, std::optional<uint64_t> expected_inode, Grant& grant);

}  // namespace rowan
