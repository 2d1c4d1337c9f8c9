#include "volume/operations/change_feed.h"

#include <absl/container/inlined_vector.h>

#include "volume/operations/audit_trail.h"
#include "volume/operations/link_names.h"

namespace rowan::volume {
namespace {

// A deeper change is a gap at an ancestor. Both are part of the state machine's definition.
constexpr size_t kMaxPathBytes = 16 * kKiB;
// What an event counts for besides its strings.
constexpr uint64_t kFixedEventBytes = 48;
// The path of a branch's gap that covers the whole volume. No path below a root ends with a slash.
constexpr const char* kOutsideBranchPath = "/";
constexpr size_t kMaxPageBytes = 256 * kKiB;
constexpr size_t kMaxPageEvents = 1024;

Key MakeEventKey(const LiveVolume& volume, uint64_t index) { return volume.MakeKey(VolumeTable::kChangeEvents, index); }

// The branch's deletion removes these with its audit records.
Key MakeBranchEventKey(const LiveVolume& volume, TransactionId transaction, uint64_t index) {
  return volume.MakeKey(VolumeTable::kBranchAuditRecords, transaction, VolumeTable::kChangeEvents, index);
}

// As the events, these rows are deleted with the branch. `suffix` is an untagged directory, and then a cookie.
Key MakeRemovedNameKey(const LiveVolume& volume, BranchTag tag, auto... suffix) {
  const TransactionId transaction = volume.header.transactions.open_transactions.at(tag).id;
  return volume.MakeKey(VolumeTable::kBranchAuditRecords, transaction, VolumeTable::kBranchRecords, suffix...);
}

void RecordRemovedName(const OperationContext& context, const Link& link) {
  if (!context.branch || context.feature_version < kFeatureVersion6 || link.target == nullptr) return;
  LiveVolume& volume = context.volume;
  const InodeId directory = RemoveBranchTag(link.directory->value.id());
  if (volume.header.map.branches.branches.at(context.branch).IsNew(directory)) return;
  volume.store().Put(MakeRemovedNameKey(volume, context.branch, directory, ComputeCookie(directory, link.name)), "");
}

uint64_t GetChargedBytes(const ChangeEvent& event) {
  return kFixedEventBytes + event.path.size() + event.target_path.size() + event.reason.size();
}

ChangeEvent MakeGap(std::string path, std::string reason) {
  return {.kind = ChangeKind::kGap, .path = std::move(path), .is_directory = true, .reason = std::move(reason)};
}

// Returns the path of `directory` below `root`, which is empty for `root` itself, or nothing if it is not below it.
std::optional<std::string> BuildDirectoryPath(LiveVolume& volume, InodeId directory, InodeId root) {
  absl::InlinedVector<std::string_view, 16> names;
  while (directory != root) {
    if (!directory || RemoveBranchTag(directory) == kRootInode) return std::nullopt;
    const Inode& inode = volume.map.GetVisibleInode(directory);
    names.push_back(inode.name);
    directory = inode.parent;
  }
  std::string path;
  for (auto name = names.rbegin(); name != names.rend(); ++name) path.append("/").append(*name);
  return path;
}

std::optional<std::string> BuildPath(const OperationContext& context, InodeId directory, std::string_view name) {
  const BranchTag tag = context.branch;
  const InodeId root = tag ? AddBranchTag(tag, context.volume.header.map.branches.branches.at(tag).root) : kRootInode;
  std::optional<std::string> path = BuildDirectoryPath(context.volume, directory, root);
  if (path) path->append("/").append(name);
  return path;
}

// Returns whether the volume goes on recording at `time`.
bool ExpireRecording(ChangeFeedState& feed, WallTime time) {
  if (feed.start_version && time > feed.expiry_time) {
    feed.start_version = Version();
    DropAuditRecords(feed.events, WallTime::max());
  }
  return static_cast<bool>(feed.start_version);
}

void AppendEvent(const OperationContext& context, ChangeEvent event) {
  LiveVolume& volume = context.volume;
  ChangeFeedState& feed = volume.header.map.change_feed;
  if (!ExpireRecording(feed, context.time)) return;
  if (std::max(event.path.size(), event.target_path.size()) > kMaxPathBytes) {
    const size_t size = event.target_path.empty() ? event.path.rfind('/', kMaxPathBytes) : 0;
    event = MakeGap(event.path.substr(0, size), fmt::format("a path has more than {} bytes", kMaxPathBytes));
  }
  if (context.branch) {
    OpenTransaction& transaction = volume.header.transactions.open_transactions.at(context.branch);
    transaction.change_event_bytes += GetChargedBytes(event);
    return volume.store().Put(MakeBranchEventKey(volume, transaction.id, transaction.change_event_count++),
                              EncodeToString(event));
  }
  event.version = volume.header.version;
  event.time = context.time;
  const uint64_t index = ReserveAuditIndexes(feed.events, context.time, /*count=*/1, GetChargedBytes(event));
  volume.store().Put(MakeEventKey(volume, index), EncodeToString(event));
}

bool AffectsPath(const ChangeEvent& event, std::string_view path) {
  const bool is_move = event.kind == ChangeKind::kRename || event.kind == ChangeKind::kExchange;
  const bool affects_descendants = is_move || event.is_tree || event.kind == ChangeKind::kGap;
  const auto is_related = [&](std::string_view changed_path) {
    return IsPathAtOrBelow(changed_path, path) || (affects_descendants && IsPathAtOrBelow(path, changed_path));
  };
  return is_related(event.path) || (is_move && is_related(event.target_path));
}

// Returns why the feed does not have all events after `cursor`, or an empty string.
std::string_view FindGapReason(LiveVolume& volume, const ChangeCursor& cursor) {
  const VolumeHeader& header = volume.header;
  const ChangeFeedState& feed = header.map.change_feed;
  if (cursor.volume != volume.map.volume()) return "the cursor is of another volume, which may have had the same name";
  if (cursor.version > header.version || cursor.index > feed.events.GetEndIndex() ||
      header.version_history.WasSkipped(volume.store(), cursor.volume, cursor.version)) {
    return "the volume has never been at the cursor; the cluster may have been restored from a backup";
  }
  if (cursor.version < feed.start_version) return "the volume stopped recording, because nobody read its changes";
  return cursor.index < feed.events.first_index ? "the changes were beyond the feed's age or size limit" : "";
}

}  // namespace

OperationResult ApplyOperation(const OperationContext& context, const KeepChangeFeed&) {
  VolumeHeader& header = context.volume.header;
  if (header.is_block) return MakeError(ErrorCode::kInvalidArgument, "a block volume has no change feed");
  ChangeFeedState& feed = header.map.change_feed;
  // After the expiry time, it is the first change that ends the recording. Until then nothing is missing.
  if (!feed.start_version) {
    feed.start_version = header.version;
    feed.start_index = feed.events.GetEndIndex();
  }
  feed.expiry_time = std::max(feed.expiry_time, context.time + kChangeFeedLifetime);
  return MutationResult();
}

void RecordLinkEvent(const OperationContext& context, ChangeKind kind, const Inode& inode, const Link& link,
                     const Link* target) {
  if (!IsRecordingChanges(context.volume)) return;
  RecordRemovedName(context, link);
  if (target != nullptr) RecordRemovedName(context, *target);
  std::optional<std::string> path = BuildPath(context, link.directory->value.id(), link.name);
  std::optional<std::string> target_path =
      target != nullptr ? BuildPath(context, target->directory->value.id(), target->name) : "";
  if (!path || !target_path) return RecordGap(context, "the path of a change is unknown");
  // Only a tree job creates or removes a directory that has entries.
  const bool is_tree = target == nullptr && inode.entry_count > 0;
  AppendEvent(context, {kind, *std::move(path), *std::move(target_path), inode.IsDirectory(), is_tree});
}

void RecordClose(const OperationContext& context, const Inode& file) {
  if (!IsRecordingChanges(context.volume) || !IsLinked(&file)) return;
  const std::vector<LinkName> links = ListLinkNames(context.volume, file);
  bool has_unknown_name = links.size() < file.attributes.link_count;
  for (const LinkName& link : links) {
    std::optional<std::string> path = BuildPath(context, link.parent, link.name);
    // Outside a branch, such a name is in a removed tree, and has had its last event.
    has_unknown_name |= !path && context.branch;
    if (!path) continue;
    AppendEvent(context,
                {.kind = ChangeKind::kClose, .path = *std::move(path), .is_unfinished = !file.writers.empty()});
  }
  if (has_unknown_name) RecordGap(context, "a file with hard links was written, and not all its names are known");
}

void RecordGap(const OperationContext& context, std::string reason) {
  if (IsRecordingChanges(context.volume)) {
    AppendEvent(context, MakeGap(context.branch ? kOutsideBranchPath : "", std::move(reason)));
  }
}

std::vector<uint64_t> ListRemovedNames(LiveVolume& volume, BranchTag tag, InodeId directory, size_t max_count) {
  std::vector<uint64_t> cookies;
  const Key prefix = MakeRemovedNameKey(volume, tag, directory);
  ScanPrefix(volume.store(), prefix, [&](std::string_view key, std::string_view) {
    cookies.push_back(KeyReader(key.substr(prefix.view().size())).ReadInteger());
    return cookies.size() < max_count;
  });
  return cookies;
}

void ReserveBranchEvents(const OperationContext& context, const CommitProgress& commit) {
  const BranchTag tag = commit.tag;
  LiveVolume& volume = context.volume;
  VolumeHeader& header = volume.header;
  ChangeFeedState& feed = header.map.change_feed;
  if (!ExpireRecording(feed, context.time)) return;
  const OpenTransaction& transaction = header.transactions.open_transactions.at(tag);
  const Branch& branch = header.map.branches.branches.at(tag);
  std::string path = BuildDirectoryPath(volume, branch.root, kRootInode).value_or("");
  const auto append_gap = [&](std::string reason) {
    AppendEvent(context, MakeGap(commit.has_hard_links ? "" : path, std::move(reason)));
  };
  if (branch.base < feed.start_version) {
    return append_gap("a transaction that began before the recording was committed");
  }
  const uint64_t count = transaction.change_event_count;
  if (count == 0) return;
  if (commit.has_obsolete_events) return append_gap("others changed names that a committed transaction had used");
  const uint64_t index =
      ReserveAuditIndexes(feed.events, context.time, count, transaction.change_event_bytes + count * path.size());
  feed.reservations[transaction.id] = {index, index, index + count, std::move(path), header.version, context.time};
}

bool MoveBranchEvents(LiveVolume& volume, TransactionId transaction, size_t max_count) {
  ChangeFeedState& feed = volume.header.map.change_feed;
  const auto found = feed.reservations.find(transaction);
  if (found == feed.reservations.end()) return true;
  ReservedEvents& reserved = found->second;
  // Dropped indexes may have been deleted already.
  uint64_t& index = reserved.next_index = std::max(reserved.next_index, feed.events.first_index);
  for (; index < reserved.end_index; ++index) {
    if (max_count-- == 0) return false;
    const Key key = MakeBranchEventKey(volume, transaction, index - reserved.first_index);
    ChangeEvent event = LoadStored<ChangeEvent>(volume.store(), key).value_or(MakeGap("", "an event has been lost"));
    event.path = event.path == kOutsideBranchPath ? "" : reserved.root_path + event.path;
    if (!event.target_path.empty()) event.target_path.insert(0, reserved.root_path);
    event.version = reserved.version;
    event.time = reserved.time;
    volume.store().Put(MakeEventKey(volume, index), EncodeToString(event));
  }
  feed.reservations.erase(found);
  return true;
}

Result<Answer> ListChanges(LiveVolume& volume, const ListChangesQuery& query) {
  const ChangeFeedState& feed = volume.header.map.change_feed;
  if (!feed.start_version) return MakeError(ErrorCode::kNotFound, "the volume is not recording its changes");
  const VolumeId id = volume.map.volume();
  ChangePage page{.next_cursor = query.cursor.value_or(ChangeCursor{id, feed.start_version, feed.start_index}),
                  .end_index = feed.events.GetEndIndex()};
  for (const auto& [transaction, reserved] : feed.reservations) {
    page.end_index = std::min(page.end_index, std::max(reserved.next_index, feed.events.first_index));
  }
  ChangeCursor& cursor = page.next_cursor;
  if (const std::string_view reason = FindGapReason(volume, cursor); !reason.empty()) {
    cursor = {id, feed.start_version, feed.events.first_index};
    page.changes.push_back({MakeGap("", std::string(reason)), cursor});
  }
  const uint64_t end_index = std::min(page.end_index, cursor.index + kMaxPageEvents);
  size_t page_bytes = 0;
  const auto add_event = [&](std::string_view key, std::string_view value) {
    auto event = DecodeStored<ChangeEvent>(volume.store(), value);
    cursor = {id, event.version, KeyReader::SkipVolumePrefix(key).ReadInteger() + 1};
    if (AffectsPath(event, query.path)) page.changes.push_back({std::move(event), cursor});
    return (page_bytes += value.size()) < kMaxPageBytes;
  };
  if (cursor.index < end_index) {
    volume.store().Scan(MakeEventKey(volume, cursor.index), MakeEventKey(volume, end_index), add_event);
  }
  for (ListedChange& change : page.changes) {
    if (change.event.path.empty()) change.event.path = "/";
  }
  return Answer(std::move(page));
}

}  // namespace rowan::volume
