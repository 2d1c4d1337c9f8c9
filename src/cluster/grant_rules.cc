#include "cluster/grant_rules.h"

#include <absl/strings/ascii.h>
#include <fnmatch.h>

#include <algorithm>

#include "cluster/name_rules.h"

namespace rowan {
namespace {

constexpr size_t kMaxTreePathBytes = 4095;

Status ValidatePathGrant(const Grant& grant) {
  ROWAN_RETURN_IF_ERROR(ValidateName("volume", GetTargetName(grant)));
  const std::string path = GetTreePath(grant);
  if (!path.starts_with('/') || path.size() > kMaxTreePathBytes || std::ranges::any_of(path, absl::ascii_iscntrl)) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "invalid path {:?}: expected an absolute one of at most {} bytes, without control characters",
                     path.substr(0, 128), kMaxTreePathBytes);
  }
  if (grant.scope != GrantScope::kVolume || grant.may_snapshot || grant.may_publish || grant.may_mirror) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "--snapshot, --publish and --mirror cannot be limited to the directory {:?}", grant.target_name);
  }
  return {};
}

}  // namespace

std::string GetTargetName(const Grant& grant) {
  return grant.target_name.substr(0, IsPathGrant(grant) ? grant.target_name.find(':') : std::string::npos);
}

std::string GetTreePath(const Grant& grant) {
  return IsPathGrant(grant) ? grant.target_name.substr(grant.target_name.find(':') + 1) : std::string();
}

bool HaveSameTarget(const Grant& left, const Grant& right) {
  return left.client_name == right.client_name && left.scope == right.scope &&
         GetTargetName(left) == GetTargetName(right);
}

bool HasPattern(const Grant& grant) { return !IsPathGrant(grant) && grant.target_name.find('*') != std::string::npos; }

// A valid target has no special character of fnmatch other than '*'. Most patterns are decided by their prefix.
bool CoversTarget(const Grant& grant, const std::string& target_name) {
  if (IsPathGrant(grant)) return GetTargetName(grant) == target_name;
  const std::string& pattern = grant.target_name;
  const auto [pattern_rest, name_rest] =
      std::ranges::mismatch(pattern, target_name, [](char left, char right) { return left == right && left != '*'; });
  if (pattern_rest == pattern.end()) {
    return name_rest == target_name.end();
  }
  return *pattern_rest == '*' &&
         (pattern_rest + 1 == pattern.end() || fnmatch(pattern.c_str(), target_name.c_str(), 0) == 0);
}

bool HasPrecedence(const Grant& grant, const Grant& other) {
  const auto make_sort_key = [](const Grant& ranked) {
    const std::string_view target = ranked.target_name;
    return std::tuple(HasPattern(ranked), std::ranges::count(target, '*') - std::ssize(target), ranked.is_writable,
                      !ranked.squashes_root, ranked.may_snapshot, ranked.may_publish, ranked.may_mirror, target);
  };
  return make_sort_key(grant) < make_sort_key(other);
}

Status ValidateGrant(const Grant& grant) {
  if (IsPathGrant(grant)) return ValidatePathGrant(grant);
  std::string example_name = grant.target_name;
  std::ranges::replace(example_name, '*', 'x');
  if (const Status status = ValidateName(GetScopeName(grant.scope), example_name); !status.ok()) {
    return !HasPattern(grant) ? status
                              : MakeError(ErrorCode::kInvalidArgument,
                                          "invalid pattern {:?}: expected a {} name with '*' as its only wildcard",
                                          grant.target_name.substr(0, 128), GetScopeName(grant.scope));
  }
  if (grant.may_mirror &&
      (grant.scope != GrantScope::kVolume || grant.is_writable || grant.squashes_root || grant.may_snapshot)) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "--mirror applies to a volume, without --write, --root-squash or --snapshot");
  }
  if (grant.scope == GrantScope::kVolume) {
    return grant.may_publish ? MakeError(ErrorCode::kInvalidArgument, "--publish applies to a channel, not to a volume")
                             : Status();
  }
  if (grant.squashes_root || grant.may_snapshot) {
    return MakeError(ErrorCode::kInvalidArgument, "{} applies to a volume, not to a channel",
                     grant.squashes_root ? "--root-squash" : "--snapshot");
  }
  if (grant.is_writable) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "--write applies to a volume; channel {:?} is read-only, and --publish allows new releases",
                     grant.target_name);
  }
  return {};
}

std::string GetScopeName(GrantScope scope) { return scope == GrantScope::kVolume ? "volume" : "channel"; }

std::string DescribeRights(const Grant& grant) {
  return fmt::format("{}{}{}{}{}", grant.is_writable ? "write" : "read", grant.squashes_root ? ", root squashed" : "",
                     grant.may_snapshot ? ", snapshot" : "", grant.may_publish ? ", publish" : "",
                     grant.may_mirror ? ", mirror" : "");
}

}  // namespace rowan
