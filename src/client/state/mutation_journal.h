// Keeps a mutation from applying twice when a mount's successor repeats the FUSE request that caused it (I4).
//
// A mutation has a retained entry from before its first attempt until it has ended and its request has been answered.
// The request's id is `current_task_context`. A repeated request that makes the same mutation takes over its entry, and
// with it either the result or the sequence number, under which the shard deduplicates.
#pragma once

#include <functional>
#include <map>
#include <optional>

#include "client/state/retained_memory.h"
#include "rpc/schema/recorded_result.h"

namespace rowan {

class MutationJournal {
 public:
  struct Entry {
    uint64_t request_id = 0;
    // Tells the mutations of one request apart.
    uint64_t fingerprint = 0;
    SessionId session;
    uint64_t sequence = 0;
    bool opens_file = false;
    std::optional<Result<RecordedResult>> result;
  };

 private:
  struct StoredEntry {
    Entry entry;
    RetainedRecord record;
    bool is_running = false;
    bool is_inherited = false;  // Until a repeated request takes it over.
  };

 public:
  using Handle = std::multimap<uint64_t, StoredEntry>::iterator;

  // `on_abandoned` receives each inherited entry that has no result and that no request will take over.
  MutationJournal(RetainedMemory* memory, std::function<void(const Entry&)> on_abandoned);

  // For Session. A handle is valid until FinishMutation.
  static uint64_t ComputeFingerprint(const Operation& operation, size_t data_bytes);
  std::vector<uint64_t> ListInheritedSequences(SessionId session) const;
  std::optional<Handle> ResumeMutation(uint64_t fingerprint);
  Handle BeginMutation(Entry entry);
  static const Entry& GetEntry(Handle handle) { return handle->second.entry; }
  void FinishMutation(Handle handle, const Result<MutationResult>& result);

  // For the source of the requests. Set the filter once it knows the requests that will be repeated.
  void SetRequestFilter(std::function<bool(uint64_t request_id)> is_unanswered);
  bool HasEntries(uint64_t request_id) const { return entries_.contains(request_id); }
  bool HasCommittedMutation(uint64_t request_id) const;
  // Call it only once the request cannot be repeated any more.
  void FinishRequest(uint64_t request_id);

  // Whether the predecessor has sent a mutation for the current request that this process has not repeated yet. The
  // checks that precede the mutation have then passed, and might fail now because it has applied.
  bool HasInheritedMutation() const;

 private:
  RetainedMemory* const memory_;
  const std::function<void(const Entry&)> on_abandoned_;
  std::function<bool(uint64_t)> is_unanswered_;
  std::multimap<uint64_t, StoredEntry> entries_;  // By request id, and then in the order of their sequences.
  size_t inherited_count_ = 0;
};

}  // namespace rowan
