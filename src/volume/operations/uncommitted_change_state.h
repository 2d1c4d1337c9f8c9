// The part of a volume's header for uncommitted_changes.h.
#pragma once

#include <string>
#include <vector>

#include "base/formats.h"
#include "base/ids.h"

namespace rowan::volume {

struct UncommittedChange {
  using Format = StoredRecordFormat;
  // The directory of the entry `name`, or the changed inode if `name` is empty. With InodeId(), `name` describes an
  // event, such as a revert.
  InodeId inode;
  std::string name;
  Version version;  // Of its last change.
};

struct UncommittedChanges {
  using Format = StoredRecordFormat;
  bool is_tracked = false;
  std::vector<UncommittedChange> latest;  // In the order of their versions.
  Version last_omitted_version;           // Of the changes that have left `latest`.
};

}  // namespace rowan::volume
