#include "cluster/buffered_witness.h"

#include <algorithm>
#include <set>

#include "runtime/record_file.h"

namespace rowan {
namespace {

constexpr char kBufferedDirectory[] = "buffered-witness";
constexpr char kFlushedDirectory[] = "flushed-witness";
constexpr Duration kMaxWriteDuration = 50ms;
constexpr Duration kMaxFlushDuration = 200ms;
constexpr Duration kWitnessRecordPollInterval = 5ms;

using CommitPoints = BufferedWitness::CommitPoints;

// Ignores `bytes` that are missing or damaged.
void MergeCommitPoints(const Result<std::string>& bytes, CommitPoints& highest) {
  if (!bytes.ok()) return;
  const Result<CommitPoints> points = Decode<CommitPoints>(*bytes);
  if (!points.ok()) return;
  for (const auto& [group, point] : *points) highest[group] = std::max(highest[group], point);
}

// Without the extensions that AlternatingRecord adds.
Task<std::set<std::string>> ListRecordPaths(Disk& disk, std::string directory) {
  std::set<std::string> paths;
  const Result<std::vector<std::string>> names = co_await disk.ListDirectory(directory);
  if (!names.ok()) co_return paths;
  for (const std::string& name : *names) paths.insert(fmt::format("{}/{}", directory, name.substr(0, name.find('.'))));
  co_return paths;
}

}  // namespace

auto BufferedWitness::LoadAll(Disk& disk) -> Task<CommitPoints> {
  CommitPoints highest;
  for (const std::string& path : co_await ListRecordPaths(disk, kBufferedDirectory)) {
    MergeCommitPoints(co_await LoadRecordBytes(disk, path), highest);
  }
  for (const std::string& path : co_await ListRecordPaths(disk, kFlushedDirectory)) {
    AlternatingRecord record(disk, path);
    MergeCommitPoints(co_await record.Load(), highest);
  }
  co_return highest;
}

BufferedWitness::BufferedWitness(Runtime& runtime, size_t worker_index)
    : runtime_(runtime),
      buffered_path_(fmt::format("{}/{}", kBufferedDirectory, worker_index)),
      flushed_record_(runtime.disk(), fmt::format("{}/{}", kFlushedDirectory, worker_index)),
      buffered_writer_{&BufferedWitness::WriteBufferedFile, kMaxWriteDuration},
      flushing_writer_{&BufferedWitness::FlushCommitPoints, kMaxFlushDuration} {}

Task<> BufferedWitness::Record(GroupId group, CommitPoint commit_point) {
  if (CommitPoint& recorded = commit_points_[group]; commit_point > recorded) {
    recorded = commit_point;
    ++newest_sequence_;
    for (Writer* writer : {&buffered_writer_, &flushing_writer_}) {
      if (writer->task.size() > 0) continue;
      writer->write_start_time = runtime_.Now();
      writer->task.Spawn(RunWriter(*writer));
    }
  }
  const uint64_t sequence = newest_sequence_;
  co_await WaitForWriter(flushing_writer_, sequence);
  co_await WaitForWriter(buffered_writer_, sequence);
}

// It waits for at most two writes: the one in progress, and the next.
Task<> BufferedWitness::WaitForWriter(Writer& writer, uint64_t sequence) {
  while (writer.written_sequence < sequence && !writer.is_stalled) {
    const uint64_t previous_sequence = writer.written_sequence;
    co_await WaitUntil(runtime_, writer.write_ended, writer.write_start_time + writer.max_write_duration);
    if (writer.written_sequence == previous_sequence) writer.is_stalled = true;
  }
}

Task<> BufferedWitness::RunWriter(Writer& writer) {
  while (writer.written_sequence < newest_sequence_) {
    const uint64_t sequence = newest_sequence_;
    writer.write_start_time = runtime_.Now();
    // The node reports a disk that fails through its witness record.
    std::ignore = co_await (this->*writer.write)();
    writer.written_sequence = sequence;
    writer.is_stalled &= runtime_.Now() - writer.write_start_time >= writer.max_write_duration;
    writer.write_ended.NotifyAll();
  }
  writer.is_stalled = false;
}

Task<Status> BufferedWitness::WriteBufferedFile() {
  // A file whose write fails is opened again.
  std::unique_ptr<File> file = std::move(buffered_file_);
  if (!file) {
    ROWAN_CO_ASSIGN_OR_RETURN(file,
                              co_await runtime_.disk().OpenFile(buffered_path_, Disk::OpenMode::kCreateIfMissing));
  }
  const Buffer record = Buffer::Copy(EncodeRecordFile(EncodeToString(commit_points_)));
  if (file->GetSize() > record.size()) ROWAN_CO_RETURN_IF_ERROR(co_await file->Truncate(record.size()));
  ROWAN_CO_RETURN_IF_ERROR(co_await file->Write(0, record, Durability::kBuffered));
  buffered_file_ = std::move(file);
  co_return Status();
}

Task<Status> BufferedWitness::FlushCommitPoints() {
  const TimePoint deadline = runtime_.Now() + kMaxFlushDuration;
  const Status status = co_await WriteFlushedRecord();
  if (status.code != ErrorCode::kNoSpace && status.code != ErrorCode::kQuotaExceeded) co_return status;
  co_return co_await WaitForWitnessRecord(commit_points_, deadline);
}

// The witness record exists since the first heartbeat, so it can be overwritten on a full disk. Another loop saves it,
// and Load returns only a durable value.
Task<Status> BufferedWitness::WaitForWitnessRecord(CommitPoints points, TimePoint deadline) {
  while (runtime_.Now() < deadline) {
    co_await runtime_.Sleep(kWitnessRecordPollInterval);
    AlternatingRecord record(runtime_.disk(), kWitnessRecordPath);
    CommitPoints saved_points;
    MergeCommitPoints(co_await record.Load(), saved_points);
    const auto is_saved = [&](const auto& entry) { return saved_points[entry.first] >= entry.second; };
    if (std::ranges::all_of(points, is_saved)) co_return Status();
  }
  co_return MakeError(ErrorCode::kNoSpace);
}

Task<Status> BufferedWitness::WriteFlushedRecord() {
  if (!is_flushed_record_loaded_) {
    // The previous process's points may not be in the witness record yet.
    const Result<std::string> bytes = co_await flushed_record_.Load();
    if (bytes.code() != ErrorCode::kNotFound && bytes.code() != ErrorCode::kCorrupt) ROWAN_CO_RETURN_IF_ERROR(bytes);
    MergeCommitPoints(bytes, commit_points_);
    is_flushed_record_loaded_ = true;
  }
  co_return co_await flushed_record_.Save(EncodeToString(commit_points_));
}

}  // namespace rowan
