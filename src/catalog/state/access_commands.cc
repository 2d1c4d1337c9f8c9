// Commands that change grants and rate limits, and revoke certificates.
#include <algorithm>

#include "base/quantities.h"
#include "catalog/state/catalog_commands.h"
#include "catalog/state/names.h"
#include "cluster/grant_rules.h"
#include "rpc/schema/rate_limit_names.h"

namespace rowan {
namespace {

constexpr size_t kMaxGrants = 65536;
constexpr size_t kMaxRevokedCertificates = 65536;
constexpr size_t kMaxSerialBytes = 128;
constexpr size_t kMaxRateLimits = 1024;
// Lower rates would make a single host's calls time out.
constexpr RateLimit kMinRateLimit{.requests_per_second = 10, .bytes_per_second = kMiB};

// Before feature version 3 every key is a client name, so that an entry keeps its outcome.
Status ValidateLimitKey(const Topology& topology, std::string_view key) {
  const bool is_user = key.starts_with(kUserLimitPrefix);
  if (!topology.HasFeatureVersion(kFeatureVersion3) || !(is_user || key.starts_with(kHostLimitPrefix))) {
    return ValidateName("client", key);
  }
  const std::string_view name = key.substr(key.find(':') + 1);
  if (name == kDefaultLimitSuffix) return {};
  if (!is_user) return ValidateName("host", name);
  const Result<uint64_t> user_id = ParseCount(name, kUnknownUserId - 1);
  if (user_id.ok() && std::to_string(*user_id) == name) return {};
  return MakeError(ErrorCode::kInvalidArgument, "invalid user id {:?}", name.substr(0, kMaxNameBytes));
}

// The pattern would give the whole volume wherever the path grant is missing: in a mirror's recovery, or for a program
// of release 0.4.
Status CheckNoPatternOverPath(const Grant& pattern, const Grant& path_grant) {
  if (!IsPathGrant(path_grant) || pattern.client_name != path_grant.client_name || pattern.scope != path_grant.scope ||
      !CoversTarget(pattern, GetTargetName(path_grant))) {
    return {};
  }
  return MakeError(ErrorCode::kConflict,
                   "client {:?} cannot have both a grant on {:?} and one on {:?}, which covers all of that volume",
                   pattern.client_name, path_grant.target_name, pattern.target_name);
}

}  // namespace

Status ApplyCommand(ApplyContext& context, const SetGrantCommand& command) {
  Grant grant = command.grant;
  ROWAN_RETURN_IF_ERROR(ValidateName("client", grant.client_name));
  if (grant.scope > GrantScope::kChannel) {
    return MakeError(ErrorCode::kInvalidArgument, "unknown grant scope {}", static_cast<int>(grant.scope));
  }
  // An entry of feature version 1 keeps its outcome.
  if (context.state.topology.HasFeatureVersion(kFeatureVersion2)) {
    ROWAN_RETURN_IF_ERROR(ValidateGrant(grant));
  } else if (grant.target_name != kAnyGrantTarget) {
    ROWAN_RETURN_IF_ERROR(ValidateName(GetScopeName(grant.scope), grant.target_name));
  }
  std::vector<Grant> grants = context.state.topology.grants;
  for (const Grant& other : grants) {
    // A change of the rights hides no snapshot that the client could see.
    if (HaveSameTarget(other, grant) && other.tree_volume == grant.tree_volume && other.tree_root == grant.tree_root &&
        other.tree_min_version) {
      grant.tree_min_version = other.tree_min_version;
    }
  }
  std::erase_if(grants, [&](const Grant& other) { return HaveSameTarget(other, grant); });
  for (const Grant& other : grants) {
    ROWAN_RETURN_IF_ERROR(CheckNoPatternOverPath(grant, other));
    ROWAN_RETURN_IF_ERROR(CheckNoPatternOverPath(other, grant));
  }
  if (grants.size() >= kMaxGrants) {
    return MakeError(ErrorCode::kTooLarge, "a cluster has at most {} grants", kMaxGrants);
  }
  grants.push_back(grant);
  context.topology_change = {.grants = std::move(grants)};
  return {};
}

Status ApplyCommand(ApplyContext& context, const RemoveGrantCommand& command) {
  std::vector<Grant> grants = context.state.topology.grants;
  const size_t removed_count = std::erase_if(grants, [&](const Grant& grant) {
    return grant.client_name == command.client_name &&
           (command.target_name.empty() ||
            (grant.scope == command.scope &&
             (grant.target_name == command.target_name || GetTargetName(grant) == command.target_name)));
  });
  if (removed_count == 0) {
    return MakeError(ErrorCode::kNotFound, "client {:?} has no grant{}", command.client_name,
                     command.target_name.empty() ? "" : fmt::format(" for {:?}", command.target_name));
  }
  context.topology_change = {.grants = std::move(grants)};
  return {};
}

Status ApplyCommand(ApplyContext& context, const RevokeCertificateCommand& command) {
  if (command.serial.empty() || command.serial.size() > kMaxSerialBytes) {
    return MakeError(ErrorCode::kInvalidArgument, "a certificate serial has 1 to {} bytes, not {}", kMaxSerialBytes,
                     command.serial.size());
  }
  const std::vector<std::string>& serials = context.state.topology.revoked_certificate_serials;
  if (std::ranges::count(serials, command.serial) > 0) return {};
  if (serials.size() >= kMaxRevokedCertificates) {
    return MakeError(ErrorCode::kTooLarge, "a cluster has at most {} revoked certificates", kMaxRevokedCertificates);
  }
  context.topology_change = {.added_revoked_serials = {command.serial}};
  return {};
}

Status ApplyCommand(ApplyContext& context, const SetRateLimitCommand& command) {
  ROWAN_RETURN_IF_ERROR(ValidateLimitKey(context.state.topology, command.client_name));
  for (const auto& [field, unit] :
       {std::pair(&RateLimit::requests_per_second, "requests"), std::pair(&RateLimit::bytes_per_second, "bytes")}) {
    if (command.limit.*field != 0 && command.limit.*field < kMinRateLimit.*field) {
      return MakeError(ErrorCode::kInvalidArgument, "a limit of {} {} per second is below the minimum of {}",
                       command.limit.*field, unit, kMinRateLimit.*field);
    }
  }
  if (const RateLimits& limits = context.state.topology.rate_limits; !limits.contains(command.client_name)) {
    if (command.limit == RateLimit()) {
      return MakeError(ErrorCode::kNotFound, "{:?} has no rate limit", command.client_name);
    }
    if (limits.size() >= kMaxRateLimits) {
      return MakeError(ErrorCode::kTooLarge, "a cluster has at most {} rate limits", kMaxRateLimits);
    }
  }
  context.topology_change = {.rate_limits = {{command.client_name, command.limit}}};
  return {};
}

}  // namespace rowan
