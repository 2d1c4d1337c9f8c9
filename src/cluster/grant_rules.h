// What a grant means. Its target is a name, or a pattern in which each '*' matches any characters. Of a client's grants
// that cover a volume or channel, only the one with the highest precedence applies. A path grant names one volume, and
// no pattern of its client covers that.
#pragma once

#include <string>

#include "rpc/schema/topology.h"

namespace rowan {

inline bool IsPathGrant(const Grant& grant) { return grant.tree_root != InodeId(); }
// The name or pattern, without the path of a path grant.
std::string GetTargetName(const Grant& grant);
// Empty unless it is a path grant.
std::string GetTreePath(const Grant& grant);
// Whether one grant replaces the other.
bool HaveSameTarget(const Grant& left, const Grant& right);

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
