#include "raft/entry_lookahead.h"

#include <algorithm>

#include "base/units.h"

namespace rowan {
namespace {

// About 50 mutations. A job costs the loop as much as decoding a dozen.
constexpr uint64_t kMinBatchBytes = 4 * kKiB;
constexpr uint64_t kMaxBatchBytes = 128 * kKiB;
// Of the log. Decoded entries take about five times as much memory.
constexpr uint64_t kMaxLookaheadBytes = kMiB;

}  // namespace

EntryLookahead::EntryLookahead(KeyValueStore& store, LoadedRecordStore& loaded_store, StateMachine& machine,
                               Metrics& metrics)
    : store_(store),
      loaded_store_(loaded_store),
      machine_(machine),
      prepared_entry_count_(metrics.GetValue("raft_prepared_entries_total")) {}

void EntryLookahead::Advance(const MemoryLog& log, LogIndex applied_index) {
  RetireBatches(applied_index);
  if (applied_index >= log.last_index()) return retired_.clear();
  if (job_.size() > 0 || applied_index < log.base_index() || machine_.GetCommandPreparer() == nullptr) return;
  submitted_index_ = std::clamp(submitted_index_, applied_index, log.last_index());
  const uint64_t remaining_bytes = log.GetBytesAfter(submitted_index_);
  if (remaining_bytes < kMinBatchBytes) return;
  if (log.GetBytesAfter(applied_index) - remaining_bytes >= kMaxLookaheadBytes) return;
  auto batch = std::make_shared<Batch>(submitted_index_, log.CopyEntriesAfter(submitted_index_, kMaxBatchBytes));
  submitted_index_ = batch->GetLastIndex();
  job_.Spawn(PrepareBatch(std::move(batch)));
}

Task<> EntryLookahead::PrepareBatch(std::shared_ptr<Batch> batch) {
  loaded_store_.BeginLoad(batch->records);
  const Status status = co_await store_.RunWithReads(
      [batch, prepare = machine_.GetCommandPreparer(), &store = store_, retired = std::exchange(retired_, {})] {
        batch->Prepare(prepare, store);
        return Status();
      });
  if (status.ok()) prepared_.push_back(std::move(batch));
}

void EntryLookahead::Batch::Prepare(StateMachine::CommandPreparer prepare, KeyValueStore& store) {
  std::vector<std::string> keys;
  commands.reserve(entries.size());
  for (const LogEntry& entry : entries) {
    const Buffer* command = std::get_if<Buffer>(&entry.content);
    commands.push_back(command != nullptr ? prepare(*command, keys) : std::any());
  }
  records.values.reserve(keys.size());
  for (std::string& key : keys) {
    // The apply meets an error again, and records it.
    if (auto value = store.Get(key); value.ok()) records.values.try_emplace(std::move(key), *std::move(value));
  }
}

void EntryLookahead::RetireBatches(LogIndex applied_index) {
  for (; !prepared_.empty() && prepared_.front()->GetLastIndex() <= applied_index; prepared_.pop_front()) {
    retired_.push_back(std::move(prepared_.front()));
  }
}

std::any EntryLookahead::Apply(LogPosition position, const Buffer& command) {
  RetireBatches(position.index - 1);
  if (prepared_.empty() || position.index <= prepared_.front()->previous_index) {
    return machine_.Apply(position.index, command);
  }
  const Batch& batch = *prepared_.front();
  const size_t offset = position.index - batch.previous_index - 1;
  // Another leader may have replaced the entry before its commit.
  if (batch.entries[offset].term != position.term || !batch.commands[offset].has_value()) {
    return machine_.Apply(position.index, command);
  }
  ++prepared_entry_count_;
  std::any result;
  loaded_store_.RunWithRecords(batch.records,
                               [&] { result = machine_.ApplyPrepared(position.index, batch.commands[offset]); });
  return result;
}

}  // namespace rowan
