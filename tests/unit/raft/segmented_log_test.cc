#include "raft/segmented_log.h"

#include <gtest/gtest.h>

#include <cstring>
#include <random>

#include "base/checksum.h"
#include "raft/memory_log.h"
#include "simulator/simulator.h"

namespace rowan {
namespace {

constexpr uint64_t kSegmentBytes = 4 * kKiB;

// Writes random appends, truncations and compactions, and remembers every log that it has had.
class LogFixture {
 public:
  explicit LogFixture(uint64_t seed) : simulator_(seed), host_(simulator_.AddHost("host")), random_(seed) { Recover(); }

  Simulator& simulator() { return simulator_; }
  SimulatedHost& host() { return host_; }
  Disk& disk() { return host_.runtime().disk(); }
  const MemoryLog& model() const { return model_; }
  SegmentedLog& log() { return *log_; }

  Result<std::vector<LogBatch>> Reopen() {
    log_ = std::make_unique<SegmentedLog>(disk(), "log", kSegmentBytes);
    return simulator_.Run(log_->Recover());
  }
  LogBatch Recover() { return MergeBatches(*Reopen(), model_.base()); }

  LogBatch MakeRandomBatch() {
    const uint64_t entry_count = model_.last_index() - model_.base_index();
    if (random_() % 8 == 0) model_.CompactThrough(model_.base_index() + random_() % (entry_count + 1));
    if (random_() % 8 == 0 && model_.last_index() > model_.base_index()) {
      model_.TruncateAfter(model_.last_index() - 1);
      ++state_.term;
    }
    for (uint64_t count = 1 + random_() % 3; count > 0; --count) {
      model_.Append({state_.term, Buffer::Copy(std::string(random_() % 700, static_cast<char>(random_())))});
      written_entries_[model_.last()] = {model_.GetPosition(model_.last_index() - 1),
                                         model_.GetEntry(model_.last_index())};
    }
    LogBatch batch{state_, model_.base(), model_.GetPosition(model_.durable_index()), model_.BeginWrite(kMiB)};
    model_.CompleteWrite();
    return batch;
  }

  void WriteRandomBatches(size_t count) {
    for (; count > 0; --count) ASSERT_TRUE(simulator_.Run(log_->Write(MakeRandomBatch())).ok());
  }

  // Each entry was written, at that position and after that predecessor.
  void ExpectOnlyWrittenEntries(const LogBatch& recovered) {
    LogPosition previous = recovered.previous;
    for (const LogEntry& entry : recovered.entries) {
      const LogPosition position{entry.term, previous.index + 1};
      ASSERT_TRUE(written_entries_.contains(position));
      EXPECT_TRUE(written_entries_.at(position) == std::pair(previous, entry));
      previous = position;
    }
  }

  std::vector<uint64_t> ListSegments() { return *simulator_.Run(ListNumberedEntries(disk(), "log", "log-")); }
  std::unique_ptr<File> OpenSegment(uint64_t number) {
    return *simulator_.Run(disk().OpenFile(fmt::format("log/log-{}", number), Disk::OpenMode::kExisting));
  }

