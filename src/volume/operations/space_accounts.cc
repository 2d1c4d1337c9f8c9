// The methods of LiveVolume that keep the used and reserved bytes of the volume and of its users exact.
#include "volume/operations/directory_accounts.h"

namespace rowan::volume {

void LiveVolume::AddUsedBytes(const Inode& inode, uint64_t difference) {
  header.usage.used_bytes += difference;
  if (GetBranchTag(inode.id())) header.transactions.used_bytes += difference;
  if (difference == 0 || inode.id() >= header.quotas.first_uncounted_inode) return;
  Cached<UserAccount>& account = LoadUserAccount(inode.attributes.user_id);
  account->used_bytes += difference;
  SaveUserAccount(account);
}

void LiveVolume::SetOwner(Inode& inode, uint32_t user_id) {
  if (user_id == inode.attributes.user_id) return;
  const std::optional<Allowance> allowance = FindAllowance(inode);
  SetAllowance(inode, std::nullopt);
  AddUsedBytes(inode, -inode.GetChargedBytes());
  inode.attributes.user_id = user_id;
  AddUsedBytes(inode, inode.GetChargedBytes());
  SetAllowance(inode, allowance);
}

void LiveVolume::SaveUserAccount(Cached<UserAccount>& account) {
  if (account->used_bytes == 0 && !account->quota_bytes && account->reservation.reserved_bytes == 0 &&
      account->reservation.retained_bytes == 0) {
    map.cache().Delete(account);
  } else if (account.exists()) {
    map.cache().MarkDirty(account);
  } else {
    // A listing finds the accounts by their keys in the store.
    account.stamp = header.version;
    map.cache().Write(account);
  }
}

std::optional<Allowance> LiveVolume::FindAllowance(const Inode& file) {
  if (!file.has_allowance) return std::nullopt;
  return map.cache().Load<Allowance>(MakeKey(VolumeTable::kAllowances, file.attributes.user_id, file.id())).value;
}

void LiveVolume::SetAllowance(Inode& file, const std::optional<Allowance>& allowance) {
  if (!std::exchange(file.has_allowance, allowance.has_value()) && !allowance) return;
  const uint32_t user_id = file.attributes.user_id;
  Cached<Allowance>& row = map.cache().Load<Allowance>(MakeKey(VolumeTable::kAllowances, user_id, file.id()));
  const Allowance previous = std::exchange(row.value, allowance.value_or(Allowance()));
  row.stamp = row->epoch;
  row->directory =
      allowance && header.quotas.directories.IsCounted(file.id()) ? GetAccountId(header, file.parent) : InodeId();
  DirectoryTotals totals{.reserved_bytes = row->GetReservedBytes(), .retained_bytes = row->GetRetainedBytes()};
  if (row->directory != previous.directory) AddToDirectoryAccounts(*this, row->directory, std::exchange(totals, {}));
  totals.reserved_bytes -= previous.GetReservedBytes();
  totals.retained_bytes -= previous.GetRetainedBytes();
  AddToDirectoryAccounts(*this, previous.directory, totals);
  map.cache().Write(row);
  const uint64_t reserved_difference = row->GetReservedBytes() - previous.GetReservedBytes();
  const uint64_t retained_difference = row->GetRetainedBytes() - previous.GetRetainedBytes();
  Cached<UserAccount>& account = LoadUserAccount(user_id);
  for (QuotaReservation* reservation : {&header.quotas.reservation, &account->reservation}) {
    reservation->reserved_bytes += reserved_difference;
    reservation->retained_bytes += retained_difference;
  }
  SaveUserAccount(account);
}

void LiveVolume::ReleaseEndedAllowance(Inode& file) {
  std::optional<Allowance> allowance = FindAllowance(file);
  if (!allowance || allowance->epoch != file.write_lease.epoch) {
    SetAllowance(file, std::nullopt);
  } else if (!file.attributes.write_lease_holder && std::exchange(allowance->is_reserved, false)) {
    SetAllowance(file, allowance);
  }
}

}  // namespace rowan::volume
