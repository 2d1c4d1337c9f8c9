#include "volume/branch/merge_size.h"

#include "volume/branch/transactions.h"

namespace rowan::volume {
namespace {

constexpr size_t kRowsPerPage = 4096;
constexpr size_t kSampleCountPerPage = 128;
// Its key, its rows in the history's indexes, and the history's copy of a small record that it replaces.
constexpr uint64_t kOverheadBytesPerRecord = 256;

}  // namespace

SizePage MeasureBranch(LiveVolume& volume, BranchTag tag, const std::string& cursor) {
  SizePage page;
  const Branch* branch = volume.map.FindOpenBranch(tag);
  if (branch == nullptr) return page;
  const Key prefix = volume.MakeKey(VolumeTable::kBranchRecords, branch->base);
  volume.store().Scan(std::max<std::string_view>(prefix, cursor), prefix.GetPrefixEnd(),
                      [&](std::string_view key, std::string_view value) {
                        if (page.byte_count >= kMaxRecordPageBytes) {
                          page.next_cursor = key;
                          return false;
                        }
                        page.byte_count += kOverheadBytesPerRecord + value.size();
                        return true;
                      });
  return page;
}

// The index has no sizes, and each costs a point read, so a full page reads only evenly spaced ones.
SizePage MeasureRestoredRecords(LiveVolume& volume, Version target, const std::string& cursor) {
  const Version snapshot = volume.map.history().GetLayer(target).snapshot;
  const Key begin = volume.MakeKey(VolumeTable::kReplacements, snapshot + 1);
  const std::vector<StoredPair> rows =
      ListStored(volume.store(), std::max<std::string_view>(begin, cursor),
                 volume.MakeKey(VolumeTable::kReplacements).GetPrefixEnd(), kRowsPerPage);
  SizePage page;
  if (rows.size() == kRowsPerPage) page.next_cursor = rows.back().key + '\0';
  const size_t stride = 1 + rows.size() / kSampleCountPerPage;
  for (size_t index = 0; index < rows.size(); index += stride) {
    KeyReader reader = KeyReader::SkipVolumePrefix(rows[index].key);
    const Version end_stamp(reader.ReadInteger());
    const std::optional<std::string> value =
        volume.store().Get(volume.MakeKey(VolumeTable::kHistory, reader.ReadRecordKey(), end_stamp));
    if (value && SplitStamp(volume.store(), *value).stamp <= snapshot) {
      page.byte_count += std::min(stride, rows.size() - index) * (kOverheadBytesPerRecord + value->size());
    }
  }
  return page;
}

void RefuseOversizedCommit(LiveVolume& volume, BranchTag tag, uint64_t required_disk_bytes) {
  const TransactionTable& table = volume.header.transactions;
  ++volume.header.version;
  const TransactionList list = ListTransactions(volume, {table.open_transactions.at(tag).id});
  const std::string path = list.transactions.empty() ? "" : list.transactions.front().path;
  RefuseCommit(volume, tag, {{CommitProblemKind::kQuotaExceeded, path, required_disk_bytes}});
}

}  // namespace rowan::volume
