// A listing of a released directory with the xattrs of its entries, which a site answers.
#pragma once

#include <map>

#include "rpc/method.h"
#include "rpc/schema/query.h"

namespace rowan {

using XattrValues = std::map<std::string, std::string>;  // By name.

// The entries of a directory usually have equal ACLs.
struct SharedXattrs {
  XattrValues values;
  std::vector<uint32_t> entry_indexes;  // Those of the page that have exactly these xattrs.
};

struct ReleaseListing {
  DirectoryPage page;
  // It omits entries whose xattrs are large or unreadable.
  std::vector<SharedXattrs> xattrs;
};

// Needs feature version 5.
struct ListReleasedDirectoryRequest {
  static constexpr Method kMethod{606, "ListReleasedDirectory", Role::kClient, MethodKind::kHostIo};
  using Response = ReleaseListing;

  View view;
  ReadDirectoryQuery query;
};

}  // namespace rowan
