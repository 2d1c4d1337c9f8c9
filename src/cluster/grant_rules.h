// What a grant means. Its target is a name, or a pattern in which each '*' matches any characters. Of a client's grants
// that cover a volume or channel, only the one with the highest precedence applies.
#pragma once

#include <string>

#include "rpc/schema/topology.h"

namespace rowan {

bool HasPattern(const Grant& grant);
bool CoversTarget(const Grant& grant, const std::string& target_name);
// A name precedes a pattern, and a pattern one with fewer literal characters. In a tie, the more restrictive precedes.
bool HasPrecedence(const Grant& grant, const Grant& other);

// kInvalidArgument if `grant` has an invalid target, or a right that does not exist for its scope.
Status ValidateGrant(const Grant& grant);

std::string GetScopeName(GrantScope scope);
// Such as: write, root squashed, snapshot.
std::string DescribeRights(const Grant& grant);

}  // namespace rowan
