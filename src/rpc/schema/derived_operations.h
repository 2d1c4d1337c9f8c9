// Effects that have no operation of their own, expressed by operations that every feature version has.
#pragma once

#include "rpc/schema/mutation.h"

namespace rowan {

// Changes no file, because the root of a file volume is never unfinished. The rest of its Mutation still applies.
inline Operation MakeNoOperation() { return CloseFile{kRootInode}; }

// Clears the setgid bit of a regular file. A SetAttributes has the whole mode, and could undo a concurrent chmod. This
// removes the default ACL instead, which no file has.
inline Operation MakeSetgidRemoval(InodeId file) {
  return SetXattr{
      .inode = file, .name = std::string(kDefaultAclName), .mode = XattrMode::kRemove, .clears_setgid = true};
}

}  // namespace rowan
