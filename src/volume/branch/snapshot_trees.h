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

// Nullopt if `directory` has no such entry.
std::optional<Inode> LookUpChild(RecordHistory& history, Version snapshot, InodeId directory, const std::string& name);
// By the names that the inodes record.
std::string BuildPath(RecordHistory& history, Version snapshot, InodeId id);
// The number of entries that lead to `inode`. The root has one.
uint64_t CountNames(const std::optional<Inode>& inode);
// It does not compare the values of xattrs.
bool HaveSamePermissions(const Inode& left, const Inode& right);

}  // namespace rowan::volume
