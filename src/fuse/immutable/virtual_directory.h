// Attributes and listings of the nodes that a mount shows although no volume stores them.
#pragma once

#include <vector>

#include "rpc/schema/query.h"

namespace rowan {

// Owned by root.
Attributes MakeVirtualAttributes(uint32_t mode, WallTime time, uint64_t size = 0);
// Everyone may list these, and nobody may change them.
Attributes MakeVirtualDirectoryAttributes(WallTime time);
Attributes MakeVirtualRootAttributes(WallTime time);
// `listing` is any text that identifies the entries of `directory`. If it differs from that of the previous call, this
// advances the directory's mtime and ctime and returns true. No server records when an entry has disappeared, so the
// times are those at which this host has noticed the change.
bool RecordListing(Attributes& directory, std::string_view listing, WallTime now);

// As DirectoryEntry::cookie. A listing in this order repeats and skips nothing while other names come and go.
uint64_t ComputeNameCookie(std::string_view name);

// Sorts by the cookies of the members `name`.
template <typename T>
void SortByNameCookie(std::vector<T>& entries) {
  std::ranges::sort(entries, {}, [](const T& entry) { return ComputeNameCookie(entry.name); });
}

}  // namespace rowan
