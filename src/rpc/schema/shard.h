// What gateways ask of a shard's leader. All of it is safe to retry.
#pragma once

#include <vector>

#include "rpc/schema/group_status.h"
#include "rpc/schema/mutation.h"
#include "rpc/schema/query.h"
#include "rpc/schema/term_report.h"

namespace rowan {

struct AttachResponse {
  Generation generation;
  bool is_new = false;  // Otherwise the node has another attachment, and the caller may ask to replace that.
};

// Fences the node's attachment `replaced_generation`, if it has one, and starts a new generation. It has no effect on
// any other attachment, so a delayed duplicate fences nothing. kFenced while an administrator's fence holds.
struct AttachRequest {
  static constexpr Method kMethod{300, "Attach", Role::kServer};
  using Response = AttachResponse;

  GroupId group;
  NodeId node;
  Generation replaced_generation;

  NodeId GetSender() const { return node; }
};

// Compaction: points `expected_extents` of an inode at `payload`, which holds their bytes back to back. From feature
// version 3 it moves the parts that are still so mapped, and before that all or none. It fails with kConflict if none.
struct Relocation {
  using Format = FrozenValueFormat;
  InodeId inode;
  std::vector<Extent> expected_extents;
  StoredRange payload;
};

// The notices and revocations of watches that a commit has started.
struct PendingWatches {
  VolumeId volume;
  std::vector<LeaseKey> keys;
  uint64_t begin_round = 0;
  uint64_t end_round = 0;
};

// Mutations of a commit that wait for the same hosts, for which the commit's others need not wait.
struct DeferredMutations {
  std::vector<uint32_t> indexes;
  // If set, they have applied, and their results may be passed on after an AwaitWatchersRequest. Otherwise they have
  // been left out of the entry, and the gateway sends them again in a commit of their own.
  std::optional<PendingWatches> watches;
};

// Answered once the watchers have acknowledged or their leases have expired, which takes at most
// kMaxAcknowledgementDelay. After an error, the gateway waits until kLeaseDuration has passed.
struct AwaitWatchersRequest {
  static constexpr Method kMethod{305, "AwaitWatchers", Role::kServer};
  using Response = Empty;

  GroupId group;
  Term term;
  PendingWatches watches;
};

struct CommitResponse {
  CommitPoint commit_point;
  std::vector<Result<MutationResult>> mutation_results;
  std::vector<Status> relocation_results;
  Duration batch_interval{};  // The least time that the leader asks for between two commits of a gateway.

  static constexpr size_t kBaseFieldCount = 4;
  // The shard has witnesses. Until it has, the gateway flushes `commit_point` before it acknowledges a result (I15).
  bool is_witnessed = false;
  std::vector<DeferredMutations> deferred;  // Only from feature version 5, at which every gateway knows it.
  Term term;                                // In which the leader has deferred them.
};

// One log entry. Each mutation is deduplicated first; a new one then fails with kFenced unless `generation` is the
// node's current one (I3), and with kUnavailable if its object is not of that generation or is below the watermark.
struct CommitRequest {
  static constexpr Method kMethod{301, "Commit", Role::kServer};
  using Response = CommitResponse;

  GroupId group;
  NodeId node;
  Generation generation;
  // No later commit names an object of this generation with a lower sequence (I13).
  uint64_t object_watermark = 0;
  std::vector<Mutation> mutations;
  std::vector<Relocation> relocations;
  LeaseReturn lease_return;  // The leader takes it out before it appends the entry.
  // Set by a leader whose disk is nearly full. Mutations that grow the map then fail, so that deletion still works.
  bool is_space_low = false;

  NodeId GetSender() const { return node; }
};

struct ValidateResponse {
  CommitPoint commit_point;
  std::vector<VersionedAnswer> answers;
  Duration batch_interval{};  // As in CommitResponse.

  static constexpr size_t kBaseFieldCount = 3;
  // If not empty, the leader has skipped its quorum round, and the answers are void unless a TermPoll confirms them.
  std::vector<TermReport> expected_term_reports;
  // The load is so low that the gateway's next request may set `polls_followers`.
  bool allows_term_polls = false;
};

// Answered after a quorum round that began after it arrived (I5). Sites also use it, for snapshots.
struct ValidateRequest {
  static constexpr Method kMethod{302, "Validate", Role::kServer};
  using Response = ValidateResponse;

  GroupId group;
  std::vector<ViewQuery> queries;
  LeaseHolderId lease_holder;

  static constexpr size_t kBaseFieldCount = 3;
  // The sender asks the followers for their terms meanwhile, so the leader needs its round only to grant leases.
  bool polls_followers = false;
};

struct RenewResponse {
  CommitPoint commit_point;
  // Per report: the volume's version, or kSessionExpired.
  std::vector<Result<Version>> session_results;
};

// Keeps an attachment and its clients' sessions alive. kFenced if `generation` is not current.
struct RenewRequest {
  static constexpr Method kMethod{303, "Renew", Role::kServer};
  using Response = RenewResponse;

  GroupId group;
  NodeId node;
  Generation generation;
  std::vector<SessionReport> session_reports;

  NodeId GetSender() const { return node; }
};

}  // namespace rowan
