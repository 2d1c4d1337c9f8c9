// Quotas per user within a file volume. A file counts towards its owner. Both requests require feature version 3.
#pragma once

#include <map>
#include <optional>

#include "base/ids.h"
#include "rpc/method.h"
#include "rpc/schema/request_id.h"

namespace rowan {

// Returns the quota of a user who has no setting. As on local file systems, the default does not limit root.
inline uint64_t GetDefaultQuota(uint32_t user_id, uint64_t default_quota_bytes) {
  return user_id == 0 ? 0 : default_quota_bytes;
}

struct SetUserQuotaRequest {
  static constexpr Method kMethod{392, "SetUserQuota", Role::kAdmin};
  using Response = Empty;

  GroupId group;
  VolumeId volume;
  std::optional<uint32_t> user_id;      // If absent, the request sets the default quota.
  std::optional<uint64_t> quota_bytes;  // 0 is unlimited. If absent, the request removes the setting.
  RequestId request_id;
};

struct UserQuota {
  uint64_t used_bytes = 0;
  uint64_t quota_bytes = 0;  // 0 is unlimited.
  bool is_default = true;    // Whether the user has no setting of its own.
};

struct UserQuotaPage {
  uint64_t default_quota_bytes = 0;
  bool has_usage = false;  // False until the volume's first user quota: `used_bytes` is then 0.
  // Whether the files that existed before the volume's first user quota are still being counted.
  bool is_counting = false;
  std::map<uint32_t, UserQuota> users;  // By user id: those who have data or a setting.
  std::optional<uint32_t> next_user_id;
};

// A fresh read of one record per user.
struct ListUserQuotasRequest {
  static constexpr Method kMethod{393, "ListUserQuotas", Role::kServer};
  using Response = UserQuotaPage;

  GroupId group;
  VolumeId volume;
  uint32_t first_user_id = 0;
};

}  // namespace rowan
