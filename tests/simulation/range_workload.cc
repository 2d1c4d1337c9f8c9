#include "bench/history_checker.h"
#include "simulation/workload.h"

namespace rowan {
namespace {

constexpr size_t kMaxSnapshotCount = 3;

struct RangeFile {
  std::string name;
  uint64_t size = 0;
  uint64_t max_io_bytes = 0;
  InodeId inode;
};

// A snapshot or a pin. Reading a whole file of it is one atomic read, which took effect while it was being created.
struct FrozenView {
  View view;
  uint64_t start_time = 0;
  uint64_t end_time = 0;
  std::string snapshot_name;
  bool is_deleted = false;
  std::map<std::string, std::vector<PatternRun>> first_contents;
};

Task<Result<std::vector<PatternRun>>> ReadRuns(ViewReader& reader, InodeId inode, ByteRange range) {
  ROWAN_CO_ASSIGN_OR_RETURN(const BufferList data, co_await reader.Read(inode, range));
  std::vector<PatternRun> runs = ParsePattern(data.Flatten().view(), range.offset);
  if (data.size() < range.length) runs.push_back({range.length - data.size(), 0});
  co_return runs;
}

void AppendRuns(const std::vector<PatternRun>& runs, std::vector<PatternRun>& content) {
  for (const PatternRun& run : runs) {
    if (content.empty() || content.back().write_id != run.write_id) content.push_back({0, run.write_id});
    content.back().length += run.length;
  }
}

class RangeWorkload final : public Workload {
 public:
  explicit RangeWorkload(WorkloadContext& context) : context_(context), random_(context.random()) {}

  Task<> SetUp(SimulatedClient& client) override {
    volume_ = client.volume().volume();
    for (RangeFile& file : files_) file.inode = *co_await client.CreateFile(file.name);
  }

  Task<> RunWrite(SimulatedClient& client) override {
    if (random_.DrawBoolean(0.02)) co_return co_await ChangeSnapshots(client);
    const RangeFile& file = ChooseFile();
    const ByteRange range = DrawRange(file);
    const uint64_t write_id = ++last_write_id_;
    const uint64_t start_time = context_.TakeTimestamp();
    const size_t index = history_.size();
    history_.push_back({RecordedCallKind::kWrite,
                        client.host().name(),
                        file.name,
                        start_time,
                        start_time,
                        CallOutcome::kUnknown,
                        range.offset,
                        {{range.length, write_id}}});
    const Status status = (co_await client.WritePattern(file.inode, range, write_id)).status();
    history_[index].end_time = context_.TakeTimestamp();
    history_[index].outcome = GetCallOutcome(status);
    if (context_.CheckStatus(client, "write", status)) context_.CountEvent(client, "writes");
  }

  Task<> RunRead(SimulatedClient& client) override {
    const RangeFile& file = ChooseFile();
    if (random_.DrawBoolean(0.01)) co_return co_await ReadPin(client, file);
    if (random_.DrawBoolean(0.03) && !snapshots_.empty()) {
      co_return co_await ReadSnapshot(client, snapshots_[random_.DrawInteger(0, snapshots_.size() - 1)], file);
    }
    co_await ReadRange(client, file, DrawRange(file));
  }

  Task<> Verify(SimulatedClient& client) override {
    for (const RangeFile& file : files_) {
      for (uint64_t offset = 0; offset < file.size; offset += kMiB) {
        co_await ReadRange(client, file, {offset, std::min(kMiB, file.size - offset)});
      }
      for (const auto& snapshot : snapshots_) co_await ReadSnapshot(client, snapshot, file);
    }
    const Result<std::vector<SnapshotInfo>> listed = co_await client.reader().RunQuery(ListSnapshotsQuery{});
    if (context_.CheckStatus(client, "ListSnapshots", listed.status())) {
      for (const SnapshotInfo& snapshot : *listed) {
        EXPECT_FALSE(deleted_names_.contains(snapshot.name)) << snapshot.name << " exists after its deletion";
      }
    }
    for (const std::string& violation : CheckHistory(history_)) ADD_FAILURE() << volume_.name << ": " << violation;
  }

 private:
  const RangeFile& ChooseFile() { return random_.DrawBoolean(0.1) ? files_[2] : files_[random_.DrawInteger(0, 1)]; }

  ByteRange DrawRange(const RangeFile& file) {
    const uint64_t max_word_count = file.max_io_bytes / kPatternWordBytes;
    const uint64_t word_count = random_.DrawBoolean(0.05) ? max_word_count : random_.DrawLogUniform(1, max_word_count);
    const uint64_t first_word = random_.DrawInteger(0, file.size / kPatternWordBytes - word_count);
    return {first_word * kPatternWordBytes, word_count * kPatternWordBytes};
  }

