// Uncached reads of the directory tree of a snapshot.
#pragma once

#include <algorithm>

#include "volume/map/map_records.h"
#include "volume/map/record_history.h"

namespace rowan::volume {

// The names from the root.
using Path = std::vector<std::string>;

std::string FormatPath(const Path& path);
inline bool StartsWith(const Path& path, const Path& prefix) {
  return std::ranges::mismatch(prefix, path).in1 == prefix.end();
}

template <typename T>
std::optional<T> ReadRecord(RecordHistory& history, Version snapshot, InodeId inode, uint64_t index = 0) {
  const std::optional<std::string> value = history.Read({T::kKind, inode, index}, snapshot);
  if (!value) return std::nullopt;
  return DecodeStored<T>(history.store(), SplitStamp(history.store(), *value).payload);
}

// A payload, or nullopt for a deletion.
using Overrides = std::map<RecordKey, std::optional<std::string>>;

// A snapshot, with `overrides` if that is set.
struct SnapshotTree {
  template <typename T>
  std::optional<T> Read(InodeId inode, uint64_t index = 0) const {
    if (overrides != nullptr) {
      if (const auto found = overrides->find({T::kKind, inode, index}); found != overrides->end()) {
        const std::optional<std::string>& payload = found->second;
        return payload ? std::optional(DecodeStored<T>(history.store(), *payload)) : std::nullopt;
      }
    }
    return ReadRecord<T>(history, snapshot, inode, index);
  }
  // Nullopt if `directory` has no such entry.
  std::optional<Inode> LookUpChild(InodeId directory, const std::string& name) const;

  RecordHistory& history;
  Version snapshot;
  const Overrides* overrides = nullptr;
};

// Whether both have no name, or are one inode with the same data, permissions and xattrs. Names and the entries of a
// directory do not count. It may be false for equal data that compaction has moved.
bool HaveSameContent(const SnapshotTree& left_tree, const std::optional<Inode>& left, const SnapshotTree& right_tree,
                     const std::optional<Inode>& right);
// Returns what `payload` adds to the sum of the balances (map_balance.h) of `snapshot`, if it overrides `key` there.
uint64_t ComputeBalanceChange(RecordHistory& history, Version snapshot, const RecordKey& key,
                              std::optional<std::string_view> payload);
// By the names that the inodes record.
std::string BuildPath(RecordHistory& history, Version snapshot, InodeId id);
// The number of entries that lead to `inode`. The root has one.
uint64_t CountNames(const std::optional<Inode>& inode);

}  // namespace rowan::volume
