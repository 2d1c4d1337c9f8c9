#include "volume/operations/audit_trail.h"

#include "volume/operations/link_names.h"
#include "volume/operations/sessions.h"

namespace rowan::volume {
namespace {

// With the limits of the trail, these bound the header to about 160 segments.
constexpr uint64_t kSegmentBytes = 2 * kMiB;
constexpr Duration kSegmentDuration = 24h;
// What a record counts for besides its strings. The state machine must not measure an encoding.
constexpr uint64_t kFixedRecordBytes = 48;
constexpr size_t kMaxPageBytes = kMiB;
// Replaces the middle of a long path. No other path has two slashes in a row.
constexpr std::string_view kPathGap = "//...//";
constexpr size_t kMaxPathPartBytes = (kMaxAuditPathBytes - kPathGap.size()) / 2;

Key MakeRecordKey(const LiveVolume& volume, uint64_t index) {
  return volume.MakeKey(VolumeTable::kAuditRecords, index);
}

uint64_t GetChargedBytes(const AuditRecord& record) {
  return kFixedRecordBytes + record.client_name.size() + record.host_name.size() + record.path.size() +
         record.target_path.size();
}

// Also true if the known start of `recorded_path` is too short to tell.
bool MayBeAtOrBelow(std::string_view recorded_path, std::string_view ancestor) {
  if (!recorded_path.starts_with('/') || IsPathAtOrBelow(recorded_path, ancestor)) return true;
  const size_t gap_offset = recorded_path.find(kPathGap);
  return gap_offset != recorded_path.npos && IsPathAtOrBelow(ancestor, recorded_path.substr(0, gap_offset));
}

// `path` is as in ListAuditRecordsRequest.
bool AffectsPath(const AuditRecord& record, std::string_view path) {
  if (path.empty() || MayBeAtOrBelow(record.path, path)) return true;
  if (record.action == AuditAction::kRemoveTree) return IsPathAtOrBelow(path, record.path);
  return !record.target_path.empty() &&
         (MayBeAtOrBelow(record.target_path, path) || IsPathAtOrBelow(path, record.path) ||
          IsPathAtOrBelow(path, record.target_path));
}

// Returns the index below which every record is dropped or older than `min_time`.
uint64_t FindStartIndex(const AuditState& audit, WallTime min_time) {
  uint64_t index = audit.first_index;
  for (const AuditSegment& segment : audit.segments) {
    if (segment.max_time >= min_time) break;
    index = segment.end_index;
  }
  return index;
}

// Keeps whole components at both ends.
std::string AbbreviatePath(std::string path) {
  if (path.size() <= kMaxAuditPathBytes) return path;
  const size_t gap_offset = path.rfind('/', kMaxPathPartBytes);
  return path.replace(gap_offset, path.find('/', path.size() - kMaxPathPartBytes) + 1 - gap_offset, kPathGap);
}

void StoreAuditRecord(const OperationContext& context, AuditRecord record) {
  LiveVolume& volume = context.volume;
  record.time = context.time;
  const uint64_t index = ReserveAuditIndexes(volume.header.audit, context.time, /*count=*/1, GetChargedBytes(record));
  volume.store().Put(MakeRecordKey(volume, index), EncodeToString(record));
}

}  // namespace

bool IsPathAtOrBelow(std::string_view path, std::string_view ancestor) {
  return path.starts_with(ancestor) && (path.size() == ancestor.size() || path[ancestor.size()] == '/');
}

uint64_t ReserveAuditIndexes(AuditState& audit, WallTime time, uint64_t count, uint64_t byte_count) {
  const uint64_t first_index = audit.GetEndIndex();
  if (audit.segments.empty() || audit.segments.back().byte_count >= kSegmentBytes ||
      audit.segments.back().start_time + kSegmentDuration <= time) {
    audit.segments.push_back({.end_index = first_index, .start_time = time});
  }
  AuditSegment& segment = audit.segments.back();
  segment.end_index += count;
  segment.max_time = std::max(segment.max_time, time);
  segment.byte_count += byte_count;
  audit.byte_count += byte_count;
  DropAuditRecords(audit, time);
  return first_index;
}

std::string BuildAuditPath(LiveVolume& volume, InodeId directory, std::string_view name,
                           FeatureVersion feature_version) {
  const size_t max_size = feature_version >= kFeatureVersion4 ? SIZE_MAX : kMaxAuditPathBytes;
  // From the last component to the first.
  std::vector<std::string_view> components{name};
  const auto join_components = [&] {
    return fmt::format("/{}", fmt::join(components.rbegin(), components.rend(), "/"));
  };
  size_t size = 1 + name.size();
  while (directory && RemoveBranchTag(directory) != kRootInode) {
    const Inode& inode = volume.map.GetVisibleInode(directory);
    // The last name of a file with hard links may have been in a directory that no longer exists.
    if (inode.name.empty() || size + inode.name.size() >= max_size) return "..." + AbbreviatePath(join_components());
    components.push_back(inode.name);
    size += 1 + inode.name.size();
    directory = inode.parent;
  }
  return AbbreviatePath(join_components());
}

void AppendAuditRecord(const OperationContext& context, AuditRecord record) {
  LiveVolume& volume = context.volume;
  record.client_name = context.client_name;
  if (context.session) record.host_name = LoadSession(volume, context.session)->host_name;
  if (!context.branch) return StoreAuditRecord(context, std::move(record));
  OpenTransaction& transaction = volume.header.transactions.open_transactions.at(context.branch);
  volume.store().Put(volume.MakeKey(VolumeTable::kBranchAuditRecords, transaction.id, transaction.audit_record_count++),
                     EncodeToString(record));
}

void MoveBranchAuditRecord(const OperationContext& context, TransactionId transaction, uint64_t index,
                           absl::FunctionRef<std::string(std::string)> translate_path) {
  WriteBehindStore& store = context.volume.store();
  const Key key = context.volume.MakeKey(VolumeTable::kBranchAuditRecords, transaction, index);
  if (std::optional<AuditRecord> record = LoadStored<AuditRecord>(store, key)) {
    for (std::string* path : {&record->path, &record->target_path}) {
      if (std::string live_path = translate_path(*path); live_path != *path) {
        *path = AbbreviatePath(std::move(live_path));
      }
    }
    StoreAuditRecord(context, *std::move(record));
  }
  store.Delete(key);
}

void AuditInodeChange(const OperationContext& context, const Inode& inode, AuditRecord record) {
  if (!IsAuditing(context) || !IsLinked(&inode)) return;
  const std::optional<LinkName> link = context.feature_version >= kFeatureVersion4 ? FindLinkName(context.volume, inode)
                                                                                   : LinkName{inode.parent, inode.name};
  record.path = link ? BuildAuditPath(context.volume, link->parent, link->name, context.feature_version)
                     : fmt::format("(inode {})", inode.id());
  AppendAuditRecord(context, std::move(record));
}

void DropAuditRecords(AuditState& audit, WallTime time) {
  while (audit.byte_count > kMaxAuditBytes || audit.HasExpiredSegment(time)) {
    const AuditSegment& oldest = audit.segments.front();
    audit.first_index = oldest.end_index;
    audit.byte_count -= oldest.byte_count;
    audit.last_dropped_time = std::max(audit.last_dropped_time, oldest.max_time);
    audit.segments.erase(audit.segments.begin());
  }
}

size_t DeleteDroppedAuditRecords(LiveVolume& volume, AuditState& audit, VolumeTable table) {
  size_t record_count = 0;
  for (; record_count < kReclamationBudget && audit.HasDroppedRecords(); ++record_count) {
    volume.store().Delete(volume.MakeKey(table, audit.first_stored_index++));
  }
  return record_count;
}

AuditPage ListAuditRecords(LiveVolume& volume, const ListAuditRecordsRequest& request, size_t max_count) {
  const AuditState& audit = volume.header.audit;
  AuditPage page{.first_index = audit.first_index,
                 .end_index = audit.GetEndIndex(),
                 .next_index = std::max(request.start_index, FindStartIndex(audit, request.min_time)),
                 .last_dropped_time = audit.last_dropped_time};
  if (page.next_index >= page.end_index) return page;
  const uint64_t end_index = std::min(page.end_index, page.next_index + max_count);
  const uint64_t start_index = std::exchange(page.next_index, end_index);
  size_t page_bytes = 0;
  const auto add_record = [&](std::string_view key, std::string_view value) {
    if (page_bytes >= kMaxPageBytes) {
      page.next_index = KeyReader::SkipVolumePrefix(key).ReadInteger();
      return false;
    }
    page_bytes += value.size();
    auto record = DecodeStored<AuditRecord>(volume.store(), value);
    if (record.time >= request.min_time && AffectsPath(record, request.path)) page.records.push_back(std::move(record));
    return true;
  };
  volume.store().Scan(MakeRecordKey(volume, start_index), MakeRecordKey(volume, end_index), add_record);
  return page;
}

}  // namespace rowan::volume