  Task<> ReadRange(SimulatedClient& client, const RangeFile& file, ByteRange range) {
    const uint64_t start_time = context_.TakeTimestamp();
    Result<std::vector<PatternRun>> runs = co_await ReadRuns(client.reader(), file.inode, range);
    if (!context_.CheckStatus(client, "read", runs.status())) co_return;
    context_.CountEvent(client, "reads");
    history_.push_back({RecordedCallKind::kRead, client.host().name(), file.name, start_time, context_.TakeTimestamp(),
                        CallOutcome::kOk, range.offset, *std::move(runs)});
  }

  Task<Status> ReadFrozenFile(SimulatedClient& client, FrozenView& frozen, const RangeFile& file) {
    ViewReader reader(client.pool(), frozen.view);
    const uint64_t chunk_bytes = file.size / (2 << random_.DrawInteger(0, 2));
    std::vector<PatternRun> content;
    for (uint64_t offset = 0; offset < file.size; offset += chunk_bytes) {
      if (!context_.is_stopping) co_await client.runtime().Sleep(random_.DrawDuration(1ms, 500ms));
      ROWAN_CO_ASSIGN_OR_RETURN(const auto runs, co_await ReadRuns(reader, file.inode, {offset, chunk_bytes}));
      AppendRuns(runs, content);
    }
    if (const auto [first, is_new] = frozen.first_contents.emplace(file.name, content); is_new) {
      history_.push_back({RecordedCallKind::kRead, fmt::format("version-{}", frozen.view.snapshot), file.name,
                          frozen.start_time, frozen.end_time, CallOutcome::kOk, 0, content});
    } else if (first->second != content) {
      context_.ReportViolation(client, fmt::format("{} has changed in version {}", file.name, frozen.view.snapshot));
    }
    context_.CountEvent(client, frozen.snapshot_name.empty() ? "pin_reads" : "snapshot_reads");
    co_return {};
  }

  Task<> ReadPin(SimulatedClient& client, const RangeFile& file) {
    const SessionId session = client.volume().session();
    const uint64_t start_time = context_.TakeTimestamp();
    const Result<MutationResult> created = co_await client.volume().Mutate(CreatePin{});
    if (!context_.CheckStatus(client, "CreatePin", created.status())) co_return;
    FrozenView pin{{volume_.id, created->version}, start_time, context_.TakeTimestamp()};
    const Status status = co_await ReadFrozenFile(client, pin, file);
    if (status.code == ErrorCode::kStale) co_return co_await context_.CheckSessionHasExpired(client, session, "pin");
    context_.CheckStatus(client, "read of a pin", status);
    // If this fails, the pin ends with the session.
    std::ignore = co_await client.volume().Mutate(DeletePin{created->version});
  }

  Task<> ReadSnapshot(SimulatedClient& client, std::shared_ptr<FrozenView> snapshot, const RangeFile& file) {
    const Status status = co_await ReadFrozenFile(client, *snapshot, file);
    if (status.code == ErrorCode::kStale && snapshot->is_deleted) co_return;
    context_.CheckStatus(client, "read of a snapshot", status);
  }

  Task<> ChangeSnapshots(SimulatedClient& client) {
    SimulatedCluster& cluster = context_.cluster();
    if (snapshots_.size() >= kMaxSnapshotCount || (!snapshots_.empty() && random_.DrawBoolean())) {
      const auto position = snapshots_.begin() + random_.DrawInteger(0, snapshots_.size() - 1);
      const DeleteSnapshotRequest request{volume_.group, volume_.id, (*position)->snapshot_name};
      (*position)->is_deleted = true;
      snapshots_.erase(position);
      if ((co_await cluster.CallVolume(request)).ok()) deleted_names_.insert(request.name);
      co_return;
    }
    // Names are reused, so that a delayed duplicate of a deletion can hit another snapshot.
    const std::string name = !deleted_names_.empty() && random_.DrawBoolean()
                                 ? deleted_names_.extract(deleted_names_.begin()).value()
                                 : fmt::format("daily-{}", ++snapshot_name_count_);
    const uint64_t start_time = context_.TakeTimestamp();
    const Result<SnapshotInfo> created =
        co_await cluster.CallVolume(CreateSnapshotRequest{volume_.group, volume_.id, name});
    if (!context_.CheckStatus(client, "CreateSnapshot", created.status())) co_return;
    snapshots_.push_back(std::make_shared<FrozenView>(View{volume_.id, created->version}, start_time,
                                                      context_.TakeTimestamp(), created->name));
  }

  WorkloadContext& context_;
  RandomSource& random_;
  VolumeInfo volume_;
  std::array<RangeFile, 3> files_{
      {{"contended", 12 * kKiB, 10 * kKiB}, {"fragmented", 128 * kKiB, 16 * kKiB}, {"large", 1536 * kKiB, kMiB}}};
  uint64_t last_write_id_ = 0;
  History history_;
  std::vector<std::shared_ptr<FrozenView>> snapshots_;
  uint64_t snapshot_name_count_ = 0;
  std::set<std::string> deleted_names_;
};

}  // namespace

std::unique_ptr<Workload> MakeRangeWorkload(WorkloadContext& context) {
  return std::make_unique<RangeWorkload>(context);
}

}  // namespace rowan
