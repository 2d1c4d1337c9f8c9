// A file volume's change feed: its creations, closes, renames and removals in commit order (docs/directories.md).
// A volume records them only after a KeepChangeFeed (mutation.h). Feature version 5.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/formats.h"
#include "base/units.h"
#include "rpc/schema/query_properties.h"

namespace rowan {

// For how long a volume goes on recording after a KeepChangeFeed. All replicas of a shard must agree on it.
inline constexpr Duration kChangeFeedLifetime = 7 * 24h;

enum class ChangeKind : uint8_t {
  kCreate,
  kClose,  // Of a file that has been written.
  kRename,
  kExchange,
  kRemove,
  kGap,  // Anything at or below the path may have changed without an event.
};

struct ChangeEvent {
  using Format = FrozenValueFormat;
  ChangeKind kind = ChangeKind::kGap;
  std::string path;         // From the volume's root, at the time of the change.
  std::string target_path;  // Of kRename and kExchange.
  bool is_directory = false;
  bool is_tree = false;        // Everything below the path has been created or removed with it.
  bool is_unfinished = false;  // Of kClose: the writer has failed, or another has not closed the file.
  std::string reason;          // Of kGap.
  Version version;
  WallTime time{};  // Of the commit, by the leader's clock.
};

// A position between two events. An index alone would repeat after a cluster is restored from a backup.
struct ChangeCursor {
  VolumeId volume;
  Version version;     // One that the volume had while it was recording, and after all earlier events.
  uint64_t index = 0;  // Of the next event.

  bool operator==(const ChangeCursor&) const = default;
};

struct ListedChange {
  ChangeEvent event;
  ChangeCursor cursor;  // After the event.
};

struct ChangePage {
  std::vector<ListedChange> changes;  // A filter may leave none even before the last page.
  ChangeCursor next_cursor;
  uint64_t end_index = 0;  // After the last event that can be listed.
};

// Examines a bounded number of events. If some after `cursor` are missing, the page starts with a kGap.
// kNotFound if the volume is not recording.
struct ListChangesQuery {
  using Answer = ChangePage;
  std::optional<ChangeCursor> cursor;  // The default is where the recording began.
  // Empty, or a normalized absolute path. It selects the events at and below it, and those above it that affect it.
  std::string path;

  // The paths are those of all directories, whatever their permissions.
  QueryProperties GetProperties() const {
    return {InodeId(), RequiredAccess::kRoot, AnswerLease::kNone, BufferedWrites::kIrrelevant, 4 * kLargeAnswerCost};
  }
};

}  // namespace rowan
