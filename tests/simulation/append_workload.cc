#include "simulation/workload.h"

namespace rowan {
namespace {

constexpr uint64_t kRecordBytes = 200;
constexpr uint64_t kTailRecordCount = 8;

struct Append {
  CallOutcome outcome = CallOutcome::kUnknown;
  // Known from the acknowledgement, or from the first read that returned the record.
  std::optional<uint64_t> offset;
};

class AppendWorkload final : public Workload {
 public:
  explicit AppendWorkload(WorkloadContext& context) : context_(context) {}

  Task<> SetUp(SimulatedClient& client) override { inode_ = *co_await client.CreateFile("log"); }

  Task<> RunWrite(SimulatedClient& client) override {
    const uint64_t write_id = appends_.size() + 1;
    Append& append = appends_[write_id];
    Buffer record = Buffer::Allocate(kRecordBytes);
    FillPattern(record.mutable_span(), 0, write_id);
    const Result<MutationResult> result = co_await client.volume().Write({.inode = inode_, .is_append = true}, record);
    append.outcome = GetCallOutcome(result.status());
    if (context_.CheckStatus(client, "append", result.status())) {
      ObserveRecord(client, write_id, result->range.offset);
    } else if (append.outcome == CallOutcome::kFailed && append.offset) {
      context_.ReportViolation(client, fmt::format("append {} failed after it was visible", write_id));
    }
  }

  Task<> RunRead(SimulatedClient& client) override {
    const uint64_t tail_bytes = kTailRecordCount * kRecordBytes;
    return ReadRecords(client, {known_size_ - std::min(known_size_, tail_bytes), 2 * tail_bytes});
  }

  Task<> Verify(SimulatedClient& client) override { return ReadRecords(client, {0, kMaxIoBytes}); }

 private:
  Task<> ReadRecords(SimulatedClient& client, ByteRange range) {
    const uint64_t min_end_offset = std::min(known_size_, range.offset + range.length);
    const Result<BufferList> result = co_await client.reader().Read(inode_, range);
    if (!context_.CheckStatus(client, "read of the log", result.status())) co_return;
    const Buffer data = result->Flatten();
    if (range.offset + data.size() < min_end_offset) {
      context_.ReportViolation(client,
                               fmt::format("log ends at {}, before {}", range.offset + data.size(), min_end_offset));
    }
    for (uint64_t offset = 0; offset < data.size(); offset += kRecordBytes) {
      const std::vector<PatternRun> runs = ParsePattern(data.view().substr(offset, kRecordBytes), 0);
      const bool is_whole = runs.front().length == kRecordBytes;
      ObserveRecord(client, is_whole ? runs.front().write_id : kGarbageWriteId, range.offset + offset);
    }
  }

  void ObserveRecord(SimulatedClient& client, uint64_t write_id, uint64_t offset) {
    known_size_ = std::max(known_size_, offset + kRecordBytes);
    const auto append = appends_.find(write_id);
    if (append == appends_.end() || append->second.outcome == CallOutcome::kFailed) {
      context_.ReportViolation(client, fmt::format("failed or torn append {} is at offset {}", write_id, offset));
    } else if (const auto earlier = std::exchange(append->second.offset, offset); earlier && earlier != offset) {
      context_.ReportViolation(client, fmt::format("append {} is at offsets {} and {}", write_id, *earlier, offset));
    } else if (const uint64_t first_id = write_ids_.emplace(offset, write_id).first->second; first_id != write_id) {
      context_.ReportViolation(client, fmt::format("append {} at offset {} is lost", first_id, offset));
    }
  }

  WorkloadContext& context_;
  InodeId inode_;
  std::map<uint64_t, Append> appends_;      // By write id.
  std::map<uint64_t, uint64_t> write_ids_;  // By offset.
  uint64_t known_size_ = 0;
};

}  // namespace

std::unique_ptr<Workload> MakeAppendWorkload(WorkloadContext& context) {
  return std::make_unique<AppendWorkload>(context);
}

}  // namespace rowan
