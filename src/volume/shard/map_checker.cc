#include "volume/shard/map_checker.h"

#include "volume/map/map_balance.h"
#include "volume/shard/live_shard.h"

namespace rowan::volume {
namespace {

constexpr size_t kMaxPageBytes = 256 * kKiB;
// Keys that start with a zero byte belong to the Raft group, and differ between its members.
constexpr std::string_view kFirstShardKey = "\1";

// These values have recorded outcomes, whose messages depend on the release that applied the entry.
bool HasMessages(std::string_view key) {
  KeyReader reader(key);
  const auto table = static_cast<Table>(reader.ReadByte());
  reader.ReadInteger();
  return table == Table::kShard ||
         (table == Table::kVolumeData && static_cast<VolumeTable>(reader.ReadByte()) == VolumeTable::kSessions);
}

}  // namespace

MapChecker::MapChecker(std::unique_ptr<WriteBehindStore> snapshot, VolumeId volume)
    : store_(std::move(snapshot)),
      only_volume_(volume),
      prefix_(volume ? Key(Table::kVolumeData, volume) : Key()),
      cursor_(volume ? prefix_.view() : kFirstShardKey) {
  if (volume) {
    directory_checker_ = std::make_unique<DirectoryChecker>(*store_, volume);
    unchecked_volumes_.insert(volume);
    return;
  }
  const ShardHeader header = LoadStored<ShardHeader>(*store_, Key(Table::kShard)).value_or(ShardHeader());
  unchecked_volumes_ = header.frozen_volumes;
  for (const auto& [id, cursor] : header.deletion_cursors) clearing_volumes_.insert(id);
}

Status MapChecker::CheckNextPage() {
  if (directory_checker_ && directory_checker_->AddNextInodes()) return store_->status();
  std::optional<std::string> next_key;
  size_t byte_count = 0;
  store_->Scan(cursor_, prefix_.GetPrefixEnd(), [&](std::string_view key, std::string_view value) {
    if (byte_count >= kMaxPageBytes) {
      next_key = key;
      return false;
    }
    byte_count += key.size() + value.size();
    is_naming_files_ ? volume_checker_->AddRecord(key, value) : AddRecord(key, value);
    return true;
  });
  if (next_key) {
    cursor_ = *std::move(next_key);
  } else {
    FinishPass();
  }
  return store_->status();
}

void MapChecker::AddRecord(std::string_view key, std::string_view value) {
  ++summary_.record_count;
  summary_.digest += ComputeRecordDigest(key, HasMessages(key) ? "" : value);
  KeyReader reader(key);
  const auto table = static_cast<Table>(reader.ReadByte());
  const VolumeId volume(reader.ReadInteger());
  if (table == Table::kArrivals) clearing_volumes_.insert(volume);
  if (table == Table::kVolumeList) unchecked_volumes_.insert(volume);
  if (table != Table::kVolumeData) return;
  if (volume != current_volume_) BeginVolume(volume);
  if (volume_checker_) volume_checker_->AddRecord(key, value);
  if (directory_checker_) directory_checker_->AddRecord(key, value);
}

void MapChecker::BeginVolume(VolumeId volume) {
  if (volume_checker_) summary_.defect_count += volume_checker_->CountDefects();
  volume_checker_ = nullptr;
  current_volume_ = volume;
  if (unchecked_volumes_.erase(volume) > 0) {
    volume_checker_ = std::make_unique<VolumeChecker>(*store_, volume);
  } else if (!clearing_volumes_.contains(volume)) {
    ++summary_.defect_count;
  }
}

void MapChecker::FinishPass() {
  is_finished_ = true;
  if (is_naming_files_) {
    summary_.damaged_files = volume_checker_->ListDamagedFiles();
    incomplete_inodes_ = volume_checker_->ListIncompleteInodes();
    return;
  }
  summary_.defect_count += unchecked_volumes_.size() + (volume_checker_ ? volume_checker_->CountDefects() : 0);
  if (!only_volume_ || !volume_checker_) return;
  summary_.has_wrong_directory_totals = !directory_checker_->AreTotalsCorrect();
  is_naming_files_ = true;
  if (summary_.defect_count == 0) return FinishPass();
  is_finished_ = false;
  cursor_ = prefix_.view();
}

}  // namespace rowan::volume
