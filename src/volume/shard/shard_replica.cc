#include "volume/shard/shard_replica.h"

#include "volume/shard/live_shard.h"

namespace rowan {
namespace {

using volume::KeyReader;
using volume::Table;
using volume::VolumeTable;

constexpr size_t kVolumeTableOffset = sizeof(Table) + sizeof(VolumeId);
// The keys whose cache entries are prefetched together.
constexpr size_t kInvalidationBatchSize = 64;

std::optional<VolumeTable> GetVolumeTable(std::string_view key) {
  if (key.size() <= kVolumeTableOffset || Table{key[0]} != Table::kVolumeData) return std::nullopt;
  return VolumeTable{key[kVolumeTableOffset]};
}

// InodeId() unless `query` reads only versioned records.
InodeId GetMapQueryInode(const Query& query) {
  const auto get_inode = []<typename T>(const T& typed) {
    constexpr bool kIsMapQuery = std::is_same_v<T, GetAttributesQuery> || std::is_same_v<T, LookupQuery> ||
                                 std::is_same_v<T, ReadDirectoryQuery> || std::is_same_v<T, ReadSymlinkQuery> ||
                                 std::is_same_v<T, GetXattrQuery> || std::is_same_v<T, ListXattrsQuery> ||
                                 std::is_same_v<T, GetExtentsQuery> || std::is_same_v<T, FindDataQuery>;
    return kIsMapQuery ? typed.GetProperties().inode : InodeId();
  };
  return std::visit(get_inode, query);
}

}  // namespace

ShardReplica::ShardReplica(GroupId group, std::unique_ptr<WriteBehindStore> store, MapOptions options)
    : group_(group), store_(std::move(store)), options_(options) {}

ShardReplica::~ShardReplica() = default;

bool ShardReplica::IsReplicated(std::string_view key) {
  const std::optional<VolumeTable> table = GetVolumeTable(key);
  return table != VolumeTable::kSessions && table != VolumeTable::kObjects && table != VolumeTable::kUnfinishedFiles &&
         table != VolumeTable::kAuditRecords && table != VolumeTable::kChangeEvents &&
         table != VolumeTable::kTreeJobRows && table != VolumeTable::kDirectoryAccounts &&
         table != VolumeTable::kSubdirectories;
}

bool ShardReplica::Read(absl::FunctionRef<void()> read) {
  const auto handle_update = [this](std::string_view key) { return HandleUpdate(key); };
  const bool has_read = store_->ReadReplica(handle_update, [&] {
    if (!shard_) shard_ = std::make_unique<volume::LiveShard>(group_, *store_, options_);
    DropOutdatedRecords();
    ReloadOutdatedVolumes();
    if (store_->status().ok()) read();
  });
  return has_read && store_->status().ok();
}

bool ShardReplica::HandleUpdate(std::string_view key) {
  if (!shard_) return IsReplicated(key);
  const std::optional<VolumeTable> table = GetVolumeTable(key);
  if (table == VolumeTable::kLive) {
    const VolumeId id(KeyReader(key.substr(1)).ReadInteger());
    outdated_keys_.push_back(volume::MakeVolumeKey(id, VolumeTable::kLive, volume::ReadTrailingRecordKey(key)));
    if (outdated_keys_.size() == kInvalidationBatchSize) DropOutdatedRecords();
  } else if (table == VolumeTable::kHeader || key.starts_with(static_cast<char>(Table::kVolumeList))) {
    outdated_volumes_.emplace(KeyReader(key.substr(1)).ReadInteger());
  }
  return IsReplicated(key);
}

void ShardReplica::DropOutdatedRecords() {
  shard_->cache.Prefetch(outdated_keys_);
  for (const volume::Key& key : outdated_keys_) shard_->cache.Discard(key);
  outdated_keys_.clear();
}

void ShardReplica::ReloadOutdatedVolumes() {
  for (const VolumeId id : std::exchange(outdated_volumes_, {})) {
    shard_->volumes.erase(id);
    if (store_->Get(volume::Key(Table::kVolumeList, id))) shard_->LoadVolume(id);
  }
}

std::optional<VersionedAnswer> ShardReplica::TryAnswerQuery(const ViewQuery& query,
                                                            std::vector<StreamedSlice>& streamed_slices) {
  // The cached records of snapshots and branches are derived from other keys, so HandleUpdate would not drop them.
  const InodeId inode = GetMapQueryInode(query.query);
  const auto found = shard_->volumes.find(query.view.volume);
  if (!inode || GetBranchTag(inode) || query.view.snapshot || found == shard_->volumes.end()) return std::nullopt;
  volume::LiveVolume& live = found->second;
  if (live.header.backup.visible_snapshot || live.header.map.branches.merge_snapshot) return std::nullopt;

  std::optional<VersionedAnswer> answer = queries().AnswerQuery(query);
  if (volume::SliceSet& slices = live.compaction_hints.streamed_slices; slices.begin() != slices.end()) {
    for (const auto& [file, chunk_index] : std::exchange(slices, {})) {
      streamed_slices.push_back({query.view.volume, file, chunk_index});
    }
  }
  return answer;
}

}  // namespace rowan
