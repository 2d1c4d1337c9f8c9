// The leader's scans run on the caches alone, and are repeated after a miss.
#include "simulator/simulator.h"
#include "unit/volume/test_shard.h"

namespace rowan {
namespace {

class BackgroundScanTest : public testing::Test, public TestShard {
 protected:
  // As RaftGroup::RunReads.
  template <typename Scanner>
  auto RunScan(Scanner scan) {
    decltype(scan()) result;
    while (true) {
      const std::vector<KeyValueRead> misses = disk.store->RunWithoutDisk([&] { result = scan(); });
      if (misses.empty()) {
        return result;
      }
      for (const KeyValueRead& miss : misses) {
        disk.cached_keys.insert(miss.key);
      }
    }
  }

  InodeId file_ = Create("file");
};

TEST_F(BackgroundScanTest, CompactionSkipsNothingAfterAMiss) {
  for (uint64_t index = 0; index < 100; ++index) {
    Write(file_, index * kMiB, 64 * kKiB);
    Write(file_, index * kMiB, 48 * kKiB);
  }
  for (const bool is_periodic : {false, true}) {
    Reopen();
    disk.cached_keys.clear();
    size_t extent_count = 0;
    const auto find_candidates = [&] {
      return is_periodic ? state->garbage().FindPeriodicCandidates({})
                         : state->garbage().FindCompactionCandidates(CompactionMode::kBackground);
    };
    while (const auto candidates = RunScan(find_candidates)) {
      for (const CompactionCandidate& candidate : *candidates) {
        extent_count += candidate.extents.size();
      }
    }
    EXPECT_FALSE(disk.cached_keys.empty());
    EXPECT_EQ(extent_count, 100u);
  }
}

TEST_F(BackgroundScanTest, CompactionOfSmallAppendsLoadsFewRecordsAtOnce) {
  constexpr size_t kWriteCount = 16384;
  for (const bool is_sweep : {false, true}) {
    const InodeId log = Create(is_sweep ? "swept" : "changed");
    for (uint64_t index = 0; index < kWriteCount; ++index) Write(log, index * kKiB, kKiB);
    state->FlushCaches();
    ASSERT_EQ(Simulator(1).Run(disk.store->Checkpoint()), Status());
    if (is_sweep) Reopen();
    std::set<uint64_t> offsets;
    // A slice is merged once it has been idle for a pass.
    for (int pass = 0; pass < 4; ++pass) {
      for (bool has_more_work = true; has_more_work;) {
        const size_t cached_count = disk.cached_keys.size();
        const auto candidates = RunScan([&] { return state->garbage().FindPeriodicCandidates({}); });
        ASSERT_LT(disk.cached_keys.size() - cached_count, kWriteCount / 2);
        has_more_work = candidates.has_value();
        for (const CompactionCandidate& candidate : candidates.value_or(std::vector<CompactionCandidate>())) {
          if (candidate.inode != log) continue;
          for (const Extent& extent : candidate.extents) offsets.insert(extent.file_offset);
        }
      }
    }
    EXPECT_EQ(offsets.size(), kWriteCount) << is_sweep;
  }
}

TEST_F(BackgroundScanTest, ExportKeepsItsBacklogAfterAMiss) {
  state->migrations().BeginExport(kVolume);
  ASSERT_FALSE(state->migrations().ReadExportPage().is_scanning);
  Create("second");
  state->FlushCaches();
  ASSERT_EQ(Simulator(1).Run(disk.store->Checkpoint()), Status());
  const ExportPage page = RunScan([&] { return state->migrations().ReadExportPage(); });
  state->migrations().EndExport();
  EXPECT_FALSE(disk.cached_keys.empty());
  EXPECT_EQ(page.changes.size(), disk.cached_keys.size());
  for (const auto& [key, value] : page.changes) {
    EXPECT_EQ(value, disk.values.at(key));
  }
}

TEST_F(BackgroundScanTest, TouchingLoadsTheRecordsOfAReclamationAndChangesNone) {
  for (uint64_t index = 0; index < 100; ++index) {
    Write(file_, index * kMiB, kKiB);
  }
  CreateSnapshot("snapshot");
  Write(file_, 0, kKiB);
  DeleteSnapshot("snapshot");
  ASSERT_TRUE(Mutate(RemoveEntry{kRootInode, "file"}).ok());
  ASSERT_TRUE(Apply(FreeUnlinkedInodes{kVolume, GetVersion()}).ok());
  Reopen();
  RunScan([&] { return state->garbage().TouchReclaimableRecords(); });
  EXPECT_GE(disk.cached_keys.size(), 203u);  // The inode, 100 live chunks and 1 replaced, and their objects.
  state->FlushCaches();
  EXPECT_EQ(disk.store->GetDirtyBytes(), 0u);
  ReclaimAll();
  EXPECT_TRUE(ListObjects().empty());
}

TEST_F(BackgroundScanTest, ClosingASessionEndsAllItsLocksWithBoundedWork) {
  std::vector<InodeId> files;
  for (int index = 0; index < 5000; ++index) {
    files.push_back(Create(std::to_string(index)));
    ASSERT_TRUE(Mutate(SetLock{files.back(), {LockType::kExclusive}}).ok());
  }
  const SessionId other = OpenWriter("other");
  Reopen();
  disk.read_count = 0;
  ASSERT_TRUE(Mutate(CloseSession{}).ok());
  EXPECT_LT(disk.read_count, 2100u);
  for (const InodeId file : files) {
    ASSERT_TRUE(Mutate(SetLock{file, {LockType::kExclusive}}, other).ok());
  }
}

}  // namespace
}  // namespace rowan
