#include "volume/map/record_prefetcher.h"

#include <cstddef>

#include "volume/map/chunk.h"
#include "volume/map/map_records.h"
#include "volume/operations/sessions.h"

namespace rowan::volume {
namespace {

constexpr size_t kMaxTargetCount = 1024;
// The rest of an inode is about its writers.
constexpr size_t kQueriedInodeBytes = offsetof(Inode, write_lease);

}  // namespace

void RecordPrefetcher::PrefetchForQueries(std::span<const ViewQuery> queries) {
  for (const ViewQuery& query : queries) {
    const auto* extents = std::get_if<GetExtentsQuery>(&query.query);
    if (extents != nullptr) AddChunk(query.view.volume, extents->inode, extents->range.offset);
  }
  PrefetchChunks(/*includes_objects=*/false);
  for (const ViewQuery& query : queries) AddInode(query.view.volume, GetProperties(query.query).inode);
  PrefetchInodes(kQueriedInodeBytes);
  for (const ViewQuery& query : queries) {
    const auto* lookup = std::get_if<LookupQuery>(&query.query);
    if (lookup != nullptr) AddEntry(query.view.volume, lookup->directory, lookup->name);
  }
  PrefetchEntries();
}

void RecordPrefetcher::PrefetchForMutations(std::span<const Mutation> mutations) {
  for (const Mutation& mutation : mutations) {
    const auto* write = std::get_if<WriteData>(&mutation.operation);
    if (write != nullptr) AddChunk(mutation.volume, write->inode, write->offset);
  }
  PrefetchChunks(/*includes_objects=*/true);
  for (const Mutation& mutation : mutations) {
    for (const OperationTarget& target : GetProperties(mutation.operation).targets) {
      AddInode(mutation.volume, target.inode);
    }
  }
  PrefetchInodes(sizeof(Inode));
  PrefetchNames(mutations);
  PrefetchSessions(mutations);
}

void RecordPrefetcher::PrefetchNewInodes(std::span<const Mutation> mutations, VolumeId volume, InodeId last_inode) {
  for (const Mutation& mutation : mutations) {
    if (mutation.volume == volume && std::holds_alternative<CreateInode>(mutation.operation)) {
      AddInode(volume, ++last_inode);
    }
  }
  PrefetchInodes(0);
}

void RecordPrefetcher::PrefetchSessions(std::span<const Mutation> mutations) {
  if (mutations.size() < 2) return;
  for (const Mutation& mutation : mutations.first(std::min(mutations.size(), kMaxTargetCount))) {
    keys_.push_back(MakeVolumeKey(mutation.volume, VolumeTable::kSessions, mutation.session));
  }
  const std::vector<const CacheEntry*> entries = cache_.Prefetch(keys_, sizeof(Session));
  for (size_t index = 0; index < entries.size(); ++index) {
    if (entries[index] == nullptr || entries[index]->key.view() != keys_[index].view()) continue;
    const auto& results = static_cast<const Cached<Session>*>(entries[index])->value.results;
    if (results.empty()) continue;
    // The mutation usually frees the oldest result. The node's links precede it.
    const char* const oldest = reinterpret_cast<const char*>(&*results.begin());
    __builtin_prefetch(oldest - sizeof(void*));
    __builtin_prefetch(oldest + sizeof(*results.begin()) - 1);
  }
  keys_.clear();
}

void RecordPrefetcher::AddInode(VolumeId volume, InodeId inode) {
  if (keys_.size() == kMaxTargetCount) return;
  keys_.push_back(MakeVolumeKey(volume, VolumeTable::kLive, RecordKey{Inode::kKind, inode}));
}

void RecordPrefetcher::PrefetchInodes(size_t byte_count) {
  if (keys_.size() > 1) cache_.Prefetch(keys_, byte_count);
  keys_.clear();
}

void RecordPrefetcher::PrefetchNames(std::span<const Mutation> mutations) {
  for (const Mutation& mutation : mutations) {
    if (const auto* create = std::get_if<CreateInode>(&mutation.operation)) {
      AddEntry(mutation.volume, create->directory, create->name);
    } else if (const auto* remove = std::get_if<RemoveEntry>(&mutation.operation)) {
      AddEntry(mutation.volume, remove->directory, remove->name);
    } else if (const auto* rename = std::get_if<RenameEntry>(&mutation.operation)) {
      AddEntry(mutation.volume, rename->source_directory, rename->source_name);
      AddEntry(mutation.volume, rename->target_directory, rename->target_name);
    }
  }
  PrefetchEntries();
}

void RecordPrefetcher::AddEntry(VolumeId volume, InodeId directory, std::string_view name) {
  if (keys_.size() == kMaxTargetCount) return;
  keys_.push_back(
      MakeVolumeKey(volume, VolumeTable::kLive, RecordKey{Entry::kKind, directory, ComputeCookie(directory, name)}));
  targets_.push_back({volume});
}

void RecordPrefetcher::PrefetchEntries() {
  if (keys_.size() > 1) {
    std::vector<Key> inode_keys;
    const std::vector<const CacheEntry*> entries = cache_.Prefetch(keys_);
    for (size_t index = 0; index < entries.size(); ++index) {
      const CacheEntry* entry = entries[index];
      if (entry == nullptr) cache_.store().Prefetch(keys_[index]);
      if (entry == nullptr || entry->key.view() != keys_[index].view() || !entry->exists()) continue;
      const InodeId inode = static_cast<const Cached<Entry>*>(entry)->value.inode;
      inode_keys.push_back(MakeVolumeKey(targets_[index].volume, VolumeTable::kLive, RecordKey{Inode::kKind, inode}));
    }
    cache_.Prefetch(inode_keys, sizeof(Attributes));
  }
  keys_.clear();
  targets_.clear();
}

void RecordPrefetcher::AddChunk(VolumeId volume, InodeId inode, uint64_t offset) {
  if (keys_.size() == kMaxTargetCount) return;
  keys_.push_back(MakeVolumeKey(volume, VolumeTable::kLive, RecordKey{Chunk::kKind, inode, offset / kChunkBytes}));
  targets_.push_back({volume, static_cast<uint32_t>(offset % kChunkBytes)});
}

void RecordPrefetcher::PrefetchChunks(bool includes_objects) {
  if (keys_.size() > 1) {
    std::vector<std::pair<const ChunkExtent*, VolumeId>> extents;
    extents.reserve(keys_.size());
    const std::vector<const CacheEntry*> entries = cache_.Prefetch(keys_);
    for (size_t index = 0; index < entries.size(); ++index) {
      if (entries[index] == nullptr || entries[index]->key.view() != keys_[index].view()) continue;
      const Chunk& chunk = static_cast<const Cached<Chunk>*>(entries[index])->value;
      if (chunk.extents.empty()) continue;
      const ChunkExtent* extent = &chunk.extents[chunk.EstimateExtentIndex(targets_[index].chunk_offset)];
      __builtin_prefetch(extent);
      __builtin_prefetch(extent + 1);
      extents.emplace_back(extent, targets_[index].volume);
    }
    if (includes_objects) {
      keys_.clear();
      for (const auto& [extent, volume] : extents) {
        keys_.push_back(
            MakeVolumeKey(volume, VolumeTable::kObjects, extent->generation, extent->sequence, extent->placement));
      }
      cache_.Prefetch(keys_);
    }
  }
  keys_.clear();
  targets_.clear();
}

}  // namespace rowan::volume
