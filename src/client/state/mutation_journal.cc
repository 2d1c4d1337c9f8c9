#include "client/state/mutation_journal.h"

#include <algorithm>
#include <array>

#include "base/checksum.h"
#include "runtime/task.h"

namespace rowan {

MutationJournal::MutationJournal(RetainedMemory* memory, std::function<void(const Entry&)> on_abandoned)
    : memory_(memory), on_abandoned_(std::move(on_abandoned)) {
  std::vector<StoredEntry> inherited;
  for (RetainedRecord& record : TakeInheritedRecords(memory, RecordKind::kMutation)) {
    inherited.push_back({.entry = record.Load<Entry>(), .record = std::move(record), .is_inherited = true});
  }
  inherited_count_ = inherited.size();
  std::ranges::sort(inherited, {}, [](const StoredEntry& stored) { return stored.entry.sequence; });
  for (StoredEntry& stored : inherited) {
    const uint64_t request_id = stored.entry.request_id;
    entries_.emplace(request_id, std::move(stored));
  }
}

// Most fields are left out, because they may depend on caches and leases that the successor lacks.
uint64_t MutationJournal::ComputeFingerprint(const Operation& operation, size_t data_bytes) {
  std::array<uint64_t, 4> fields{operation.index(), data_bytes};
  std::visit(
      [&](const auto& typed) {
        if constexpr (requires { typed.inode.value(); }) fields[2] = typed.inode.value();
        if constexpr (requires { typed.offset; }) fields[3] = typed.offset;
        if constexpr (requires { typed.change.index; }) fields[3] = typed.change.index;
        if constexpr (requires { typed.lock.type; }) {
          fields[3] = typed.lock.owner + static_cast<uint64_t>(typed.lock.type);
        }
      },
      operation);
  return ComputeChecksum({reinterpret_cast<const char*>(fields.data()), sizeof(fields)});
}

std::vector<uint64_t> MutationJournal::ListInheritedSequences(SessionId session) const {
  std::vector<uint64_t> sequences;
  for (const auto& [request_id, stored] : entries_) {
    const Entry& entry = stored.entry;
    if (stored.is_inherited && !entry.result && entry.session == session) sequences.push_back(entry.sequence);
  }
  return sequences;
}

std::optional<MutationJournal::Handle> MutationJournal::ResumeMutation(uint64_t fingerprint) {
  // Without FUSE, all mutations in progress have the same context, and the search would take quadratic time.
  if (inherited_count_ == 0) return std::nullopt;
  for (auto [handle, end] = entries_.equal_range(current_task_context); handle != end; ++handle) {
    StoredEntry& stored = handle->second;
    if (!stored.is_inherited || stored.entry.fingerprint != fingerprint) continue;
    stored.is_inherited = false;
    --inherited_count_;
    stored.is_running = true;
    return handle;
  }
  return std::nullopt;
}

MutationJournal::Handle MutationJournal::BeginMutation(Entry entry) {
  entry.request_id = current_task_context;
  RetainedRecord record(memory_, RecordKind::kMutation);
  record.Store(entry);
  return entries_.emplace(current_task_context, StoredEntry{std::move(entry), std::move(record), /*is_running=*/true});
}

void MutationJournal::FinishMutation(Handle handle, const Result<MutationResult>& result) {
  // A mutation that has definitely failed can simply be made again.
  const bool may_have_applied = result.ok() || result.code() == ErrorCode::kOutcomeUnknown;
  if (!may_have_applied || !is_unanswered_ || !is_unanswered_(handle->first)) {
    entries_.erase(handle);
    return;
  }
  StoredEntry& stored = handle->second;
  stored.is_running = false;
  // A buffered write begins with its result, and a resumed mutation may have it.
  if (stored.entry.result) {
    return;
  }
  stored.entry.result = ConvertResult<RecordedResult>(result);
  stored.record.Store(stored.entry);
}

void MutationJournal::SetRequestFilter(std::function<bool(uint64_t)> is_unanswered) {
  is_unanswered_ = std::move(is_unanswered);
  for (auto next = entries_.begin(); is_unanswered_ && next != entries_.end();) {
    const uint64_t request_id = next->first;
    next = entries_.upper_bound(request_id);
    if (!is_unanswered_(request_id)) FinishRequest(request_id);
  }
}

void MutationJournal::FinishRequest(uint64_t request_id) {
  for (auto [handle, end] = entries_.equal_range(request_id); handle != end;) {
    const StoredEntry& stored = handle->second;
    if (stored.is_inherited && !stored.entry.result) on_abandoned_(stored.entry);
    if (stored.is_inherited) --inherited_count_;
    handle = stored.is_running ? std::next(handle) : entries_.erase(handle);
  }
}

bool MutationJournal::HasCommittedMutation(uint64_t request_id) const {
  const auto [begin, end] = entries_.equal_range(request_id);
  return std::any_of(begin, end, [](const auto& stored) {
    const Entry& entry = stored.second.entry;
    return entry.result && entry.result->ok();
  });
}

bool MutationJournal::HasInheritedMutation() const {
  if (inherited_count_ == 0) return false;
  const auto [begin, end] = entries_.equal_range(current_task_context);
  return std::any_of(begin, end, [](const auto& entry) { return entry.second.is_inherited; });
}

}  // namespace rowan
