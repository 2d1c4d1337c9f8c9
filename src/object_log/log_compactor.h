// Returns the space of dead records. A *round* copies the live records of some segments, its victims, in many short
// steps, and then frees them all with one checkpoint of the index.
#pragma once

#include "object_log/log_writer.h"
#include "object_log/segment_ranking.h"
#include "object_log/space_budget.h"

namespace rowan {

class LogCompactor {
 public:
  LogCompactor(Runtime& runtime, const ObjectLogOptions& options, SegmentSet& segments, ObjectIndex& index,
               LogWriter& writer, SpaceBudget& budget)
      : runtime_(runtime), options_(options), segments_(segments), index_(index), writer_(writer), budget_(budget) {}

  // False if a record of `size` bytes must wait for compaction.
  bool HasCapacity(uint64_t size) const { return budget_.HasCapacity(GetQueuedPutBytes() + size); }
  // Of the records in the writer's queue, without the relocations.
  uint64_t GetQueuedPutBytes() const;

  // Frees the empty segments, or else copies one batch. Returns false if there was nothing to do. With `is_urgent`, all
  // garbage that is worth the copying is too much. It must not overlap with another use of ObjectIndex::Checkpoint.
  Task<Result<bool>> RunStep(bool is_urgent);
  // Call it before the index is reopened.
  void AbandonRound() { round_.reset(); }
  bool is_in_round() const { return round_.has_value(); }

 private:
  // Live records that are close enough in one segment to share a read.
  using Run = std::vector<LogRecord>;

  struct Round {
    std::vector<SegmentNumber> victims;
    uint64_t gain_bytes = 0;
    Duration duration{};  // Of its steps.
    // Where the listing of records continues.
    size_t victim_index = 0;
    uint64_t offset = 0;
    std::deque<LogRecord> listed_records;
  };

  bool IsBusy() const { return budget_.recent_put_bytes() >= budget_.GetSegmentBytes(); }
  uint64_t GetGainBytes(SegmentNumber number) const;
  std::vector<SegmentNumber> ListNearlyEmptySegments(bool is_idle);
  std::vector<SegmentNumber> ListCandidates(bool skips_active_segments);
  std::vector<SegmentNumber> ChooseVictims(bool is_urgent);
  Task<Result<bool>> FreeEmptySegments(bool keeps_spares);
  void StartRound(bool is_urgent, bool keeps_spares);
  // Ends the round after its last batch.
  Task<Status> ContinueRound(bool keeps_spares);
  // Empty if the victims have no more live records.
  Task<Result<std::vector<Run>>> TakeBatch();
  Task<Status> ListNextRecords();
  Task<Status> RelocateRuns(std::vector<Run> runs);
  Task<Result<std::vector<Buffer>>> ReadRun(const Run& run);

  Runtime& runtime_;
  const ObjectLogOptions& options_;
  SegmentSet& segments_;
  ObjectIndex& index_;
  LogWriter& writer_;
  SpaceBudget& budget_;
  SegmentRanking ranking_{segments_, index_};

  std::optional<Round> round_;
  // Of the records that are in the writer's queue.
  uint64_t relocation_bytes_ = 0;
  // It could not be read, so the next round passes over it.
  SegmentNumber failed_victim_ = 0;
};

}  // namespace rowan
