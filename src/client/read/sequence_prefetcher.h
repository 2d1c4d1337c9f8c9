// Read-ahead across the numbered files of a sequence, such as beauty.1001.exr and beauty.1002.exr.
//
// A program plays a sequence once it has read most of one frame and begins the next by the same step as before, or at
// first by 1. Each such frame lengthens the lead by two, so the waste is proportional to what the program has read. A
// program that reads only headers starts nothing. The names are computed, so the directory needs no listing or lease.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <tuple>

#include "base/lru_cache.h"
#include "rpc/schema/query.h"
#include "runtime/task.h"

namespace rowan {

class SequencePrefetcher {
 public:
  // Fetches the data of the file that `lookup` finds, unless it has more than `max_bytes`.
  using Fetcher = std::function<Task<>(LookupQuery lookup, uint64_t max_bytes)>;

  // The frames ahead of one sequence's reader have about `max_lead_bytes` at most.
  SequencePrefetcher(Fetcher fetch_frame, uint64_t max_lead_bytes);

  // For a regular file that a program has found.
  void RecordLookup(const LookupQuery& lookup, const Attributes& file);
  void RecordRead(InodeId file, uint64_t length);

 private:
  // The directory, and the parts of a name before and after its last number.
  using Pattern = std::tuple<InodeId, std::string, std::string>;
  struct Frame {
    Pattern pattern;
    int64_t number = 0;
    size_t padded_width = 0;
    uint64_t size = 0;
  };
  struct Sequence {
    int64_t number = 0;  // Of the frame that is being read.
    uint64_t read_bytes = 0;
    uint64_t size = 0;
    int64_t step = 1;
    int64_t lead_count = 0;  // The frames after `number` whose fetches have started.
  };

  static std::optional<Frame> ParseFrame(const LookupQuery& lookup);
  void AdvanceSequence(Sequence& sequence, const Frame& frame);

  Fetcher fetch_frame_;
  const uint64_t max_lead_bytes_;
  LruCache<InodeId, Frame> frames_;
  LruCache<Pattern, Sequence> sequences_;
  TaskGroup fetches_;
};

}  // namespace rowan
