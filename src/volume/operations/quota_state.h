// The stored records of quotas.h.
#pragma once

#include <optional>

#include "base/codec.h"
#include "base/ids.h"
#include "base/units.h"
#include "rpc/schema/user_quota.h"
#include "volume/operations/directory_state.h"

namespace rowan::volume {

// The part of a volume's or a user's quota that is promised to the holders of write leases.
struct QuotaReservation {
  using Format = StoredRecordFormat;
  uint64_t reserved_bytes = 0;
  WallTime shortage_time{};  // When an operation last had to wait for these bytes.

  static constexpr size_t kBaseFieldCount = 2;
  uint64_t retained_bytes = 0;  // Of broken leases. No recall can free them. Feature version 4.
};

// A row of kAllowances: the shard's account of a WriteAllowance.
struct Allowance {
  using Format = StoredRecordFormat;
  uint64_t GetReservedBytes() const { return is_reserved ? limit_bytes - committed_bytes : 0; }
  uint64_t GetRetainedBytes() const { return silent_holder ? limit_bytes - committed_bytes : 0; }

  Version epoch;  // Of the lease.
  uint64_t committed_bytes = 0;
  uint64_t limit_bytes = 0;
  bool is_reserved = false;  // False if the lease is broken, or began before the volume had a quota.

  static constexpr size_t kBaseFieldCount = 4;
  SessionId silent_holder;  // Of a broken lease, while that session is open. Feature version 4.
  InodeId directory;        // The DirectoryAccount that includes its bytes, if any. Feature version 5.
};

// A row of kUserAccounts.
struct UserAccount {
  using Format = StoredRecordFormat;
  uint64_t used_bytes = 0;
  std::optional<uint64_t> quota_bytes;  // 0 is unlimited. If absent, the default applies.
  QuotaReservation reservation;
};

// In the volume's header.
struct QuotaState {
  using Format = StoredRecordFormat;
  bool HasUserQuotas() const { return static_cast<bool>(first_uncounted_inode); }
  bool IsCounting() const { return HasUserQuotas() && first_uncounted_inode != kEndInode; }
  // 0 is unlimited.
  uint64_t GetUserQuota(uint32_t user_id, const UserAccount& account) const {
    return account.quota_bytes.value_or(GetDefaultQuota(user_id, default_user_quota_bytes));
  }

  QuotaReservation reservation;
  uint64_t default_user_quota_bytes = 0;
  // UserAccount::used_bytes includes exactly the inodes below this one. InodeId() until the first user quota is set.
  InodeId first_uncounted_inode;

  static constexpr size_t kBaseFieldCount = 3;
  DirectoryState directories;  // Feature version 5.
};

}  // namespace rowan::volume
