// The committed entries that have left the MemoryLog while another member still lacks them, so that this member can
// send them instead of a snapshot (journal/catch-up.md). It is empty while all members keep up.
//
// It only saves time: its files are not synced, are checked when they are read, and do not outlive the process. After
// any error, and beyond its limits, it drops everything.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <set>

#include "raft/memory_log.h"
#include "runtime/disk.h"
#include "runtime/runtime.h"

namespace rowan {

class LogArchive {
 public:
  // Exempts the entries after its index from the limit of Trim, for a member that is catching up.
  class Pin {
   public:
    Pin(LogArchive& archive, LogIndex index) : indexes_(archive.pinned_indexes_), position_(indexes_.insert(index)) {}
    Pin(const Pin&) = delete;
    Pin& operator=(const Pin&) = delete;
    ~Pin() { indexes_.erase(position_); }
    void Advance(LogIndex index) { indexes_.erase(std::exchange(position_, indexes_.insert(index))); }

   private:
    std::multiset<LogIndex>& indexes_;
    std::multiset<LogIndex>::iterator position_;
  };

  // Removes what an earlier process has left in `directory`.
  LogArchive(Runtime& runtime, std::string directory, uint64_t file_bytes);

  // Drops the earlier entries unless `range` continues them.
  void Append(EntryRange range);
  // Drops the entries up to `replicated_index`, which all members have. If more than `max_bytes` remain, a snapshot is
  // cheaper: the archive then keeps only pinned entries, until all members have passed `base_index`.
  void Trim(LogIndex replicated_index, LogIndex base_index, uint64_t max_bytes);
  void Clear();

  // The last index at which a log that ends at `end` probably matches, if the entries after it are all here or follow.
  std::optional<LogIndex> FindMatch(LogPosition end) const;
  // Returns about `max_bytes` of the entries after `previous_index`, and at least one. kNotFound if it lacks them.
  Task<Result<EntryRange>> Read(LogIndex previous_index, uint64_t max_bytes);
  uint64_t size_bytes() const { return size_bytes_; }

 private:
  struct Segment {
    uint64_t number = 0;
    LogIndex previous_index;
    LogIndex last_index;
    uint64_t size_bytes = 0;
    std::shared_ptr<EntryRange> unwritten;  // Null once the file has the entries.
    uint64_t checksum = 0;
  };

  std::string GetPath(uint64_t number) const { return fmt::format("{}/{}", directory_, number); }
  void DropThrough(LogIndex index);
  Task<> RunDiskWork();
  Task<Status> WriteSegment(Segment segment);

  Runtime& runtime_;
  const std::string directory_;
  const uint64_t file_bytes_;
  std::deque<Segment> segments_;  // The last one may still grow.
  std::map<Term, LogIndex> last_index_by_term_;
  uint64_t size_bytes_ = 0;
  uint64_t last_number_ = 0;
  bool has_overflowed_ = false;
  std::multiset<LogIndex> pinned_indexes_;
  std::deque<uint64_t> numbers_to_write_;
  std::deque<uint64_t> numbers_to_remove_;
  std::shared_ptr<const EntryRange> last_read_;  // A file is sent in several parts.
  WaitQueue work_added_;
  TaskGroup tasks_;
};

}  // namespace rowan
