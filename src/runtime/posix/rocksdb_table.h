// A check that must precede RocksDB's opening of a table file.
//
// RocksDB parses a table's properties block before it verifies that block's checksum, and Debian builds it with
// assertions. One flipped bit there would abort the process at every start.
#pragma once

#include <string>

#include "base/status.h"

namespace rowan {

// kCorrupt if the properties block fails its checksum. Every other damage is left to RocksDB, because only it knows
// whether the file belongs to the store or is the remainder of an interrupted flush. Blocks.
Status CheckTableProperties(const std::string& path);

}  // namespace rowan
