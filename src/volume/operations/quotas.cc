#include "volume/operations/quotas.h"

#include <algorithm>

#include "base/legacy_errors.h"
#include "volume/operations/directory_accounts.h"
#include "volume/operations/sessions.h"

namespace rowan::volume {
namespace {

// All but the last two are part of the state machine's definition.
constexpr uint64_t kMinAllowanceBytes = 4 * kKiB;
constexpr uint64_t kInitialAllowanceBytes = 4 * kMiB;
constexpr uint64_t kAllowanceGrowthFactor = 8;
// More than a host buffers for one file.
constexpr uint64_t kMaxAllowanceBytes = 64 * kMiB;
// A lease gets at most this fraction of the remaining room, so that recalls are needed only close to the quota.
constexpr uint64_t kRoomDivisor = 4;
// Longer than a client's interval between retries.
constexpr Duration kShortageDuration = 3s;
constexpr uint64_t kAllocationPartBytes = 16 * kMiB;
constexpr size_t kMaxAllocationPartCount = 64;
constexpr size_t kMaxRetainedAllowanceCount = 4096;  // Of one session.
constexpr size_t kMaxListedAllowanceCount = 512;
constexpr Duration kAllowanceScanLifetime = 200ms;

// The state of one quota.
struct Budget {
  bool HasRoom(uint64_t byte_count) const { return quota_bytes == 0 || used_bytes + byte_count <= quota_bytes; }
  bool HasUnreservedRoom(uint64_t byte_count) const {
    return HasRoom(reservation.reserved_bytes + reservation.retained_bytes + byte_count);
  }
  bool NeedsRetainedBytes(uint64_t byte_count) const { return !HasRoom(reservation.retained_bytes + byte_count); }
  bool NeedsRecall(uint64_t byte_count) const {
    return byte_count > 0 && reservation.reserved_bytes > 0 && !HasUnreservedRoom(byte_count);
  }
  // A `shortage_time` far in the future comes from another leader's clock.
  bool HasShortage(WallTime time) const {
    return reservation.shortage_time != WallTime() &&
           std::chrono::abs(time - reservation.shortage_time) < kShortageDuration;
  }
  // The most that a lease may have reserved, including its present `own_bytes`.
  uint64_t ComputeShare(WallTime time, uint64_t own_bytes) const {
    if (quota_bytes == 0) return kMaxAllowanceBytes;
    const uint64_t taken_bytes = used_bytes + reservation.reserved_bytes + reservation.retained_bytes - own_bytes;
    return HasShortage(time) || taken_bytes >= quota_bytes ? 0 : (quota_bytes - taken_bytes) / kRoomDivisor;
  }

