// Tells latent damage, which a disk reports as EIO for one page, from an outage of the whole disk. Only the first may
// count as corruption: a node that took an outage for it would discard intact data. All calls block.
#pragma once

#include <cstdint>
#include <string>

namespace rowan {

// True if the page at `offset` of the file `path` gives EIO both before and after its disk has written and read
// another.
bool IsPageUnreadable(int descriptor, uint64_t offset, const std::string& path);
// The same for any page of the file.
bool HasUnreadablePage(const std::string& path);

}  // namespace rowan
