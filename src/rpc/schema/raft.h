// Messages between the members of a Raft group. LogEntry and LogBase are also part of the log's disk format.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <utility>
#include <variant>
#include <vector>

#include "rpc/method.h"
#include "rpc/schema/group_status.h"

namespace rowan {

// Ordered as Raft compares the ends of two logs.
struct LogPosition {
  using Format = FrozenValueFormat;
  Term term;
  LogIndex index;

  auto operator<=>(const LogPosition&) const = default;
};

// A node counts as this replica only while it reports this disk (I15).
struct Replica {
  using Format = FrozenValueFormat;
  NodeId node;
  DiskId disk;
  Address address;
  bool is_voter = false;

  bool operator==(const Replica&) const = default;
};

using Membership = std::vector<Replica>;

// A store counts as this witness only while it reports this disk (I15). DiskId() until it has answered.
struct Witness {
  using Format = FrozenValueFormat;
  GroupMember store;
  DiskId disk;

  bool operator==(const Witness&) const = default;
};

// Empty before feature version 5, and until the group's leader has chosen its first witnesses.
struct WitnessConfig {
  using Format = FrozenValueFormat;
  std::vector<Witness> current;
  // The list that `current` replaces. A second entry clears it, once the first is committed.
  std::vector<Witness> previous;

  bool operator==(const WitnessConfig&) const = default;
};

struct LogEntry {
  using Format = FrozenValueFormat;
  Term term;
  // A new leader's no-op, a command, or a configuration that takes effect as soon as it is appended.
  std::variant<Empty, Buffer, Membership, WitnessConfig> content;

  bool operator==(const LogEntry&) const = default;
};

// Summarizes the committed entries up to `position`.
struct LogBase {
  using Format = StoredRecordFormat;
  LogPosition position;
  Membership membership;

  static constexpr size_t kBaseFieldCount = 2;
  WitnessConfig witnesses;

  bool operator==(const LogBase&) const = default;
};

struct VoteRequest {
  LogPosition last;
  // Asks whether the receiver would vote in the sender's next term. It changes no state.
  bool is_pre_vote = false;
  // The leader asked for this election, so a receiver that still hears the leader may grant it.
  bool is_transfer = false;
};

struct VoteResponse {
  bool is_pre_vote = false;
  bool is_granted = false;
  // As in AppendResponse.
  uint64_t restart_epoch = 0;
  // Of a granted vote: for at least this long, the voter has neither led nor answered a leader.
  Duration leaderless_duration{};
};

// Without entries, it is a heartbeat.
struct AppendRequest {
  LogPosition previous;
  std::vector<LogEntry> entries;
  LogIndex commit_index;
  // Increases within a term. A response that echoes it was sent after this request.
  uint64_t round = 0;
  // Every member has the entries up to this index, so nobody needs them after a checkpoint.
  LogIndex replicated_index;
};

struct AppendRejection {
  LogIndex previous_index;
  // The follower's last entry that may match the leader's log.
  LogPosition hint;
};

// Whether a member should lead (raft/fitness.h), best first.
enum class Fitness : uint8_t { kFit, kRecovering, kUnfit };

struct AppendResponse {
  static constexpr size_t kBaseFieldCount = 8;

  // The highest round that the follower has received.
  uint64_t round = 0;
  // Changes whenever the follower restarts or learns that another member has. The restarted member may have lost what
  // it acknowledged, so the receiver discards the acknowledgements that it holds.
  uint64_t restart_epoch = 0;
  // The follower's log equals the leader's up to matched_index, and is on disk up to durable_index <= matched_index.
  LogIndex matched_index;
  LogIndex durable_index;
  std::optional<AppendRejection> rejection;
  // False while the follower may have forgotten a later term: the response is then not part of any quorum.
  bool is_counted = false;
  bool is_log_full = false;
  bool needs_snapshot = false;
  bool is_space_low = false;
  Fitness fitness = Fitness::kFit;
  bool accepts_files = false;  // In SnapshotChunkRequest.
};

// Asks the receiver to campaign at once.
struct TransferRequest {
  static constexpr size_t kBaseFieldCount = 0;
  // As the followers have reported them. The receiver can then count the vote of one whose pre-vote is late.
  std::map<NodeId, uint64_t> restart_epochs;
};

// Sent by a restarted member until it has caught up.
struct RecoveryRequest {
  // Random; identifies one start of the sender.
  uint64_t incarnation = 0;
};

struct RecoveryResponse {
  uint64_t incarnation = 0;
  LogPosition last;
  LogPosition committed;
  Membership membership;
  // The sender has restarted too, and has not caught up.
  bool is_recovering = false;
  // The sender's log is known to have lost entries.
  bool is_damaged = false;

  static constexpr size_t kBaseFieldCount = 6;
  WitnessConfig witnesses;
};

// One-way. It may be lost, and may be reordered across connections.
struct RaftMessage {
  static constexpr Method kMethod{100, "RaftMessage", Role::kServer, MethodKind::kDiscovery};
  using Response = Empty;
  using Body = std::variant<VoteRequest, VoteResponse, AppendRequest, AppendResponse, TransferRequest, RecoveryRequest,
                            RecoveryResponse>;

  GroupId group;
  NodeId receiver;
  GroupMember sender;
  DiskId sender_disk;
  Term term;
  Body body;

  NodeId GetSender() const { return sender.node; }
};

// The parts of a file are sent in order, and before the next file's.
struct SnapshotFilePart {
  std::string file_name;
  uint64_t offset = 0;
  Buffer data;
  bool is_last = false;
};

// A part of the sender's KeyValueStore. A chunk that overtakes its predecessor fails.
struct SnapshotChunkRequest {
  static constexpr Method kMethod{101, "SnapshotChunk", Role::kServer, MethodKind::kDiscovery};
  static constexpr size_t kBaseFieldCount = 6;
  using Response = Empty;

  GroupId group;
  NodeId receiver;
  uint64_t transfer_id = 0;
  // Chunk 0 replaces any unfinished transfer.
  uint64_t chunk_index = 0;
  // Applied in order. A record without a value is a deletion.
  std::vector<std::pair<std::string, std::optional<std::string>>> records;
  bool is_last = false;
  // A quorum without the receiver has current stores, so the receiver may delete its own to make room.
  bool is_store_redundant = false;
  // If chunk 0 has it, so has every chunk but the last, whose only record is the files' checkpoint record.
  std::optional<SnapshotFilePart> file_part;
};

}  // namespace rowan
