// The entries after a LogBase, all in memory, and how far they have reached the disk.
//
// Invariant: base index <= durable_index() <= last index. Entries up to the base are in a synced checkpoint.
#pragma once

#include <deque>
#include <vector>

#include "rpc/schema/raft.h"

namespace rowan {

struct EntryRange {
  using Format = StoredRecordFormat;
  LogPosition previous;
  std::vector<LogEntry> entries;
};

// Approximate memory use.
uint64_t EstimateEntryBytes(const LogEntry& entry);

class MemoryLog {
 public:
  // `entries` follow `base` and are durable.
  MemoryLog(LogBase base, std::vector<LogEntry> entries);

  const LogBase& base() const { return base_; }
  LogIndex base_index() const { return base_.position.index; }
  LogIndex last_index() const { return base_index() + slots_.size(); }
  LogPosition last() const { return GetPosition(last_index()); }
  LogIndex durable_index() const { return durable_index_; }
  // The latest configuration, committed or not, and an index at or after the last entry that changed it.
  const Membership& membership() const { return GetMembership(last_index()); }
  const WitnessConfig& witnesses() const { return GetWitnesses(last_index()); }
  LogIndex config_index() const { return config_indexes_.empty() ? base_index() : config_indexes_.back(); }
  // Whether an entry after `index` takes the vote from a member.
  bool RemovesVoterAfter(LogIndex index) const;

  // These require base_index() <= index <= last_index(). GetEntry also excludes the base.
  const LogEntry& GetEntry(LogIndex index) const { return GetSlot(index).entry; }
  LogPosition GetPosition(LogIndex index) const;
  const WitnessConfig& GetWitnesses(LogIndex index) const;
  LogBase MakeBase(LogIndex index) const { return {GetPosition(index), GetMembership(index), GetWitnesses(index)}; }
  // At least one entry if there is any after `previous_index`.
  std::vector<LogEntry> CopyEntriesAfter(LogIndex previous_index, uint64_t max_bytes) const;

  bool Contains(LogPosition position) const;
  // The last entry whose index and term are both at most those of `bound`; the base if there is none.
  LogPosition FindLastAtMost(LogPosition bound) const;
  // Approximate memory use of the entries after `index`.
  uint64_t GetBytesAfter(LogIndex index) const;

  void Append(LogEntry entry);
  void TruncateAfter(LogIndex index);
  void CompactThrough(LogIndex index);
  void Reset(LogBase base);

  // One write is in progress at a time. It starts after durable_index(). Entries that are truncated meanwhile do not
  // become durable by it, even if others take their indexes.
  std::vector<LogEntry> BeginWrite(uint64_t max_bytes);
  void CompleteWrite() { durable_index_ = std::max(durable_index_, writing_index_); }

 private:
  struct Slot {
    LogEntry entry;
    // The total size of all entries up to and including this one.
    uint64_t end_offset;
  };

  const Slot& GetSlot(LogIndex index) const;
  uint64_t GetEndOffset(LogIndex index) const;
  const Membership& GetMembership(LogIndex index) const;
  // The content of the last entry up to `index` that is a Config; `base_config` if there is none.
  template <typename Config>
  const Config& GetConfig(LogIndex index, const Config& base_config) const;

  LogBase base_;
  uint64_t base_offset_ = 0;
  std::deque<Slot> slots_;
  std::vector<LogIndex> config_indexes_;
  LogIndex durable_index_;
  LogIndex writing_index_;
};

}  // namespace rowan