  uint64_t quota_bytes = 0;  // 0 is unlimited.
  uint64_t used_bytes = 0;
  QuotaReservation reservation;
};

bool HasQuotas(const LiveVolume& volume) {
  return volume.header.usage.quota_bytes != 0 || volume.header.quotas.HasUserQuotas() ||
         volume.header.quotas.directories.quota_count > 0 || volume.header.quotas.directories.is_recounting;
}

Budget GetVolumeBudget(const LiveVolume& volume) {
  return {volume.header.usage.quota_bytes, volume.header.usage.used_bytes, volume.header.quotas.reservation};
}

Budget LoadUserBudget(LiveVolume& volume, uint32_t user_id) {
  const QuotaState& quotas = volume.header.quotas;
  if (!quotas.HasUserQuotas()) return {};
  const UserAccount& account = volume.LoadUserAccount(user_id).value;
  return {quotas.GetUserQuota(user_id, account), account.used_bytes, account.reservation};
}

Budget GetDirectoryBudget(const QuotaAccount& quota) {
  const DirectoryAccount& account = quota.record->value;
  return {account.quota_bytes,
          account.totals.GetChargedBytes(),
          {account.totals.reserved_bytes, account.shortage_time, account.totals.retained_bytes}};
}

// Returns the first of `directories` whose Budget satisfies `predicate`, or null.
const QuotaAccount* FindDirectory(const QuotaAccounts& directories, auto predicate) {
  const auto found = std::ranges::find_if(directories, predicate, GetDirectoryBudget);
  return found != directories.end() ? &*found : nullptr;
}

Status CheckDirectoriesHaveRoom(const QuotaAccounts& directories, uint64_t byte_count) {
  const QuotaAccount* full = FindDirectory(directories, [&](const Budget& tree) { return !tree.HasRoom(byte_count); });
  if (full == nullptr) return {};
  const Budget tree = GetDirectoryBudget(*full);
  return MakeError(ErrorCode::kQuotaExceeded,
                   "directory inode {} uses {} bytes, and {} more would exceed its quota of {}", full->id,
                   tree.used_bytes, byte_count, tree.quota_bytes);
}

// What an operation adds to each kind of quota.
struct Growth {
  uint64_t volume_bytes = 0;
  uint32_t user_id = 0;
  uint64_t user_bytes = 0;
  InodeId directory;
  uint64_t directory_bytes = 0;
};

Growth MakeFileGrowth(const Inode& file, uint64_t byte_count) {
  return {byte_count, file.attributes.user_id, byte_count, file.parent, byte_count};
}

QuotaAccounts ListGrowingDirectories(LiveVolume& volume, const Growth& growth) {
  return growth.directory_bytes > 0 ? ListQuotaAccounts(volume, growth.directory) : QuotaAccounts();
}

Status CheckUserRoom(uint32_t user_id, const Budget& user, uint64_t byte_count) {
  if (user.HasRoom(byte_count)) return {};
  return MakeError(ErrorCode::kQuotaExceeded, "user {} uses {} bytes, and {} more would exceed its quota of {}",
                   user_id, user.used_bytes, byte_count, user.quota_bytes);
}

// kRecallNeeded if reserved bytes are in the way of `growth`.
Status CheckReservations(const OperationContext& context, const Growth& growth) {
  LiveVolume& volume = context.volume;
  const QuotaAccounts directories = ListGrowingDirectories(volume, growth);
  const auto needs_recall = [&](const Budget& tree) { return tree.NeedsRecall(growth.directory_bytes); };
  if (GetVolumeBudget(volume).NeedsRecall(growth.volume_bytes)) {
    volume.header.quotas.reservation.shortage_time = context.time;
  } else if (LoadUserBudget(volume, growth.user_id).NeedsRecall(growth.user_bytes)) {
    Cached<UserAccount>& account = volume.LoadUserAccount(growth.user_id);
    account->reservation.shortage_time = context.time;
    volume.SaveUserAccount(account);
  } else if (const QuotaAccount* directory = FindDirectory(directories, needs_recall)) {
    directory->record->value.shortage_time = context.time;
    volume.map.cache().MarkDirty(*directory->record);
  } else {
    return {};
  }
  return MakeError(ErrorCode::kRecallNeeded, "the quota for {} bytes is reserved for buffered writes",
                   std::max(growth.user_bytes, growth.directory_bytes));
}

Status CheckGrowth(const OperationContext& context, const Growth& growth) {
  LiveVolume& volume = context.volume;
  const Budget total = growth.volume_bytes > 0 ? GetVolumeBudget(volume) : Budget();
  const Budget user = growth.user_bytes > 0 ? LoadUserBudget(volume, growth.user_id) : Budget();
  const QuotaAccounts directories = ListGrowingDirectories(volume, growth);
  if (!total.HasRoom(growth.volume_bytes)) {
    return MakeError(ErrorCode::kQuotaExceeded, "volume uses {} bytes, and {} more would exceed its quota of {}",
                     total.used_bytes, growth.volume_bytes, total.quota_bytes);
  }
  ROWAN_RETURN_IF_ERROR(CheckUserRoom(growth.user_id, user, growth.user_bytes));
  ROWAN_RETURN_IF_ERROR(CheckDirectoriesHaveRoom(directories, growth.directory_bytes));
  if (total.NeedsRetainedBytes(growth.volume_bytes) || user.NeedsRetainedBytes(growth.user_bytes) ||
      FindDirectory(directories, [&](const Budget& tree) { return tree.NeedsRetainedBytes(growth.directory_bytes); })) {
    return MakeError(context.is_buffered ? ErrorCode::kIoError : ErrorCode::kRecallNeeded, ErrorCause::kRetainedQuota,
                     "{}", kRetainedQuotaMessage);
  }
  // A recall waits for buffered changes, so they must not wait for a recall. See CheckLateChange for broken leases.
  if (context.is_buffered) return {};
  return CheckReservations(context, growth);
}

// Returns how many bytes the lease on `file` should have reserved.
uint64_t ComputeReservation(const OperationContext& context, const Inode& file, const Allowance& allowance) {
  const uint64_t own_bytes = allowance.GetReservedBytes();
  uint64_t byte_count = std::min(
      {std::clamp(kAllowanceGrowthFactor * allowance.committed_bytes, kInitialAllowanceBytes, kMaxAllowanceBytes),
       GetVolumeBudget(context.volume).ComputeShare(context.time, own_bytes),
       LoadUserBudget(context.volume, file.attributes.user_id).ComputeShare(context.time, own_bytes)});
  for (const QuotaAccount& directory : ListQuotaAccounts(context.volume, file.parent)) {
    const uint64_t counted_bytes = allowance.directory ? own_bytes : 0;
    byte_count = std::min(byte_count, GetDirectoryBudget(directory).ComputeShare(context.time, counted_bytes));
  }
  return byte_count;
}

bool IsAllowanceRetained(LiveVolume& volume, const Inode& file) {
  return static_cast<bool>(volume.FindAllowance(file).value_or(Allowance()).silent_holder);
}

// Returns false, and changes nothing, if the allowance of `file` does not cover `byte_count`.
bool ConsumeAllowance(LiveVolume& volume, Inode& file, uint64_t byte_count) {
  // A lease that has none began before the quota applied, and its holder learns of that from this write's result.
  Allowance allowance = volume.FindAllowance(file).value_or(
      Allowance{.epoch = file.write_lease.epoch, .limit_bytes = kMaxAllowanceBytes});
  allowance.committed_bytes += byte_count;
  if (allowance.committed_bytes > allowance.limit_bytes) return false;
  volume.SetAllowance(file, allowance);
  return true;
}

// Whether `change` gives a file to a user who has no room for both its data and its allowance.
bool IsBlockedByOwnAllowance(LiveVolume& volume, const SetAttributes& change) {
  const Inode& file = volume.map.Load<Inode>(change.inode).value;
  const uint64_t reserved_bytes = volume.FindAllowance(file).value_or(Allowance()).GetReservedBytes();
  if (reserved_bytes == 0 || !change.user_id || change.user_id == file.attributes.user_id) return false;
  return !LoadUserBudget(volume, *change.user_id).HasUnreservedRoom(file.GetChargedBytes() + reserved_bytes);
}

// Returns the user to whom `operation` may charge bytes.
std::optional<uint32_t> FindChargedUser(LiveVolume& volume, const Operation& operation) {
  if (const auto* set = std::get_if<SetAttributes>(&operation)) return set->user_id;
  for (const OperationTarget& target : GetProperties(operation).targets) {
    if (target.kind == OperationTarget::kContent || target.kind == OperationTarget::kPermissions ||
        target.kind == OperationTarget::kLeased) {
      return volume.map.Load<Inode>(target.inode)->attributes.user_id;
    }
  }
  return std::nullopt;
}

// Returns a directory at or above a target of `operation` whose quota is short of bytes at about `time`, or InodeId().
InodeId FindDirectoryWithShortage(LiveVolume& volume, const Operation& operation, WallTime time) {
  for (const OperationTarget& target : GetProperties(operation).targets) {
    const Inode& inode = volume.map.Load<Inode>(target.inode).value;
    const QuotaAccounts directories = ListQuotaAccounts(volume, inode.IsDirectory() ? inode.id() : inode.parent);
    // The outermost has the allowances of the others too.
    for (auto next = directories.rbegin(); next != directories.rend(); ++next) {
      if (GetDirectoryBudget(*next).HasShortage(time)) return next->id;
    }
  }
  return InodeId();
}

// Lists the reserved allowances whose keys have `prefix`, and with `directory` only those under its quota.
void AppendReservedAllowances(LiveVolume& volume, const Key& prefix, InodeId directory, std::vector<InodeId>& inodes) {
  std::vector<std::pair<InodeId, InodeId>> accounts_by_inode;
  ScanPrefix(volume.store(), prefix, [&](std::string_view key, std::string_view value) {
    const auto allowance = DecodeStored<Allowance>(volume.store(), SplitStamp(volume.store(), value).payload);
    if (allowance.GetReservedBytes() > 0) {
      KeyReader reader = KeyReader::SkipVolumePrefix(key);
      reader.ReadInteger();
      accounts_by_inode.emplace_back(reader.ReadInteger(), allowance.directory);
    }
    return directory || accounts_by_inode.size() < kMaxListedAllowanceCount;
  });
  for (const auto& [inode, account] : accounts_by_inode) {
    if (inodes.size() >= kMaxListedAllowanceCount) return;
    if (!directory || std::ranges::count(ListQuotaAccounts(volume, account), directory, &QuotaAccount::id) > 0) {
      inodes.push_back(inode);
    }
  }
}

}  // namespace

Status AdmitWrite(const OperationContext& context, Inode& file, const ByteRange& range, uint64_t mapped_bytes) {
  LiveVolume& volume = context.volume;
  if (!HasQuotas(volume) && !file.has_allowance) return {};
  const bool has_allowance = file.attributes.write_lease_holder || IsAllowanceRetained(volume, file);
  if (context.is_buffered && has_allowance && context.feature_version >= kFeatureVersion3 &&
      ConsumeAllowance(volume, file, mapped_bytes)) {
    return {};
  }
  const auto lacks_room = [&](const Budget& budget) { return !budget.HasUnreservedRoom(mapped_bytes); };
  if (!lacks_room(GetVolumeBudget(volume)) && !lacks_room(LoadUserBudget(volume, file.attributes.user_id)) &&
      !FindDirectory(ListQuotaAccounts(volume, file.parent), lacks_room)) {
    return {};
  }
  uint64_t added_bytes = mapped_bytes;
  for (const Extent& replaced : volume.GetReader().ListExtents(file, range)) {
    added_bytes -= std::min<uint64_t>(added_bytes, replaced.source.length);
  }
  return CheckGrowth(context, MakeFileGrowth(file, added_bytes));
}

Status CheckDirectoryRoom(const OperationContext& context, InodeId directory, uint64_t byte_count) {
  return CheckGrowth(context, {.directory = directory, .directory_bytes = byte_count});
}

Status CheckLateChange(const OperationContext& context, const Inode& file, uint64_t payload_bytes) {
  if (!HasQuotas(context.volume) || context.feature_version < kFeatureVersion3) return {};
  if (IsAllowanceRetained(context.volume, file)) return {};
  const uint64_t byte_count = file.write_lease.queued_mask != 0 ? kMaxAllowanceBytes : payload_bytes;
  return CheckReservations(context, MakeFileGrowth(file, byte_count));
}

void RetainAllowance(LiveVolume& volume, Inode& file, SessionId holder) {
  std::optional<Allowance> allowance = volume.FindAllowance(file);
  Cached<Session>& session = LoadSession(volume, holder);
  if (!allowance || !allowance->is_reserved || !session.exists()) return;
  if (session->broken_lease_inodes.size() >= kMaxRetainedAllowanceCount) {
    std::erase_if(session->broken_lease_inodes,
                  [&](InodeId inode) { return !IsAllowanceRetained(volume, volume.map.Load<Inode>(inode).value); });
    volume.map.cache().MarkDirty(session);
    if (session->broken_lease_inodes.size() >= kMaxRetainedAllowanceCount) return;
  }
  session->broken_lease_inodes.insert(file.id());
  volume.map.cache().MarkDirty(session);
  allowance->is_reserved = false;
  allowance->silent_holder = holder;
  volume.SetAllowance(file, allowance);
}

void ReleaseRetainedAllowances(LiveVolume& volume, SessionId holder) {
  for (const InodeId inode : LoadSession(volume, holder)->broken_lease_inodes) {
    Inode& file = volume.map.Load<Inode>(inode).value;
    std::optional<Allowance> allowance = volume.FindAllowance(file);
    if (!allowance || allowance->silent_holder != holder) continue;
    allowance->silent_holder = SessionId();
    volume.SetAllowance(file, allowance);
  }
}

Status CheckAllocation(const OperationContext& context, const Inode& file, const ByteRange& range) {
  LiveVolume& volume = context.volume;
  const uint32_t user_id = file.attributes.user_id;
  const Budget user = LoadUserBudget(volume, user_id);
  const uint64_t file_bytes = file.attributes.allocated_bytes;
  if (context.feature_version < kFeatureVersion4) {
    return range.length <= file_bytes ? Status() : CheckUserRoom(user_id, user, range.length - file_bytes);
  }
  const Budget total = GetVolumeBudget(volume);
  const QuotaAccounts directories = ListQuotaAccounts(volume, file.parent);
  if (user.HasRoom(range.length) && total.HasRoom(range.length) &&
      CheckDirectoriesHaveRoom(directories, range.length).ok()) {
    return {};
  }
  uint64_t added_bytes = range.length;
  // The parts bound the work of one entry. Beyond them, all of the file's data counts as being in the range.
  const uint64_t end_offset = std::min(range.offset + range.length, file.attributes.size);
  uint64_t offset = range.offset;
  for (size_t part_count = 0; offset < end_offset && part_count < kMaxAllocationPartCount; ++part_count) {
    const ByteRange part{offset, std::min(end_offset - offset, kAllocationPartBytes)};
    for (const Extent& extent : volume.GetReader().ListExtents(file, part)) {
      added_bytes -= std::min<uint64_t>(added_bytes, extent.source.length);
    }
    offset += part.length;
  }
  if (offset < end_offset) added_bytes -= std::min({added_bytes, end_offset - offset, file_bytes});
  if (added_bytes == 0) return {};
  ROWAN_RETURN_IF_ERROR(CheckUserRoom(user_id, user, added_bytes));
  ROWAN_RETURN_IF_ERROR(CheckDirectoriesHaveRoom(directories, added_bytes));
  if (total.HasRoom(added_bytes)) return {};
  return MakeError(ErrorCode::kQuotaExceeded, "the volume uses {} bytes, and {} more would exceed its quota of {}",
                   total.used_bytes, added_bytes, total.quota_bytes);
}

Status CheckChargeTransfer(const OperationContext& context, const Operation& operation) {
  LiveVolume& volume = context.volume;
  if (!HasQuotas(volume) || context.feature_version < kFeatureVersion3) return {};
  if (const auto* set = std::get_if<SetAttributes>(&operation); set != nullptr && set->user_id) {
    const Inode& file = volume.map.Load<Inode>(set->inode).value;
    if (file.attributes.user_id == *set->user_id) return {};
    const uint64_t retained_bytes = set->size ? 0 : volume.FindAllowance(file).value_or(Allowance()).GetRetainedBytes();
    const uint64_t byte_count = std::min(file.GetChargedBytes(), set->size.value_or(kMaxFileBytes)) + retained_bytes;
    ROWAN_RETURN_IF_ERROR(CheckGrowth(context, {.user_id = *set->user_id, .user_bytes = byte_count}));
    if (!IsBlockedByOwnAllowance(volume, *set)) return {};
    return MakeError(ErrorCode::kRecallNeeded, "user {} has no room for the buffered writes to inode {}", *set->user_id,
                     set->inode);
  }
  if (const auto* link = std::get_if<CreateLink>(&operation)) {
    const Inode& file = volume.map.Load<Inode>(link->inode).value;
    if (!file.anonymous_version) return {};
    return CheckGrowth(context, MakeFileGrowth(file, file.uncharged_bytes));
  }
  return {};
}

Status AdmitNewData(const OperationContext& context, uint32_t user_id, uint64_t byte_count) {
  return HasQuotas(context.volume) ? CheckGrowth(context, {byte_count, user_id, byte_count}) : Status();
}

void UnchargeIfUnlinked(const OperationContext& context, Cached<Inode>& file) {
  if (IsLinked(&file.value) || file->GetChargedBytes() == 0 || context.feature_version < kFeatureVersion3) return;
  context.volume.SetUnchargedBytes(file.value, file->attributes.allocated_bytes);
  context.volume.SaveInode(file);
}

bool HasRoomForWriteLease(const OperationContext& context, const Mutation& mutation, const MutationResult& result) {
  if (context.feature_version < kFeatureVersion3) return true;
  if (context.is_space_low || !result.attributes) return false;
  if (!HasQuotas(context.volume)) return true;
  const Inode& file = context.volume.map.Load<Inode>(result.attributes->inode).value;
  if (mutation.is_from_old_host && !ListQuotaAccounts(context.volume, file.parent).empty()) return false;
  return mutation.accepts_allowance && ComputeReservation(context, file, {}) >= kMinAllowanceBytes;
}

void GrantAllowance(const OperationContext& context, const Mutation& mutation, MutationResult& result) {
  const bool begins_lease = mutation.requests_write_lease && result.lease_epoch;
  if ((!begins_lease && !context.is_buffered) || !result.attributes || context.feature_version < kFeatureVersion3) {
    return;
  }
  LiveVolume& volume = context.volume;
  if (!HasQuotas(volume)) return;
  Cached<Inode>& file = volume.map.Load<Inode>(result.attributes->inode);
  Allowance allowance = begins_lease ? Allowance{.epoch = result.lease_epoch, .is_reserved = true}
                                     : volume.FindAllowance(file.value).value_or(Allowance());
  if (allowance.is_reserved) {
    const uint64_t reserved_bytes = ComputeReservation(context, file.value, allowance);
    allowance.limit_bytes = std::max(allowance.limit_bytes, allowance.committed_bytes + reserved_bytes);
    volume.SetAllowance(file.value, allowance);
    volume.SaveInode(file);
  }
  result.allowance = WriteAllowance{allowance.is_reserved ? allowance.limit_bytes : 0};
}

std::vector<InodeId> ListBlockingAllowances(LiveVolume& volume, const Operation& operation, WallTime time,
                                            RecentAllowanceScans& scans) {
  if (volume.header.quotas.reservation.reserved_bytes == 0) return {};
  if (const auto* set = std::get_if<SetAttributes>(&operation);
      set != nullptr && IsBlockedByOwnAllowance(volume, *set)) {
    return {set->inode};
  }
  std::vector<InodeId> inodes;
  const Key prefix = volume.MakeKey(VolumeTable::kAllowances);
  if (GetVolumeBudget(volume).HasShortage(time)) {
    AppendReservedAllowances(volume, prefix, InodeId(), inodes);
    return inodes;
  }
  const std::optional<uint32_t> user_id = FindChargedUser(volume, operation);
  if (user_id && LoadUserBudget(volume, *user_id).HasShortage(time)) {
    AppendReservedAllowances(volume, volume.MakeKey(VolumeTable::kAllowances, *user_id), InodeId(), inodes);
  }
  if (const InodeId directory = FindDirectoryWithShortage(volume, operation, time)) {
    if (std::chrono::abs(time - scans.time) >= kAllowanceScanLifetime) scans = {time};
    const auto [scan, is_new] = scans.files_by_directory.try_emplace({volume.map.volume(), directory});
    if (is_new) AppendReservedAllowances(volume, prefix, directory, scan->second);
    inodes.insert(inodes.end(), scan->second.begin(), scan->second.end());
  }
  return inodes;
}

}  // namespace rowan::volume
