// Prepares a busy group's entries on a reader thread while they are replicated: it decodes them, and reads the records
// that no cache can have, such as a new file's name (journal/commit-pipeline.md).
//
// Nothing waits for it, and no result depends on it: an entry that is not prepared in time is applied as it is. The
// thread shares only a Batch with the loop, which does not touch that until the thread has finished.
#pragma once

#include <deque>
#include <memory>

#include "raft/loaded_record_store.h"
#include "raft/memory_log.h"
#include "raft/state_machine.h"
#include "runtime/metrics.h"

namespace rowan {

class EntryLookahead {
 public:
  // `machine` reads `store` through `loaded_store`.
  EntryLookahead(KeyValueStore& store, LoadedRecordStore& loaded_store, StateMachine& machine, Metrics& metrics);

  // Starts to prepare entries after `applied_index`, if there are enough to pay for the hand-over.
  void Advance(const MemoryLog& log, LogIndex applied_index);
  // As StateMachine::Apply.
  std::any Apply(LogPosition position, const Buffer& command);

 private:
  struct Batch {
    LogIndex GetLastIndex() const { return previous_index + entries.size(); }
    void Prepare(StateMachine::CommandPreparer prepare, KeyValueStore& store);

    LogIndex previous_index;
    std::vector<LogEntry> entries;
    std::vector<std::any> commands;  // For each entry. It is empty unless the entry is prepared.
    LoadedRecords records;
  };

  Task<> PrepareBatch(std::shared_ptr<Batch> batch);
  void RetireBatches(LogIndex applied_index);

  KeyValueStore& store_;
  LoadedRecordStore& loaded_store_;
  StateMachine& machine_;
  uint64_t& prepared_entry_count_;
  LogIndex submitted_index_;
  std::deque<std::shared_ptr<Batch>> prepared_;
  std::vector<std::shared_ptr<Batch>> retired_;  // The next job frees them.
  TaskGroup job_;
};

}  // namespace rowan
