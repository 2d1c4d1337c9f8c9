#include "volume/operations/user_quotas.h"

#include "volume/operations/inode_scan.h"

namespace rowan::volume {
namespace {

// One step uses up a ReclaimRecords command, so that a dry run reads all that the command needs.
constexpr size_t kInodesPerStep = kReclamationBudget;

}  // namespace

Status SetUserQuota(LiveVolume& volume, const SetUserQuotaCommand& command) {
  if (volume.header.is_block) return MakeError(ErrorCode::kInvalidArgument, "a block volume has no users");
  QuotaState& quotas = volume.header.quotas;
  if (command.user_id) {
    Cached<UserAccount>& account = volume.LoadUserAccount(*command.user_id);
    account->quota_bytes = command.quota_bytes;
    volume.SaveUserAccount(account);
  } else {
    quotas.default_user_quota_bytes = command.quota_bytes.value_or(0);
  }
  if (!quotas.HasUserQuotas() && command.quota_bytes > 0) {
    quotas.first_uncounted_inode = kRootInode;
    CountNextInodes(volume);
  }
  return {};
}

UserQuotaPage ListUserQuotas(LiveVolume& volume, uint32_t first_user_id, size_t max_count) {
  const QuotaState& quotas = volume.header.quotas;
  UserQuotaPage page{.default_quota_bytes = quotas.default_user_quota_bytes,
                     .has_usage = quotas.HasUserQuotas(),
                     .is_counting = quotas.IsCounting()};
  size_t row_count = 0;
  for (const StoredPair& row : ListStored(volume.store(), volume.MakeKey(VolumeTable::kUserAccounts, first_user_id),
                                          volume.MakeKey(VolumeTable::kUserAccounts).GetPrefixEnd(), max_count + 1)) {
    const auto user_id = static_cast<uint32_t>(KeyReader::SkipVolumePrefix(row.key).ReadInteger());
    if (row_count++ == max_count) {
      page.next_user_id = user_id;
      break;
    }
    const UserAccount& account = volume.LoadUserAccount(user_id).value;
    if (account.used_bytes > 0 || account.quota_bytes) {
      page.users[user_id] = {account.used_bytes, quotas.GetUserQuota(user_id, account), !account.quota_bytes};
    }
  }
  return page;
}

size_t CountNextInodes(LiveVolume& volume, bool is_dry_run) {
  InodeId& cursor = volume.header.quotas.first_uncounted_inode;
  std::map<uint32_t, uint64_t> bytes_by_user;
  const InodeId next_inode = VisitNextInodes(volume, cursor, kInodesPerStep, [&](const Inode& inode) {
    bytes_by_user[inode.attributes.user_id] += inode.GetChargedBytes();
  });
  if (is_dry_run) return kInodesPerStep;
  cursor = next_inode;
  for (const auto& [user_id, byte_count] : bytes_by_user) {
    Cached<UserAccount>& account = volume.LoadUserAccount(user_id);
    account->used_bytes += byte_count;
    volume.SaveUserAccount(account);
  }
  return kInodesPerStep;
}

}  // namespace rowan::volume