 private:
  Simulator simulator_;
  SimulatedHost& host_;
  std::mt19937_64 random_;
  HardState state_{DiskId(5), Term(1)};
  MemoryLog model_{{}, {}};
  std::map<LogPosition, std::pair<LogPosition, LogEntry>> written_entries_;
  std::unique_ptr<SegmentedLog> log_;
};

TEST(SegmentedLogTest, RecoversEverySyncedBatchAfterPowerLoss) {
  for (uint64_t seed = 1; seed <= 50; ++seed) {
    SCOPED_TRACE(seed);
    LogFixture fixture(seed);
    for (int round = 0; round < 5; ++round) {
      fixture.WriteRandomBatches(seed);
      fixture.host().CutPower();
      const LogBatch recovered = fixture.Recover();
      fixture.ExpectOnlyWrittenEntries(recovered);
      EXPECT_EQ(recovered.GetLastPosition(), fixture.model().last());
      EXPECT_EQ(recovered.state, (HardState{DiskId(5), fixture.model().last().term}));
    }
  }
}

TEST(SegmentedLogTest, TornTailIsNotReportedAsCorruption) {
  size_t torn_count = 0;
  for (uint64_t seed = 1; seed <= 300; ++seed) {
    SCOPED_TRACE(seed);
    LogFixture fixture(seed);
    fixture.WriteRandomBatches(1 + seed % 40);
    const LogPosition synced = fixture.model().last();
    const LogBatch batch = fixture.MakeRandomBatch();
    fixture.host().SetDiskLatency(10ms);
    std::optional<Status> status;
    fixture.host().Start([&](Runtime&) { return internal::StoreResult(fixture.log().Write(batch), status); });
    fixture.simulator().RunFor(1ms * (seed % 15));
    fixture.host().CutPower();

    const LogBatch recovered = fixture.Recover();
    fixture.ExpectOnlyWrittenEntries(recovered);
    EXPECT_EQ(recovered.state.lost_position, LogPosition());
    if (recovered.GetLastPosition() == batch.GetLastPosition()) continue;
    EXPECT_FALSE(status.has_value());
    EXPECT_EQ(recovered.GetLastPosition(), synced);
    ++torn_count;
  }
  EXPECT_GT(torn_count, 0);
}

TEST(SegmentedLogTest, RandomCorruptionNeverYieldsAWrongEntry) {
  size_t reported_count = 0;
  for (uint64_t seed = 1; seed <= 1000; ++seed) {
    SCOPED_TRACE(seed);
    LogFixture fixture(seed);
    fixture.WriteRandomBatches(1 + seed % 60);
    for (uint64_t count = 0; count <= seed % 3; ++count) ASSERT_TRUE(fixture.host().CorruptDisk("log/"));
    const std::vector<LogBatch> batches = *fixture.Reopen();
    const LogBatch recovered = MergeBatches(batches, fixture.model().base());
    fixture.ExpectOnlyWrittenEntries(recovered);
    // Only damage to the last record, which looks like a torn write, may go unreported.
    if (batches.empty() || batches.back().GetLastPosition() != fixture.model().last()) continue;
    EXPECT_EQ(std::max(recovered.GetLastPosition(), recovered.state.lost_position), fixture.model().last());
    reported_count += recovered.state.lost_position != LogPosition();
  }
  EXPECT_GT(reported_count, 0);
}

// canonical/raft could not read files over 2 GiB. Here no file grows with the log.
TEST(SegmentedLogTest, Pr371FilesStaySmallAndAreRecycled) {
  LogFixture fixture(1);
  fixture.WriteRandomBatches(3000);
  const std::vector<uint64_t> numbers = fixture.ListSegments();
  EXPECT_GT(numbers.back(), 500);
  EXPECT_LT(numbers.size(), 30);
  for (const uint64_t number : numbers) EXPECT_LE(fixture.OpenSegment(number)->GetSize(), kSegmentBytes + kPageBytes);
}

TEST(SegmentedLogTest, WriteSucceedsWhenRetriedAfterAFullDisk) {
  LogFixture fixture(1);
  const LogBatch batch = fixture.MakeRandomBatch();
  fixture.host().SetDiskCapacity(100);
  EXPECT_EQ(fixture.simulator().Run(fixture.log().Write(batch)).code, ErrorCode::kNoSpace);
  fixture.host().SetDiskCapacity(kMiB);
  ASSERT_TRUE(fixture.simulator().Run(fixture.log().Write(batch)).ok());
  EXPECT_EQ(fixture.Recover().entries, batch.entries);
}

TEST(SegmentedLogTest, RefusesAnUnknownFormatVersion) {
  LogFixture fixture(1);
  fixture.WriteRandomBatches(1);
  const std::unique_ptr<File> file = fixture.OpenSegment(1);
  Buffer contents = Buffer::Copy(fixture.simulator().Run(file->Read(0, kSegmentBytes))->view());
  char* const record = contents.mutable_span().data();
  record[16] = 2;
  uint32_t payload_bytes = 0;
  std::memcpy(&payload_bytes, record + 20, sizeof(payload_bytes));
  const uint64_t checksum = ComputeChecksum({record + 8, 16 + payload_bytes});
  std::memcpy(record, &checksum, sizeof(checksum));
  ASSERT_TRUE(fixture.simulator().Run(file->Write(0, contents, Durability::kSynced)).ok());

  const Status status = fixture.Reopen().status();
  EXPECT_EQ(status.code, ErrorCode::kNotSupported);
  EXPECT_NE(status.message.find("format version 2"), std::string::npos);
}

}  // namespace
}  // namespace rowan
