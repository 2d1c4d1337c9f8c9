// The segment files of an object log. A file's name holds its number, its salt and the format version, so that the file
// itself has no part whose loss would take other records with it. Numbers only increase.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>

#include "base/lru_cache.h"
#include "runtime/log_appender.h"
#include "runtime/runtime.h"

namespace rowan {

using SegmentNumber = uint64_t;

struct Segment {
  // Random, and new when the file is recycled. It keeps old records, and payload that looks like a record, invalid.
  uint64_t salt = 0;
  uint64_t size = 0;
  // How this process wrote it.
  CachePolicy policy = CachePolicy::kCached;
  bool has_large_writes = false;  // Also if its cached pages are from such writes before it was recycled.
};

class SegmentSet {
 public:
  SegmentSet(Runtime& runtime, std::string directory) : runtime_(runtime), directory_(std::move(directory)) {}

  // Lists the directory. Returns kNotSupported for an unknown format version.
  Task<Status> Load();
  Task<Result<std::shared_ptr<File>>> Open(SegmentNumber number);
  // Recycles a spare if there is one, preferably one that was written alike. Calls must not overlap.
  Task<Result<SegmentNumber>> Create(CachePolicy policy, bool has_large_writes);
  // Makes the next Open use a new descriptor. After a failed sync, every sync of the old one fails.
  void Close(SegmentNumber number) { open_files_.Erase(number); }
  Task<Status> Remove(SegmentNumber number);

  void SetSize(SegmentNumber number, uint64_t size);
  // Offers a segment without live records to Create.
  void AddSpare(SegmentNumber number);
  void ClearSpares();
  // The segments that were added, removed or resized, or became or ceased to be spares, since the last call.
  std::set<SegmentNumber> TakeChangedSegments() { return std::exchange(changed_segments_, {}); }
  void RaiseNextNumber(SegmentNumber number) { next_number_ = std::max(next_number_, number); }

  const std::map<SegmentNumber, Segment>& segments() const { return segments_; }
  const std::set<SegmentNumber>& spares() const { return spares_; }
  SegmentNumber next_number() const { return next_number_; }
  uint64_t total_bytes() const { return total_bytes_; }  // Includes the spares.
  uint64_t spare_bytes() const { return spare_bytes_; }

 private:
  static constexpr size_t kMaxOpenFiles = 512;

  std::string GetPath(SegmentNumber number, uint64_t salt) const;
  Task<Status> Add(SegmentNumber number, uint64_t salt, Disk::OpenMode mode);
  void RemoveSpare(SegmentNumber number);
  void Forget(SegmentNumber number);

  Runtime& runtime_;
  std::string directory_;
  std::map<SegmentNumber, Segment> segments_;
  std::set<SegmentNumber> spares_;
  std::set<SegmentNumber> changed_segments_;
  LruCache<SegmentNumber, std::shared_ptr<File>> open_files_{kMaxOpenFiles};
  SegmentNumber next_number_ = 1;
  uint64_t total_bytes_ = 0;
  uint64_t spare_bytes_ = 0;
};

}  // namespace rowan
