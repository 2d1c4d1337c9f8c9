#include <absl/cleanup/cleanup.h>

#include "simulation/workload.h"

namespace rowan {
namespace {

constexpr uint64_t kRecordBytes = 64;
constexpr size_t kFileCount = 4;

struct Append {
  size_t file_index = 0;
  uint64_t predecessor_id = 0;  // The append that its writer made just before, if any.
  uint64_t break_count = 0;     // Of the cluster, when it began.
  uint64_t return_timestamp = UINT64_MAX;
  uint64_t flush_timestamp = UINT64_MAX;
  // A later read lacked it, although no lease was broken. That is right only if the append is lost.
  bool was_missed = false;
};

class BufferedAppendWorkload final : public Workload {
 public:
  explicit BufferedAppendWorkload(WorkloadContext& context) : context_(context) {}

  Task<> SetUp(SimulatedClient& client) override {
    while (files_.size() < kFileCount) {
      files_.push_back(*co_await client.CreateFile(fmt::format("buffered-{}", files_.size())));
    }
  }

  Task<> RunWrite(SimulatedClient& client) override {
    RandomSource& random = context_.random();
    const size_t file_index = random.DrawInteger(0, kFileCount - 1);
    size_t& writer_count = ++writer_counts_[{client.host().name(), file_index}];
    {
      const absl::Cleanup close_handle = [&] { --writer_count; };
      co_await AppendAndFlush(client, file_index, random.DrawInteger(1, 8));
    }
    if (writer_count == 0 && random.DrawBoolean()) {
      std::ignore = co_await client.volume().Mutate(CloseFile{files_[file_index]});
    }
  }

  Task<> RunRead(SimulatedClient& client) override {
    return CheckFile(client, context_.random().DrawInteger(0, kFileCount - 1));
  }

  Task<> Verify(SimulatedClient& client) override {
    for (size_t file_index = 0; file_index < kFileCount; ++file_index) co_await CheckFile(client, file_index);
  }

 private:
  uint64_t CountBreaks() { return context_.cluster().GetMetric("shard_write_lease_breaks_total"); }

  bool CheckWriteStatus(SimulatedClient& client, const Status& status) {
    // I18: a late write fails if another host has changed the file since its lease was broken.
    return !(status.code == ErrorCode::kIoError && CountBreaks() > 0) &&
           context_.CheckStatus(client, "buffered append", status);
  }

  Task<> AppendAndFlush(SimulatedClient& client, size_t file_index, size_t append_count) {
    std::vector<uint64_t> write_ids;
    while (write_ids.size() < append_count) {
      const uint64_t write_id = appends_.size() + 1;
      Append& append = appends_[write_id] = {file_index, write_ids.empty() ? 0 : write_ids.back(), CountBreaks()};
      Buffer record = Buffer::Allocate(kRecordBytes);
      FillPattern(record.mutable_span(), 0, write_id);
      const auto result =
          co_await client.volume().WriteBuffered({.inode = files_[file_index], .is_append = true}, std::move(record));
      if (!CheckWriteStatus(client, result.status())) co_return;
      append.return_timestamp = context_.TakeTimestamp();
      write_ids.push_back(write_id);
      context_.change_acknowledged.NotifyAll();
      if (context_.random().DrawBoolean(0.2)) co_await CheckFile(client, file_index);
      co_await client.runtime().Sleep(context_.random().DrawDuration(10us, 200ms));
    }
    if (!CheckWriteStatus(client, co_await client.volume().Flush(files_[file_index]))) co_return;
    for (const uint64_t write_id : write_ids) {
      appends_[write_id].flush_timestamp = context_.TakeTimestamp();
      if (appends_[write_id].was_missed) ReportStaleRead(client, write_id);
    }
  }

  Task<> CheckFile(SimulatedClient& client, size_t file_index) {
    const uint64_t start_timestamp = context_.TakeTimestamp();
    const Result<BufferList> result = co_await client.reader().Read(files_[file_index], {0, kMiB});
    if (!context_.CheckStatus(client, "read of buffered appends", result.status())) co_return;
    const Buffer data = result->Flatten();
    std::set<uint64_t> found_ids{0};
    for (uint64_t offset = 0; offset < data.size(); offset += kRecordBytes) {
      const PatternRun run = ParsePattern(data.view().substr(offset, kRecordBytes), 0).front();
      const auto append = appends_.find(run.write_id);
      if (run.length != kRecordBytes || append == appends_.end() ||
          !found_ids.contains(append->second.predecessor_id) || !found_ids.insert(run.write_id).second) {
        context_.ReportViolation(
            client, fmt::format("append {} at offset {} is torn, repeated or early", run.write_id, offset));
      }
    }
    const uint64_t break_count = CountBreaks();
    for (auto& [write_id, append] : appends_) {
      if (append.file_index != file_index || append.return_timestamp > start_timestamp ||
          found_ids.contains(write_id)) {
        continue;
      }
      append.was_missed |= append.break_count == break_count || append.flush_timestamp < start_timestamp;
      if (append.was_missed && append.flush_timestamp != UINT64_MAX) ReportStaleRead(client, write_id);
    }
  }

  void ReportStaleRead(SimulatedClient& client, uint64_t write_id) {
    context_.ReportViolation(client,
                             fmt::format("append {} was flushed, but a read after its return lacked it", write_id));
  }

  WorkloadContext& context_;
  std::vector<InodeId> files_;
  std::map<uint64_t, Append> appends_;  // By write id.
  // By host and file. As on a mount, only the last writer closes a file, since that forgets its error.
  std::map<std::pair<std::string, size_t>, size_t> writer_counts_;
};

}  // namespace

std::unique_ptr<Workload> MakeBufferedAppendWorkload(WorkloadContext& context) {
  return std::make_unique<BufferedAppendWorkload>(context);
}

}  // namespace rowan
